package io.tierflow.runtime;

/**
 * One thread and its clocks. Tasks never block. An exception that escapes a task is a broken
 * invariant and stops the node.
 */
public interface EventLoop {
  /** Runs {@code task} on this loop, after the tasks submitted before it. Thread-safe. */
  void execute(Runnable task);

  /** Runs {@code task} on this loop after {@code delayNanos}. Call from this loop only. */
  Timer schedule(long delayNanos, Runnable task);

  /** Never decreases, is not negative, and is comparable only within this process. */
  long getMonotonicNanos();

  /** Returns the clock that all loops of this process share. */
  WallClock getWallClock();

  /** May be wrong by any amount, and may jump in either direction. */
  default long getWallClockMillis() {
    return getWallClock().getMillis();
  }

  /** A scheduled task. */
  interface Timer {
    /** Has no effect if the task has already run. */
    void cancel();
  }
}
