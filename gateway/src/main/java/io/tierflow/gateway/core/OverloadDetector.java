package io.tierflow.gateway.core;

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

  /** The backlog of a burst grows for fewer consecutive windows. */
  private static final int MIN_GROWTH_WINDOW_COUNT = 3;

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

  /** In calls per second. It is known only while there is a backlog. */
  private double capacity;

  private int previousBacklogCount;
  private int backlogSeconds;

  /** For how long the overload lasts unless another call is refused. */
  private int overloadSeconds;

  OverloadDetector(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Counts a call, whether it is accepted or not. */
  void recordArrival() {
    arrivalCount++;
  }

  void recordRefusal() {
    overloadSeconds = MAX_STALL_SECONDS + 1;
  }

  /** While true, no call may wait for credit. */
  boolean isOverloaded() {
    return overloadSeconds > 0;
  }

  boolean canServeWithin(int callCount, long timeoutNanos) {
    // The first windows of a backlog understate the capacity, because the credit is still growing.
    return backlogWindowCount < MIN_GROWTH_WINDOW_COUNT
        || callCount / capacity <= (double) timeoutNanos / NANOS_PER_SECOND;
  }

  /** Another leader has another capacity. */
  void resetForNewLeader() {
    overloadSeconds = 0;
    forgetBacklog();
  }

  /**
   * Counts the final responses of one batch.
   *
   * @param backlogCount the calls beyond the credit, or 0 if they are no evidence of an overload
   */
  void recordAnswers(int count, int backlogCount, long nowNanos) {
    answerCount += count;
    double seconds = (double) (nowNanos - windowStartNanos) / NANOS_PER_SECOND;
    if (seconds < WINDOW_SECONDS) {
      return;
    }
    if (backlogCount > 0) {
      evaluateBacklog(backlogCount, seconds);
    } else {
      forgetBacklog();
    }
    addToRecentRates(seconds, backlogCount);
    windowStartNanos = nowNanos;
    arrivalCount = 0;
    answerCount = 0;
  }

  private void evaluateBacklog(int backlogCount, double windowSeconds) {
    capacity = Arrays.stream(recentRates).reduce(answerCount / windowSeconds, Math::max);
    backlogWindowCount++;
    double windowExcess = arrivalCount - capacity * windowSeconds;
    excessCallCount = Math.clamp(excessCallCount + windowExcess, 0, backlogCount);
    growthWindowCount = arrivalCount > answerCount ? growthWindowCount + 1 : 0;
    if (excessCallCount > capacity * MAX_EXCESS_SECONDS
        && growthWindowCount >= MIN_GROWTH_WINDOW_COUNT) {
      recordRefusal();
    }
  }

  /**
   * The highest recent rate overstates the capacity, so a small excess shows only as a backlog that
   * still grows when a stall would have ended.
   */
  private void evaluateSecond(int backlogCount) {
    boolean isLarge = backlogCount > capacity * MAX_EXCESS_SECONDS;
    backlogSeconds = isLarge ? backlogSeconds + 1 : 0;
    overloadSeconds = Math.max(0, overloadSeconds - 1);
    if (backlogSeconds > MAX_STALL_SECONDS && backlogCount > previousBacklogCount) {
      recordRefusal();
    }
    previousBacklogCount = backlogCount;
  }

  private void forgetBacklog() {
    backlogWindowCount = 0;
    excessCallCount = 0;
    growthWindowCount = 0;
  }

  private void addToRecentRates(double windowSeconds, int backlogCount) {
    partialSeconds += windowSeconds;
    partialAnswerCount += answerCount;
    if (partialSeconds >= 1) {
      recentRates[nextRateIndex] = partialAnswerCount / partialSeconds;
      nextRateIndex = (nextRateIndex + 1) % recentRates.length;
      partialSeconds = 0;
      partialAnswerCount = 0;
      evaluateSecond(backlogCount);
    }
  }
}
