package io.tierflow.runtime.testing;

import io.tierflow.runtime.WallClock;

/** The clocks of one machine. They are correct until a test skews them. */
public final class SimulatedClock implements WallClock.Source {
  /** The true wall-clock time at the start of a run: 2030-01-01T00:00:00Z. */
  public static final long START_MILLIS = 1_893_456_000_000L;

  private final Scheduler scheduler;
  private long rateChangeNanos;
  private long elapsedAtRateChangeNanos;
  private double rate = 1;
  private long wallOffsetMillis;
  private long errorMillis;
  private long bootId = 1;
  private boolean isSynchronized = true;
  private final WallClock processClock;

  public SimulatedClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    processClock = new WallClock(this);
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

  /** Steps the system clock and the monotonic clock forward together. */
  public void stepClockSource(long stepMillis) {
    elapsedAtRateChangeNanos += stepMillis * 1_000_000;
  }

  /** Steps the system clock, and makes the process follow at once, as if the step had lasted. */
  public void setSkewMillis(long skewMillis) {
    errorMillis = 0;
    wallOffsetMillis += getTrueWallClockMillis(scheduler) + skewMillis - getSystemMillis();
    trustSystemClock();
  }

  /**
   * Adds an error that only the running process sees. It replaces the last, and a start ends it.
   */
  public void stepSystemClock(long newErrorMillis) {
    errorMillis = newErrorMillis;
  }

  /** By default the kernel reports a synchronized clock, even while that is wrong. */
  public void setSynchronized(boolean isReported) {
    isSynchronized = isReported;
  }

  /** The uptime continues, but nothing may compare it with that of an earlier boot. */
  public void reboot() {
    bootId++;
  }

  @Override
  public long getBootId() {
    return bootId;
  }

  @Override
  public boolean isSynchronized() {
    return isSynchronized;
  }

  void trustSystemClock() {
    errorMillis = 0;
    processClock.trustSystemClock();
  }

  WallClock getProcessClock() {
    return processClock;
  }

  @Override
  public long getMonotonicNanos() {
    return getElapsedNanos();
  }

  /** A leap of the true time is a suspension of all machines. */
  @Override
  public long getSuspendedMillis() {
    return scheduler.getWallClockLeapMillis();
  }

  @Override
  public long getSystemMillis() {
    return START_MILLIS
        + scheduler.getWallClockLeapMillis()
        + getElapsedNanos() / 1_000_000
        + wallOffsetMillis
        + errorMillis;
  }

  long getElapsedNanos() {
    return elapsedAtRateChangeNanos + (long) ((scheduler.getNowNanos() - rateChangeNanos) * rate);
  }

  long toTrueNanos(long localNanos) {
    return rate == 1 ? localNanos : (long) (localNanos / rate + 2);
  }
}
