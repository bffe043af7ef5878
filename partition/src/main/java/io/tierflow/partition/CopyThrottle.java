package io.tierflow.partition;

/**
 * The share of their rate limits that the slot copies of one event loop may use. It starts low,
 * because the first copy also makes the JIT compile, and halves while clients' work is waiting.
 */
final class CopyThrottle {
  /** A copy always progresses, since moving slots away may be what relieves the node. */
  private static final double MIN_SHARE = 1.0 / 16;

  /** From the minimum to the full rate in about 10 s of copying. */
  private static final double INCREASE_PER_TICK = 0.002;

  private static final long MAX_TICK_DELAY_NANOS = 10_000_000;
  private static final int MAX_QUEUED_COMMANDS = 200;

  /** One pause, such as a garbage collection, must not count as congestion. */
  private static final int CONGESTED_TICKS_PER_DECREASE = 3;

  private double share = MIN_SHARE;
  private int congestedTickCount;

  /** Call once per tick while a copy is in progress. */
  void recordTick(long tickDelayNanos, int queuedCommandCount) {
    if (tickDelayNanos <= MAX_TICK_DELAY_NANOS && queuedCommandCount <= MAX_QUEUED_COMMANDS) {
      congestedTickCount = 0;
      share = Math.min(1, share + INCREASE_PER_TICK);
    } else if (++congestedTickCount % CONGESTED_TICKS_PER_DECREASE == 0) {
      share = Math.max(MIN_SHARE, share / 2);
    }
  }

  long getCopyNanos(int sizeBytes, long maxBytesPerSecond) {
    return (long) (sizeBytes * 1e9 / (maxBytesPerSecond * share));
  }
}
