package io.tierflow.storage.state.compaction;

import java.util.Collection;

/**
 * Bounds the garbage of a node's stores together. Under a steady load, the oldest runs have the
 * size of the live records, so the newer runs measure the garbage. Compacting only the store with
 * the largest share staggers the stores: each then gathers twice the mean share, which halves the
 * writes for the same disk space. See journal/garbage-bound.md.
 */
public final class GarbagePolicy {
  /** The size of the newer runs, relative to the oldest, from which a store is compacted. */
  static final double MAX_GARBAGE_RATIO = 3.0 / 8;

  private GarbagePolicy() {}

  public static boolean hasExcessGarbage(Collection<TableLayout> layouts) {
    long upperBytes = sumUpperBytes(layouts);
    long oldestBytes = layouts.stream().mapToLong(TableLayout::getOldestBytes).sum();
    return upperBytes > oldestBytes * MAX_GARBAGE_RATIO;
  }

  public static long sumUpperBytes(Collection<TableLayout> layouts) {
    return layouts.stream().mapToLong(TableLayout::getUpperBytes).sum();
  }

  /** Returns what a full compaction frees for each byte that it writes. */
  public static double computeGarbageRatio(TableLayout layout) {
    return (double) layout.getUpperBytes() / Math.max(1, layout.getOldestBytes());
  }
}
