package io.tierflow.transport.loop;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * A monotonic clock that starts in phase with the wall clock. Nodes whose wall clocks agree
 * therefore tick at the same instants, and each wakes once for the periodic messages of all its
 * peers. A difference in phase costs only CPU time.
 */
public final class AlignedClock {
  /** A multiple of the intervals of all periodic messages. */
  private static final long CYCLE_SECONDS = 3;

  private static final long ORIGIN_NANOS = findOriginNanos();

  private AlignedClock() {}

  /** Never decreases, and is not negative. */
  public static long getNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  /** Returns the time until the multiple of {@code intervalNanos} nearest to one interval ahead. */
  public static long computeTickDelayNanos(long nowNanos, long intervalNanos) {
    long halfNanos = intervalNanos / 2;
    return intervalNanos + halfNanos - (nowNanos + halfNanos) % intervalNanos;
  }

  private static long findOriginNanos() {
    Instant now = Instant.now();
    long nowNanos = System.nanoTime();
    long phaseSeconds = Math.floorMod(now.getEpochSecond(), CYCLE_SECONDS);
    return nowNanos - TimeUnit.SECONDS.toNanos(phaseSeconds) - now.getNano();
  }
}
