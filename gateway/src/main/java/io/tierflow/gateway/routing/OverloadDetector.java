package io.tierflow.gateway.routing;

import java.util.Arrays;

/**
 * Tells an overload of one partition from a stall or a burst, whose backlog shrinks by itself.
 * Demand is an overload only as far as it exceeds what the partition has recently served. See
 * journal/credit.md.
 */
final class OverloadDetector {
  /** A partition's rate is remembered for this long, so a shorter stall is never an overload. */
  static final int MAX_STALL_SECONDS = 3;

  private static final double NANOS_PER_SECOND = 1e9;
  private static final double WINDOW_SECONDS = 0.1;

  /** The excess that is an overload, as the time that the partition needs for it. */
  private static final double MAX_EXCESS_SECONDS = 0.2;

  /** A burst arrives within fewer windows. */
  private static final int MIN_GROWTH_WINDOW_COUNT = 4;

  /**
   * An overload ends after this long without a refusal, and the time for this many calls. If it
   * lasted longer, each burst would be refused and prolong it until the next.
   */
  private static final double MIN_QUIET_SECONDS = 0.5;

  private static final int QUIET_CALL_COUNT = 100;

  /** The calls per second that were answered in each of the last seconds. */
  private final double[] recentRates = new double[MAX_STALL_SECONDS + 1];

  private int nextRateIndex;
  private double partialSeconds;
  private int partialAnswerCount;
  private long windowStartNanos;
  private int arrivalCount;
  private int answerCount;
  private double excessCallCount;
  private int backlogWindowCount;
  private int growthWindowCount;

  /** The answers per second, smoothed over about two windows, because they arrive in batches. */
  private double currentRate;

  /** The highest recent rate. It is the capacity only while there is a backlog. */
  private double peakRate;

  private int previousBacklogCount;
  private int backlogSeconds;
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
    double seconds = Math.clamp(QUIET_CALL_COUNT / peakRate, MIN_QUIET_SECONDS, MAX_STALL_SECONDS);
    overloadEndNanos = nowNanos + (long) (seconds * NANOS_PER_SECOND);
  }

  /** While true, only few calls may wait for credit. */
  boolean isOverloaded(long nowNanos) {
    return nowNanos < overloadEndNanos;
  }

  /** Returns the least time in which the partition can answer {@code callCount} calls, or 0. */
  long estimateWaitNanos(int callCount) {
    // The first windows of a backlog understate the capacity, because the credit is still growing.
    return backlogWindowCount < MIN_GROWTH_WINDOW_COUNT
        ? 0
        : (long) (callCount / peakRate * NANOS_PER_SECOND);
  }

  /**
   * Counts the final responses of one batch.
   *
   * @param backlogCount the calls beyond the credit
   * @param hasRecentFailover another gateway's clients may have moved here, so this gateway's share
   *     of the capacity may be up to twice what it was
   */
  void recordAnswers(int count, int backlogCount, boolean hasRecentFailover, long nowNanos) {
    answerCount += count;
    double seconds = (double) (nowNanos - windowStartNanos) / NANOS_PER_SECOND;
    if (seconds < WINDOW_SECONDS) {
      return;
    }
    currentRate = (currentRate + answerCount / seconds) / 2;
    peakRate = Arrays.stream(recentRates).reduce(currentRate, Math::max);
    double capacity = hasRecentFailover ? 2 * peakRate : peakRate;
    backlogWindowCount = backlogCount > 0 ? backlogWindowCount + 1 : 0;
    backlogSeconds = backlogCount > 0 ? backlogSeconds : 0;
    double windowExcess = arrivalCount - capacity * seconds;
    excessCallCount = Math.clamp(excessCallCount + windowExcess, 0, backlogCount);
    growthWindowCount = arrivalCount > answerCount ? growthWindowCount + 1 : 0;
    if (excessCallCount > capacity * MAX_EXCESS_SECONDS
        && growthWindowCount >= MIN_GROWTH_WINDOW_COUNT) {
      extendOverload(nowNanos);
    }
    partialSeconds += seconds;
    partialAnswerCount += answerCount;
    if (partialSeconds >= 1) {
      finishSecond(backlogCount, nowNanos);
    }
    windowStartNanos = nowNanos;
    arrivalCount = 0;
    answerCount = 0;
  }

  /**
   * The highest recent rate overstates the capacity, so a small excess shows only as a backlog that
   * still grows when a stall would have ended.
   */
  private void finishSecond(int backlogCount, long nowNanos) {
    recentRates[nextRateIndex] = partialAnswerCount / partialSeconds;
    nextRateIndex = (nextRateIndex + 1) % recentRates.length;
    partialSeconds = 0;
    partialAnswerCount = 0;
    backlogSeconds = backlogCount > peakRate * MAX_EXCESS_SECONDS ? backlogSeconds + 1 : 0;
    if (backlogSeconds > MAX_STALL_SECONDS && backlogCount > previousBacklogCount) {
      extendOverload(nowNanos);
    }
    previousBacklogCount = backlogCount;
  }
}
