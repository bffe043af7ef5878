package io.tierflow.loadtest.metrics;

import io.tierflow.loadtest.client.Reply;
import io.tierflow.loadtest.metrics.WindowStats.Measure;

/**
 * The scheduled send time of one piece of work, with the window and the timeline bucket to which
 * its results belong, however late they arrive.
 */
public record Timing(long scheduledNanos, WindowStats window, Counters bucket) {
  /** Records the reply to a request, and its latency if it succeeded. */
  public void recordReply(Measure measure, Reply<?> reply, boolean isSuccess) {
    long waitNanos = isSuccess ? recordLatency(measure) : 0;
    countReply(window.getCounters(), measure, reply, isSuccess, waitNanos);
    countReply(bucket, measure, reply, isSuccess, waitNanos);
  }

  private static void countReply(
      Counters counters, Measure measure, Reply<?> reply, boolean isSuccess, long waitNanos) {
    counters.refusalCount += reply.refusalCount();
    counters.errorCount += reply.errorCount();
    counters.addProblem(reply.lastProblem());
    if (!isSuccess) {
      return;
    }
    counters.messageCount += measure == Measure.PUBLISH ? 1 : 0;
    if (reply.lostGateway()) {
      counters.maxFailoverWaitNanos = Math.max(counters.maxFailoverWaitNanos, waitNanos);
    } else {
      counters.maxWaitNanos = Math.max(counters.maxWaitNanos, waitNanos);
      counters.requestCount++;
      counters.slowRequestCount += waitNanos > Counters.LATENCY_LIMIT_NANOS ? 1 : 0;
    }
  }

  /** Records that the job which this message triggered has reached a worker. */
  public void recordJobArrival() {
    bucket.addJobArrival(recordLatency(Measure.MESSAGE_TO_JOB));
  }

  public void recordIfRefused(Reply<?> reply) {
    if (reply.answer().isRefused()) {
      bucket.maxRefusalWaitNanos =
          Math.max(bucket.maxRefusalWaitNanos, recordLatency(Measure.REFUSAL));
    }
  }

  public void recordSkip() {
    window.getCounters().skippedCount++;
    bucket.skippedCount++;
  }

  /** Records and returns the nanoseconds since the scheduled time. */
  public long recordLatency(Measure measure) {
    long waitNanos = Math.max(0, System.nanoTime() - scheduledNanos);
    window.getHistogramMicros(measure).recordValue(waitNanos / 1_000);
    return waitNanos;
  }
}
