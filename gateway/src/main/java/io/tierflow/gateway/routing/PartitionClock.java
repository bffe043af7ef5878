package io.tierflow.gateway.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.TimeOffsets;
import io.tierflow.protocol.schema.TimeOffsetRange;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Estimates the time of a partition's slots from the samples in responses and the monotonic clock.
 * A delayed response understates the time, so the estimate uses the largest offset of the last two
 * sample windows.
 */
public final class PartitionClock {
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);
  private static final long NO_OFFSET = Long.MIN_VALUE;

  /** {@link #maxOffsetMillis} can be ahead by a round trip, which must not end short leases. */
  private static final long MAX_OFFSET_TOLERANCE_MILLIS = 100;

  private long currentOffsetMillis = NO_OFFSET;
  private long previousOffsetMillis = NO_OFFSET;
  private long windowEndNanos;

  /** The largest offset of all samples that no later round trip has disproved. */
  private long maxOffsetMillis = NO_OFFSET;

  private TimeOffsets slotOffsets = TimeOffsets.NONE;

  void addSample(long partitionTimeMillis, List<TimeOffsetRange> offsetRanges, long nowNanos) {
    if (!offsetRanges.equals(slotOffsets.ranges())) {
      // The calendar time may have gone back, by as much as a slot's offset has grown.
      TimeOffsets newOffsets = new TimeOffsets(offsetRanges);
      if (hasSample()) {
        maxOffsetMillis -= computeMaxGrowthMillis(newOffsets);
      }
      slotOffsets = newOffsets;
      currentOffsetMillis = NO_OFFSET;
      previousOffsetMillis = NO_OFFSET;
    }
    if (nowNanos >= windowEndNanos) {
      previousOffsetMillis = currentOffsetMillis;
      currentOffsetMillis = NO_OFFSET;
      windowEndNanos = nowNanos + WINDOW_NANOS;
    }
    currentOffsetMillis =
        Math.max(currentOffsetMillis, partitionTimeMillis - NANOSECONDS.toMillis(nowNanos));
    maxOffsetMillis = Math.max(maxOffsetMillis, currentOffsetMillis);
  }

  /**
   * The partition has read {@code partitionTimeMillis} after a request left at {@code sentNanos}.
   */
  void addRoundTrip(long partitionTimeMillis, long sentNanos) {
    // A batch that no engine has produced has no time.
    if (partitionTimeMillis != 0) {
      maxOffsetMillis =
          Math.min(maxOffsetMillis, partitionTimeMillis - NANOSECONDS.toMillis(sentNanos));
    }
  }

  /**
   * Like {@link #getMillis}, but a lasting delay does not make it late. After the partition's time
   * has gone back, it is ahead until the next round trip, such as the return of a lease.
   */
  public long getUndelayedMillis(long nowNanos) {
    return Math.max(
        getMillis(nowNanos),
        maxOffsetMillis - MAX_OFFSET_TOLERANCE_MILLIS + NANOSECONDS.toMillis(nowNanos));
  }

  private long computeMaxGrowthMillis(TimeOffsets newOffsets) {
    return IntStream.range(0, Slots.COUNT)
        .mapToLong(slot -> newOffsets.getOffsetMillis(slot) - slotOffsets.getOffsetMillis(slot))
        .reduce(0, Math::max);
  }

  public boolean hasSample() {
    return currentOffsetMillis != NO_OFFSET;
  }

  /** Returns by how much a new sample is late, or the maximum value if it is the first. */
  long getAgeMillis(long partitionTimeMillis, long nowNanos) {
    return hasSample() ? getMillis(nowNanos) - partitionTimeMillis : Long.MAX_VALUE;
  }

  /** Requires a sample. */
  long getSlotMillis(int slot, long nowNanos) {
    return getMillis(nowNanos) + slotOffsets.getOffsetMillis(slot);
  }

  /** Returns a time that no slot is behind. Requires a sample. */
  public long getEarliestSlotMillis(long nowNanos) {
    return getMillis(nowNanos)
        + slotOffsets.ranges().stream()
            .mapToLong(range -> range.getOffset().getMillis())
            .reduce(0, Math::min);
  }

  /** Returns the calendar time. Requires a sample. */
  public long getMillis(long nowNanos) {
    return Math.max(currentOffsetMillis, previousOffsetMillis) + NANOSECONDS.toMillis(nowNanos);
  }
}
