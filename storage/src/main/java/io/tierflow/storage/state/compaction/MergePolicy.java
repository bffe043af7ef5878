package io.tierflow.storage.state.compaction;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Size-tiered compaction, with the rules of RocksDB's universal style. It costs less CPU than
 * leveled compaction for random overwrites, and more disk space.
 */
public final class MergePolicy {
  public static final int TRIGGER_RUN_COUNT = 8;

  /** The most runs that a store gathers while it awaits a full compaction. */
  private static final int MAX_DEFERRED_RUN_COUNT = 20;

  private static final int MIN_MERGE_WIDTH = 4;
  private static final int SIZE_RATIO_PERCENT = 20;
  private static final double MIN_FULL_GARBAGE_RATIO = 0.5;

  private MergePolicy() {}

  /** Under an even load, {@link GarbagePolicy} chooses a store before this is true. */
  public static boolean isFullCompactionDue(TableLayout layout) {
    int runCount = layout.runs().size();
    double garbageRatio = GarbagePolicy.computeGarbageRatio(layout);
    return runCount >= TRIGGER_RUN_COUNT
        && garbageRatio >= (runCount < MAX_DEFERRED_RUN_COUNT ? 1 : MIN_FULL_GARBAGE_RATIO);
  }

  /**
   * Whether flushes of the recent size make a full compaction due before the store has too many
   * runs. It would rewrite the output of any smaller merge.
   */
  public static boolean awaitsFullCompaction(TableLayout layout) {
    int remainingRunCount = MAX_DEFERRED_RUN_COUNT - layout.runs().size();
    double flushBytes =
        layout.runs().stream()
            .filter(run -> run.level() == 0)
            .mapToLong(SortedRun::getSizeBytes)
            .average()
            .orElse(0);
    return remainingRunCount > 0
        && layout.getUpperBytes() + remainingRunCount * flushBytes
            >= layout.getOldestBytes() * MIN_FULL_GARBAGE_RATIO;
  }

  /**
   * Returns a merge of at most {@code maxBytes} among the {@code idleRunCount} newest runs, or null
   * if none is due.
   *
   * @param maxLevelZeroBytes limits a merge into level 0, which writes one file
   */
  public static @Nullable Compaction selectMerge(
      TableLayout layout,
      int idleRunCount,
      long maxBytes,
      long maxFileBytes,
      long maxLevelZeroBytes) {
    Compaction merge = findMerge(layout, idleRunCount, maxBytes, maxFileBytes);
    return merge != null && merge.outputLevel() == 0 && merge.requiredBytes() > maxLevelZeroBytes
        ? findMerge(layout, idleRunCount, maxLevelZeroBytes, maxFileBytes)
        : merge;
  }

  private static @Nullable Compaction findMerge(
      TableLayout layout, int idleRunCount, long maxBytes, long maxFileBytes) {
    List<SortedRun> runs = layout.runs();
    if (runs.size() < TRIGGER_RUN_COUNT) {
      return null;
    }
    for (int start = 0; start < idleRunCount; start++) {
      int end = start + 1;
      long mergedBytes = runs.get(start).getSizeBytes();
      while (end < idleRunCount
          && runs.get(end).getSizeBytes() * 100 <= mergedBytes * (100 + SIZE_RATIO_PERCENT)
          && mergedBytes + runs.get(end).getSizeBytes() <= maxBytes) {
        mergedBytes += runs.get(end++).getSizeBytes();
      }
      if (end - start >= MIN_MERGE_WIDTH) {
        return layout.createMerge(start, end, maxFileBytes);
      }
    }
    // No runs have similar sizes, so the newest are merged to return to the trigger.
    if (idleRunCount > TRIGGER_RUN_COUNT) {
      int width = Math.max(MIN_MERGE_WIDTH, idleRunCount - TRIGGER_RUN_COUNT + 1);
      for (; width > 1; width--) {
        Compaction merge = layout.createMerge(0, width, maxFileBytes);
        if (merge.requiredBytes() <= maxBytes) {
          return merge;
        }
      }
    }
    return null;
  }
}
