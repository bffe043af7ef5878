package io.tierflow.raft.core;

/**
 * Measures a follower's lag in time, since one entry may be a few bytes or a whole snapshot behind.
 * A round starts with a commit index of the leader, and ends when the store has reached it.
 */
final class CatchUpTracker {
  private static final long MAX_ROUND_MILLIS = 2_000;
  private static final long NO_ROUND = -1;

  private final ReplicaState replica;
  private long roundEndIndex = NO_ROUND;
  private long roundStartTick;
  private long lastRoundMillis = Long.MAX_VALUE;

  CatchUpTracker(ReplicaState replica) {
    this.replica = replica;
  }

  /** {@code commitIndex} is the leader's, which may exceed the local log. */
  void onHeartbeat(long commitIndex) {
    endRoundIfReached();
    if (roundEndIndex == NO_ROUND) {
      roundEndIndex = commitIndex;
      roundStartTick = replica.tickCount;
      endRoundIfReached();
    }
  }

  private void endRoundIfReached() {
    if (roundEndIndex != NO_ROUND && replica.log.getAppliedIndex() >= roundEndIndex) {
      lastRoundMillis = getLagMillis();
      roundEndIndex = NO_ROUND;
    }
  }

  /** A leader's store holds all committed entries once its session starts. */
  void onSessionActive() {
    roundEndIndex = NO_ROUND;
    lastRoundMillis = 0;
  }

  long getLagMillis() {
    return roundEndIndex == NO_ROUND
        ? 0
        : (replica.tickCount - roundStartTick) * replica.settings.heartbeatIntervalMillis();
  }

  /** Unlike {@link #isCaughtUp}, it does not require a completed round. */
  boolean isLagging() {
    return getLagMillis() > MAX_ROUND_MILLIS;
  }

  boolean isCaughtUp() {
    return Math.max(lastRoundMillis, getLagMillis()) <= MAX_ROUND_MILLIS;
  }
}
