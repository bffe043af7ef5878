package io.tierflow.storage.log;

/**
 * Sizes of the write-ahead log.
 *
 * @param segmentBytes the size of a full segment; the first ones are smaller
 * @param retentionBytes the log size above which the oldest segment is deleted
 * @param maxBytes replaces {@code retentionBytes} while a replica needs that segment
 * @param blockBytes the alignment of batches, a power of two from 64. With the page size, a write
 *     neither reads from the disk nor rewrites a sector that holds durable data.
 */
public record LogSettings(int segmentBytes, long retentionBytes, long maxBytes, int blockBytes) {
  public static final LogSettings DEFAULT = new LogSettings(32 << 20, 1L << 30, 10L << 30, 4096);

  private static final int FIRST_SEGMENT_BYTES = 1 << 20;

  public LogSettings {
    if (!LogFormat.isValidBlockSize(blockBytes)
        || segmentBytes < 4L * blockBytes
        || retentionBytes < segmentBytes) {
      throw new IllegalArgumentException(
          "Expected blockBytes (%d) to be a power of two from 64, segmentBytes (%d) to be at least 4 blocks and retentionBytes (%d) to be at least one segment"
              .formatted(blockBytes, segmentBytes, retentionBytes));
    }
    if (maxBytes < retentionBytes) {
      throw new IllegalArgumentException(
          "maxBytes (%d) is below retentionBytes (%d)".formatted(maxBytes, retentionBytes));
    }
  }

  /** For a log that keeps no more for a replica that is behind. */
  public LogSettings(int segmentBytes, long retentionBytes, int blockBytes) {
    this(segmentBytes, retentionBytes, retentionBytes, blockBytes);
  }

  /**
   * Returns these settings for a log whose files take at most {@code bytes}. Six segments are left
   * for those that are preallocated, recycled or waiting for a flush.
   */
  public LogSettings withMaxBytes(long bytes) {
    int newSegmentBytes = Math.clamp(bytes / 16, 4 * blockBytes, segmentBytes);
    long newMaxBytes = bytes - 6L * newSegmentBytes;
    return new LogSettings(
        newSegmentBytes, Math.min(retentionBytes, newMaxBytes), newMaxBytes, blockBytes);
  }

  /** Sizes double from 1 MiB, so that a new or idle node allocates little. */
  int getSegmentBytes(long sequence) {
    return (int) Math.min(segmentBytes, (long) FIRST_SEGMENT_BYTES << Math.min(sequence - 1, 16));
  }
}
