package io.tierflow.engine.outbox;

import java.util.HashMap;
import java.util.Map;

/**
 * Chooses when an unanswered command is resent. A client may wait for it, so a command that a slot
 * move or a full queue has dropped is resent after a few round trips. A slow partition has long
 * round trips, and therefore gets no more copies. Beyond the longest timeout, the order of its
 * answers shows that a command is still queued.
 */
public final class ResendTimeouts {
  public static final long MAX_TIMEOUT_MILLIS = 500;
  private static final long MIN_TIMEOUT_MILLIS = 40;
  private static final int ROUND_TRIPS_PER_TIMEOUT = 4;
  private static final int GROWTH_DIVISOR = 8;

  private final Map<Integer, Long> roundTripMillisByPartitionId = new HashMap<>();
  private final Map<Integer, Progress> progressByPartitionId = new HashMap<>();

  /** The last time at which each partition was found silent, if it has not answered since. */
  private final Map<Integer, Long> silenceMillisByPartitionId = new HashMap<>();

  private static final class Progress {
    long answerMillis;

    /** The latest first departure of an answered command. */
    long sentMillis = Long.MIN_VALUE;
  }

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

  /** {@code sentMillis} is the time of the first copy, because any copy can cause the answer. */
  public void recordProgress(int partitionId, long sentMillis, long nowMillis) {
    Progress progress = progressByPartitionId.computeIfAbsent(partitionId, _ -> new Progress());
    progress.answerMillis = nowMillis;
    progress.sentMillis = Math.max(progress.sentMillis, sentMillis);
    silenceMillisByPartitionId.remove(partitionId);
  }

  /** A command that has existed since {@code createdMillis} has timed out. */
  void recordTimeout(int partitionId, long createdMillis, long nowMillis) {
    Progress progress = progressByPartitionId.get(partitionId);
    long sinceMillis =
        Math.max(createdMillis, progress == null ? createdMillis : progress.answerMillis);
    if (nowMillis - sinceMillis >= MAX_TIMEOUT_MILLIS) {
      silenceMillisByPartitionId.put(partitionId, nowMillis);
    }
  }

  /** See {@link Outbox#hasSilentPartition}. Silence expires if no command remains to time out. */
  boolean hasSilentPartition(long nowMillis) {
    silenceMillisByPartitionId
        .values()
        .removeIf(silenceMillis -> nowMillis - silenceMillis > 2 * MAX_TIMEOUT_MILLIS);
    return !silenceMillisByPartitionId.isEmpty();
  }

  /**
   * Returns whether the partition has answered since {@code sinceMillis}, but no command that left
   * after {@code sentMillis}. A command of that time, or its answer, then waits in a queue.
   */
  public boolean isQueued(int partitionId, long sentMillis, long sinceMillis) {
    Progress progress = progressByPartitionId.get(partitionId);
    return progress != null
        && progress.answerMillis > sinceMillis
        && progress.sentMillis <= sentMillis;
  }
}
