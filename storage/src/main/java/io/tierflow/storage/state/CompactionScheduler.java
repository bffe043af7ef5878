package io.tierflow.storage.state;

import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.DiskSpace.Purpose;
import io.tierflow.runtime.DiskSpace.Reservation;
import io.tierflow.storage.state.compaction.Compaction;
import io.tierflow.storage.state.compaction.CompactionPacer;
import io.tierflow.storage.state.compaction.GarbagePolicy;
import io.tierflow.storage.state.compaction.MergePolicy;
import io.tierflow.storage.state.compaction.SpaceBudget;
import io.tierflow.storage.state.compaction.TableLayout;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the compactions of all stores, each within a reservation of disk space. RocksDB's own
 * scheduler is off, because it copies a whole store whether or not that fits, and because only
 * writes trigger it. See journal/disk-space.md. Confined to the maintenance thread.
 */
final class CompactionScheduler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionScheduler.class);

  /** Half of the number at which flushes wait. */
  private static final int BACKLOG_RUN_COUNT = 24;

  /** Spans several flushes at any rate that exceeds the minimum of {@link CompactionPacer}. */
  private static final double FLUSH_RATE_WINDOW_SECONDS = 30;

  private final RocksDatabase database;
  private final DiskSpace diskSpace;
  private final Volume volume;
  private final Set<BufferedStore> stores;
  private final Executor maintenanceThread;

  /**
   * Of normal priority. They run Java code, so each garbage collection stops the node until the
   * kernel has scheduled all of them. The rate limit makes them yield to requests.
   */
  private final ExecutorService workers;

  private final Map<BufferedStore, StoreCompactor> compactors = new HashMap<>();
  private double flushBytesPerSecond;
  private long flushRateNanos = System.nanoTime();
  private int runningCount;

  /** The running compactions of stores that have fallen behind. */
  private int backlogCount;

  private boolean aborting;

  /** The node is about to refuse work, or does. Reclaiming space then precedes serving fast. */
  private boolean urgent;

  /** Half of what the reservations of the running compactions leave free. */
  private long abortBelowBytes;

  private volatile boolean closing;

  /** {@code stores} is a live view. */
  CompactionScheduler(
      RocksDatabase database,
      DiskSpace diskSpace,
      Volume volume,
      Set<BufferedStore> stores,
      Executor maintenanceThread) {
    this.database = database;
    this.diskSpace = diskSpace;
    this.volume = volume;
    this.stores = stores;
    this.maintenanceThread = maintenanceThread;
    workers =
        Executors.newFixedThreadPool(
            2 * database.options().compactionThreadCount,
            Thread.ofPlatform().name("state-compaction-", 0).daemon().factory());
  }

  /** Call periodically. */
  void scheduleCompactions() {
    if (closing) {
      return;
    }
    compactors.keySet().retainAll(stores);
    stores.forEach(store -> compactors.computeIfAbsent(store, this::createCompactor));
    List<Candidate> candidates =
        compactors.values().stream()
            .map(compactor -> new Candidate(compactor, compactor.tables.getLayout()))
            .sorted(Comparator.comparingInt(Candidate::runCount).reversed())
            .toList();
    double toleratedFraction = computeToleratedFraction();
    long bytesPerSecond =
        Math.max(
            CompactionPacer.computeBytesPerSecond(
                candidates.stream().mapToInt(Candidate::runCount)),
            CompactionPacer.computeReclaimRate(measureFlushRate(), toleratedFraction / 2));
    urgent = computeSpareBytes() < diskSpace.getMinFreeBytes();
    if (urgent && isReclaiming()) {
      bytesPerSecond = Math.max(bytesPerSecond, CompactionPacer.URGENT_BYTES_PER_SECOND);
    }
    database.options().compactionLimiter.setBytesPerSecond(bytesPerSecond);
    candidates.forEach(candidate -> candidate.compactor.checkGarbage(toleratedFraction));
    planReclaim(candidates);
    if (isGarbageFillingDisk()) {
      compactors.values().forEach(StoreCompactor::forceReclaim);
    }
    if (abortIfDiskIsFull()) {
      return;
    }
    startBacklogCompactions(candidates);
    startCompactions(candidates, () -> urgent);
    // Otherwise space is reclaimed in one store at a time, by a thread that has nothing else to do.
    startCompactions(candidates, () -> !isReclaiming());
  }

  /**
   * Returns what flushes may write until the next schedule, or 0 while they must leave the free
   * space to compactions. Job results are never refused, and can create garbage faster than a
   * nearly full disk reclaims it. Such a wait ends without any flush.
   */
  long computeFlushAllowance() {
    long unreservedBytes =
        measureLastingFreeBytes() - diskSpace.getReservedBytes(Purpose.COMPACTION);
    if ((runningCount > 0 && unreservedBytes < 2 * abortBelowBytes) || isGarbageFillingDisk()) {
      return 0;
    }
    // On a disk that is full already, waiting gains nothing.
    return unreservedBytes > 0 ? Math.ceilDiv(unreservedBytes, 8) : Long.MAX_VALUE;
  }

  /** Half of the minimum of free space is used, and the newer runs could be half of the rest. */
  private boolean isGarbageFillingDisk() {
    long freeBytes = measureLastingFreeBytes();
    return freeBytes > 0
        && freeBytes < diskSpace.getMinFreeBytes() / 2
        && compactors.values().stream().mapToLong(StoreCompactor::getReclaimableBytes).sum()
            > freeBytes / 2;
  }

  private long measureLastingFreeBytes() {
    return volume.usableBytes().getAsLong() + database.mergeOutputBytes().get();
  }

  /** Returns the bytes per second, as an exponential moving average. */
  private double measureFlushRate() {
    long nowNanos = System.nanoTime();
    double decay = Math.exp((flushRateNanos - nowNanos) / 1e9 / FLUSH_RATE_WINDOW_SECONDS);
    flushRateNanos = nowNanos;
    flushBytesPerSecond =
        flushBytesPerSecond * decay
            + database.flushedBytes().getAndSet(0) / FLUSH_RATE_WINDOW_SECONDS;
    return flushBytesPerSecond;
  }

  /** Garbage of less than one flush is left until a store needs a merge in any case. */
  private void planReclaim(List<Candidate> candidates) {
    List<TableLayout> layouts = candidates.stream().map(Candidate::layout).toList();
    if (isReclaiming() || !GarbagePolicy.hasExcessGarbage(layouts)) {
      return;
    }
    boolean isSignificant = GarbagePolicy.sumUpperBytes(layouts) > volume.getMaxFlushBytes();
    candidates.stream()
        .filter(candidate -> isSignificant || candidate.runCount() >= MergePolicy.TRIGGER_RUN_COUNT)
        .filter(candidate -> candidate.compactor.canStartFullCompaction())
        .filter(candidate -> GarbagePolicy.hasExcessGarbage(List.of(candidate.layout)))
        .max(
            Comparator.comparingDouble(
                candidate -> GarbagePolicy.computeGarbageRatio(candidate.layout)))
        .ifPresent(candidate -> candidate.compactor.planReclaim());
  }

  /**
   * A step takes a file whole, so the largest must fit a disk that is at its minimum of free space.
   */
  private StoreCompactor createCompactor(BufferedStore store) {
    long maxLevelZeroBytes =
        Math.max(diskSpace.getMinFreeBytes() / 2, 2 * volume.getMaxFlushBytes());
    return new StoreCompactor(store, volume.getMaxFileBytes(), maxLevelZeroBytes);
  }

  /** A store that has fallen behind stops its flushes, so it waits for no long compaction. */
  private void startBacklogCompactions(List<Candidate> candidates) {
    for (Candidate candidate : candidates) {
      if (candidate.hasBacklog() && backlogCount < database.options().compactionThreadCount) {
        startCompaction(candidate.compactor, computeBudget(), urgent, true);
      }
    }
  }

  private void startCompactions(List<Candidate> candidates, BooleanSupplier reclaimPermitted) {
    SpaceBudget budget = computeBudget();
    boolean mayReclaim = reclaimPermitted.getAsBoolean();
    for (Candidate candidate : candidates) {
      if (runningCount < database.options().compactionThreadCount
          && !candidate.hasBacklog()
          && startCompaction(candidate.compactor, budget, mayReclaim, false)) {
        budget = computeBudget();
        mayReclaim = reclaimPermitted.getAsBoolean();
      }
    }
  }

  private boolean isReclaiming() {
    return compactors.values().stream().anyMatch(StoreCompactor::isReclaiming);
  }

  /**
   * A reservation does not bind other programs, and an open snapshot can keep records that it did
   * not count. Returns whether aborted compactions are still running.
   */
  private boolean abortIfDiskIsFull() {
    long usableBytes = volume.usableBytes().getAsLong();
    if (runningCount == 0) {
      abortBelowBytes = Math.min(database.options().minFreeDiskBytes / 8, usableBytes / 4);
      if (aborting) {
        aborting = false;
        database.resumeCompactions();
      }
    } else if (!aborting && usableBytes < abortBelowBytes) {
      aborting = true;
      database.abortCompactions();
    }
    return aborting;
  }

  private record Candidate(StoreCompactor compactor, TableLayout layout) {
    int runCount() {
      return layout.runs().size();
    }

    boolean hasBacklog() {
      return runCount() >= BACKLOG_RUN_COUNT;
    }
  }

  /**
   * Garbage may take twice as much space as is still free for new data. That is less than {@link
   * GarbagePolicy} leaves only once the free space is below about a fifth of the stores' size, and
   * it is zero on a node that refuses work.
   */
  private double computeToleratedFraction() {
    long storedBytes =
        compactors.values().stream()
            .mapToLong(compactor -> compactor.tables.getLayout().getSizeBytes())
            .sum();
    return 2.0 * computeSpareBytes() / Math.max(1, storedBytes);
  }

  /** A node that refuses work resumes at an eighth above the minimum of free space. */
  private long computeSpareBytes() {
    return Math.max(0, diskSpace.getSpareBytes() - diskSpace.getMinFreeBytes() / 8);
  }

  private SpaceBudget computeBudget() {
    return SpaceBudget.divideSpace(
        diskSpace.getAvailableBytes(Purpose.COMPACTION),
        diskSpace.getAvailableBytes(Purpose.SLOT_MOVE),
        diskSpace.getMinFreeBytes());
  }

  private boolean startCompaction(
      StoreCompactor compactor, SpaceBudget budget, boolean mayReclaim, boolean isBacklog) {
    Compaction compaction = compactor.startCompaction(budget, mayReclaim);
    if (compaction == null) {
      return false;
    }
    Reservation reservation = diskSpace.tryReserve(Purpose.COMPACTION, compaction.requiredBytes());
    if (reservation == null) {
      compactor.finishCompaction(compaction, false);
      return true;
    }
    runningCount++;
    backlogCount += isBacklog ? 1 : 0;
    // A step that takes the whole budget may add the overhead of some files.
    long maxOutputBytes = budget.maxBytes() + abortBelowBytes;
    workers.execute(() -> {
      boolean succeeded = runCompaction(compactor.tables, compaction, maxOutputBytes);
      maintenanceThread.execute(() -> {
        reservation.close();
        runningCount--;
        backlogCount -= isBacklog ? 1 : 0;
        compactor.finishCompaction(compaction, succeeded);
        scheduleCompactions();
      });
    });
    return true;
  }

  /** A failure leaves the store as it was, so flushes still wait until a retry has succeeded. */
  private boolean runCompaction(RocksStore tables, Compaction compaction, long maxOutputBytes) {
    try {
      return tables.compactFiles(compaction, maxOutputBytes);
    } catch (UncheckedIOException e) {
      if (!closing) {
        LOG.warn("A compaction has failed and will be retried: {}", e.getMessage());
      }
      return false;
    }
  }

  /** Aborts the compactions in progress. Call after the maintenance thread has stopped. */
  @Override
  public void close() {
    closing = true;
    database.abortCompactions();
    workers.close();
  }
}
