package io.tierflow.raft.core;

import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** The newest committed configuration of a log, and the uncommitted ones that follow it. */
final class ConfigurationHistory {
  private final Deque<LogEntry> uncommittedEntries = new ArrayDeque<>();

  /** Has no voters in a learner that has received no configuration. */
  private Configuration committed = Configuration.getDefaultInstance();

  Configuration getCommitted() {
    return committed;
  }

  Configuration getLatest() {
    return uncommittedEntries.isEmpty()
        ? committed
        : uncommittedEntries.getLast().getConfiguration();
  }

  List<Configuration> getUncommitted() {
    return uncommittedEntries.stream().map(LogEntry::getConfiguration).toList();
  }

  int getUncommittedCount() {
    return uncommittedEntries.size();
  }

  boolean isLatestCommitted() {
    return uncommittedEntries.isEmpty();
  }

  /** Whether only the latest configuration, an uncommitted joint one, names {@code replica}. */
  boolean isUnannouncedPromotion(ReplicaId replica) {
    return !isLatestCommitted()
        && Configurations.isJoint(getLatest())
        && Stream.concat(Stream.of(committed), getUncommitted().stream())
            .limit(uncommittedEntries.size())
            .noneMatch(earlier ->
                earlier.getAnnouncedList().contains(replica)
                    || Configurations.getAllMembers(earlier).contains(replica));
  }

  /**
   * Discards the configurations that {@code entry} overwrites, and records the one that it holds.
   */
  void onAppended(LogEntry entry) {
    while (!uncommittedEntries.isEmpty()
        && uncommittedEntries.getLast().getIndex() >= entry.getIndex()) {
      uncommittedEntries.removeLast();
    }
    if (entry.hasConfiguration()) {
      uncommittedEntries.addLast(entry);
    }
  }

  void onCommitted(long commitIndex) {
    while (!uncommittedEntries.isEmpty()
        && uncommittedEntries.getFirst().getIndex() <= commitIndex) {
      committed = uncommittedEntries.removeFirst().getConfiguration();
    }
  }

  /** Starts from the store's configuration, followed by those of {@code entries} above it. */
  void restoreHistory(RaftAppliedState state, List<LogEntry> entries) {
    committed = state.getConfiguration();
    uncommittedEntries.clear();
    entries.stream().filter(entry -> entry.getIndex() > state.getIndex()).forEach(this::onAppended);
  }
}
