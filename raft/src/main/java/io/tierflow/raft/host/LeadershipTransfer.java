package io.tierflow.raft.host;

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

  private final Leader leader;
  private final Replica replica;
  private final Ticker ticker;
  private @Nullable PeerReplicator successor;
  private long deadlineTick;
  private long nextStartTick;
  private int failureCount;
  private boolean electionRequested;

  LeadershipTransfer(Leader leader, Replica replica) {
    this.leader = leader;
    this.replica = replica;
    this.ticker = replica.host.ticker;
  }

  boolean isActive() {
    return successor != null;
  }

  boolean isOverdue() {
    return successor != null && ticker.getTickCount() >= deadlineTick;
  }

  void onTick() {
    if (successor != null && (isOverdue() || !successor.health.acceptsLeadership())) {
      LOG.info(
          "{} cancels the transfer to node {}, which did not take over",
          replica,
          successor.id.getNodeId());
      successor = null;
      nextStartTick =
          ticker.getTickCount()
              + (ticker.getElectionTicks() << Math.min(++failureCount, MAX_BACKOFF_EXPONENT));
      leader.notifyProgress();
    }
    electionRequested = false;
    startIfRequired();
    advanceTransfer();
  }

  void startIfRequired() {
    if (isActive()) {
      return;
    }
    if (replica.isHandoverDue()) {
      startTransfer("the node is shutting down", _ -> true);
    } else if (ticker.getTickCount() < nextStartTick) {
      return;
    } else if (replica.host.isStorageStalled()) {
      startTransfer("the local log or state writer has stalled", _ -> true);
    } else if (!leader.isConfigurationSettled()) {
      return;
    } else if (!replica.getConfiguration().getVotersList().contains(replica.id)) {
      startTransfer("this replica is being removed", peer -> peer.health.isCaughtUp());
    } else {
      long requiredTicks =
          Math.max(1, ticker.toTicks(replica.host.settings.preferredLeaderDelayMillis()));
      startTransfer(
          "it is the preferred leader",
          peer ->
              isPreferred(peer)
                  && !peer.health.defersPreferredLeadership()
                  && peer.health.getHealthyTicks() >= requiredTicks);
    }
  }

  private boolean isPreferred(PeerReplicator peer) {
    return getTargetRank(peer) == 0;
  }

  /** Choosing by rank spreads the groups of a stopping node over its peers. */
  private int getTargetRank(PeerReplicator peer) {
    Assignment target = replica.getTarget();
    int rank = target.getReplicasList().indexOf(peer.id);
    return rank >= 0 && target.getEpoch() >= replica.getConfiguration().getEpoch()
        ? rank
        : Integer.MAX_VALUE;
  }

  /** Does nothing unless some voter that accepts the leadership satisfies {@code isEligible}. */
  private void startTransfer(String reason, Predicate<PeerReplicator> isEligible) {
    successor =
        leader.getPeers().stream()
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
      deadlineTick = ticker.getTickCount() + ticker.getElectionTicks();
      electionRequested = false;
      leader.notifyProgress();
      advanceTransfer();
    }
  }

  /**
   * Waits for the commit of all proposals if it can, so that their callers get a definite answer.
   */
  void advanceTransfer() {
    long lastIndex = replica.log.getLastIndex();
    if (successor == null || electionRequested || successor.getCountedIndex() < lastIndex) {
      return;
    }
    long commitIndex = replica.log.getCommitIndex();
    if (commitIndex == lastIndex || replica.host.isStorageStalled()) {
      electionRequested = true;
      replica.host.sendMessage(
          replica
              .createMessage(successor.id)
              .setTimeoutNow(TimeoutNow.newBuilder().setCommitIndex(commitIndex)));
    }
  }
}
