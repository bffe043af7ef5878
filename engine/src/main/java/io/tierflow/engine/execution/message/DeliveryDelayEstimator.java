package io.tierflow.engine.execution.message;

/**
 * Extends a message's life while an outage delays a wait that had begun. The delay is a duration on
 * the sender's clock, so a difference between two partitions' clocks extends nothing.
 */
public final class DeliveryDelayEstimator {
  /**
   * The outbox's longest resend timeout. After a shorter delay, the receiver's own time decides.
   */
  public static final long MIN_DELAY_MILLIS = 500;

  private DeliveryDelayEstimator() {}

  /**
   * Converts the start of a wait to the receiver's time. The result is late by the transit time of
   * the command, and is never before {@code startMillis}, in case the sender's time has jumped.
   *
   * @param startMillis and {@code sentAtMillis} are times of the sender
   */
  public static long estimateStartMillis(long startMillis, long sentAtMillis, long nowMillis) {
    long delayMillis = sentAtMillis - startMillis;
    return delayMillis < MIN_DELAY_MILLIS
        ? nowMillis
        : Math.clamp(startMillis, nowMillis - delayMillis, nowMillis);
  }

  /**
   * Returns a time of the receiver that precedes the sender's {@code eventMillis}, unless both the
   * transit time and the lead of the sender's clock exceed {@link #MIN_DELAY_MILLIS}.
   */
  static long estimateEarliestMillis(long eventMillis, long sentAtMillis, long nowMillis) {
    return Math.min(eventMillis, nowMillis - (sentAtMillis - eventMillis)) - MIN_DELAY_MILLIS;
  }
}
