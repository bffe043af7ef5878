package io.tierflow.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CopyThrottleTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final CopyThrottle throttle = new CopyThrottle();

  @Test
  void risesToTheRateLimitAndFallsWhileTheSourceIsCongested() {
    assertThat(throttle.chargeBytes(1000, 1000)).isEqualTo(8 * SECOND_NANOS);
    recordTicks(500, false);
    assertThat(throttle.chargeBytes(1000, 1000)).isEqualTo(SECOND_NANOS);
    recordTicks(3, true);
    assertThat(throttle.chargeBytes(1000, 1000)).isEqualTo(2 * SECOND_NANOS);
    recordTicks(100, true);
    assertThat(throttle.chargeBytes(1000, 1000)).isEqualTo(8 * SECOND_NANOS);
  }

  @Test
  void fallsForACongestedTargetAndRecovers() {
    recordTicks(500, false);
    throttle.recordCongestedTarget();
    recordTicks(1, false);
    assertThat(throttle.chargeBytes(1000, 1000)).isEqualTo(2 * SECOND_NANOS);
    recordTicks(500, false);
    assertThat(throttle.chargeBytes(1000, 1000)).isEqualTo(SECOND_NANOS);
  }

  @Test
  void doesNotRiseWithoutACopy() {
    for (int i = 0; i < 500; i++) {
      throttle.recordTick(false);
    }
    assertThat(throttle.chargeBytes(1000, 1000)).isEqualTo(8 * SECOND_NANOS);
  }

  private void recordTicks(int count, boolean isSourceCongested) {
    for (int i = 0; i < count; i++) {
      throttle.chargeBytes(1, 1000);
      throttle.recordTick(isSourceCongested);
    }
  }
}
