package io.tierflow.raft.core;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.RaftMessage.TimeoutNow;
import java.util.Comparator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a leader should hand over, and to whom. During a transfer the leader accepts no
 * proposals. Once the successor has synced the whole log, TimeoutNow starts its election.
 */
final class LeadershipTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(LeadershipTransfer.class);
  private static final int MAX_BACKOFF_EXPONENT = 6;

  private final ReplicaState replica;
  private final Peers peers;
  private @Nullable PeerReplicator successor;

  private long deadlineTick;
  private long nextStartTick;
  private int failureCount;
  private boolean electionRequested;

  LeadershipTransfer(ReplicaState replica, Peers peers) {
    this.replica = replica;
    this.peers = peers;
  }

  boolean isActive() {
    return successor != null;
  }

  private boolean isOverdue() {
    return successor != null && replica.tickCount >= deadlineTick;
  }

  /** Returns whether it has cancelled a transfer. */
  boolean onTick() {

    electionRequested = false;
    if (successor != null && (isOverdue() || !acceptsLeadership(successor))) {
      LOG.info(
          "{} cancels the transfer to node {}, which did not take over",
          replica,
          successor.id.getNodeId());
      successor = null;
      nextStartTick =
          replica.tickCount
              + (replica.settings.getElectionTicks()
                  << Math.min(++failureCount, MAX_BACKOFF_EXPONENT));
      return true;
    }
    return false;
  }

  /** Returns whether it has started a transfer. */
  boolean startIfRequired(boolean isConfigurationSettled) {
    if (isActive()) {
      return false;
    }
    if (replica.handoverDue) {
      startTransfer("the node is shutting down", _ -> true);
    } else if (replica.storeHealth == StoreHealth.UNREADABLE) {
      // This leader has no proposals that a backoff would protect, or that a successor must await.
      startTransfer(
          "the local store is unreadable",
          peer -> peer.getCountedIndex() >= replica.log.getLastIndex());
    } else if (replica.tickCount < nextStartTick) {
      return false;
    } else if (replica.conditions.isStorageStalled()) {
      startTransfer(
          "the local log or state writer has stalled",
          peer -> !peer.health.hasRecentlyRefusedLeadership());
    } else if (replica.storeHealth != StoreHealth.INTACT) {
      startTransfer("the local store is damaged", _ -> true);
    } else if (isDegraded()) {
      startTransfer("the node is degraded", this::isBetterLeader);
    } else if (!isConfigurationSettled) {
      return false;
    } else if (!replica.getConfiguration().getVotersList().contains(replica.id)) {
      startTransfer("this replica is being removed", peer -> peer.health.isCaughtUp());
    } else if (!replica.demotionPending) {
      // A successor would restart the timeout of a demotion, for which planned stops wait.
      long requiredTicks =
          Math.max(1, replica.settings.toTicks(replica.settings.preferredLeaderDelayMillis()));
      startTransfer(
          "it is the preferred leader",
          peer ->
              isPreferred(peer)
                  && !peer.health.defersPreferredLeadership()
                  && getRank(peer) <= getOwnRank()
                  && peer.health.getHealthyTicks() >= requiredTicks);
    }
    return isActive();
  }

  /**
   * The voter with the longest log wins an election whatever its rank. If that is a cold node, it
   * passes the leadership on before it starts a session. Once it serves, it stays: all nodes are
   * cold after a full restart, and the first to finish would otherwise get all groups.
   */
  void startBeforeSession() {
    if (!isActive()
        && replica.tickCount >= nextStartTick
        && getOwnRank() >= LeaderRank.getRank(NodeHealth.COLD, true)) {
      startTransfer("the node is " + replica.conditions.getHealth(), this::isBetterLeader);
    }
  }

  /** Whether the others can elect a leader, after the transfer of a slow leader has timed out. */
  boolean requiresResignation() {
    return isOverdue()
        && (replica.conditions.isStorageStalled() || isDegraded())
        && peers.getQuorumValue(0, peer -> acceptsLeadership(peer) ? 1 : 0) == 1;
  }

  private boolean isDegraded() {
    return replica.conditions.getHealth() == NodeHealth.DEGRADED;
  }

  private boolean acceptsLeadership(PeerReplicator peer) {
    return isDegraded()
        ? peer.health.acceptsLeadershipOverSlowLink()
        : peer.health.acceptsLeadership();
  }

  private boolean isBetterLeader(PeerReplicator peer) {
    return getRank(peer) < getOwnRank();
  }

  private int getOwnRank() {
    return LeaderRank.getRank(replica.conditions.getHealth(), true);
  }

  /** A new or slow leader cannot time a peer's catch-up, but sees whether it holds the commits. */
  private int getRank(PeerReplicator peer) {
    boolean holdsCommits =
        peer.getCountedIndex() >= replica.log.getCommitIndex() && !peer.health.isBacklogged();
    return LeaderRank.getRank(
        peer.health.getNodeHealth(), peer.health.isCaughtUp() || holdsCommits);
  }

  private boolean isPreferred(PeerReplicator peer) {
    return getTargetRank(peer) == 0;
  }

  /** Choosing by rank spreads the groups of a stopping node over its peers. */
  private int getTargetRank(PeerReplicator peer) {
    Assignment target = replica.target;
    int rank = target.getReplicasList().indexOf(peer.id);
    return rank >= 0 && target.getEpoch() >= replica.getConfiguration().getEpoch()
        ? rank
        : Integer.MAX_VALUE;
  }

  /** Does nothing unless some voter that accepts the leadership satisfies {@code isEligible}. */
  private void startTransfer(String reason, Predicate<PeerReplicator> isEligible) {
    successor =
        peers.getAll().stream()
            .filter(peer ->
                acceptsLeadership(peer)
                    && replica.getConfiguration().getVotersList().contains(peer.id))
            .filter(isEligible)
            .min(
                Comparator.<PeerReplicator>comparingInt(this::getRank)
                    .thenComparingInt(
                        peer -> peer.health.isCaughtUp() ? getTargetRank(peer) : Integer.MAX_VALUE)
                    .thenComparingLong(peer -> -peer.getCountedIndex()))
            .orElse(null);
    if (successor != null) {
      LOG.info(
          "{} transfers the leadership of term {} to node {}: {}",
          replica,
          replica.getTerm(),
          successor.id.getNodeId(),
          reason);
      deadlineTick = replica.tickCount + replica.settings.getElectionTicks();
      electionRequested = false;
    }
  }

  /**
   * Waits for the commit of all proposals if it can, so that their callers get a definite answer.
   */
  void requestElectionIfReady() {
    long lastIndex = replica.log.getLastIndex();
    if (successor == null || electionRequested || successor.getCountedIndex() < lastIndex) {
      return;
    }
    long commitIndex = replica.log.getCommitIndex();
    if (commitIndex == lastIndex || replica.conditions.isStorageStalled()) {
      electionRequested = true;
      replica.output.sendMessage(
          replica
              .createMessage(successor.id)
              .setTimeoutNow(TimeoutNow.newBuilder().setCommitIndex(commitIndex)));
    }
  }
}
