package io.tierflow.gateway.routing;

/**
 * One partition is overloaded when the queueing delay of its calls keeps growing, whether its
 * demand has risen or its capacity has fallen. A burst or a stall raises the delay in one step,
 * after which it shrinks, so each window counts only up to a limit. See journal/queueing-delay.md.
 */
final class OverloadDetector {
  private static final double NANOS_PER_SECOND = 1e9;

  /** A window ends at the first answer after this time, so a stall is one window. */
  private static final double WINDOW_SECONDS = 0.1;

  private static final double MAX_GROWTH_SECONDS = 0.2;

  /** An overload has at least this many windows of growth. A burst arrives within fewer. */
  private static final int MIN_WINDOW_COUNT = 4;

  /** A failover brings a node's clients at once, and its new leaders start with cold caches. */
  private static final int FAILOVER_WINDOW_COUNT = 20;

  /**
   * An overload ends after this long without a refusal, and the time for {@link #QUIET_CALL_COUNT}
   * calls. If it lasted longer, each burst would be refused and prolong it until the next.
   */
  private static final double MIN_QUIET_SECONDS = 0.5;

  private static final double MAX_QUIET_SECONDS = 3;
  private static final int QUIET_CALL_COUNT = 100;

  private long windowStartNanos;
  private int arrivalCount;
  private int answerCount;
  private int backlogWindowCount;

  /** The answers per second, smoothed over about two windows. With a backlog, the capacity. */
  private double rate;

  /** The counted growth of the queueing delay, which never exceeds that delay. */
  private double growthSeconds;

  private long overloadEndNanos;

  OverloadDetector(long nowNanos) {
    windowStartNanos = nowNanos;
    overloadEndNanos = nowNanos;
  }

  /** Counts calls, whether they are accepted or not. */
  void recordArrivals(int count) {
    arrivalCount += count;
  }

  /** Starts an overload, or prolongs it because a call has been refused. */
  void extendOverload(long nowNanos) {
    double seconds = Math.clamp(QUIET_CALL_COUNT / rate, MIN_QUIET_SECONDS, MAX_QUIET_SECONDS);
    overloadEndNanos = nowNanos + (long) (seconds * NANOS_PER_SECOND);
  }

  /** While true, only few calls may wait for credit. */
  boolean isOverloaded(long nowNanos) {
    return nowNanos < overloadEndNanos;
  }

  /** Returns the time in which the partition would answer {@code callCount} calls, or 0. */
  long estimateWaitNanos(int callCount) {
    // The first windows of a backlog understate the capacity, because the credit is still growing.
    return backlogWindowCount < MIN_WINDOW_COUNT ? 0 : (long) (callCount / rate * NANOS_PER_SECOND);
  }

  /**
   * Counts the final responses of one batch, of which there is at least one.
   *
   * @param backlogCount the calls beyond the credit
   */
  void recordAnswers(int count, int backlogCount, boolean hasRecentFailover, long nowNanos) {
    answerCount += count;
    double seconds = (double) (nowNanos - windowStartNanos) / NANOS_PER_SECOND;
    if (seconds < WINDOW_SECONDS) {
      return;
    }

    rate = (rate + answerCount / seconds) / 2;
    backlogWindowCount = backlogCount > 0 ? backlogWindowCount + 1 : 0;
    double stepSeconds =
        Math.clamp(
            (arrivalCount - answerCount) / rate,
            -MAX_GROWTH_SECONDS / MIN_WINDOW_COUNT,
            MAX_GROWTH_SECONDS / (hasRecentFailover ? FAILOVER_WINDOW_COUNT : MIN_WINDOW_COUNT));
    growthSeconds =
        Math.clamp(
            growthSeconds + stepSeconds, 0, Math.min(backlogCount / rate, MAX_GROWTH_SECONDS));
    if (growthSeconds >= MAX_GROWTH_SECONDS) {
      extendOverload(nowNanos);
    }

    windowStartNanos = nowNanos;
    arrivalCount = 0;
    answerCount = 0;
  }
}
