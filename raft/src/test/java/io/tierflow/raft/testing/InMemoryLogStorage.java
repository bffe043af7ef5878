package io.tierflow.raft.testing;

import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.raft.spi.LogStorage;
import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.FreshnessToken;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A log in memory that loses unsynced operations in a crash. It outlives its process: call {@link
 * #attachProcess} for each new one, and {@link #simulateCrash} when that process ends.
 */
public final class InMemoryLogStorage implements LogStorage {
  private final long diskId;
  private final SplittableRandom random;
  private final TreeMap<Integer, GroupState> durableGroups = new TreeMap<>();
  private final List<MemorySession> sessions = new ArrayList<>();
  private final MemorySegment tokenMemory = FreshnessToken.allocateMemory();
  private final FreshnessToken token;
  private FreshnessToken.Stamp stamp = new FreshnessToken.Stamp(0, 0);
  private Executor disk = Runnable::run;
  private int retainedEntryCount = Integer.MAX_VALUE;
  private boolean keepsRetainedEntries;
  private long corruptIndex;
  private long syncCount;

  public InMemoryLogStorage(long diskId, SplittableRandom random) {
    this.diskId = diskId;
    this.random = random;
    token = new FreshnessToken(tokenMemory, 1, new SplittableRandom(random.nextLong()));
  }

  /** Runs syncs and reads on an executor of {@code process}, so they share its disk faults. */
  public void attachProcess(SimulatedProcess process) {
    disk = process.createSerialExecutor();
    token.beginProcess(diskId, stamp, 0, newStamp -> stamp = newStamp);
  }

  @Override
  public long getProgressCount() {
    return syncCount;
  }

  /** As in a reboot. A result of {@link #createCopy} has no token either. */
  public void discardToken() {
    tokenMemory.fill((byte) 0);
  }

  /** A log with more entries requests a flush, and deletes all entries that are flushed. */
  public void setRetainedEntryCount(int retainedEntryCount) {
    this.retainedEntryCount = retainedEntryCount;
  }

  /** From now on, keeps what a replica asks it to retain, like a real log with enough space. */
  public void keepRetainedEntries() {
    keepsRetainedEntries = true;
  }

  /** Each session keeps a random prefix of its unsynced operations: most often none. */
  public void simulateCrash() {
    for (MemorySession session : sessions) {
      session.persistOperations(
          random.nextBoolean() ? 0 : random.nextInt(session.unsyncedOperations.size() + 1));
    }
    sessions.clear();
  }

  /** Returns a backup of the durable state, with the same disk id. */
  public InMemoryLogStorage createCopy() {
    InMemoryLogStorage copy = new InMemoryLogStorage(diskId, random);
    copy.retainedEntryCount = retainedEntryCount;
    durableGroups.forEach((groupId, state) -> copy.durableGroups.put(groupId, state.createCopy()));
    return copy;
  }

  public List<LogEntry> getDurableEntries(int groupId) {
    return List.copyOf(getDurableState(groupId).entries);
  }

  /**
   * Damages the durable state: the group keeps its log and identity, but loses its term and vote.
   */
  public void eraseTerm(int groupId) {
    GroupState state = getDurableState(groupId);
    state.hardState = state.hardState.toBuilder().clearTerm().clearVote().build();
  }

  /** Replaces the durable entries from {@code fromIndex} on. */
  public void replaceLastEntries(int groupId, long fromIndex, List<LogEntry> entries) {
    GroupState state = getDurableState(groupId);
    state.entries.removeIf(entry -> entry.getIndex() >= fromIndex);
    state.entries.addAll(entries);
  }

  private GroupState getDurableState(int groupId) {
    return durableGroups.computeIfAbsent(groupId, _ -> new GroupState());
  }

  @Override
  public long getDiskId() {
    return diskId;
  }

  @Override
  public FreshnessToken getToken() {
    return token;
  }

  @Override
  public List<Integer> getRecoveredGroupIds() {
    return durableGroups.keySet().stream()
        .filter(groupId -> getDurableState(groupId).hardState != null)
        .toList();
  }

  @Override
  public Session openSession(EventLoop loop) {
    sessions.add(new MemorySession(loop));
    return sessions.getLast();
  }

  private static final class GroupState {
    private final List<LogEntry> entries = new ArrayList<>();
    private @Nullable HardState hardState;
    private long baseIndex;
    private long baseTerm;

    GroupState createCopy() {
      GroupState copy = new GroupState();
      copy.resetLog(baseIndex, baseTerm);
      copy.entries.addAll(entries);
      copy.hardState = hardState;
      return copy;
    }

    long getTerm(long index) {
      return index == baseIndex ? baseTerm : entries.get((int) (index - baseIndex - 1)).getTerm();
    }

    void appendEntry(LogEntry entry) {
      entries.subList((int) (entry.getIndex() - baseIndex - 1), entries.size()).clear();
      entries.add(entry);
    }

    void resetLog(long index, long term) {
      entries.clear();
      baseIndex = index;
      baseTerm = term;
    }

    void compactLog(long index) {
      baseTerm = getTerm(index);
      entries.subList(0, (int) (index - baseIndex)).clear();
      baseIndex = index;
    }
  }

  private final class MemorySession implements Session {
    private final EventLoop loop;
    private final Map<Integer, MemoryLog> logs = new TreeMap<>();
    private final Deque<Runnable> unsyncedOperations = new ArrayDeque<>();
    private long syncedOperationCount;

    MemorySession(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public GroupLog openLog(int groupId, Runnable flushRequest) {
      MemoryLog previous = logs.get(groupId);
      MemoryLog log =
          new MemoryLog(
              this,
              groupId,
              previous == null ? getDurableState(groupId).createCopy() : previous.state,
              flushRequest);
      logs.put(groupId, log);
      return log;
    }

    @Override
    public void syncLogs(Runnable onDurable) {
      long operationCount = syncedOperationCount + unsyncedOperations.size();
      new BlockingExecutor(disk, loop)
          .run(
              () -> {
                persistOperations(operationCount - syncedOperationCount);
                syncCount++;
              },
              () -> {
                logs.values().forEach(MemoryLog::compactIfLarge);
                onDurable.run();
              });
    }

    void persistOperations(long count) {
      for (long i = 0; i < count; i++) {
        unsyncedOperations.removeFirst().run();
        syncedOperationCount++;
      }
    }
  }

  /** Makes the entry at {@code index} unreadable in every group. */
  public void corruptEntry(long index) {
    corruptIndex = index;
  }

  private final class MemoryLog implements GroupLog {
    private final MemorySession session;
    private final int groupId;
    private final GroupState state;
    private final Runnable flushRequest;
    private long flushedIndex;
    private long retainedIndex;
    private LongConsumer corruptionListener = _ -> {};

    MemoryLog(MemorySession session, int groupId, GroupState state, Runnable flushRequest) {
      this.session = session;
      this.groupId = groupId;
      this.state = state;
      this.flushRequest = flushRequest;
    }

    private void executeOperation(Consumer<GroupState> operation) {
      operation.accept(state);
      session.unsyncedOperations.add(() -> operation.accept(getDurableState(groupId)));
    }

    void compactIfLarge() {
      long index = Math.min(flushedIndex, keepsRetainedEntries ? retainedIndex : getLastIndex());
      if (state.entries.size() > retainedEntryCount && index > state.baseIndex) {
        executeOperation(target -> target.compactLog(index));
      } else if (state.entries.size() > retainedEntryCount) {
        flushRequest.run();
      }
    }

    @Override
    public @Nullable HardState getHardState() {
      return state.hardState;
    }

    @Override
    public long getBaseIndex() {
      return state.baseIndex;
    }

    @Override
    public long getLastIndex() {
      return state.baseIndex + state.entries.size();
    }

    @Override
    public long getTerm(long index) {
      return state.getTerm(index);
    }

    @Override
    public List<LogEntry> getConfigurationEntries() {
      return state.entries.stream().filter(LogEntry::hasConfiguration).toList();
    }

    @Override
    public void saveHardState(HardState hardState) {
      executeOperation(target -> target.hardState = hardState);
    }

    @Override
    public void appendEntry(LogEntry entry) {
      executeOperation(target -> target.appendEntry(entry));
    }

    @Override
    public void resetLog(long baseIndex, long baseTerm) {
      flushedIndex = 0;
      executeOperation(target -> target.resetLog(baseIndex, baseTerm));
    }

    @Override
    public void readEntries(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
      List<LogEntry> entries = new ArrayList<>();
      long byteCount = 0;
      for (long index = fromIndex;
          index > state.baseIndex && index <= getLastIndex() && byteCount < maxBytes;
          index++) {
        if (index == corruptIndex) {
          long unreadableIndex = index;
          session.loop.execute(() -> corruptionListener.accept(unreadableIndex));
          break;
        }
        entries.add(state.entries.get((int) (index - state.baseIndex - 1)));
        byteCount += entries.getLast().getSerializedSize();
      }
      new BlockingExecutor(disk, session.loop).submit(() -> entries, callback);
    }

    @Override
    public void setFlushedIndex(long index) {
      flushedIndex = index;
    }

    @Override
    public void setCorruptionListener(LongConsumer listener) {
      corruptionListener = listener;
    }

    @Override
    public void setRetainedIndex(long index) {
      retainedIndex = index;
    }

    @Override
    public void deleteLog() {
      resetLog(0, 0);
      executeOperation(target -> target.hardState = null);
    }
  }
}
