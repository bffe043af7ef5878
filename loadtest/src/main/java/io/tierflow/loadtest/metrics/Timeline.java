package io.tierflow.loadtest.metrics;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Counters by scheduled time ({@link System#nanoTime()}), in buckets of 50 ms. Not thread-safe. */
public final class Timeline {
  public static final long SECOND_NANOS = 1_000_000_000;
  private static final long BUCKET_NANOS = 50_000_000;

  private static final long JOB_WINDOW_NANOS = 5 * SECOND_NANOS;

  private final long originNanos;
  private final List<Counters> buckets = new ArrayList<>();

  public Timeline(long originNanos) {
    this.originNanos = originNanos;
  }

  Counters getBucket(long nanos) {
    return getBucketAt(getIndex(nanos));
  }

  /** Adds a timeline with the same origin. */
  public void addTimeline(Timeline other) {
    for (int index = 0; index < other.buckets.size(); index++) {
      getBucketAt(index).addCounters(other.buckets.get(index));
    }
  }

  /** Sums the buckets from that of {@code fromNanos} to before that of {@code toNanos}. */
  public Counters sumInterval(long fromNanos, long toNanos) {
    Counters sum = new Counters();
    int endIndex = Math.min(getIndex(toNanos), buckets.size());
    for (int index = getIndex(fromNanos); index < endIndex; index++) {
      sum.addCounters(buckets.get(index));
    }
    return sum;
  }

  /** Returns p99.9 of message to job, for the messages of the 5 s around {@code centerNanos}. */
  public double computeJobWaitP999Ms(long centerNanos) {
    return sumInterval(centerNanos - JOB_WINDOW_NANOS / 2, centerNanos + JOB_WINDOW_NANOS / 2)
        .computeJobWaitP999Ms();
  }

  /** Returns the highest such value of the 5 s windows in the interval, one for each second. */
  public double findWorstJobWaitP999Ms(long fromNanos, long toNanos) {
    double worstMs = 0;
    long start = fromNanos;
    do {
      Counters window = sumInterval(start, Math.min(start + JOB_WINDOW_NANOS, toNanos));
      worstMs = Math.max(worstMs, window.computeJobWaitP999Ms());
      start += SECOND_NANOS;
    } while (start - SECOND_NANOS + JOB_WINDOW_NANOS < toNanos);
    return worstMs;
  }

  /**
   * Returns the time from {@code fromNanos} to the start of the first second in which the 99th
   * percentiles of requests and of message-to-job latency are within the limit.
   */
  public OptionalLong findRecoveryNanos(long fromNanos, long toNanos) {
    for (long start = fromNanos; start + SECOND_NANOS <= toNanos; start += BUCKET_NANOS) {
      if (sumInterval(start, start + SECOND_NANOS).isWithinLatencyLimit()) {
        return OptionalLong.of(start - fromNanos);
      }
    }
    return OptionalLong.empty();
  }

  private int getIndex(long nanos) {
    return (int) (Math.max(0, nanos - originNanos) / BUCKET_NANOS);
  }

  private Counters getBucketAt(int index) {
    while (buckets.size() <= index) {
      buckets.add(new Counters());
    }
    return buckets.get(index);
  }
}
