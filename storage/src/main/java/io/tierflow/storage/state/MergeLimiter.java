package io.tierflow.storage.state;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Paces the merges of all threads together. RocksDB's limiter serves only its own compactions: its
 * Java method {@code request} never waits. Thread-safe.
 */
final class MergeLimiter {
  /** The merging between two calls counts toward the time that they must take. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private long admittedUntilNanos = System.nanoTime();

  /** Blocks until {@code byteCount} bytes and all earlier ones have had their time. */
  void admitBytes(long byteCount, long bytesPerSecond) {
    long endNanos = reserveTime((long) (1e9 * byteCount / bytesPerSecond));
    for (long nanos; (nanos = endNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(nanos);
    }
  }

  private synchronized long reserveTime(long durationNanos) {
    long idleNanos = System.nanoTime() - admittedUntilNanos;
    admittedUntilNanos += Math.max(0, idleNanos - MAX_CREDIT_NANOS) + durationNanos;
    return admittedUntilNanos;
  }
}
