package io.tierflow.raft.policy;

import io.tierflow.runtime.CopyThrottle;

/**
 * Paces the snapshots and the missed entries that one event loop sends: they get {@code throttle}'s
 * share of the node's limit, and so yield to clients as slot moves do. Confined to the loop.
 */
public record SnapshotPacer(SnapshotRateLimiter limiter, CopyThrottle throttle) {
  /** Returns whether another transfer may start. It must then call {@link #releasePermit}. */
  public boolean tryAcquirePermit() {
    return limiter.tryAcquirePermit();
  }

  public void releasePermit() {
    limiter.releasePermit();
  }

  /** Charges {@code byteCount} to the limit, and returns the delay of the caller's next chunk. */
  public long reserveBytes(int byteCount, long nowNanos) {
    return limiter.reserveTime(
        throttle.chargeBytes(byteCount, limiter.getBytesPerSecond()), nowNanos);
  }
}
