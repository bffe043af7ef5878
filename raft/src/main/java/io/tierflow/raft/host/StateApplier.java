package io.tierflow.raft.host;

import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.raft.core.RaftCore;
import io.tierflow.raft.core.ReplicaLog;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.raft.store.StoreQueue;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.KeyValueStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Applies a replica's committed entries to its store, and permits the compaction of the log below
 * what the store has flushed. Only synced entries are applied, so the store is never ahead of the
 * log except after a snapshot.
 */
final class StateApplier implements ApplyBatcher.Participant {
  private static final int MAX_WRITE_BYTES = 4 << 20;

  private final RaftCore replica;
  private final GroupLog groupLog;
  private final ApplyBatcher batcher;
  private final LongConsumer onApplied;
  private final ReplicaLog log;
  private final StoreQueue storeQueue;
  private KeyValueStore store;
  private RaftAppliedState applied;
  private Consumer<List<MutationBatch>> writeListener = _ -> {};

  /** Entries that were read from disk, and that follow {@link #applied}. */
  private List<LogEntry> loadedEntries = List.of();

  private boolean reading;
  private boolean suspended;
  private boolean flushing;
  private long flushedIndex;
  private long requestedFlushIndex;
  private long compactableIndex;

  /** {@code onApplied} receives the applied index after each write. */
  StateApplier(
      RaftCore replica,
      GroupLog groupLog,
      ApplyBatcher batcher,
      LongConsumer onApplied,
      ReplicaLog log,
      StoreQueue storeQueue,
      KeyValueStore store,
      RaftAppliedState applied) {
    this.replica = replica;
    this.groupLog = groupLog;
    this.batcher = batcher;
    this.onApplied = onApplied;
    this.log = log;
    this.storeQueue = storeQueue;
    this.store = store;
    this.applied = applied;
    flushedIndex = applied.getIndex();
  }

  KeyValueStore getStore() {
    return store;
  }

  /** Requires that no write is in progress. */
  void setWriteListener(Consumer<List<MutationBatch>> listener) {
    writeListener = listener;
  }

  long getAppliedIndex() {
    return applied.getIndex();
  }

  void requestApply() {
    requestApply(replica.isAwaitingSession());
  }

  private void requestApply(boolean isUrgent) {
    if (getAppliedIndex() < getApplicableIndex() && replica.canApplyEntries()) {
      batcher.addApplier(this, isUrgent);
    }
  }

  private long getApplicableIndex() {
    return Math.min(log.getCommitIndex(), log.getDurableIndex());
  }

  @Override
  public void prepareWrite(List<ApplyBatcher.Write> writes) {
    long toIndex = getApplicableIndex();
    if (!replica.canApplyEntries() || suspended || reading || getAppliedIndex() >= toIndex) {
      return;
    }
    List<LogEntry> entries =
        loadedEntries.isEmpty()
            ? log.getCachedEntries(getAppliedIndex() + 1, toIndex, MAX_WRITE_BYTES)
            : loadedEntries;
    loadedEntries = List.of();
    if (entries.isEmpty()) {
      loadEntries(toIndex);
      return;
    }
    RaftAppliedState state = getStateAfter(entries);
    KeyValueStore targetStore = store;
    Consumer<List<MutationBatch>> listener = writeListener;
    writes.add(
        new ApplyBatcher.Write(
            () -> listener.accept(StoreRecords.writeEntries(targetStore, entries, state)),
            () -> onWritten(state, toIndex)));
  }

  private RaftAppliedState getStateAfter(List<LogEntry> entries) {
    RaftAppliedState.Builder state = applied.toBuilder();
    for (LogEntry entry : entries) {
      if (entry.getIndex() != state.getIndex() + 1) {
        throw new IllegalStateException(
            "%s: entry %d does not follow applied index %d"
                .formatted(replica, entry.getIndex(), state.getIndex()));
      }
      state.setIndex(entry.getIndex()).setTerm(entry.getTerm());
      if (entry.hasConfiguration()) {
        state.setConfiguration(entry.getConfiguration());
      }
    }
    return state.build();
  }

  private void loadEntries(long toIndex) {
    long fromIndex = getAppliedIndex() + 1;
    if (fromIndex <= log.getBaseIndex()) {
      // The store has lost flushed writes. A restart asks for a snapshot.
      throw new IllegalStateException(
          "%s: entry %d was compacted before it was applied".formatted(replica, fromIndex));
    }
    reading = true;
    groupLog.readEntries(
        fromIndex,
        Math.clamp(replica.getMemoryShareBytes(), 1, MAX_WRITE_BYTES),
        entries -> {
          reading = false;
          if (!entries.isEmpty() && fromIndex == getAppliedIndex() + 1) {
            loadedEntries = entries.stream().filter(entry -> entry.getIndex() <= toIndex).toList();
            requestApply(true);
          }
        });
  }

  private void onWritten(RaftAppliedState state, long requestedIndex) {
    if (replica.isClosed()) {
      return;
    }
    applied = state;
    onApplied.accept(state.getIndex());
    // A backlog larger than one write is not paced.
    requestApply(state.getIndex() < requestedIndex || replica.isAwaitingSession());
  }

  /** Stops applying, and runs {@code onIdle} when no write is in progress. */
  void suspendWrites(Runnable onIdle) {
    suspended = true;
    batcher.runAfterCurrentBatch(onIdle);
  }

  void resumeWrites() {
    suspended = false;
    requestApply();
  }

  /** Requires suspended writes. {@code newStore} is durable at {@code state}. */
  void replaceStore(KeyValueStore newStore, RaftAppliedState state) {
    store = newStore;
    applied = state;
    flushedIndex = state.getIndex();
    loadedEntries = List.of();
  }

  /** Flushes the store once it holds the entries that are in the log now. */
  void requestFlush() {
    if (requestedFlushIndex <= flushedIndex) {
      requestedFlushIndex = log.getLastIndex();
    }
  }

  /**
   * The store also flushes by itself, in larger files and not for all groups at once. If it has,
   * that answers the request; the log repeats it if it needs more.
   */
  private void advanceFlushedIndex() {
    KeyValueStore targetStore = store;
    long knownIndex = flushedIndex;
    long appliedIndex = getAppliedIndex();
    flushing = true;
    storeQueue.submitWork(
        () -> {
          long index = StoreRecords.readFlushedIndex(targetStore);
          if (index > knownIndex) {
            return Math.min(index, appliedIndex);
          }
          targetStore.flush();
          return appliedIndex;
        },
        index -> {
          flushing = false;
          flushedIndex = Math.max(flushedIndex, index);
          requestedFlushIndex = flushedIndex;
        });
  }

  void onTick() {
    requestApply();
    long index = getAppliedIndex();

    if (!flushing
        && !suspended
        && flushedIndex < Math.min(index, requestedFlushIndex)
        && index >= Math.min(requestedFlushIndex, log.getCommitIndex())) {
      advanceFlushedIndex();
    }
    if (flushedIndex > compactableIndex) {
      compactableIndex = flushedIndex;
      groupLog.setFlushedIndex(compactableIndex);
    }
  }
}
