package io.tierflow.partition;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CopyThrottleTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final CopyThrottle throttle = new CopyThrottle();

  @Test
  void risesToTheRateLimitAndFallsWhileCommandsQueue() {
    assertThat(throttle.getCopyNanos(1000, 1000)).isEqualTo(16 * SECOND_NANOS);
    recordTicks(500, 0, 0);
    assertThat(throttle.getCopyNanos(1000, 1000)).isEqualTo(SECOND_NANOS);
    recordTicks(3, 0, 1000);
    assertThat(throttle.getCopyNanos(1000, 1000)).isEqualTo(2 * SECOND_NANOS);
    recordTicks(100, SECOND_NANOS, 0);
    assertThat(throttle.getCopyNanos(1000, 1000)).isEqualTo(16 * SECOND_NANOS);
  }

  @Test
  void ignoresOneLateTick() {
    recordTicks(500, 0, 0);
    recordTicks(1, SECOND_NANOS, 0);

    assertThat(throttle.getCopyNanos(1000, 1000)).isEqualTo(SECOND_NANOS);
  }

  private void recordTicks(int count, long delayNanos, int queuedCommandCount) {
    for (int i = 0; i < count; i++) {
      throttle.recordTick(delayNanos, queuedCommandCount);
    }
  }
}
