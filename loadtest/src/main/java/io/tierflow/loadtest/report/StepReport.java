package io.tierflow.loadtest.report;

import io.tierflow.loadtest.metrics.Counters;
import io.tierflow.loadtest.metrics.Timeline;
import io.tierflow.loadtest.metrics.WindowStats;
import io.tierflow.loadtest.metrics.WindowStats.Measure;
import io.tierflow.loadtest.workload.Workload;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The results of one measured window at one scale.
 *
 * @param stallMs the longest wait of a request whose gateway did not fail
 * @param failoverWaitMs the longest wait of a request that had to change its gateway
 * @param jobWaitMs the longest time from a message to the arrival of its job at a worker
 * @param jobWaitP999Ms p99.9 of that time, in the worst 5 s
 * @param repeatedJobs the jobs that ran again without having failed
 * @param partitionShares the percentage of the shipmentId messages by partition id, according to
 *     the slot map at the end of the window
 */
public record StepReport(
    double scale,
    double seconds,
    boolean sustained,
    long messagesPerSecond,
    long creationsPerSecond,
    long jobsPerSecond,
    long refusals,
    long errors,
    List<String> problemExamples,
    long skipped,
    long timedOutJobs,
    long repeatedJobs,
    LatencySummary publish,
    LatencySummary messageToJob,
    LatencySummary creation,
    LatencySummary completion,
    LatencySummary refusal,
    LatencySummary schedulingLag,
    double stallMs,
    double failoverWaitMs,
    double jobWaitMs,
    double jobWaitP999Ms,
    @Nullable Double serverCpuMicrosPerMessage,
    @Nullable Double generatorCpuMicrosPerMessage,
    Map<Integer, Double> partitionShares,
    List<Second> timeline) {

  /**
   * The work that was scheduled in one second.
   *
   * @param second counts from the start of the first window
   * @param measured false between two windows
   * @param startEpochMillis relates the second to faults that are injected from outside
   * @param goodput the messages that were acknowledged in this second, whenever they were scheduled
   * @param withinLatencyLimit whether p99 of requests and of message to job is at most 50 ms
   * @param jobWaitP999Ms p99.9 of message to job, in the 5 s around the middle of this second
   */
  public record Second(
      int second,
      boolean measured,
      long startEpochMillis,
      long messages,
      long goodput,
      long refusals,
      double maxRefusalWaitMs,
      long errors,
      double maxWaitMs,
      double maxFailoverWaitMs,
      boolean withinLatencyLimit,
      double maxJobWaitMs,
      double jobWaitP999Ms,
      long timedOutJobs,
      long repeatedJobs) {}

  /**
   * The raw results of a window.
   *
   * @param isSettled whether every answer and triggered job of the window arrived
   */
  public record Measurement(
      double scale,
      long startNanos,
      long endNanos,
      WindowStats stats,
      boolean isSettled,
      @Nullable Duration serverCpuTime,
      @Nullable Duration generatorCpuTime,
      Map<Integer, Double> partitionShares) {

    /** Whether the cluster kept the latency limit and refused nothing. */
    public boolean isSustained() {
      Counters counters = stats.getCounters();
      double offeredCount = scale * Workload.MESSAGE_RATE * (endNanos - startNanos) / 1e9;
      return isSettled
          && counters.getMessageCount() >= 0.99 * offeredCount - 5 * Math.sqrt(offeredCount)
          && counters.getRefusalCount() + counters.getErrorCount() + counters.getSkippedCount() == 0
          && summarizeMeasure(Measure.PUBLISH).p99Ms() <= Counters.LATENCY_LIMIT_MS
          && summarizeMeasure(Measure.MESSAGE_TO_JOB).p99Ms() <= Counters.LATENCY_LIMIT_MS;
    }

    private LatencySummary summarizeMeasure(Measure measure) {
      return LatencySummary.summarizeHistogram(stats.getHistogramMicros(measure));
    }

    private long computeRate(Measure measure) {
      return Math.round(summarizeMeasure(measure).count() * 1e9 / (endNanos - startNanos));
    }

    private @Nullable Double computeMicrosPerMessage(@Nullable Duration cpuTime) {
      long messageCount = stats.getCounters().getMessageCount();
      return cpuTime == null || messageCount == 0
          ? null
          : Math.round(cpuTime.toNanos() / 100.0 / messageCount) / 10.0;
    }

    /** Lists the whole seconds since {@code originNanos}, from {@code firstSecond} to the end. */
    public List<Second> listSeconds(Timeline timeline, long originNanos, int firstSecond) {
      long startEpochMillis =
          System.currentTimeMillis() - (System.nanoTime() - originNanos) / 1_000_000;
      return IntStream.range(firstSecond, (int) ((endNanos - originNanos) / Timeline.SECOND_NANOS))
          .mapToObj(second -> {
            long fromNanos = originNanos + second * Timeline.SECOND_NANOS;
            Counters sum = timeline.sumInterval(fromNanos, fromNanos + Timeline.SECOND_NANOS);
            return new Second(
                second,
                fromNanos + Timeline.SECOND_NANOS / 2 - startNanos >= 0,
                startEpochMillis + second * 1000L,
                sum.getMessageCount(),
                sum.getAcknowledgementCount(),
                sum.getRefusalCount(),
                sum.getMaxRefusalWaitMs(),
                sum.getErrorCount(),
                sum.getMaxWaitMs(),
                sum.getMaxFailoverWaitMs(),
                sum.isWithinLatencyLimit(),
                sum.getMaxJobWaitMs(),
                timeline.computeJobWaitP999Ms(fromNanos + Timeline.SECOND_NANOS / 2),
                sum.getTimedOutJobCount(),
                sum.getRepeatedJobCount());
          })
          .toList();
    }

    /** {@code isCorrect} is whether the whole run was free of violations. */
    public StepReport createReport(Timeline timeline, List<Second> seconds, boolean isCorrect) {
      Counters counters = stats.getCounters();
      Counters interval = timeline.sumInterval(startNanos, endNanos);
      return new StepReport(
          scale,
          Math.round((endNanos - startNanos) / 1e8) / 10.0,
          isCorrect && isSustained(),
          computeRate(Measure.PUBLISH),
          computeRate(Measure.CREATION),
          computeRate(Measure.COMPLETION),
          counters.getRefusalCount(),
          counters.getErrorCount(),
          counters.getProblemExamples(),
          counters.getSkippedCount(),
          interval.getTimedOutJobCount(),
          interval.getRepeatedJobCount(),
          summarizeMeasure(Measure.PUBLISH),
          summarizeMeasure(Measure.MESSAGE_TO_JOB),
          summarizeMeasure(Measure.CREATION),
          summarizeMeasure(Measure.COMPLETION),
          summarizeMeasure(Measure.REFUSAL),
          summarizeMeasure(Measure.SCHEDULING_LAG),
          counters.getMaxWaitMs(),
          counters.getMaxFailoverWaitMs(),
          summarizeMeasure(Measure.MESSAGE_TO_JOB).maxMs(),
          timeline.findWorstJobWaitP999Ms(startNanos, endNanos),
          computeMicrosPerMessage(serverCpuTime),
          computeMicrosPerMessage(generatorCpuTime),
          partitionShares,
          seconds);
    }
  }

  public String formatText() {
    StringBuilder text = new StringBuilder();
    text.append(
        "Scale %s for %.0f s: %s%n"
            .formatted(scale, seconds, sustained ? "sustained" : "not sustained"));
    text.append(
        "  %,d messages/s, %,d creations/s, %,d jobs/s; %,d refusals, %,d errors, %,d skipped%n"
            .formatted(
                messagesPerSecond, creationsPerSecond, jobsPerSecond, refusals, errors, skipped));
    problemExamples.forEach(example -> text.append("  for example %s%n".formatted(example)));
    text.append(
        "  %-16s %11s %9s %9s %9s %9s%n"
            .formatted("latency in ms", "count", "p50", "p99", "p99.9", "max"));
    text.append(publish.formatRow("publish"));
    text.append(messageToJob.formatRow("message to job"));
    text.append(creation.formatRow("creation"));
    text.append(completion.formatRow("completion"));
    text.append(refusal.formatRow("refusal"));
    text.append(schedulingLag.formatRow("generator lag"));
    text.append(
        "  stall %.1f ms, wait after a gateway failure %.1f ms, longest wait for a job %.1f ms%n"
            .formatted(stallMs, failoverWaitMs, jobWaitMs));
    text.append(
        "  %,d jobs waited for their timeout, %,d ran twice; job p99.9 in the worst 5 s %.1f ms%n"
            .formatted(timedOutJobs, repeatedJobs, jobWaitP999Ms));
    text.append(
        "  CPU per message in us: servers %s, generator %s%n"
            .formatted(
                Reports.formatValue(serverCpuMicrosPerMessage),
                Reports.formatValue(generatorCpuMicrosPerMessage)));
    if (!partitionShares.isEmpty()) {
      text.append(
          "  share of shipmentId messages on %d partitions: %.3f%% to %.3f%%, mean %.3f%%%n"
              .formatted(
                  partitionShares.size(),
                  Collections.min(partitionShares.values()),
                  Collections.max(partitionShares.values()),
                  100.0 / partitionShares.size()));
    }
    for (Second each : timeline) {
      text.append(
          "  %5d s: %,8d messages, goodput %,d, %,d refusals, %,d errors, max wait %.1f ms (failover %.1f ms)%n"
              .formatted(
                  each.second(),
                  each.messages(),
                  each.goodput(),
                  each.refusals(),
                  each.errors(),
                  each.maxWaitMs(),
                  each.maxFailoverWaitMs()));
    }
    return text.toString();
  }
}
