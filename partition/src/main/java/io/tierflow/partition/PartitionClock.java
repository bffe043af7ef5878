package io.tierflow.partition;

import io.tierflow.raft.LeaderSession;

/**
 * Advances partition time. It follows the voters' agreed wall clock, and the leader's monotonic
 * clock while there is none, so that one wrong clock cannot fire timers or expire messages.
 */
final class PartitionClock {
  private static final long AGREEMENT_MILLIS = 1000;
  private static final long MAX_START_DELAY_MILLIS = 200;
  private static final long MAX_FIRST_START_DELAY_MILLIS = 3000;

  private final PartitionEnvironment environment;
  private final LeaderSession session;
  private final PartitionCounters counters;
  private final long creationMillis;
  private long lastAdvanceMillis;

  PartitionClock(
      PartitionEnvironment environment, LeaderSession session, PartitionCounters counters) {
    this.environment = environment;
    this.session = session;
    this.counters = counters;
    this.creationMillis = environment.getMonotonicMillis();
    this.lastAdvanceMillis = creationMillis;
  }

  /**
   * Returns false while the stored time may be far behind and a sample of the voters' clocks is
   * imminent. A message accepted before that correction would lose part of its TTL.
   */
  boolean tryStart() {
    long wallClockMillis = environment.context.loop().getWallClockMillis();
    long waitedMillis = environment.getMonotonicMillis() - creationMillis;
    if (session.getAgreedWallClockMillis().isEmpty()) {
      if (counters.timeMillis == 0) {
        if (waitedMillis < MAX_FIRST_START_DELAY_MILLIS) {
          return false;
        }
        counters.timeMillis = wallClockMillis;
      } else if (Math.abs(wallClockMillis - counters.timeMillis) > AGREEMENT_MILLIS
          && waitedMillis < MAX_START_DELAY_MILLIS) {
        return false;
      }
    }
    advanceTime();
    return true;
  }

  void advanceTime() {
    long nowMillis = environment.getMonotonicMillis();
    long elapsedMillis = nowMillis - lastAdvanceMillis;
    lastAdvanceMillis = nowMillis;
    long candidateMillis =
        session.getAgreedWallClockMillis().orElse(counters.timeMillis + elapsedMillis);
    counters.timeMillis = Math.max(counters.timeMillis, candidateMillis);
  }
}
