package io.tierflow.runtime;

import java.util.EnumMap;
import java.util.Map;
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
    /** Leaves all of it too. */
    WARM_UP(4),
    /** Leaves all of it too. */
    INDEX_COPY(4),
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
  private final LongSupplier temporaryBytes;
  private final long minFreeBytes;
  private final Map<Purpose, Long> reservedBytesByPurpose = new EnumMap<>(Purpose.class);

  public DiskSpace(LongSupplier usableBytes, long minFreeBytes) {
    this(usableBytes, () -> 0, minFreeBytes);
  }

  /**
   * @param usableBytes returns the current free space of the file system
   * @param temporaryBytes returns what the running compactions have written
   * @param minFreeBytes the free space below which the node refuses new work from clients
   */
  public DiskSpace(LongSupplier usableBytes, LongSupplier temporaryBytes, long minFreeBytes) {
    this.usableBytes = usableBytes;
    this.temporaryBytes = temporaryBytes;
    this.minFreeBytes = minFreeBytes;
  }

  /** Returns the largest reservation that would succeed now. */
  public synchronized long getAvailableBytes(Purpose purpose) {
    long unusedBytes = minFreeBytes / 4 * purpose.unusedQuarterCount;
    long freeBytes = usableBytes.getAsLong();
    if (purpose == Purpose.COMPACTION) {
      unusedBytes = Math.min(unusedBytes, freeBytes / 2);
    }
    return Math.max(0, freeBytes - getReservedBytes() - unusedBytes);
  }

  /**
   * Returns the free space above {@code minFreeBytes} for lasting data, such as the log. It
   * includes what compactions have reserved or written, since they return that space.
   */
  public synchronized long getSpareBytes() {
    long lastingBytes = getReservedBytes() - getReservedBytes(Purpose.COMPACTION);
    return Math.max(
        0, usableBytes.getAsLong() + temporaryBytes.getAsLong() - lastingBytes - minFreeBytes);
  }

  /** Returns the bytes that are reserved and not yet written. */
  public synchronized long getReservedBytes() {
    return reservedBytesByPurpose.values().stream().mapToLong(Long::longValue).sum();
  }

  public synchronized long getReservedBytes(Purpose purpose) {
    return reservedBytesByPurpose.getOrDefault(purpose, 0L);
  }

  public long getUsableBytes() {
    return usableBytes.getAsLong();
  }

  public long getMinFreeBytes() {
    return minFreeBytes;
  }

  /** Returns null if {@code sizeBytes} exceeds {@link #getAvailableBytes}. */
  public synchronized @Nullable Reservation tryReserve(Purpose purpose, long sizeBytes) {
    if (sizeBytes > getAvailableBytes(purpose)) {
      return null;
    }
    reservedBytesByPurpose.merge(purpose, sizeBytes, Long::sum);
    return new Reservation(purpose, sizeBytes);
  }

  /** Space that no other reservation can take until it is written or released. */
  public final class Reservation implements AutoCloseable {
    private final Purpose purpose;
    private long remainingBytes;

    private Reservation(Purpose purpose, long sizeBytes) {
      this.purpose = purpose;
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
        reservedBytesByPurpose.merge(purpose, -releasedBytes, Long::sum);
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
