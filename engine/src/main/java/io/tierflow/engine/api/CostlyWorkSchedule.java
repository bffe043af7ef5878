package io.tierflow.engine.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Spaces out the steps that far exceed a transaction's budget. All instances on an event loop share
 * one schedule, so such steps take about a third of its time however many there are. Confined to
 * that loop.
 */
public final class CostlyWorkSchedule {
  private static final int TIME_FACTOR = 3;

  /**
   * How much of the time since the last delay ended counts towards the next. It covers the wait for
   * a tick and the step itself, which would otherwise halve the share of short steps.
   */
  private static final long MAX_CREDIT_MILLIS = 50;

  private long endMillis = Long.MIN_VALUE;

  /**
   * Returns how long an instance waits after a transaction that did {@code work}. The result is
   * negative while the steps are behind the schedule.
   */
  public long getDelayMillis(long monotonicMillis, long work) {
    return Math.max(endMillis, monotonicMillis - MAX_CREDIT_MILLIS)
        - monotonicMillis
        + NANOSECONDS.toMillis(TIME_FACTOR * work * WorkMeter.NANOS_PER_UNIT);
  }

  /** Records that an instance waits for a result of {@link #getDelayMillis}. */
  public void addDelay(long monotonicMillis, long delayMillis) {
    endMillis = monotonicMillis + delayMillis;
  }
}
