package io.tierflow.raft.policy;

import java.util.concurrent.TimeUnit;

/** Paces all snapshots that one node sends, from any event loop. Thread-safe. */
public final class SnapshotRateLimiter {
  private final long bytesPerSecond;
  private long nextChunkNanos;

  public SnapshotRateLimiter(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Charges {@code byteCount} to the limit, and returns the delay of the caller's next chunk. */
  public synchronized long reserveBytes(int byteCount, long nowNanos) {
    nextChunkNanos =
        Math.max(nextChunkNanos, nowNanos) + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    return nextChunkNanos - nowNanos;
  }
}
