package io.tierflow.storage.state.compaction;

import static io.tierflow.storage.state.compaction.SortedRun.LAST_LEVEL;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass that drops the overwritten and deleted records of a store, in steps that fit the free
 * space. With enough space it is one step. Otherwise it merges each run into the next older one,
 * one key range at a time. It starts with the newest, whose deletions thus free space from the
 * first steps on.
 *
 * <p>Between its steps, no other compaction may change the levels from {@link #getSourceLevel} on.
 */
public final class FullCompaction {
  private final long maxFileBytes;
  private final Predicate<TableFile> hasLiveRecords;
  private boolean started;
  private int sourceLevel = LAST_LEVEL;
  private int targetLevel = LAST_LEVEL;

  /** The source files up to this key are done. */
  private @Nullable ByteString cursor;

  private @Nullable TableFile lastSplitFile;
  private boolean isCascading;
  private boolean finished;
  private boolean skippedFiles;
  private boolean conditionalMergeDue;

  /** The files of level 0 that the pass began with, and that must leave it before it descends. */
  private int pendingLevelZeroCount;

  /**
   * @param hasLiveRecords tells whether a file's key range has a record that is not deleted
   * @param previousPassIncomplete makes this pass first try one merge of all runs. That needs space
   *     only for the live records, however large the files are that no step can divide.
   */
  public FullCompaction(
      long maxFileBytes, Predicate<TableFile> hasLiveRecords, boolean previousPassIncomplete) {
    conditionalMergeDue = previousPassIncomplete;
    this.maxFileBytes = maxFileBytes;
    this.hasLiveRecords = hasLiveRecords;
  }

  public int getSourceLevel() {
    return !started || pendingLevelZeroCount > 0 ? 0 : sourceLevel;
  }

  public boolean hasSkippedFiles() {
    return skippedFiles;
  }

  /**
   * Returns the next step, or null at the end. A key range that exceeds {@code budget} is skipped.
   */
  public @Nullable Compaction selectStep(TableLayout layout, SpaceBudget budget) {
    if (finished || layout.runs().isEmpty()) {
      return null;
    }
    if (conditionalMergeDue && !started && layout.getSizeBytes() > budget.targetBytes()) {
      conditionalMergeDue = false;
      return new Compaction(
          layout.getFiles(), LAST_LEVEL, maxFileBytes, budget.maxBytes() / 2, true);
    }
    boolean isFirstMergeDue = !started || (sourceLevel > 1 && isLevelZeroNext());
    if (!started) {
      started = true;
      pendingLevelZeroCount = countRuns(layout, 0);
    }
    while (true) {
      Compaction merge = isFirstMergeDue ? selectFirstMerge(layout, budget) : null;
      if (merge != null || finished) {
        return merge;
      }
      for (TableFile file : layout.getLevel(sourceLevel).files()) {
        Compaction step = isPending(file) ? selectRange(layout, file, budget) : null;
        if (step != null) {
          return step;
        }
      }
      isCascading = isCascadeDue(layout);
      isFirstMergeDue = isLevelZeroNext();
      if (!isFirstMergeDue) {
        if (targetLevel == LAST_LEVEL) {
          return null;
        }
        beginLevel(layout, targetLevel);
      }
    }
  }

  private boolean isLevelZeroNext() {
    return pendingLevelZeroCount > 0 && !isCascading;
  }

  /**
   * Whether the target has two thirds of the size of the next older run, which is not the oldest.
   * Merging them frees a level. Otherwise each later file of level 0 would rewrite one growing run.
   */
  private boolean isCascadeDue(TableLayout layout) {
    int olderLevel = findOlderLevel(layout, targetLevel);
    // If files were skipped, the pass must return to level 0 from level 1, which ends its attempts.
    return olderLevel < LAST_LEVEL
        && layout.getLevel(sourceLevel).files().isEmpty()
        && 3 * layout.getLevel(targetLevel).getSizeBytes()
            >= 2 * layout.getLevel(olderLevel).getSizeBytes();
  }

  private static int findOlderLevel(TableLayout layout, int level) {
    return layout.runs().stream()
        .mapToInt(SortedRun::level)
        .filter(other -> other > level)
        .min()
        .orElse(LAST_LEVEL);
  }

  private static int countRuns(TableLayout layout, int maxLevel) {
    return (int) layout.runs().stream().filter(run -> run.level() <= maxLevel).count();
  }

  private void beginLevel(TableLayout layout, int level) {
    sourceLevel = level;
    targetLevel = findOlderLevel(layout, level);
    cursor = null;
    lastSplitFile = null;
  }

  /** Files of level 0 cannot be compacted in parts, so as many as fit move to another level. */
  private @Nullable Compaction selectFirstMerge(TableLayout layout, SpaceBudget budget) {
    List<SortedRun> runs = layout.runs();
    if (layout.getSizeBytes() <= budget.targetBytes()) {
      finished = true;
      pendingLevelZeroCount = 0;
      return layout.createMerge(0, runs.size(), maxFileBytes);
    }
    int levelZeroCount = countRuns(layout, 0);
    int end = countRuns(layout, 1);
    Compaction merge = null;
    for (int start = levelZeroCount - 1; start >= 0; start--) {
      Compaction candidate = layout.createMerge(start, end, maxFileBytes);
      if (candidate.requiredBytes() > (merge == null ? budget.maxBytes() : budget.maxBytes() / 2)) {
        break;
      }
      merge = candidate;
      pendingLevelZeroCount--;
    }
    skippedFiles |= merge == null && levelZeroCount > 0;
    // Only emptying level 1 can make the merge smaller.
    if (merge == null && (end == levelZeroCount || sourceLevel == 1)) {
      pendingLevelZeroCount = 0;
    }
    if (merge != null) {
      beginLevel(layout, merge.outputLevel());
    } else if (levelZeroCount < runs.size()) {
      beginLevel(layout, runs.get(levelZeroCount).level());
    } else {
      finished = true;
    }
    return merge;
  }

  /** A file of the last level has deletions if it was written while a snapshot was open. */
  private boolean isPending(TableFile file) {
    return (cursor == null || TableFile.KEY_ORDER.compare(file.largestKey(), cursor) > 0)
        && (sourceLevel < LAST_LEVEL || file.deletionCount() > 0);
  }

  private @Nullable Compaction selectRange(
      TableLayout layout, TableFile firstFile, SpaceBudget budget) {
    SortedRun source = layout.getLevel(sourceLevel);
    List<TableFile> sources = source.findFiles(firstFile.smallestKey(), firstFile.largestKey());
    long targetBytes = budget.targetBytes();
    List<TableFile> inputs = addOverlappingFiles(layout, sources);
    long requiredBytes = TableFile.sumSizes(inputs);
    boolean isOversized = requiredBytes > targetBytes;
    if (isOversized && canSplit(sources, inputs, budget.maxBytes())) {
      lastSplitFile = firstFile;
      long sourceBytes = TableFile.sumSizes(sources);
      long partBytes = (long) ((double) sourceBytes * targetBytes / requiredBytes / 2);
      return new Compaction(sources, sourceLevel, Math.max(1, partBytes), sourceBytes);
    }
    // Longer ranges rewrite fewer boundary files twice. Target files that a range deletion joins
    // would otherwise be rewritten for each source file.
    long limitBytes =
        isOversized ? Math.min(requiredBytes + targetBytes, budget.maxBytes()) : targetBytes;
    int overlapCount = inputs.size() - sources.size();
    for (TableFile next :
        source.files().subList(source.files().indexOf(firstFile) + 1, source.files().size())) {
      List<TableFile> extended = source.findFiles(firstFile.smallestKey(), next.largestKey());
      List<TableFile> extendedInputs = addOverlappingFiles(layout, extended);
      if (!isPending(next)
          || TableFile.sumSizes(extendedInputs) > limitBytes
          || (isOversized && extendedInputs.size() - extended.size() > overlapCount)) {
        break;
      }
      sources = extended;
      inputs = extendedInputs;
      requiredBytes = TableFile.sumSizes(inputs);
    }
    if (isOversized) {
      requiredBytes -= estimateDroppedBytes(layout, inputs);
    }
    cursor = sources.getLast().largestKey();
    if (requiredBytes > budget.maxBytes()) {
      skippedFiles = true;
      return null;
    }
    return new Compaction(inputs, targetLevel, maxFileBytes, requiredBytes);
  }

  /**
   * The deletion of a slot range cannot be split, but what it covers is not written again. A record
   * that a newer run deletes is written again, since the step does not include that deletion.
   */
  private long estimateDroppedBytes(TableLayout layout, List<TableFile> inputs) {
    List<TableFile> deadFiles = inputs.stream().filter(hasLiveRecords.negate()).toList();
    long recordCount =
        deadFiles.stream().mapToLong(file -> file.entryCount() - file.deletionCount()).sum();
    long newerDeletionCount =
        layout.runs().stream()
            .filter(run -> run.level() < sourceLevel)
            .flatMap(run -> run.files().stream())
            .mapToLong(TableFile::deletionCount)
            .sum();
    double keptFraction = Math.min(1, (double) newerDeletionCount / Math.max(1, recordCount));
    return (long) (TableFile.sumSizes(deadFiles) * (1 - keptFraction));
  }

  /** A split helps if it leaves fewer overlapping files, and if the previous one had an effect. */
  private boolean canSplit(List<TableFile> sources, List<TableFile> inputs, long maxBytes) {
    SortedRun overlapping =
        new SortedRun(targetLevel, inputs.subList(sources.size(), inputs.size()));
    return overlapping.countIndivisibleParts() > 2
        && TableFile.sumSizes(sources) <= maxBytes
        && (lastSplitFile == null
            || !lastSplitFile.smallestKey().equals(sources.getFirst().smallestKey())
            || TableFile.KEY_ORDER.compare(
                    sources.getLast().largestKey(), lastSplitFile.largestKey())
                < 0);
  }

  private List<TableFile> addOverlappingFiles(TableLayout layout, List<TableFile> sources) {
    List<TableFile> overlapping =
        layout
            .getLevel(targetLevel)
            .findFiles(sources.getFirst().smallestKey(), sources.getLast().largestKey());
    return Stream.concat(sources.stream(), overlapping.stream()).distinct().toList();
  }
}
