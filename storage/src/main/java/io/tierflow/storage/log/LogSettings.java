package io.tierflow.storage.log;

/**
 * Sizes of the write-ahead log.
 *
 * @param segmentBytes the size of a full segment; the first ones are smaller
 * @param retentionBytes the log size above which the oldest segment is deleted
 * @param blockBytes the alignment of batches, a power of two from 64. With the page size, a write
 *     neither reads from the disk nor rewrites a sector that holds durable data.
 */
public record LogSettings(int segmentBytes, long retentionBytes, int blockBytes) {
  public static final LogSettings DEFAULT = new LogSettings(32 << 20, 1L << 30, 4096);

  private static final int FIRST_SEGMENT_BYTES = 1 << 20;

  public LogSettings {
    if (!LogFormat.isValidBlockSize(blockBytes)
        || segmentBytes < 4L * blockBytes
        || retentionBytes < segmentBytes) {
      throw new IllegalArgumentException(
          "Expected blockBytes (%d) to be a power of two from 64, segmentBytes (%d) to be at least 4 blocks and retentionBytes (%d) to be at least one segment"
              .formatted(blockBytes, segmentBytes, retentionBytes));
    }
  }

  /** Returns these settings with another retention, and segments that suit it. */
  public LogSettings withRetentionBytes(long bytes) {
    return new LogSettings(Math.clamp(bytes / 8, 4 * blockBytes, segmentBytes), bytes, blockBytes);
  }

  /** Sizes double from 1 MiB, so that a new or idle node allocates little. */
  int getSegmentBytes(long sequence) {
    return (int) Math.min(segmentBytes, (long) FIRST_SEGMENT_BYTES << Math.min(sequence - 1, 16));
  }
}
