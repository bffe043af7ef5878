package io.tierflow.raft.core;

import io.tierflow.protocol.schema.Assignment;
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

  boolean isOverdue() {
    return successor != null && replica.tickCount >= deadlineTick;
  }

  /** Returns whether it has cancelled a transfer. */
  boolean onTick() {

    electionRequested = false;
    if (successor != null && (isOverdue() || !successor.health.acceptsLeadership())) {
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
    } else if (replica.tickCount < nextStartTick) {
      return false;
    } else if (replica.conditions.isStorageStalled()) {
      startTransfer("the local log or state writer has stalled", _ -> true);
    } else if (replica.storeHealth != StoreHealth.INTACT) {
      startTransfer("the local store is damaged", _ -> true);
    } else if (!isConfigurationSettled) {
      return false;
    } else if (!replica.getConfiguration().getVotersList().contains(replica.id)) {
      startTransfer("this replica is being removed", peer -> peer.health.isCaughtUp());
    } else {
      long requiredTicks =
          Math.max(1, replica.settings.toTicks(replica.settings.preferredLeaderDelayMillis()));
      startTransfer(
          "it is the preferred leader",
          peer ->
              isPreferred(peer)
                  && !peer.health.defersPreferredLeadership()
                  && peer.health.getHealthyTicks() >= requiredTicks);
    }
    return isActive();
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
                peer.health.acceptsLeadership()
                    && replica.getConfiguration().getVotersList().contains(peer.id))
            .filter(isEligible)
            .max(
                Comparator.comparing((PeerReplicator peer) -> peer.health.isCaughtUp())
                    .thenComparingInt(peer -> peer.health.isCaughtUp() ? -getTargetRank(peer) : 0)
                    .thenComparingLong(PeerReplicator::getCountedIndex))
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
