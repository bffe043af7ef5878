package io.tierflow.loadtest.metrics;

import io.grpc.Status;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What happened to the work that was scheduled in some interval. Not thread-safe. */
public final class Counters {
  /** The limit for the 99th percentile of a sustained load. */
  public static final long LATENCY_LIMIT_MS = 50;

  long messageCount;

  /** Unlike the others, by the time of the answer: the goodput. */
  long acknowledgementCount;

  long maxRefusalWaitNanos;
  long refusalCount;
  long errorCount;
  long skippedCount;
  long timedOutJobCount;
  long repeatedJobCount;
  long maxJobWaitNanos;
  long maxWaitNanos;
  long maxFailoverWaitNanos;

  /** Successful requests that never lost their gateway, and those of them over the limit. */
  long requestCount;

  long slowRequestCount;

  /** Jobs that messages triggered, and those of them that arrived over the limit. */
  long jobCount;

  long slowJobCount;

  private final Map<Status.Code, Status> problems = new EnumMap<>(Status.Code.class);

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
    slowJobCount += other.slowJobCount;
  }

  public boolean isWithinLatencyLimit() {
    return requestCount > 0
        && slowRequestCount * 100 <= requestCount
        && slowJobCount * 100 <= jobCount;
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
