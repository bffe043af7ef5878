package io.tierflow.storage.state.compaction;

import java.util.IntSummaryStatistics;
import java.util.stream.IntStream;

/**
 * Derives the rate limit of compaction from the flushes and from its backlog. Groups receive
 * similar writes, so without a limit they all compact at once and take half of a node's cores. With
 * it, they queue: compaction runs continuously at the rate that the writes require, the groups'
 * cycles are staggered, and a group that has waited merges more sorted runs in one pass.
 */
public final class CompactionPacer {
  /** Counts reads and writes. About a tenth of a core. */
  public static final long MIN_BYTES_PER_SECOND = 24 << 20;

  /** The minimum while a node is close to its minimum of free space. */
  public static final long URGENT_BYTES_PER_SECOND = 4 * MIN_BYTES_PER_SECOND;

  /** The backlog up to which the minimum applies. */
  private static final int TOLERATED_RUN_COUNT = 24;

  private static final double RUNS_PER_DOUBLING = 4;

  /** Bounds the rate on a disk without spare space. */
  private static final double MIN_GARBAGE_RATIO = 1.0 / 16;

  private CompactionPacer() {}

  /**
   * Returns the rate that reclaims garbage as fast as flushes create it. With the mean ratio r of
   * garbage to live records, a store of size 1 is compacted with the garbage 2r. That reads and
   * writes 2 + 2r, or 1 + 1/r for each flushed byte. One smaller merge before it adds 2.
   *
   * @param spareRatio the free space for garbage, relative to the stores' size
   */
  public static long computeReclaimRate(double flushBytesPerSecond, double spareRatio) {
    double garbageRatio =
        Math.clamp(spareRatio, MIN_GARBAGE_RATIO, GarbagePolicy.MAX_GARBAGE_RATIO);
    return (long) (flushBytesPerSecond * (3 + 1 / garbageRatio));
  }

  /**
   * The backlog is the sum of the highest of {@code sortedRunCounts}, which determines the slowest
   * reads and when flushes must wait, and their mean, which determines the disk space.
   */
  public static long computeBytesPerSecond(IntStream sortedRunCounts) {
    IntSummaryStatistics counts = sortedRunCounts.summaryStatistics();
    double excessRunCount =
        Math.max(0, counts.getMax() + counts.getAverage() - TOLERATED_RUN_COUNT);
    return (long) (MIN_BYTES_PER_SECOND * Math.pow(2, excessRunCount / RUNS_PER_DOUBLING));
  }
}
