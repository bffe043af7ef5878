package io.tierflow.storage.log;

import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.runtime.BlockingExecutor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A group's log as its event loop sees it, including the operations that are not yet durable. */
final class SessionGroupLog implements GroupLog {
  private final int groupId;
  private final LogSession session;
  private final LogIndex index;
  private final BlockingExecutor reader;
  private final LogVerifier verifier;
  private @Nullable LongConsumer corruptionListener;
  private GroupState state;
  private Runnable flushRequest = () -> {};

  /** Entries up to this index are durable, and no buffered or queued operation replaces them. */
  private long readableIndex;

  /** For each sync in progress, oldest first, the readable index after its completion. */
  private final LongArrayList pendingReadableIndexes = new LongArrayList();

  private boolean changedSinceSync;
  private boolean deleted;

  SessionGroupLog(
      int groupId,
      GroupState state,
      LogSession session,
      LogIndex index,
      LogVerifier verifier,
      BlockingExecutor reader) {
    this.groupId = groupId;
    this.state = state;
    this.session = session;
    this.index = index;
    this.verifier = verifier;
    this.reader = reader;
    this.readableIndex = state.getLastIndex();
  }

  @Override
  public @Nullable HardState getHardState() {
    return state.hardState;
  }

  @Override
  public long getBaseIndex() {
    return state.getBaseIndex();
  }

  @Override
  public long getLastIndex() {
    return state.getLastIndex();
  }

  @Override
  public long getTerm(long entryIndex) {
    return state.getTerm(entryIndex);
  }

  @Override
  public List<LogEntry> getConfigurationEntries() {
    return state.getConfigurationEntries();
  }

  @Override
  public void saveHardState(HardState hardState) {
    bufferRecord(LogRecord.ofHardState(groupId, hardState));
    state.hardState = hardState;
  }

  @Override
  public void appendEntry(LogEntry entry) {
    LogRecord record = LogRecord.ofEntry(RecordType.ENTRY, groupId, entry);
    if (record.getSizeBytes() > LogFormat.MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "A log record of "
              + record.getSizeBytes()
              + " bytes exceeds the limit of "
              + LogFormat.MAX_RECORD_BYTES);
    }
    if (entry.getIndex() <= state.getLastIndex()) {
      limitReadableIndex(entry.getIndex() - 1);
    }
    state.appendEntry(entry);
    bufferRecord(record);
  }

  @Override
  public void resetLog(long baseIndex, long baseTerm) {
    bufferRecord(LogRecord.ofPosition(RecordType.RESET, groupId, baseIndex, baseTerm));
    state.resetToBase(baseIndex, baseTerm);
    limitReadableIndex(0);
  }

  @Override
  public void readEntries(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    long toIndex = fromIndex > state.getBaseIndex() ? readableIndex : -1;
    List<EntryLocation> locations =
        index.acquireLocations(groupId, LongStream.rangeClosed(fromIndex, toIndex), maxBytes);
    reader.submit(
        () -> verifier.readEntries(locations),
        result -> {
          if (result.damage() != null) {
            if (corruptionListener == null) {
              throw result.damage();
            }
            corruptionListener.accept(fromIndex + result.entries().size());
          }
          callback.accept(result.entries());
        });
  }

  @Override
  public void setCorruptionListener(LongConsumer listener) {
    corruptionListener = listener;
  }

  @Override
  public void setFlushedIndex(long flushedIndex) {
    if (Math.min(flushedIndex, state.getLastIndex()) > state.getFlushedIndex()) {
      state.advanceFlushedIndex(flushedIndex);
      bufferRecord(
          LogRecord.ofPosition(RecordType.FLUSHED_INDEX, groupId, state.getFlushedIndex(), 0));
      session.syncLogs(() -> {});
    }
  }

  @Override
  public void setRetainedIndex(long retainedIndex) {
    session.setRetainedIndex(groupId, retainedIndex);
  }

  @Override
  public void deleteLog() {
    if (!deleted) {
      bufferRecord(LogRecord.ofPosition(RecordType.DELETE, groupId, 0, 0));
      state = new GroupState();
      limitReadableIndex(0);
      flushRequest = () -> {};
      deleted = true;
    }
  }

  boolean isDeleted() {
    return deleted;
  }

  void setFlushRequest(Runnable flushRequest) {
    this.flushRequest = flushRequest;
  }

  void requestFlush() {
    flushRequest.run();
  }

  /** The writer may report an index from before a reset; any flushed index is a valid base. */
  void advanceBaseIndex(long baseIndex) {
    if (baseIndex > state.getBaseIndex() && baseIndex <= state.getFlushedIndex()) {
      state.advanceBaseIndex(baseIndex);
    }
  }

  void beginSync() {
    changedSinceSync = false;
    pendingReadableIndexes.add(state.getLastIndex());
  }

  void completeSync() {
    readableIndex = pendingReadableIndexes.removeLong(0);
  }

  private void limitReadableIndex(long limit) {
    readableIndex = Math.min(readableIndex, limit);
    for (int i = 0; i < pendingReadableIndexes.size(); i++) {
      pendingReadableIndexes.set(i, Math.min(pendingReadableIndexes.getLong(i), limit));
    }
  }

  private void bufferRecord(LogRecord record) {
    if (deleted) {
      throw new IllegalStateException("The log of group " + groupId + " was deleted");
    }
    session.bufferRecord(record);
    if (!changedSinceSync) {
      changedSinceSync = true;
      session.addChangedLog(this);
    }
  }
}
