package io.tierflow.gateway.routing;

import io.tierflow.protocol.CreditGrants;

/**
 * One partition is overloaded when its backlog has a queueing delay of 0.2 s, and the excess of
 * arrivals over answers still reaches a new maximum after a grace period. That of a burst or a
 * stall has then begun to shrink. The period is short for new demand, and long for a slowdown. See
 * journal/queueing-delay.md.
 */
final class OverloadDetector {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double MAX_DELAY_SECONDS = 0.2;

  /** A window ends at the first answer after this time, so a stall is one window. */
  private static final double WINDOW_SECONDS = 0.1;

  /**
   * A longer window contains a stall, which must not use up the grace period. That holds only for
   * the longest one: a leader with a long queue answers a gateway's few calls in rare batches.
   */
  private static final double MAX_COUNTED_WINDOW_SECONDS = 0.25;

  /** The shortest grace period. A burst arrives within fewer windows. */
  private static final int MIN_WINDOW_COUNT = 4;

  /** Demand is new from this multiple of the established rate, which noise does not reach. */
  private static final double NEW_DEMAND_FACTOR = 1.25;

  /** Much longer than a slowdown, during which unchanged demand must not come to look new. */
  private static final double PEAK_DECAY_SECONDS = 20;

  /** The rate rises with a surge, up to the capacity, before the surge has built a backlog. */
  private static final double ESTABLISHMENT_SECONDS = 1.5;

  /**
   * An overload ends after this long without a refusal, and the time for {@link #QUIET_CALL_COUNT}
   * calls. If it lasted longer, each burst would be refused and prolong it until the next.
   */
  private static final double MIN_QUIET_SECONDS = 0.5;

  private static final double MAX_QUIET_SECONDS = 3;
  private static final int QUIET_CALL_COUNT = 100;

  /**
   * The backlog from before an overload is served if that takes at most this long, so that calls
   * are refused only on arrival. A longer one would keep all new calls out.
   */
  private static final double MAX_DRAIN_SECONDS = 6;

  /** The excess of clients that wait for their answers varies by a slow leader's batch. */
  private static final int MIN_SLOWDOWN_GROWTH_COUNT = 2 * CreditGrants.MIN_CREDIT;

  private final double maxSlowdownSeconds;

  private long windowStartNanos;
  private int arrivalCount;
  private int answerCount;
  private int newDemandWindowCount;

  /**
   * Arrivals less answers after the first window of new demand. Clients that wait for their answers
   * add nothing to it, so they are no surge.
   */
  private long newDemandExcessCount;

  // Since the last window without a backlog.
  private int backlogWindowCount;
  private double backlogSeconds;
  private double stallSeconds;
  private long backlogAnswerCount;

  /** Arrivals less answers. Unlike the backlog, it does not fall when calls time out. */
  private long excessCount;

  private long firstExcessCount;
  private long maxExcessCount;

  /** The answers per second, smoothed over about two windows. With a backlog, the capacity. */
  private double rate;

  /** The highest recent rate. An overload shows the capacity, and ends all earlier peaks. */
  private double peakRate;

  /** Follows {@link #peakRate} downward at once, and upward with a delay. */
  private double establishedRate;

  /** Until then, demand is that of clients which other gateways have served so far. */
  private long clientReturnEndNanos = Long.MIN_VALUE;

  private long overloadEndNanos;
  private boolean beganWithLongBacklog;

  OverloadDetector(long maxSlowdownMillis, long nowNanos) {
    maxSlowdownSeconds = (double) maxSlowdownMillis / 1_000;
    windowStartNanos = nowNanos;
    overloadEndNanos = nowNanos;
  }

  /** The gateway has become ready, and has no earlier rate with which to compare its demand. */
  void expectReturningClients(long nowNanos) {
    clientReturnEndNanos = nowNanos + (long) (maxSlowdownSeconds * NANOS_PER_SECOND);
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

  /** While true, calls that have waited for long are refused. */
  boolean isDroppingBacklog(long nowNanos) {
    return beganWithLongBacklog && isOverloaded(nowNanos);
  }

  /** Returns the least time in which the partition can answer {@code callCount} calls, or 0. */
  long estimateWaitNanos(int callCount) {
    // The first windows of a backlog understate the capacity, because the credit is still growing.
    return backlogWindowCount < MIN_WINDOW_COUNT
        ? 0
        : (long) (callCount / peakRate * NANOS_PER_SECOND);
  }

  /**
   * Counts the final responses of one batch. A {@code count} of 0 ends a window without one.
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
    peakRate =
        isOverloaded(nowNanos)
            ? rate
            : Math.max(rate, peakRate * Math.exp(-seconds / PEAK_DECAY_SECONDS));
    establishedRate =
        peakRate
            - Math.max(0, peakRate - establishedRate) * Math.exp(-seconds / ESTABLISHMENT_SECONDS);
    double knownRate = (hasRecentFailover ? 2 : NEW_DEMAND_FACTOR) * establishedRate;
    boolean isNewDemand = nowNanos >= clientReturnEndNanos && arrivalCount > knownRate * seconds;
    newDemandWindowCount = isNewDemand ? newDemandWindowCount + 1 : 0;
    newDemandExcessCount =
        newDemandWindowCount > 1 ? newDemandExcessCount + arrivalCount - answerCount : 0;
    recordBacklog(backlogCount, seconds, nowNanos);
    windowStartNanos = nowNanos;
    arrivalCount = 0;
    answerCount = 0;
  }

  private void recordBacklog(int backlogCount, double seconds, long nowNanos) {
    if (backlogCount == 0) {
      backlogWindowCount = 0;
      backlogSeconds = 0;
      stallSeconds = 0;
      backlogAnswerCount = 0;
      excessCount = 0;
      maxExcessCount = 0;
      return;
    }

    backlogWindowCount++;
    backlogAnswerCount += answerCount;
    excessCount += arrivalCount - answerCount;
    firstExcessCount = backlogWindowCount == 1 ? excessCount : firstExcessCount;
    double addedStallSeconds = Math.max(0, seconds - MAX_COUNTED_WINDOW_SECONDS - stallSeconds);
    stallSeconds += addedStallSeconds;
    backlogSeconds += seconds - addedStallSeconds;
    boolean isGraceOver =
        (newDemandWindowCount >= MIN_WINDOW_COUNT
                && newDemandExcessCount
                    > Math.max(peakRate * MAX_DELAY_SECONDS, MIN_SLOWDOWN_GROWTH_COUNT))
            || (backlogWindowCount >= MIN_WINDOW_COUNT
                && backlogSeconds >= maxSlowdownSeconds
                && excessCount - firstExcessCount > MIN_SLOWDOWN_GROWTH_COUNT);
    if (isGraceOver && backlogCount > rate * MAX_DELAY_SECONDS && excessCount > maxExcessCount) {
      if (!isOverloaded(nowNanos)) {
        beganWithLongBacklog =
            backlogCount * backlogSeconds > MAX_DRAIN_SECONDS * (double) backlogAnswerCount;
      }
      extendOverload(nowNanos);
    }

    maxExcessCount = Math.max(maxExcessCount, excessCount);
  }
}
