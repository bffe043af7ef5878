package io.tierflow.storage.state;

import io.tierflow.storage.state.compaction.Compaction;
import io.tierflow.storage.state.compaction.FullCompaction;
import io.tierflow.storage.state.compaction.MergePolicy;
import io.tierflow.storage.state.compaction.SortedRun;
import io.tierflow.storage.state.compaction.SpaceBudget;
import io.tierflow.storage.state.compaction.TableFile;
import io.tierflow.storage.state.compaction.TableLayout;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides the next compaction of one store. Confined to the maintenance thread. */
final class StoreCompactor {
  private static final long GARBAGE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** With ample space, deleted records are dropped once they make up this part of a store. */
  private static final int DELETED_SIZE_DIVISOR = 3;

  /** A flush and a compaction cost more than they gain for fewer deleted bytes. */
  private static final long MIN_DELETED_BYTES = 1 << 20;

  private static final long NOT_SAMPLED = -1;

  final RocksStore tables;
  private final BufferedStore store;
  private final long maxFileBytes;
  private final long maxLevelZeroBytes;
  private final Set<TableFile> busyFiles = new HashSet<>();
  private @Nullable FullCompaction fullCompaction;
  private @Nullable Compaction runningStep;
  private long nextGarbageCheckNanos = System.nanoTime();
  private long retryNanos = System.nanoTime();
  private long nextFullCompactionNanos = System.nanoTime();
  private long previousDeletionCount;
  private long bufferedLargeBytes = NOT_SAMPLED;
  private boolean reclaimDue;
  private boolean isReclaimForced;
  private boolean reclaiming;
  private boolean damageSeen;

  /** Whether the last full compaction failed or skipped files. */
  private boolean previousPassIncomplete;

  private boolean previousPassFreedSpace;
  private long passStartBytes;

  /**
   * Half of the last compaction that failed, which may have outgrown the free space. It holds until
   * the store has no compaction left to start.
   */
  private long maxTargetBytes = Long.MAX_VALUE;

  StoreCompactor(BufferedStore store, long maxFileBytes, long maxLevelZeroBytes) {
    this.store = store;
    this.maxFileBytes = maxFileBytes;
    this.maxLevelZeroBytes = maxLevelZeroBytes;
    tables = store.getTables();
  }

  /**
   * Plans a full compaction if much of the store is deleted, or if its overwritten and deleted
   * records may exceed {@code toleratedFraction} of it. Neither needs further writes.
   */
  void checkGarbage(double toleratedFraction) {
    long nowNanos = System.nanoTime();
    if (fullCompaction != null || nowNanos - nextGarbageCheckNanos < 0) {
      return;
    }
    nextGarbageCheckNanos = nowNanos + GARBAGE_CHECK_INTERVAL_NANOS;
    TableLayout layout = tables.getLayout();
    BufferedStore.Deletions buffered = store.estimateBufferedDeletions();
    long deletedBytes =
        Math.max(
                layout.estimateDeletedBytes(buffered.count()),
                estimateLargeDeletions(buffered.count()))
            + buffered.rangeBytes()
            + tables.getRangeDeletedBytes();
    reclaimDue =
        deletedBytes + layout.getUpperBytes() > layout.getSizeBytes() * toleratedFraction
            || deletedBytes
                >= Math.max(MIN_DELETED_BYTES, layout.getSizeBytes() / DELETED_SIZE_DIVISOR);
    if (reclaimDue && buffered.count() > 0) {
      store.startFlush();
    }
  }

  /** A busy store's buffer is soon flushed, so only an idle one is sampled here, and only once. */
  private long estimateLargeDeletions(long bufferedCount) {
    if (bufferedCount != previousDeletionCount) {
      previousDeletionCount = bufferedCount;
      bufferedLargeBytes = NOT_SAMPLED;
    } else if (bufferedLargeBytes == NOT_SAMPLED) {
      bufferedLargeBytes = store.estimateBufferedLargeDeletions();
    }
    return tables.getLargeDeletedBytes() + Math.max(0, bufferedLargeBytes);
  }

  /** Whether a full compaction could start once the store's running merges have ended. */
  boolean canStartFullCompaction() {
    return fullCompaction == null && !tables.hasExport() && tables.getDamage() == null;
  }

  /** Plans a full compaction, until the next {@link #checkGarbage}. */
  void planReclaim() {
    reclaimDue = true;
  }

  /** Returns a bound of the overwritten records, or 0 if a pass may not be able to drop them. */
  long getReclaimableBytes() {
    return (previousPassIncomplete && !previousPassFreedSpace)
            || tables.hasExport()
            || tables.getDamage() != null
        ? 0
        : tables.getLayout().getUpperBytes();
  }

  /** Plans a full compaction that does not wait for the store's flush, which waits for it. */
  void forceReclaim() {
    isReclaimForced = fullCompaction == null && getReclaimableBytes() > 0;
    reclaimDue |= isReclaimForced;
  }

  /** Whether a planned full compaction is running. */
  boolean isReclaiming() {
    return reclaiming && fullCompaction != null;
  }

  /**
   * Returns a compaction that fits {@code diskBudget}, and marks its files busy. With {@code
   * mayReclaim}, it may start a full compaction that is planned and not otherwise due.
   */
  @Nullable Compaction startCompaction(SpaceBudget diskBudget, boolean mayReclaim) {
    if (System.nanoTime() - retryNanos < 0) {
      return null;
    }
    SpaceBudget budget =
        new SpaceBudget(Math.min(diskBudget.targetBytes(), maxTargetBytes), diskBudget.maxBytes());
    TableLayout layout = tables.getLayout();
    if (tables.getDamage() != null && !damageSeen && busyFiles.isEmpty()) {
      // Only the files that are written from now on are known to be readable.
      damageSeen = true;
      fullCompaction = null;
      busyFiles.addAll(layout.getFiles());
    }
    if (fullCompaction == null
        && busyFiles.isEmpty()
        && System.nanoTime() - nextFullCompactionNanos >= 0
        && ((mayReclaim && isReclaimReady()) || MergePolicy.isFullCompactionDue(layout))) {
      reclaiming = reclaimDue;
      reclaimDue = false;
      isReclaimForced = false;
      passStartBytes = layout.getSizeBytes();
      fullCompaction =
          new FullCompaction(maxFileBytes, tables::hasLiveRecords, previousPassIncomplete);
    }
    Compaction compaction = selectStep(layout, budget);
    if (compaction == null
        && !(canStartFullCompaction() && MergePolicy.awaitsFullCompaction(layout))) {
      compaction =
          MergePolicy.selectMerge(
              layout, countIdleRuns(layout), budget.targetBytes(), maxFileBytes, maxLevelZeroBytes);
    }
    if (compaction != null) {
      busyFiles.addAll(compaction.inputs());
    } else if (busyFiles.isEmpty() || damageSeen) {
      maxTargetBytes = Long.MAX_VALUE;
    }
    return compaction;
  }

  private boolean isReclaimReady() {
    return reclaimDue && (isReclaimForced || !store.isFlushing());
  }

  void finishCompaction(Compaction compaction, boolean succeeded) {
    tables.refreshLayout();
    compaction.inputs().forEach(busyFiles::remove);
    if (compaction.equals(runningStep)) {
      runningStep = null;
      if (succeeded
          && !compaction.conditional()
          && compaction.outputLevel() == SortedRun.LAST_LEVEL) {
        tables.clearDeletedBytes();
      }
      if (!succeeded) {
        previousPassIncomplete = true;
        previousPassFreedSpace = false;
        fullCompaction = null;
      }
    }
    if (!succeeded) {
      retryNanos = System.nanoTime() + RETRY_DELAY_NANOS;
      maxTargetBytes = compaction.requiredBytes() / 2;
    }
  }

  private @Nullable Compaction selectStep(TableLayout layout, SpaceBudget budget) {
    if (fullCompaction == null || runningStep != null) {
      return null;
    }
    // An export keeps the inputs on disk, so a step would free nothing and need space of its own.
    if (tables.hasExport()) {
      // A paused pass must leave the newest runs to the merge policy, or flushes would stop.
      if (fullCompaction.getSourceLevel() == 0) {
        fullCompaction = null;
      }
      return null;
    }
    runningStep = fullCompaction.selectStep(layout, budget);
    if (runningStep == null) {
      previousPassIncomplete = fullCompaction.hasSkippedFiles();
      previousPassFreedSpace = layout.getSizeBytes() + MIN_DELETED_BYTES < passStartBytes;
      fullCompaction = null;
      // It is due again at once if it has skipped what did not fit.
      nextFullCompactionNanos = System.nanoTime() + RETRY_DELAY_NANOS;
    }
    return runningStep;
  }

  private int countIdleRuns(TableLayout layout) {
    int busyLevel = fullCompaction == null ? Integer.MAX_VALUE : fullCompaction.getSourceLevel();
    List<SortedRun> runs = layout.runs();
    int idleCount = 0;
    while (idleCount < runs.size()
        && runs.get(idleCount).level() < busyLevel
        && runs.get(idleCount).files().stream().noneMatch(busyFiles::contains)) {
      idleCount++;
    }
    return idleCount;
  }
}
