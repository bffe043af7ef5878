package io.tierflow.raft.core;

import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.RaftMessage.FollowerStatus;
import io.tierflow.raft.api.RaftSettings;
import java.util.concurrent.TimeUnit;

/** A leader's view of how responsive one peer is and how closely it follows the log. */
final class PeerHealth {
  private static final int RESPONSIVE_TICKS = 3;
  private static final int DEAD_ELECTION_TIMEOUTS = 20;

  private final LocalConditions conditions;
  private final long electionTicks;
  private final long deadTimeoutNanos;
  private long ticksSinceResponse;

  /** Ticks since the last response that reported no stalled storage. */
  private long ticksSinceWorkingResponse;

  /** The monotonic time of the first tick after that response. */
  private long silenceStartNanos;

  /** Ticks since the last response as an admitted replica, or since the start of the term. */
  private long ticksSinceVoterResponse;

  /** A catch-up round ends when the peer has applied the commit index of the round's start. */
  private long roundEndIndex;

  private long roundTicks;
  private long lastRoundTicks = Long.MAX_VALUE;
  private long healthyTicks;

  /** Ticks since the last response that refused the leadership. */
  private long ticksSinceRefusal = Long.MAX_VALUE / 2;

  private FollowerStatus status = FollowerStatus.getDefaultInstance();

  PeerHealth(RaftSettings settings, LocalConditions conditions, long lastIndex) {
    this.conditions = conditions;
    electionTicks = settings.getElectionTicks();
    deadTimeoutNanos =
        TimeUnit.MILLISECONDS.toNanos(DEAD_ELECTION_TIMEOUTS * settings.electionTimeoutMillis());
    roundEndIndex = lastIndex;
  }

  void onStatus(FollowerStatus newStatus) {
    status = newStatus;
    ticksSinceResponse = 0;
    if (!status.getStorageStalled()) {
      ticksSinceWorkingResponse = 0;
    }
    if (!status.getAcceptsLeadership()) {
      ticksSinceRefusal = 0;
    }
    if (status.getAdmitted()) {
      ticksSinceVoterResponse = 0;
    }
  }

  /** The peer has restarted or its connection was reset, so its last status no longer holds. */
  void invalidateStatus() {
    status = FollowerStatus.getDefaultInstance();
    lastRoundTicks = Long.MAX_VALUE;
    healthyTicks = 0;
  }

  /** A promoted learner has one election timeout to report its admission. */
  void onPromoted() {
    ticksSinceVoterResponse = 0;
  }

  void onTick(long commitIndex) {
    ticksSinceResponse++;
    if (ticksSinceWorkingResponse++ == 0) {
      silenceStartNanos = conditions.getMonotonicNanos();
    }
    ticksSinceVoterResponse++;
    ticksSinceRefusal++;
    roundTicks++;
    if (status.getAppliedIndex() >= Math.max(1, roundEndIndex)) {
      lastRoundTicks = roundTicks;
      roundTicks = 0;
      roundEndIndex = commitIndex;
    }
    healthyTicks = isCaughtUp() && acceptsLeadership() ? healthyTicks + 1 : 0;
  }

  /**
   * A node with a stalled disk stores no entry, and cannot connect to a restarted voter. The
   * timeout follows the clock, because a shortage of CPU delays each tick. A pause of the leader
   * advances only the clock, so the peer first has an election timeout of ticks to respond.
   */
  boolean isPresumedDead() {
    return hasWorkTimedOut()
        && conditions.getMonotonicNanos() - silenceStartNanos >= deadTimeoutNanos;
  }

  /** Also true from a reset, or the start of the term, until the next response. */
  boolean isSuspected() {
    return !isWorking() || status.equals(FollowerStatus.getDefaultInstance());
  }

  /** Whether the peer has been silent or stalled for an election timeout. */
  boolean hasWorkTimedOut() {
    return ticksSinceWorkingResponse > electionTicks;
  }

  boolean hasResponseTimedOut() {
    return ticksSinceResponse > electionTicks;
  }

  boolean isWorking() {
    return isResponsive() && !status.getStorageStalled();
  }

  boolean isResponsive() {
    return ticksSinceResponse <= RESPONSIVE_TICKS;
  }

  /** Whether the peer counts toward the quorum that a leader needs to keep its role. */
  boolean isInContact() {
    return ticksSinceVoterResponse < electionTicks;
  }

  boolean isCaughtUp() {
    return isResponsive() && Math.max(lastRoundTicks, roundTicks) <= electionTicks;
  }

  boolean acceptsLeadership() {
    return isResponsive() && status.getAcceptsLeadership();
  }

  /** A stall of a shared disk ends a little earlier for some of the nodes than for the others. */
  boolean hasRecentlyRefusedLeadership() {
    return ticksSinceRefusal < electionTicks;
  }

  /** A slow link delivers the responses in bursts, which says nothing about the peer. */
  boolean acceptsLeadershipOverSlowLink() {
    return !hasResponseTimedOut() && status.getAcceptsLeadership();
  }

  boolean defersPreferredLeadership() {
    return status.getDefersPreferredLeadership();
  }

  NodeHealth getNodeHealth() {
    return status.getHealth();
  }

  boolean acceptsRepairBacklog() {
    return status.getAcceptsRepairBacklog();
  }

  boolean isBacklogged() {
    return status.getBacklogged();
  }

  /** Returns for how long the peer has continuously been caught up and willing to lead. */
  long getHealthyTicks() {
    return healthyTicks;
  }
}
