package io.tierflow.partition;

import io.tierflow.raft.api.LeaderSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances partition time. It follows the voters' agreed wall clock, and the leader's monotonic
 * clock while there is none, so that one wrong clock cannot fire timers or expire messages.
 */
final class PartitionClock {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionClock.class);
  private static final long AGREEMENT_MILLIS = 1000;
  private static final long MAX_START_DELAY_MILLIS = 200;
  private static final long WARNING_DELAY_MILLIS = 3000;

  private final PartitionEnvironment environment;
  private final LeaderSession session;
  private final PartitionCounters counters;
  private final long creationMillis;
  private long lastAdvanceMillis;
  private boolean warned;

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
   * imminent. A message accepted before that correction would lose part of its TTL. The first time
   * never comes from a single clock: partition time cannot go back, so an error would be permanent.
   */
  boolean tryStart(boolean ownsSlots) {
    long wallClockMillis = environment.context.loop().getWallClockMillis();
    long waitedMillis = environment.getMonotonicMillis() - creationMillis;
    if (session.getAgreedWallClockMillis().isEmpty()) {
      if (counters.timeMillis == 0) {
        if (ownsSlots) {
          warnOfDisagreement(waitedMillis);
          return false;
        }
        // A lower bound suffices, because every slot that arrives brings its source's time.
        counters.timeMillis = Math.max(1, environment.metadata.getPurgeWatermarkMillis());
      } else if (Math.abs(wallClockMillis - counters.timeMillis) > AGREEMENT_MILLIS
          && waitedMillis < MAX_START_DELAY_MILLIS) {
        return false;
      }
    }
    advanceTime();
    return true;
  }

  private void warnOfDisagreement(long waitedMillis) {
    if (!warned && waitedMillis >= WARNING_DELAY_MILLIS) {
      warned = true;
      LOG.warn(
          "Partition {} cannot start for the first time until two of its voters' clocks agree within {} ms",
          session.getGroupId(),
          AGREEMENT_MILLIS);
    }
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
