package io.tierflow.runtime;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the free space of a node's disk among the bulk writes that the cluster starts by itself.
 * Each reserves its size first, and waits or is refused if that fails. Thread-safe and
 * non-blocking.
 */
public final class DiskSpace {
  /** Determines how much of {@code minFreeBytes} a reservation must leave unused. */
  public enum Purpose {
    /** Leaves all of it, so that a resize never causes the refusal of client requests. */
    SLOT_MOVE(4),
    /** Leaves half, since a replica that cannot catch up costs fault tolerance. */
    SNAPSHOT(2),
    /** Leaves a quarter, or half of the free space if that is less: nothing else frees space. */
    COMPACTION(1);

    private final int unusedQuarterCount;

    Purpose(int unusedQuarterCount) {
      this.unusedQuarterCount = unusedQuarterCount;
    }
  }

  private final LongSupplier usableBytes;
  private final long minFreeBytes;
  private long reservedBytes;

  /**
   * @param usableBytes returns the current free space of the file system
   * @param minFreeBytes the free space below which the node refuses new work from clients
   */
  public DiskSpace(LongSupplier usableBytes, long minFreeBytes) {
    this.usableBytes = usableBytes;
    this.minFreeBytes = minFreeBytes;
  }

  /** Returns the largest reservation that would succeed now. */
  public synchronized long getAvailableBytes(Purpose purpose) {
    long unusedBytes = minFreeBytes / 4 * purpose.unusedQuarterCount;
    long freeBytes = usableBytes.getAsLong();
    if (purpose == Purpose.COMPACTION) {
      unusedBytes = Math.min(unusedBytes, freeBytes / 2);
    }
    return Math.max(0, freeBytes - reservedBytes - unusedBytes);
  }

  /** Returns the bytes that are reserved and not yet written. */
  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns null if {@code sizeBytes} exceeds {@link #getAvailableBytes}. */
  public synchronized @Nullable Reservation tryReserve(Purpose purpose, long sizeBytes) {
    if (sizeBytes > getAvailableBytes(purpose)) {
      return null;
    }
    reservedBytes += sizeBytes;
    return new Reservation(sizeBytes);
  }

  /** Space that no other reservation can take until it is written or released. */
  public final class Reservation implements AutoCloseable {
    private long remainingBytes;

    private Reservation(long sizeBytes) {
      remainingBytes = sizeBytes;
    }

    /**
     * Releases up to {@code writtenBytes}, which the file system now counts as used. Returns false
     * if they exceed the remainder; the caller must then reserve more before it continues.
     */
    public boolean consumeBytes(long writtenBytes) {
      synchronized (DiskSpace.this) {
        long releasedBytes = Math.min(writtenBytes, remainingBytes);
        remainingBytes -= releasedBytes;
        reservedBytes -= releasedBytes;
        return releasedBytes == writtenBytes;
      }
    }

    /** Releases the remainder. Idempotent. */
    @Override
    public void close() {
      consumeBytes(Long.MAX_VALUE);
    }
  }
}
