package io.tierflow.storage.state;

import java.util.Collections;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the write buffers of all stores within one memory budget, and ingests the frozen ones in
 * order on one thread. After a failure no task runs, because a store must not skip a buffer.
 */
final class FlushScheduler implements AutoCloseable {
  private static final long MIN_DISK_BUDGET_BYTES = 4 << 20;
  private static final int MAX_SORTED_RUN_COUNT = 48;

  /** More than the flushes of one store that the replay of the log can cause. */
  private static final int REPLAY_RUN_COUNT = 16;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final RocksDatabase database;
  private final long budgetBytes;
  private final long maxBufferBytes;
  private final PagePool pages = new PagePool();
  private final Set<BufferedStore> stores = ConcurrentHashMap.newKeySet();
  private final AtomicLong activeBytes = new AtomicLong();
  private final AtomicLong frozenBytes = new AtomicLong();
  private final AtomicLong flushAllowanceBytes = new AtomicLong(Long.MAX_VALUE);
  private final AtomicLong progressCount = new AtomicLong();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("state-flush").daemon().factory());

  private volatile @Nullable Throwable failure;
  private volatile boolean closing;
  private volatile long diskBudgetBytes = Long.MAX_VALUE;

  FlushScheduler(RocksDatabase database, Volume volume) {
    this.database = database;
    budgetBytes = database.options().writeBufferBytes;
    maxBufferBytes = Math.min(volume.getMaxFlushBytes(), budgetBytes / 3);
  }

  BufferedStore openStore(RocksStore tables) {
    BufferedStore store = new BufferedStore(tables, this);
    stores.add(store);
    return store;
  }

  /** Returns a live view of the stores that are not deleted. */
  Set<BufferedStore> getStores() {
    return Collections.unmodifiableSet(stores);
  }

  /**
   * Buffered data needs disk space that no measurement shows yet. So the buffers shrink with {@code
   * spareBytes}, the free space above its minimum.
   */
  void setSpareDiskBytes(long spareBytes) {
    long minBytes = Math.max(MIN_DISK_BUDGET_BYTES, database.options().minFreeDiskBytes / 8);
    // A buffer with one record already takes a page.
    diskBudgetBytes = Math.max(minBytes, spareBytes / 4) + 2L * PagePool.PAGE_BYTES * stores.size();
  }

  /**
   * Once flushes have written {@code allowanceBytes}, they wait for the next call. So do writes if
   * the buffers have their share of the disk, because the log keeps all that is buffered.
   */
  void setFlushAllowance(long allowanceBytes) {
    flushAllowanceBytes.set(allowanceBytes);
  }

  private boolean awaitsSpace() {
    return flushAllowanceBytes.get() <= 0;
  }

  /** Makes all later writes and flushes fail. */
  void recordFailure(Throwable cause) {
    failure = cause;
  }

  void deleteStore(BufferedStore store) {
    stores.remove(store);
    store.deleteData();
  }

  WriteBuffer createBuffer() {
    return new WriteBuffer(pages, progressCount::incrementAndGet);
  }

  long getProgressCount() {
    return progressCount.get();
  }

  void addActiveBytes(long byteCount) {
    activeBytes.addAndGet(byteCount);
  }

  /** Blocks while the budget is exhausted and a flush is about to free memory. */
  void awaitCapacity() {
    requireNoFailure();
    while (frozenBytes.get() > 0
        && activeBytes.get() + frozenBytes.get()
            > (awaitsSpace() ? Math.min(budgetBytes, diskBudgetBytes) : budgetBytes)) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      requireNoFailure();
    }
  }

  /**
   * Call after each write. Choosing the largest buffer staggers the flushes, and makes them twice
   * as large as the average buffer. The rest of the budget takes the writes during a flush.
   */
  void startDueFlush(BufferedStore writtenStore) {
    if (writtenStore.getActiveBytes() > maxBufferBytes) {
      writtenStore.startFlush();
    } else if (activeBytes.get() > Math.min(budgetBytes / 8 * 7, diskBudgetBytes)) {
      stores.stream()
          .max(Comparator.comparingLong(BufferedStore::getActiveBytes))
          .ifPresent(BufferedStore::startFlush);
    }
  }

  /** {@code onIngested} must make {@code buffer} unreachable for readers. */
  void scheduleIngestion(
      WriteBuffer buffer, DeletedKeySample deletions, RocksStore tables, Runnable onIngested) {
    long sizeBytes = buffer.getSizeBytes();
    frozenBytes.addAndGet(sizeBytes);
    activeBytes.addAndGet(-sizeBytes);
    var _ =
        submitTask(() -> {
          while (!closing && (awaitsSpace() || isCompactionBehind(tables))) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            requireNoFailure();
          }
          flushAllowanceBytes.addAndGet(-sizeBytes);
          tables.ingestBuffer(buffer, deletions);
          onIngested.run();
          buffer.releaseMemory();
          return frozenBytes.addAndGet(-sizeBytes);
        });
  }

  /** Runs {@code task} after the ingestions that are scheduled now, and before any later one. */
  <T> CompletableFuture<T> submitTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          requireNoFailure();
          try {
            return task.get();
          } catch (RuntimeException | Error e) {
            failure = e;
            throw e;
          }
        },
        executor);
  }

  static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** No compaction will merge the existing runs of a store that is deleted or damaged. */
  private static boolean isCompactionBehind(RocksStore tables) {
    // A merge can take minutes, for which a restart must not wait.
    int maxRunCount = Math.max(MAX_SORTED_RUN_COUNT, tables.initialRunCount + REPLAY_RUN_COUNT);
    return tables.getLayout().runs().size() >= maxRunCount
        && !tables.isDeleted()
        && tables.getDamage() == null;
  }

  private void requireNoFailure() {
    Throwable cause = failure;
    if (cause != null) {
      throw new IllegalStateException(
          "The state store in " + database.directory() + " has failed", cause);
    }
  }

  /** Flushes and closes all stores. */
  @Override
  public void close() {
    closing = true;
    stores.forEach(BufferedStore::startClose);
    executor.close();
    stores.forEach(BufferedStore::finishClose);
    pages.close();
  }
}
