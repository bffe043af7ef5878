package io.tierflow.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.partition.host.CongestionMonitor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CongestionMonitorTest {
  private final CongestionMonitor monitor = new CongestionMonitor();

  @ParameterizedTest
  @CsvSource({"20,0,5", "0,1000,5", "0,0,80"})
  void detectsThreeSlowTicksButNotOne(int delayMillis, int queuedCount, int commitMillis) {
    recordTicks(100, 0, 0, 5);
    recordTicks(1, delayMillis, queuedCount, commitMillis);
    assertThat(monitor.wasRecentlyCongested()).isFalse();
    recordTicks(2, delayMillis, queuedCount, commitMillis);
    assertThat(monitor.isCongested()).isTrue();
    recordTicks(10, 0, 0, 5);
    assertThat(monitor.isCongested()).isFalse();
    assertThat(monitor.wasRecentlyCongested()).isTrue();
    recordTicks(50, 0, 0, 5);
    assertThat(monitor.wasRecentlyCongested()).isFalse();
  }

  @Test
  void constantlySlowCommitsAreNoCongestion() {
    recordTicks(100, 0, 0, 80);
    assertThat(monitor.wasRecentlyCongested()).isFalse();
  }

  private void recordTicks(int count, int delayMillis, int queuedCount, int commitMillis) {
    for (int i = 0; i < count; i++) {
      monitor.recordCommit(MILLISECONDS.toNanos(commitMillis));
      monitor.recordTick(MILLISECONDS.toNanos(delayMillis), queuedCount);
    }
  }
}
