package io.tierflow.node.history;

import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.EventSegment;
import io.tierflow.protocol.schema.History;
import io.tierflow.runtime.DiskSpace;

/**
 * Decides what the index does when its disk fills. The cluster retains the events that the index
 * has not read, so the index reads on in the upper half of the disk's reserve. Below that it
 * pauses, and gives up those events if they keep the disk full. Confined to the main loop.
 */
final class IndexSpace {
  private final DiskSpace diskSpace;
  private boolean isPaused;

  IndexSpace(DiskSpace diskSpace) {
    this.diskSpace = diskSpace;
  }

  /** Measures the disk, and returns whether the index must not write. */
  boolean checkPause() {
    isPaused = diskSpace.getUsableBytes() < (isPaused ? getResumeBytes() : getPauseBytes());
    return isPaused;
  }

  /** Whether writing {@code sizeBytes} would not make the index pause. Thread-safe. */
  boolean hasFreeSpace(long sizeBytes) {
    return diskSpace.getUsableBytes() - diskSpace.getReservedBytes() - sizeBytes >= getPauseBytes();
  }

  /** Whether the index cannot resume unless the events that it retains are deleted. */
  boolean mustReleaseEvents(History history) {
    // A compaction returns its temporary space.
    long freeBytes =
        diskSpace.getUsableBytes() + diskSpace.getReservedBytes(DiskSpace.Purpose.COMPACTION);
    long eventBytes =
        history.getSegmentsList().stream().mapToLong(EventSegment::getSizeBytes).sum();
    return isPaused
        && freeBytes < getResumeBytes()
        && freeBytes + eventBytes >= getResumeBytes()
        && history.getConsumersList().stream()
            .anyMatch(consumer -> consumer.getName().equals(Limits.INDEX_CONSUMER_NAME));
  }

  private long getPauseBytes() {
    return diskSpace.getMinFreeBytes() / 2;
  }

  private long getResumeBytes() {
    return diskSpace.getMinFreeBytes() / 8 * 5;
  }
}
