package io.tierflow.engine;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Spaces out the steps that far exceed a transaction's budget. All instances on an event loop share
 * one schedule, so such steps take about a third of its time however many there are. Confined to
 * that loop.
 */
public final class CostlyWorkSchedule {
  private static final int TIME_FACTOR = 3;

  private long endMillis;

  /** Returns how long an instance waits after a transaction that did {@code work}. */
  public long getDelayMillis(long monotonicMillis, long work) {
    return Math.max(0, endMillis - monotonicMillis)
        + NANOSECONDS.toMillis(TIME_FACTOR * work * WorkMeter.NANOS_PER_UNIT);
  }

  /** Records that an instance waits for a result of {@link #getDelayMillis}. */
  public void addDelay(long monotonicMillis, long delayMillis) {
    endMillis = monotonicMillis + delayMillis;
  }
}
