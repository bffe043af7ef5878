package io.tierflow.engine.outbox;

import java.util.HashMap;
import java.util.Map;

/**
 * Chooses when an unanswered command is resent. A client may wait for it, so a command that a slot
 * move or a full queue has dropped is resent after a few round trips. A slow partition has long
 * round trips, and therefore gets no more copies.
 */
public final class ResendTimeouts {
  public static final long MAX_TIMEOUT_MILLIS = 500;
  private static final long MIN_TIMEOUT_MILLIS = 40;
  private static final int ROUND_TRIPS_PER_TIMEOUT = 4;
  private static final int GROWTH_DIVISOR = 8;

  private final Map<Integer, Long> roundTripMillisByPartitionId = new HashMap<>();

  public long getFirstTimeoutMillis(int partitionId) {
    long roundTripMillis =
        roundTripMillisByPartitionId.getOrDefault(partitionId, MAX_TIMEOUT_MILLIS);
    return Math.clamp(
        ROUND_TRIPS_PER_TIMEOUT * roundTripMillis, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
  }

  public static long getNextTimeoutMillis(long timeoutMillis) {
    return Math.min(MAX_TIMEOUT_MILLIS, timeoutMillis * 3 / 2);
  }

  /** The estimate falls at once. It rises by a fixed step, since a sample includes lost copies. */
  public void recordAnswer(int partitionId, long delayMillis) {
    roundTripMillisByPartitionId.merge(
        partitionId,
        Math.min(delayMillis, MAX_TIMEOUT_MILLIS),
        (estimate, sample) -> Math.min(sample, estimate + 1 + estimate / GROWTH_DIVISOR));
  }
}
