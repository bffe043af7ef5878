package io.tierflow.runtime;

/**
 * The share of their rate limits that the bulk copies of one event loop may use: slot moves and
 * snapshots. It starts low, because the first copy also makes the JIT compile, and halves while
 * clients' work is waiting. Confined to the loop.
 */
public final class CopyThrottle {
  public static final long TICK_NANOS = 20_000_000;

  /** A copy always progresses, since its end may be what relieves the node. */
  private static final double MIN_SHARE = 1.0 / 8;

  /** From the minimum to the full rate in about 6 s of copying. */
  private static final double INCREASE_PER_TICK = 0.003;

  /** A decrease needs about 200 ms to show its effect. */
  private static final int MIN_TICKS_BETWEEN_DECREASES = 10;

  /** Bridges the pauses between the copies of one operation. */
  private static final int IDLE_TICKS = 50;

  private double share = MIN_SHARE;
  private int remainingHoldTicks;
  private long remainingActiveTicks;
  private boolean isTargetCongested;

  public void recordCongestedTarget() {
    isTargetCongested = true;
  }

  /** The share rises only during a copy, since only that shows what the loop can bear. */
  public void recordTick(boolean isSourceCongested) {
    if (remainingHoldTicks > 0) {
      remainingHoldTicks--;
    } else if (isSourceCongested || isTargetCongested) {
      share = Math.max(MIN_SHARE, share / 2);
      remainingHoldTicks = MIN_TICKS_BETWEEN_DECREASES;
    } else if (remainingActiveTicks > 0) {
      share = Math.min(1, share + INCREASE_PER_TICK);
    }
    remainingActiveTicks--;
    isTargetCongested = false;
  }

  /** Records a step of a copy, and returns the time that it must take. */
  public long chargeBytes(int sizeBytes, long maxBytesPerSecond) {
    long copyNanos = (long) (sizeBytes * 1e9 / (maxBytesPerSecond * share));
    remainingActiveTicks = Math.max(remainingActiveTicks, copyNanos / TICK_NANOS + IDLE_TICKS);
    return copyNanos;
  }
}
