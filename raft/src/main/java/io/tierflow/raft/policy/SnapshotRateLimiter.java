package io.tierflow.raft.policy;

import java.util.concurrent.TimeUnit;

/** Paces all snapshots that one node sends, from any event loop. Thread-safe. */
public final class SnapshotRateLimiter {
  /**
   * Each transfer keeps table files on disk, and a replica is of use only once it is complete. The
   * second one uses the time in which the first waits for its start or its receiver's disk.
   */
  private static final int MAX_TRANSFER_COUNT = 2;

  private final long bytesPerSecond;
  private int transferCount;
  private long nextChunkNanos;

  public SnapshotRateLimiter(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns whether another transfer may start. It must then call {@link #releasePermit}. */
  public synchronized boolean tryAcquirePermit() {
    if (transferCount == MAX_TRANSFER_COUNT) {
      return false;
    }
    transferCount++;
    return true;
  }

  public synchronized void releasePermit() {
    transferCount--;
  }

  /** Charges {@code byteCount} to the limit, and returns the delay of the caller's next chunk. */
  public synchronized long reserveBytes(int byteCount, long nowNanos) {
    nextChunkNanos =
        Math.max(nextChunkNanos, nowNanos) + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    return nextChunkNanos - nowNanos;
  }
}
