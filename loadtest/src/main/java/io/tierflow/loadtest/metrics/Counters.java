package io.tierflow.loadtest.metrics;

import io.grpc.Status;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What happened to the work that was scheduled in some interval. Not thread-safe. */
public final class Counters {
  /** The limit for the 99th percentile of a sustained load. */
  public static final long LATENCY_LIMIT_MS = 50;

  static final long LATENCY_LIMIT_NANOS = LATENCY_LIMIT_MS * 1_000_000;

  long messageCount;

  /** Unlike the others, by the time of the answer: the goodput. */
  long acknowledgementCount;

  long maxRefusalWaitNanos;
  long refusalCount;
  long errorCount;
  long skippedCount;
  long timedOutJobCount;
  long repeatedJobCount;
  private long maxJobWaitNanos;
  long maxWaitNanos;
  long maxFailoverWaitNanos;

  /** Successful requests that never lost their gateway, and those of them over the limit. */
  long requestCount;

  long slowRequestCount;

  /** Jobs that messages triggered, and the waits of those that arrived over the limit. */
  private long jobCount;

  private final LongArrayList slowJobWaitsNanos = new LongArrayList();

  private final Map<Status.Code, Status> problems = new EnumMap<>(Status.Code.class);

  void addJobArrival(long waitNanos) {
    jobCount++;
    maxJobWaitNanos = Math.max(maxJobWaitNanos, waitNanos);
    if (waitNanos > LATENCY_LIMIT_NANOS) {
      slowJobWaitsNanos.add(waitNanos);
    }
  }

  void addProblem(@Nullable Status status) {
    if (status != null) {
      problems.putIfAbsent(status.getCode(), status);
    }
  }

  /** Returns one example for each status code among the refusals and errors. */
  public List<String> getProblemExamples() {
    return problems.values().stream()
        .map(status -> status.getCode() + ": " + status.getDescription())
        .toList();
  }

  void addCounters(Counters other) {
    other.problems.forEach(problems::putIfAbsent);
    messageCount += other.messageCount;
    acknowledgementCount += other.acknowledgementCount;
    maxRefusalWaitNanos = Math.max(maxRefusalWaitNanos, other.maxRefusalWaitNanos);
    refusalCount += other.refusalCount;
    errorCount += other.errorCount;
    skippedCount += other.skippedCount;
    timedOutJobCount += other.timedOutJobCount;
    repeatedJobCount += other.repeatedJobCount;
    maxJobWaitNanos = Math.max(maxJobWaitNanos, other.maxJobWaitNanos);
    maxWaitNanos = Math.max(maxWaitNanos, other.maxWaitNanos);
    maxFailoverWaitNanos = Math.max(maxFailoverWaitNanos, other.maxFailoverWaitNanos);
    requestCount += other.requestCount;
    slowRequestCount += other.slowRequestCount;
    jobCount += other.jobCount;
    slowJobWaitsNanos.addAll(other.slowJobWaitsNanos);
  }

  public boolean isWithinLatencyLimit() {
    return requestCount > 0
        && slowRequestCount * 100 <= requestCount
        && slowJobWaitsNanos.size() * 100L <= jobCount;
  }

  public long getMessageCount() {
    return messageCount;
  }

  /** Returns the messages that were acknowledged in the interval, whenever they were scheduled. */
  public long getAcknowledgementCount() {
    return acknowledgementCount;
  }

  /** Returns the longest time until a scheduled message or creation was refused and dropped. */
  public double getMaxRefusalWaitMs() {
    return convertToMs(maxRefusalWaitNanos);
  }

  /** Returns the number of attempts that a gateway refused. */
  public long getRefusalCount() {
    return refusalCount;
  }

  /** Returns the number of attempts that timed out or failed on a working connection. */
  public long getErrorCount() {
    return errorCount;
  }

  /** Returns the number of arrivals that were never sent, for lack of an idle key or capacity. */
  public long getSkippedCount() {
    return skippedCount;
  }

  public long getTimedOutJobCount() {
    return timedOutJobCount;
  }

  public long getRepeatedJobCount() {
    return repeatedJobCount;
  }

  /** Returns the longest time from a message to the arrival of its job at a worker. */
  public double getMaxJobWaitMs() {
    return convertToMs(maxJobWaitNanos);
  }

  /**
   * Returns the time within which 99.9% of the jobs reached a worker after their message. A result
   * of {@link #LATENCY_LIMIT_MS} or less is an upper bound.
   */
  public double computeJobWaitP999Ms() {
    long[] waitsNanos = slowJobWaitsNanos.toLongArray();
    Arrays.sort(waitsNanos);
    long index = waitsNanos.length - 1 - jobCount / 1_000;
    return convertToMs(
        index < 0 ? Math.min(maxJobWaitNanos, LATENCY_LIMIT_NANOS) : waitsNanos[(int) index]);
  }

  /** Returns the stall: the longest wait of a request whose gateway did not fail. */
  public double getMaxWaitMs() {
    return convertToMs(maxWaitNanos);
  }

  /** Returns the longest wait of a request that had to change its gateway. */
  public double getMaxFailoverWaitMs() {
    return convertToMs(maxFailoverWaitNanos);
  }

  /** Converts to milliseconds with one decimal. */
  public static double convertToMs(long nanos) {
    return Math.round(nanos / 1e5) / 10.0;
  }
}
