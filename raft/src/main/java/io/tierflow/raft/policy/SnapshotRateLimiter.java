package io.tierflow.raft.policy;

/** Paces all snapshots that one node sends, from any event loop. Thread-safe. */
public final class SnapshotRateLimiter {
  /**
   * Each transfer keeps table files on disk, and a replica is of use only once it is complete. The
   * second one uses the time in which the first waits for its start or its receiver's disk.
   */
  private static final int MAX_TRANSFER_COUNT = 2;

  /** Makes up for late timers, and for the time that a read takes. */
  private static final long MAX_CREDIT_NANOS = 10_000_000;

  private final long bytesPerSecond;
  private int transferCount;
  private long nextChunkNanos;

  public SnapshotRateLimiter(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  synchronized boolean tryAcquirePermit() {
    if (transferCount == MAX_TRANSFER_COUNT) {
      return false;
    }
    transferCount++;
    return true;
  }

  synchronized void releasePermit() {
    transferCount--;
  }

  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Appends {@code durationNanos} to the schedule, and returns the delay of the next chunk. */
  synchronized long reserveTime(long durationNanos, long nowNanos) {
    if (nowNanos - nextChunkNanos > MAX_CREDIT_NANOS) {
      nextChunkNanos = nowNanos;
    }
    nextChunkNanos += durationNanos;
    return nextChunkNanos - nowNanos;
  }
}
