package io.tierflow.raft.core;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.RaftSettings;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The state of a replica that does not depend on its role. It refers to no part of the protocol.
 */
final class ReplicaState {
  final int groupId;
  final ReplicaId id;

  /** Distinguishes this run of the replica from all others. Never 0. */
  final long incarnation;

  final RaftSettings settings;
  final LocalConditions conditions;
  final ReplicaLog log;
  final Output output = new Output();

  long tickCount;
  StoreHealth storeHealth = StoreHealth.INTACT;

  /** True from the damage of the store until its repair, or until the log reaches its limit. */
  boolean acceptsRepairBacklog;

  /** An applied entry that is corrupt on disk, or 0. A peer that lacks it needs a snapshot. */
  long corruptIndex;

  /**
   * The leader computes it, and its followers keep their logs above it too, for the case that they
   * take over. Until a leader reports it, the whole log may be needed.
   */
  long retainedIndex;

  Assignment target = Assignment.getDefaultInstance();

  /** The control group's newest known record of this group. */
  Group record = Group.getDefaultInstance();

  /** For each peer, the committed index up to which this replica has seen it store the log. */
  final Map<ReplicaId, Long> storedIndexByPeer = new HashMap<>();

  /** The replicas, this one included, that have begun a planned stop and not restarted. */
  final Set<ReplicaId> stoppingReplicas = new LinkedHashSet<>();

  /** See {@link MembershipChange#isDemotionPending}. The leader's heartbeats copy it. */
  boolean demotionPending;

  /** The node is shutting down, so a local leader transfers its leadership. */
  boolean handoverDue;

  /** An operator has declared a voter lost. Cleared when the group has a leader. */
  boolean includesDemoted;

  /** The lost nodes for which the operator accepts a quorum without a majority of the members. */
  final Set<Integer> lostNodeIds = new LinkedHashSet<>();

  ReplicaState(
      int groupId,
      long incarnation,
      RaftSettings settings,
      LocalConditions conditions,
      ReplicaLog log) {
    this.groupId = groupId;
    this.id = log.getHardState().getReplica();
    this.incarnation = incarnation;
    this.settings = settings;
    this.conditions = conditions;
    this.log = log;
    retainedIndex = log.getBaseIndex();
  }

  long getTerm() {
    return log.getHardState().getTerm();
  }

  /** Enters {@code term} without a vote. The caller changes the role. */
  void enterTerm(long term) {
    log.saveTerm(term);
    output.requestFlush();
    output.addEffect(Effect.Signal.DISCARD_SNAPSHOT);
  }

  /** Returns whether the commit index changed. */
  boolean advanceCommitIndex(long index) {
    int uncommittedCount = log.getConfigurations().getUncommittedCount();
    if (!log.advanceCommitIndex(index)) {
      return false;
    }
    if (log.getConfigurations().getUncommittedCount() < uncommittedCount) {
      // Otherwise a restart would still wait for the replicas that this configuration has dropped.
      log.saveCommitIndex();
      output.requestFlush();
    }
    output.addEffect(Effect.Signal.APPLY_ENTRIES);
    return true;
  }

  Configuration getConfiguration() {
    return log.getConfigurations().getLatest();
  }

  /** Returns the configuration whose quorum could elect this replica, if granted a takeover. */
  Configuration getPreVoteConfiguration() {
    return getElectionConfiguration(0);
  }

  /**
   * Returns the configuration that elects this replica in {@code term}, and that it starts with.
   */
  Configuration getElectionConfiguration(long term) {
    if (!includesDemoted) {
      return Configurations.isArbitrated(getConfiguration()) && term <= record.getTakeoverTerm()
          ? Configurations.includeDemoted(getConfiguration())
          : getConfiguration();
    }
    Configuration reduced = Configurations.excludeLostNodes(getConfiguration(), lostNodeIds);
    // A sole voter with a damaged disk cannot restart.
    return reduced.equals(getConfiguration())
            || isIrreparableAmong(Configurations.getAllVoters(reduced))
        ? Configurations.includeDemoted(getConfiguration())
        : reduced;
  }

  /** Whether the store is unreadable, and {@code members} has none to replace it from. */
  boolean isIrreparableAmong(List<ReplicaId> members) {
    return storeHealth == StoreHealth.UNREADABLE && members.equals(List.of(id));
  }

  boolean isVoter() {
    return Configurations.isVoter(getConfiguration(), id);
  }

  /** The cache exceeds its configured size only with entries that are not applied. */
  boolean exceedsUnappliedBytes(long maxBytes) {
    return log.getBufferedBytes() > settings.entryCacheBytes() + maxBytes;
  }

  RaftMessage.Builder createMessage(ReplicaId receiver) {
    return RaftMessage.newBuilder()
        .setGroupId(groupId)
        .setSender(id)
        .setReceiver(receiver)
        .setIncarnation(incarnation)
        .setTerm(getTerm());
  }

  @Override
  public String toString() {
    return "Group " + groupId + " on node " + id.getNodeId();
  }
}
