package io.tierflow.runtime.testing;

/** The clocks of one machine. They are correct until a test skews them. */
public final class SimulatedClock {
  /** The true wall-clock time at the start of a run: 2030-01-01T00:00:00Z. */
  public static final long START_MILLIS = 1_893_456_000_000L;

  private final Scheduler scheduler;
  private long rateChangeNanos;
  private long elapsedAtRateChangeNanos;
  private double rate = 1;
  private long wallOffsetMillis;

  public SimulatedClock(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public static long getTrueWallClockMillis(Scheduler scheduler) {
    return START_MILLIS + scheduler.getWallClockLeapMillis() + scheduler.getNowNanos() / 1_000_000;
  }

  /** Sets the speed of the wall clock and the monotonic clock; 1.01 runs 1% fast. */
  public void setRate(double rate) {
    elapsedAtRateChangeNanos = getElapsedNanos();
    rateChangeNanos = scheduler.getNowNanos();
    this.rate = rate;
  }

  /** Steps the wall clock so that it is {@code skewMillis} ahead of the true time. */
  public void setSkewMillis(long skewMillis) {
    wallOffsetMillis += getTrueWallClockMillis(scheduler) + skewMillis - getWallClockMillis();
  }

  public long getWallClockMillis() {
    return START_MILLIS
        + scheduler.getWallClockLeapMillis()
        + getElapsedNanos() / 1_000_000
        + wallOffsetMillis;
  }

  long getElapsedNanos() {
    return elapsedAtRateChangeNanos + (long) ((scheduler.getNowNanos() - rateChangeNanos) * rate);
  }

  long toTrueNanos(long localNanos) {
    return rate == 1 ? localNanos : (long) (localNanos / rate + 2);
  }
}
