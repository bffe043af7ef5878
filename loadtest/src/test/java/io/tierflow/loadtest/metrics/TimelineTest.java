package io.tierflow.loadtest.metrics;

import static io.tierflow.loadtest.metrics.Timeline.SECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.tierflow.loadtest.client.Reply;
import io.tierflow.loadtest.history.Answer;
import io.tierflow.loadtest.metrics.WindowStats.Measure;
import org.junit.jupiter.api.Test;

class TimelineTest {
  @Test
  void countsWaitsFromTheScheduledTimeAndSeparatesFailovers() {
    long originNanos = System.nanoTime() - 1_000 * SECOND_NANOS;
    Recorder recorder = new Recorder(originNanos);
    Answer ok = new Answer(Status.OK, false);

    recorder
        .createTiming(originNanos)
        .recordReply(Measure.PUBLISH, new Reply<>(ok, null, true, 0, 0, null), true);
    recorder
        .createTiming(originNanos + 900 * SECOND_NANOS)
        .recordReply(Measure.PUBLISH, new Reply<>(ok, null, false, 0, 0, null), true);

    Counters sum = recorder.getTimeline().sumInterval(originNanos, System.nanoTime());
    assertThat(sum.getMaxFailoverWaitMs()).isGreaterThanOrEqualTo(1_000_000);
    assertThat(sum.getMaxWaitMs()).isBetween(100_000.0, 999_999.0);
    assertThat(
            recorder
                .getTimeline()
                .sumInterval(originNanos, originNanos + SECOND_NANOS)
                .getMessageCount())
        .isOne();
  }

  @Test
  void computesTheJobPercentileOfFiveSecondsAroundAFault() {
    Timeline timeline = new Timeline(0);
    for (long ms = 0; ms < 20_000; ms++) {
      // Of the 5,000 jobs of a window, the five slowest lie above the percentile.
      long waitMs = ms >= 10_000 && ms < 10_007 ? 1_000 * (ms - 9_999) : 10;
      timeline.getBucket(ms * 1_000_000).addJobArrival(waitMs * 1_000_000);
    }

    assertThat(timeline.computeJobWaitP999Ms(10 * SECOND_NANOS)).isEqualTo(2_000);
    assertThat(timeline.computeJobWaitP999Ms(7 * SECOND_NANOS)).isEqualTo(10);
    assertThat(timeline.findWorstJobWaitP999Ms(0, 20 * SECOND_NANOS)).isEqualTo(2_000);
    assertThat(timeline.findWorstJobWaitP999Ms(0, 10 * SECOND_NANOS)).isEqualTo(10);
  }

  @Test
  void findsTheFirstSecondWithinTheLatencyLimit() {
    Timeline timeline = new Timeline(0);
    for (long ms = 0; ms < 3_000; ms++) {
      Counters bucket = timeline.getBucket(ms * 1_000_000);
      bucket.requestCount++;
      bucket.slowRequestCount += ms >= 200 && ms < 700 ? 1 : 0;
    }

    assertThat(timeline.findRecoveryNanos(0, 3 * SECOND_NANOS)).hasValue(700_000_000);
    assertThat(timeline.findRecoveryNanos(0, 3 * SECOND_NANOS / 2)).isEmpty();
  }
}
