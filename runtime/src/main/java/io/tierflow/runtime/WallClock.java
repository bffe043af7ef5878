package io.tierflow.runtime;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.protocol.schema.ClockTrust;

/**
 * A process's wall clock, which follows a step of the system clock only after the step has lasted.
 * Until then it continues by the monotonic clock. Thread-safe. See journal/clock-errors.md.
 *
 * <p>A forward step fires timers and expires messages, which cannot be undone, so it must last for
 * {@link #STEP_DELAY_MILLIS}. A backward step does neither. It is also followed once it has lasted
 * as long as the setting that it replaces, so that a wrong clock at start-up is soon corrected. A
 * return to the setting that was followed before is a correction, and is followed at once.
 */
public final class WallClock {
  public static final long STEP_DELAY_MILLIS = MINUTES.toMillis(10);

  /** Without it, a process that has just started would follow every brief backward step. */
  private static final long MIN_STEP_DELAY_MILLIS = 30_000;

  /** Smaller steps are followed at once. */
  private static final long MIN_STEP_MILLIS = 1_000;

  /** The clocks of the operating system. */
  public interface Source {
    /** May be wrong by any amount, and may jump in either direction. */
    long getSystemMillis();

    long getMonotonicNanos();

    /** Returns how long the machine has been suspended in all. It may be slow and approximate. */
    long getSuspendedMillis();

    /** Changes whenever the uptime starts again. */
    long getBootId();

    /** Whether a time service has recently set the clock that {@link #getSystemMillis} reads. */
    boolean isSynchronized();
  }

  /** A value of the system clock less the uptime, and the uptime at which it first appeared. */
  private static final class ClockSetting {
    long offsetMillis;
    long startMillis;
    boolean isConfirmed;
    boolean wasSynchronized;

    boolean tryMatchOffset(long measuredOffsetMillis) {
      boolean matches = Math.abs(measuredOffsetMillis - offsetMillis) <= MIN_STEP_MILLIS;
      if (matches) {
        offsetMillis = measuredOffsetMillis;
      }
      return matches;
    }
  }

  private final Source source;
  private long suspendedMillis;
  private ClockSetting followed;

  private ClockSetting previouslyFollowed;

  /** The system clock's setting. It is {@link #followed} unless a step is being ignored. */
  private ClockSetting current;

  public WallClock(Source source) {
    this.source = source;
    suspendedMillis = source.getSuspendedMillis();
    long uptimeMillis = readUptimeMillis();
    followed = createSetting(source.getSystemMillis() - uptimeMillis, uptimeMillis);
    followed.wasSynchronized = source.isSynchronized();
    previouslyFollowed = followed;
    current = followed;
  }

  /** Follows the system clock from now on, as a new process would. */
  public synchronized void trustSystemClock() {
    long uptimeMillis = updateSettings();
    followed = current;
    previouslyFollowed = current;
    followed.startMillis = uptimeMillis;
    followed.isConfirmed = false;
    followed.wasSynchronized = source.isSynchronized();
  }

  /** An operator states that the system clock is right. Returns its time. */
  public synchronized long confirmSystemClock() {
    long uptimeMillis = updateSettings();
    followed = current;
    previouslyFollowed = current;
    followed.isConfirmed = true;
    return uptimeMillis + followed.offsetMillis;
  }

  /**
   * Returns the evidence for the following readings. A process can start before its time service,
   * so this also follows the step with which that service first sets the clock.
   */
  public synchronized ClockTrust updateTrust() {
    // In this order, a step of the service cannot vouch for the setting before it.
    boolean isSynchronized = source.isSynchronized();
    boolean hasLasted = updateSettings() - followed.startMillis >= STEP_DELAY_MILLIS;
    if (isSynchronized && !followed.wasSynchronized && !followed.isConfirmed && !hasLasted) {
      followed = current;
      previouslyFollowed = current;
    }
    boolean isSystemClock = current.equals(followed);
    followed.wasSynchronized |= isSystemClock && isSynchronized;
    if (followed.isConfirmed || (isSystemClock && isSynchronized)) {
      return ClockTrust.CLOCK_VERIFIED;
    }
    return isSystemClock && hasLasted ? ClockTrust.CLOCK_LASTING : ClockTrust.CLOCK_UNVERIFIED;
  }

  /** The values of {@link #getUptimeMillis} are comparable among processes with the same id. */
  public long getBootId() {
    return source.getBootId();
  }

  /** Can still be wrong by any amount: the system clock is trusted when the process starts. */
  public synchronized long getMillis() {
    return updateSettings() + followed.offsetMillis;
  }

  /** Returns a monotonic time that also advances while the machine is suspended. */
  public synchronized long getUptimeMillis() {
    return updateSettings();
  }

  /** Returns by how much the system clock is ahead of {@link #getMillis}; usually 0. */
  public synchronized long getIgnoredStepMillis() {
    updateSettings();
    return current.offsetMillis - followed.offsetMillis;
  }

  /** Returns the uptime. */
  private long updateSettings() {
    long uptimeMillis = readUptimeMillis();
    long systemMillis = source.getSystemMillis();
    if (!current.tryMatchOffset(systemMillis - uptimeMillis)) {
      // The monotonic clock stops during a suspension, which therefore looks like a step.
      suspendedMillis = Math.max(suspendedMillis, source.getSuspendedMillis());
      uptimeMillis = readUptimeMillis();
      long offsetMillis = source.getSystemMillis() - uptimeMillis;
      if (!current.tryMatchOffset(offsetMillis)) {
        current = findSetting(offsetMillis, uptimeMillis);
      }
    }
    if (!current.equals(followed)
        && uptimeMillis - current.startMillis >= getRequiredDurationMillis()) {
      previouslyFollowed = followed;
      followed = current;
    }
    return uptimeMillis;
  }

  private ClockSetting findSetting(long offsetMillis, long uptimeMillis) {
    if (followed.tryMatchOffset(offsetMillis)) {
      return followed;
    }
    return previouslyFollowed.tryMatchOffset(offsetMillis)
        ? previouslyFollowed
        : createSetting(offsetMillis, uptimeMillis);
  }

  private long getRequiredDurationMillis() {
    if (current.equals(previouslyFollowed)) {
      return 0;
    }
    return current.offsetMillis > followed.offsetMillis
        ? STEP_DELAY_MILLIS
        : Math.clamp(
            current.startMillis - followed.startMillis, MIN_STEP_DELAY_MILLIS, STEP_DELAY_MILLIS);
  }

  private long readUptimeMillis() {
    return NANOSECONDS.toMillis(source.getMonotonicNanos()) + suspendedMillis;
  }

  private static ClockSetting createSetting(long offsetMillis, long startMillis) {
    ClockSetting setting = new ClockSetting();
    setting.offsetMillis = offsetMillis;
    setting.startMillis = startMillis;
    return setting;
  }
}
