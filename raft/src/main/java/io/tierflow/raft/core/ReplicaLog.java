package io.tierflow.raft.core;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.protocol.schema.ReplicaToken;
import io.tierflow.raft.spi.GroupLog;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A replica's log and hard state, with their durable and committed positions.
 *
 * <p>Invariant: base index &le; applied index &le; min(commit index, durable index) &le; last
 * index.
 */
public final class ReplicaLog {
  private final GroupLog log;
  private final EntryCache cache = new EntryCache();
  private final ConfigurationHistory configurations = new ConfigurationHistory();

  /** The last index at the replica's start. */
  private final long recoveredIndex;

  private HardState hardState;
  private long commitIndex;
  private long durableIndex;
  private long appliedIndex;

  /** The last entry that {@link #evictCommittedEntries} has covered. */
  private long evictedIndex;

  /** The size of the entries that it has evicted; 0 once {@link #evictedIndex} is applied. */
  private long evictedBytes;

  private boolean syncRequired;

  /** A sync that began before a truncation does not cover the entries that replaced it. */
  private long truncationCount;

  /** Counts the calls of {@link #revokePeerTokens}, also those that found no token. */
  private long revocationCount;

  private long lastSavedRevocation;
  private long lastSyncedRevocation;

  /** Continues from {@code applied}, the position of the store. The log's content is durable. */
  public ReplicaLog(GroupLog log, RaftAppliedState applied) {
    this.log = log;
    hardState = requireNonNull(log.getHardState());
    durableIndex = log.getLastIndex();
    alignWithStore(applied);
    recoveredIndex = log.getLastIndex();
    advanceCommitIndex(Math.min(hardState.getCommitIndex(), log.getLastIndex()));
    // If the log was discarded, the saved index must not apply to the entries that replace it.
    saveCommitIndex();
    if (hardState.getTerm() < getLastPosition().term()) {
      saveTerm(getLastPosition().term());
    }
  }

  /**
   * Discards the log unless it contains the store's position. This also completes a snapshot
   * installation that a crash interrupted after the promotion of the staging store.
   */
  void alignWithStore(RaftAppliedState applied) {
    long index = applied.getIndex();
    if (index < log.getBaseIndex()
        || index > log.getLastIndex()
        || log.getTerm(index) != applied.getTerm()) {
      // No configuration commits twice, so an equal one shows that the skipped entries have none.
      if (!applied.getConfiguration().equals(hardState.getCommittedConfiguration())) {
        // They may have demoted this replica.
        revokePeerTokens(_ -> true);
      }
      // The reset skips entries, so a crash must not leave it with an earlier configuration.
      hardState =
          hardState.toBuilder().setCommittedConfiguration(applied.getConfiguration()).build();
      log.saveHardState(hardState);
      log.resetLog(index, applied.getTerm());
      cache.evictEntries(Long.MAX_VALUE, 0);
      truncationCount++;
      durableIndex = index;
      syncRequired = true;
    }
    setAppliedIndex(index);
    durableIndex = Math.max(durableIndex, index);
    commitIndex = Math.max(commitIndex, index);
    configurations.restoreHistory(applied, log.getConfigurationEntries());
    configurations.onCommitted(commitIndex);
  }

  HardState getHardState() {
    return hardState;
  }

  void saveTerm(long term) {
    saveHardState(hardState.toBuilder().setTerm(term).clearVote());
  }

  void saveVote(ReplicaId candidate) {
    saveHardState(hardState.toBuilder().setVote(candidate));
  }

  void saveRecoveredEntries() {
    saveHardState(hardState.toBuilder().setHasRecoveredEntries(true));
  }

  void savePeerToken(ReplicaToken token) {
    saveHardState(hardState.toBuilder().addPeerTokens(token));
  }

  void revokePeerTokens(Predicate<ReplicaToken> isRevoked) {
    revocationCount++;
    List<ReplicaToken> retained =
        hardState.getPeerTokensList().stream().filter(isRevoked.negate()).toList();
    if (retained.size() < hardState.getPeerTokensCount()) {
      hardState = hardState.toBuilder().clearPeerTokens().addAllPeerTokens(retained).build();
      log.saveHardState(hardState);
      syncRequired = true;
      lastSavedRevocation = revocationCount;
    }
  }

  long getRevocationCount() {
    return revocationCount;
  }

  public boolean hasUnsyncedRevocation() {
    return lastSyncedRevocation < lastSavedRevocation;
  }

  void saveCommitIndex() {
    if (hardState.getCommitIndex() != commitIndex
        || !hardState.getCommittedConfiguration().equals(configurations.getCommitted())) {
      saveHardState(hardState.toBuilder());
    }
  }

  private void saveHardState(HardState.Builder builder) {
    hardState =
        builder
            .setCommitIndex(commitIndex)
            .setCommittedConfiguration(configurations.getCommitted())
            .build();
    log.saveHardState(hardState);
    syncRequired = true;
  }

  ConfigurationHistory getConfigurations() {
    return configurations;
  }

  EntryCache getCache() {
    return cache;
  }

  public long getBaseIndex() {
    return log.getBaseIndex();
  }

  public long getLastIndex() {
    return log.getLastIndex();
  }

  /** Like {@link GroupLog#readEntries}, without the entries that are uncommitted at this call. */
  public void readCommittedEntries(
      long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    long toIndex = commitIndex;
    log.readEntries(
        fromIndex,
        maxBytes,
        entries ->
            callback.accept(
                entries.stream().filter(entry -> entry.getIndex() <= toIndex).toList()));
  }

  LogPosition getLastPosition() {
    return new LogPosition(log.getTerm(log.getLastIndex()), log.getLastIndex());
  }

  long getTerm(long index) {
    return log.getTerm(index);
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  long getCommitTerm() {
    return log.getTerm(commitIndex);
  }

  public long getDurableIndex() {
    return durableIndex;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns how many committed entries from before the replica's start are not applied yet. */
  long countEntriesToReplay() {
    return Math.max(0, Math.min(recoveredIndex, commitIndex) - appliedIndex);
  }

  void advanceAppliedIndex(long index, long maxCacheBytes) {
    setAppliedIndex(index);
    cache.evictEntries(index, maxCacheBytes);
  }

  private void setAppliedIndex(long index) {
    appliedIndex = index;
    if (index >= evictedIndex) {
      evictedBytes = 0;
    }
  }

  /** Evicts also the unapplied ones, which are then read from disk. */
  void evictCommittedEntries() {
    cache.evictEntries(appliedIndex, 0);
    long unappliedBytes = cache.getSizeBytes();
    evictedIndex = Math.min(commitIndex, durableIndex);
    cache.evictEntries(evictedIndex, 0);
    evictedBytes += unappliedBytes - cache.getSizeBytes();
  }

  /** Includes the unapplied entries that were evicted, so that a backlog is bounded on disk too. */
  long getBufferedBytes() {
    return cache.getSizeBytes() + evictedBytes;
  }

  /** Returns the cache's size if a sync or the application of a cached entry is pending, else 0. */
  long getBacklogBytes() {
    boolean hasBacklog =
        log.getLastIndex() > durableIndex || commitIndex > Math.max(appliedIndex, evictedIndex);
    return hasBacklog ? cache.getSizeBytes() : 0;
  }

  /** See {@link EntryCache#getEntries}. */
  public List<LogEntry> getCachedEntries(long fromIndex, long toIndex, int maxBytes) {
    return cache.getEntries(fromIndex, toIndex, maxBytes);
  }

  public Configuration getCommittedConfiguration() {
    return configurations.getCommitted();
  }

  /** Replaces any entries from {@code entry.index} on. */
  void appendEntry(LogEntry entry) {
    if (entry.getIndex() <= commitIndex) {
      throw new IllegalStateException(
          "Entry %d would replace a committed entry; commitIndex is %d"
              .formatted(entry.getIndex(), commitIndex));
    }
    if (entry.getIndex() <= log.getLastIndex()) {
      truncationCount++;
      durableIndex = Math.min(durableIndex, entry.getIndex() - 1);
    }
    if (entry.hasConfiguration()
        && !Configurations.isVoter(entry.getConfiguration(), hardState.getReplica())) {
      // A peer can be admitted with a new token without asking a replica that is no voter.
      revokePeerTokens(_ -> true);
    }
    if (Configurations.isArbitrated(entry.getConfiguration())) {
      // A demoted peer can be admitted with a new token without asking this voter.
      revokePeerTokens(token ->
          Configurations.isAdmissibleByWitnesses(entry.getConfiguration(), token.getReplica()));
    }
    log.appendEntry(entry);
    cache.appendEntry(entry);
    configurations.onAppended(entry);

    syncRequired = true;
  }

  /** Returns whether the commit index changed. */
  boolean advanceCommitIndex(long index) {
    if (index <= commitIndex) {
      return false;
    }
    commitIndex = index;
    configurations.onCommitted(index);
    return true;
  }

  boolean isSyncRequired() {
    return syncRequired;
  }

  /** Returns the action to run when the sync that starts now has completed. */
  Runnable beginSync() {
    syncRequired = false;
    long syncedIndex = log.getLastIndex();
    long expectedTruncationCount = truncationCount;
    long syncedRevocation = lastSavedRevocation;
    return () -> {
      lastSyncedRevocation = syncedRevocation;
      if (truncationCount == expectedTruncationCount) {
        durableIndex = Math.max(durableIndex, syncedIndex);
      }
    };
  }
}
