package io.tierflow.raft.snapshot;

import io.tierflow.runtime.DiskSpace;
import org.jspecify.annotations.Nullable;

/** The disk space of one staging store. Confined to the event loop. */
final class StagingSpace {
  /** The fraction by which a store may outgrow its estimate, and a reservation is extended. */
  private static final int GROWTH_DIVISOR = 8;

  private final DiskSpace diskSpace;
  private final DiskSpace.Purpose purpose;
  private DiskSpace.Reservation reservation;
  private long peakBytes;

  private StagingSpace(
      DiskSpace diskSpace, DiskSpace.Purpose purpose, DiskSpace.Reservation reservation) {
    this.diskSpace = diskSpace;
    this.purpose = purpose;
    this.reservation = reservation;
  }

  static long addGrowth(long sizeBytes) {
    return sizeBytes + sizeBytes / GROWTH_DIVISOR;
  }

  static @Nullable StagingSpace tryReserve(
      DiskSpace diskSpace, DiskSpace.Purpose purpose, long sizeBytes) {
    DiskSpace.Reservation reservation = diskSpace.tryReserve(purpose, sizeBytes);
    return reservation == null ? null : new StagingSpace(diskSpace, purpose, reservation);
  }

  /** Returns false if the store has outgrown its reservation, and the disk has no more space. */
  boolean recordStoreSize(long sizeBytes) {
    long growthBytes = Math.max(0, sizeBytes - peakBytes);
    peakBytes += growthBytes;
    if (reservation.consumeBytes(growthBytes)) {
      return true;
    }
    DiskSpace.Reservation extension = diskSpace.tryReserve(purpose, peakBytes / GROWTH_DIVISOR);
    if (extension != null) {
      reservation = extension;
    }
    return extension != null;
  }

  long getPeakBytes() {
    return peakBytes;
  }

  /** Returns a size that the next attempt must reserve, so that it gets further than this one. */
  long getRequiredBytes() {
    return addGrowth(peakBytes);
  }

  void release() {
    reservation.close();
  }
}
