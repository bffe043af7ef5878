package io.tierflow.partition.compression;

/**
 * Decides for which kinds of records LZ4 is worth its time. A kind whose recent values have shrunk
 * by less than a quarter is only sampled. Below feature level 5 the bound is an eighth, because the
 * log and the tables are not compressed, so saved bytes also save disk and page cache. See
 * journal/leader-cost.md and journal/bytes-per-message.md.
 */
final class CompressionSampler {
  private static final int MIN_SAVING_DIVISOR = 4;
  private static final int LEVEL_4_MIN_SAVING_DIVISOR = 8;
  private static final int SAMPLE_INTERVAL = 16;

  /** Bounds how long earlier values outweigh the recent ones. */
  private static final int MAX_BALANCE_BYTES = 1_024;

  private static final int KIND_COUNT = 256;

  /** By how many bytes the recent values of each kind have missed the minimum saving. */
  private final int[] deficitBytes = new int[KIND_COUNT];

  private final int[] skippedCounts = new int[KIND_COUNT];

  boolean shouldCompress(int kind) {
    boolean isSkipped = deficitBytes[kind] > 0 && ++skippedCounts[kind] < SAMPLE_INTERVAL;
    if (!isSkipped) {
      skippedCounts[kind] = 0;
    }
    return !isSkipped;
  }

  void recordResult(int kind, int valueBytes, int compressedBytes, int featureLevel) {
    int divisor = featureLevel >= 5 ? MIN_SAVING_DIVISOR : LEVEL_4_MIN_SAVING_DIVISOR;
    int missedBytes = valueBytes / divisor - (valueBytes - compressedBytes);
    deficitBytes[kind] =
        Math.clamp(deficitBytes[kind] + missedBytes, -MAX_BALANCE_BYTES, MAX_BALANCE_BYTES);
  }
}
