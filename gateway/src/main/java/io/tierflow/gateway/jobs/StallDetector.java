package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tells whether the process has just resumed from a pause. Clients and load balancers close their
 * connections during a pause, and a job that is written before the I/O threads have read that is
 * lost until its timeout.
 */
final class StallDetector {
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(1_000);
  private static final long RECOVERY_NANOS = MILLISECONDS.toNanos(200);
  private static final long NEVER = Long.MIN_VALUE;

  private long lastTickNanos = NEVER;
  private long recoveredNanos = NEVER;

  /** {@code isTicking} says whether another tick follows well within {@link #MIN_STALL_NANOS}. */
  void recordTick(long nowNanos, boolean isTicking) {
    detectStall(nowNanos);
    lastTickNanos = isTicking ? nowNanos : NEVER;
  }

  boolean isRecovering(long nowNanos) {
    detectStall(nowNanos);
    return nowNanos < recoveredNanos;
  }

  long getRecoveredNanos() {
    return recoveredNanos;
  }

  private void detectStall(long nowNanos) {
    if (lastTickNanos != NEVER && nowNanos - lastTickNanos >= MIN_STALL_NANOS) {
      lastTickNanos = nowNanos;
      recoveredNanos = nowNanos + RECOVERY_NANOS;
    }
  }
}
