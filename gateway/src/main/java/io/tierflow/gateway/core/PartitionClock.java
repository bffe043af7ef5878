package io.tierflow.gateway.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Estimates partition time from the samples in responses and the monotonic clock. A delayed
 * response understates the time, so the estimate uses the largest offset of the last two sample
 * windows.
 */
final class PartitionClock {
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);
  private static final long NO_OFFSET = Long.MIN_VALUE;

  private long currentOffsetMillis = NO_OFFSET;
  private long previousOffsetMillis = NO_OFFSET;
  private long windowEndNanos;

  void addSample(long partitionTimeMillis, long nowNanos) {
    if (nowNanos >= windowEndNanos) {
      previousOffsetMillis = currentOffsetMillis;
      currentOffsetMillis = NO_OFFSET;
      windowEndNanos = nowNanos + WINDOW_NANOS;
    }
    currentOffsetMillis =
        Math.max(currentOffsetMillis, partitionTimeMillis - NANOSECONDS.toMillis(nowNanos));
  }

  boolean hasSample() {
    return currentOffsetMillis != NO_OFFSET;
  }

  /** Requires a sample. */
  long getMillis(long nowNanos) {
    return Math.max(currentOffsetMillis, previousOffsetMillis) + NANOSECONDS.toMillis(nowNanos);
  }
}
