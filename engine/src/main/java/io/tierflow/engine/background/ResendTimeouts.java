package io.tierflow.engine.background;

import java.util.HashMap;
import java.util.Map;

/**
 * Chooses when an unanswered command is resent. A client may wait for it, so a command that a slot
 * move or a full queue has dropped is resent after a few round trips. A slow partition has long
 * round trips, and therefore gets no more copies: no limit here is below four of them.
 */
final class ResendTimeouts {
  /** Also the limit of the backoff, unless the first timeout is longer. */
  private static final long INITIAL_TIMEOUT_MILLIS = 500;

  /** A longer delay is an outage, whose end is announced. */
  private static final long MAX_ROUND_TRIP_MILLIS = 1_000;

  private static final long MIN_TIMEOUT_MILLIS = 40;
  private static final int ROUND_TRIPS_PER_TIMEOUT = 4;
  private static final int SMOOTHING_DIVISOR = 8;

  private final Map<Integer, Long> roundTripMillisByPartitionId = new HashMap<>();

  long getFirstTimeoutMillis(int partitionId) {
    return Math.max(ROUND_TRIPS_PER_TIMEOUT * getRoundTripMillis(partitionId), MIN_TIMEOUT_MILLIS);
  }

  static long getNextTimeoutMillis(long timeoutMillis) {
    return Math.max(timeoutMillis, Math.min(INITIAL_TIMEOUT_MILLIS, timeoutMillis * 3 / 2));
  }

  /** The estimate falls at once and rises slowly, because a sample includes any lost copies. */
  void recordAnswer(int partitionId, long delayMillis) {
    long sample = Math.min(delayMillis, MAX_ROUND_TRIP_MILLIS);
    long estimate = getRoundTripMillis(partitionId);
    roundTripMillisByPartitionId.put(
        partitionId,
        Math.min(sample, estimate + Math.ceilDiv(sample - estimate, SMOOTHING_DIVISOR)));
  }

  private long getRoundTripMillis(int partitionId) {
    return roundTripMillisByPartitionId.getOrDefault(
        partitionId, INITIAL_TIMEOUT_MILLIS / ROUND_TRIPS_PER_TIMEOUT);
  }
}
