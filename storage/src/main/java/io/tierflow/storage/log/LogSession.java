package io.tierflow.storage.log;

import io.tierflow.raft.spi.GroupLog;
import io.tierflow.raft.spi.LogStorage;
import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** Buffers the operations of one event loop. Serialization happens later, on the writer. */
final class LogSession implements LogStorage.Session {
  private final EventLoop loop;
  private final LogIndex index;
  private final CommitQueue commitQueue;
  private final GroupOwners owners;
  private final LogVerifier verifier;
  private final BlockingExecutor reader;

  /** Keeps deleted logs too, because the index may not reflect their deletion yet. */
  private final Map<Integer, SessionGroupLog> logs = new HashMap<>();

  private final List<LogRecord> bufferedRecords = new ArrayList<>();
  private List<SessionGroupLog> changedLogs = new ArrayList<>();
  private int pendingSyncCount;

  LogSession(
      EventLoop loop,
      LogIndex index,
      CommitQueue commitQueue,
      GroupOwners owners,
      LogVerifier verifier,
      Executor readPool) {
    this.loop = loop;
    this.index = index;
    this.commitQueue = commitQueue;
    this.owners = owners;
    this.verifier = verifier;
    this.reader = new BlockingExecutor(readPool, loop);
  }

  @Override
  public GroupLog openLog(int groupId, Runnable flushRequest) {
    SessionGroupLog log = logs.get(groupId);
    if (log == null || log.isDeleted()) {
      GroupState state = log == null ? index.copyGroupState(groupId) : new GroupState();
      log = new SessionGroupLog(groupId, state, this, index, verifier, reader);
      owners.registerOwner(groupId, new GroupOwners.Owner(this, loop, log));
      logs.put(groupId, log);
    }
    log.setFlushRequest(flushRequest);
    return log;
  }

  @Override
  public void syncLogs(Runnable onDurable) {
    if (bufferedRecords.isEmpty() && pendingSyncCount == 0) {
      loop.execute(onDurable);
      return;
    }
    List<SessionGroupLog> syncedLogs = changedLogs;
    changedLogs = new ArrayList<>();
    syncedLogs.forEach(SessionGroupLog::beginSync);
    pendingSyncCount++;
    commitQueue.submitRecords(
        bufferedRecords,
        () ->
            loop.execute(() -> {
              pendingSyncCount--;
              syncedLogs.forEach(SessionGroupLog::completeSync);
              onDurable.run();
            }));
    bufferedRecords.clear();
  }

  void setRetainedIndex(int groupId, long retainedIndex) {
    commitQueue.setRetainedIndex(groupId, retainedIndex);
  }

  void bufferRecord(LogRecord record) {
    bufferedRecords.add(record);
  }

  /** Includes {@code log} in the next sync. Call at most once between two syncs. */
  void addChangedLog(SessionGroupLog log) {
    changedLogs.add(log);
  }
}
