package io.tierflow.partition.host;

/**
 * Detects that clients' work is waiting on one event loop: its ticks are late, commands queue, or
 * commits take longer than usual, which also shows slow disks and followers.
 */
public final class CongestionMonitor {
  private static final long MAX_TICK_DELAY_NANOS = 10_000_000;
  private static final int MAX_QUEUED_COMMANDS = 200;

  /** A commit is slow if it exceeds both this and twice the mean, which depends on the network. */
  private static final long MIN_SLOW_COMMIT_NANOS = 50_000_000;

  private static final double COMMIT_WEIGHT = 0.001;

  /** One pause, such as a garbage collection, must not count as congestion. */
  private static final int MIN_SLOW_TICKS = 3;

  /** About 1 s, the interval of reports. */
  private static final int RECENT_TICKS = 50;

  /** Lets the fastest commit follow a network that has become slower. */
  private static final long MIN_COMMIT_GROWTH_NANOS = 1_000;

  private long minCommitNanos = MIN_SLOW_COMMIT_NANOS;
  private long maxCommitDelayNanos;
  private long requestDelayNanos;
  private double meanCommitNanos;
  private long commitCount;
  private boolean hasSlowCommit;
  private int slowTickCount;
  private int ticksSinceCongestion = RECENT_TICKS;

  public void recordCommit(long latencyNanos) {
    minCommitNanos = Math.min(latencyNanos, minCommitNanos + MIN_COMMIT_GROWTH_NANOS);
    maxCommitDelayNanos = Math.max(maxCommitDelayNanos, latencyNanos - minCommitNanos);
    meanCommitNanos +=
        Math.max(COMMIT_WEIGHT, 1.0 / (double) ++commitCount)
            * ((double) latencyNanos - meanCommitNanos);
    hasSlowCommit |= (double) latencyNanos > Math.max(MIN_SLOW_COMMIT_NANOS, 2 * meanCommitNanos);
  }

  public void recordTick(long tickDelayNanos, int queuedCommandCount) {
    boolean isSlow =
        hasSlowCommit
            || tickDelayNanos > MAX_TICK_DELAY_NANOS
            || queuedCommandCount > MAX_QUEUED_COMMANDS;
    hasSlowCommit = false;
    requestDelayNanos = Math.max(0, tickDelayNanos) + maxCommitDelayNanos;
    maxCommitDelayNanos = 0;
    slowTickCount = isSlow ? Math.min(MIN_SLOW_TICKS, slowTickCount + 1) : 0;
    ticksSinceCongestion = isCongested() ? 0 : Math.min(RECENT_TICKS, ticksSinceCongestion + 1);
  }

  /**
   * Returns the lateness of the last tick, plus that of the slowest commit since the one before.
   */
  public long getRequestDelayNanos() {
    return requestDelayNanos;
  }

  public boolean isCongested() {
    return slowTickCount == MIN_SLOW_TICKS;
  }

  public boolean wasRecentlyCongested() {
    return ticksSinceCongestion < RECENT_TICKS;
  }
}
