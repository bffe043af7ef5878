package io.tierflow.transport.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class LoopPacerTest {
  private final LoopPacer pacer = new LoopPacer();

  @Test
  void hasNoPeriodBelowTheTarget() {
    runLoad(0.1, 0.3);

    assertThat(pacer.getPeriodNanos()).isZero();
  }

  @Test
  void findsThePeriodThatHoldsTheTarget() {
    double utilization = runLoad(0.5, 0.7);

    assertThat(utilization).isCloseTo(LoopPacer.TARGET_UTILIZATION, within(0.01));
    assertThat(pacer.getPeriodNanos()).isStrictlyBetween(0L, LoopPacer.MAX_PERIOD_NANOS);
  }

  @Test
  void limitsThePeriodAndRemovesItAfterTheLoad() {
    runLoad(2, 1);
    assertThat(pacer.getPeriodNanos()).isEqualTo(LoopPacer.MAX_PERIOD_NANOS);

    runLoad(0, 0.01);
    assertThat(pacer.getPeriodNanos()).isZero();
  }

  @Test
  void hasNoPeriodWhileItIsSuspended() {
    runLoad(2, 1);
    pacer.addSample(2, 1);
    pacer.suspendPacing(1);
    pacer.addSample(2, 1);
    assertThat(pacer.getPeriodNanos()).isZero();

    pacer.addSample(2, 1);
    assertThat(pacer.getPeriodNanos()).isPositive();
  }

  @Test
  void findsThePeriodThatHoldsTheWaitForACore() {
    assertThat(runContention(0.5)).isCloseTo(LoopPacer.TARGET_WAIT_SHARE, within(0.01));
    assertThat(pacer.getPeriodNanos()).isCloseTo(2_000_000, within(100_000L));
  }

  @Test
  void limitsThePeriodAndRemovesItAfterTheContention() {
    runContention(1);
    assertThat(pacer.getPeriodNanos()).isEqualTo(LoopPacer.MAX_CONTENDED_PERIOD_NANOS);

    runContention(0.1);
    assertThat(pacer.getPeriodNanos()).isZero();
  }

  @Test
  void keepsTheMinimumPeriodExceptWhileItIsSuspended() {
    pacer.setMinPeriodNanos(3_000_000);
    runLoad(0, 0.01);
    assertThat(pacer.getPeriodNanos()).isEqualTo(3_000_000);

    pacer.suspendPacing(1);
    assertThat(pacer.getPeriodNanos()).isZero();
  }

  /** A period of 2 ms halves the wait. Returns the final share of time in run queues. */
  private double runContention(double unpacedWaitShare) {
    double waitShare = 0;
    for (int sample = 0; sample < 400; sample++) {
      waitShare = unpacedWaitShare / (1 + pacer.getPeriodNanos() / 2e6);
      pacer.addSample(0.4, waitShare);
    }
    return waitShare;
  }

  /** Only the cost of iterations falls with the period. Returns the final utilization. */
  private double runLoad(double messageUtilization, double iterationUtilization) {
    double utilization = 0;
    for (int sample = 0; sample < 400; sample++) {
      utilization = messageUtilization + iterationUtilization / (1 + pacer.getPeriodNanos() / 2e5);
      pacer.addSample(utilization, 0);
    }
    return utilization;
  }
}
