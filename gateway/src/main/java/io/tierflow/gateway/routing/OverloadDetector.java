package io.tierflow.gateway.routing;

/**
 * One partition is overloaded when the queueing delay of its calls keeps growing. A burst or a
 * stall raises the delay in one step, after which it shrinks, so each window counts only up to a
 * limit. That limit is lower for a slowdown than for new demand. See journal/queueing-delay.md.
 */
final class OverloadDetector {
  private static final double NANOS_PER_SECOND = 1e9;

  /** A window ends at the first answer after this time, so a stall is one window. */
  private static final double WINDOW_SECONDS = 0.1;

  private static final double MAX_GROWTH_SECONDS = 0.2;

  /** An overload has at least this many windows of growth. A burst arrives within fewer. */
  private static final int MIN_WINDOW_COUNT = 4;

  private static final double MAX_STEP_SECONDS = MAX_GROWTH_SECONDS / MIN_WINDOW_COUNT;

  /** Much longer than a slowdown, during which unchanged demand must not come to look new. */
  private static final double PEAK_DECAY_SECONDS = 30;

  /**
   * An overload ends after this long without a refusal, and the time for {@link #QUIET_CALL_COUNT}
   * calls. If it lasted longer, each burst would be refused and prolong it until the next.
   */
  private static final double MIN_QUIET_SECONDS = 0.5;

  private static final double MAX_QUIET_SECONDS = 3;
  private static final int QUIET_CALL_COUNT = 100;

  /** What a window of a slowdown counts at most. */
  private final double slowdownStepSeconds;

  private long windowStartNanos;
  private int arrivalCount;
  private int answerCount;
  private int backlogWindowCount;

  /** The answers per second, smoothed over about two windows. With a backlog, the capacity. */
  private double rate;

  /** The highest recent rate. */
  private double peakRate;

  /** The counted growth of the queueing delay, which never exceeds that delay. */
  private double growthSeconds;

  private long overloadEndNanos;

  OverloadDetector(long maxSlowdownMillis, long nowNanos) {
    double windowCount = (double) maxSlowdownMillis / 1_000 / WINDOW_SECONDS;
    slowdownStepSeconds = MAX_GROWTH_SECONDS / Math.max(MIN_WINDOW_COUNT, windowCount);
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

  /** Returns the least time in which the partition can answer {@code callCount} calls, or 0. */
  long estimateWaitNanos(int callCount) {
    // The first windows of a backlog understate the capacity, because the credit is still growing.
    return backlogWindowCount < MIN_WINDOW_COUNT
        ? 0
        : (long) (callCount / peakRate * NANOS_PER_SECOND);
  }

  /**
   * Counts the final responses of one batch, of which there is at least one.
   *
   * @param backlogCount the calls beyond the credit
   * @param hasRecentFailover another gateway's clients may have moved here, so demand of up to
   *     twice this gateway's rate is not new to the partition
   */
  void recordAnswers(int count, int backlogCount, boolean hasRecentFailover, long nowNanos) {
    answerCount += count;
    double seconds = (double) (nowNanos - windowStartNanos) / NANOS_PER_SECOND;
    if (seconds < WINDOW_SECONDS) {
      return;
    }

    rate = (rate + answerCount / seconds) / 2;
    backlogWindowCount = backlogCount > 0 ? backlogWindowCount + 1 : 0;
    peakRate = Math.max(rate, peakRate * Math.exp(-seconds / PEAK_DECAY_SECONDS));
    double newDemandSeconds = arrivalCount / peakRate - (hasRecentFailover ? 2 : 1) * seconds;
    double stepSeconds =
        Math.clamp(
            (arrivalCount - answerCount) / rate,
            -Math.clamp(-newDemandSeconds, slowdownStepSeconds, MAX_STEP_SECONDS),
            Math.clamp(newDemandSeconds, slowdownStepSeconds, MAX_STEP_SECONDS));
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
