package io.tierflow.storage.state;

import io.tierflow.runtime.DiskSpace;
import java.util.Set;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The periodic work on all stores. Its failure stops the flushes, and thereby the node. */
final class StateMaintenance implements AutoCloseable {
  private static final long COMPACTION_INTERVAL_MILLIS = 100;
  private static final long CACHE_REFRESH_INTERVAL_MILLIS = 5_000;

  private final FlushScheduler flushScheduler;
  private final CompactionScheduler compactionScheduler;
  private final ScheduledThreadPoolExecutor maintenanceThread = createThread("state-maintenance");

  /** Loading all filters from a cold disk must not delay compactions. */
  private final ScheduledThreadPoolExecutor cacheThread = createThread("state-cache");

  StateMaintenance(
      RocksDatabase database, DiskSpace diskSpace, Volume volume, FlushScheduler flushScheduler) {
    this.flushScheduler = flushScheduler;
    Set<BufferedStore> stores = flushScheduler.getStores();
    compactionScheduler =
        new CompactionScheduler(
            database,
            diskSpace,
            volume,
            stores,
            task -> maintenanceThread.execute(() -> runTask(task)));
    repeatTask(
        maintenanceThread,
        COMPACTION_INTERVAL_MILLIS,
        () -> {
          flushScheduler.setSpareDiskBytes(diskSpace.getSpareBytes());
          compactionScheduler.scheduleCompactions();
          flushScheduler.setFlushAllowance(compactionScheduler.computeFlushAllowance());
        });
    repeatTask(
        cacheThread,
        CACHE_REFRESH_INTERVAL_MILLIS,
        () -> database.options().metadataCache.refreshBlocks(stores));
  }

  private static ScheduledThreadPoolExecutor createThread(String name) {
    return new ScheduledThreadPoolExecutor(
        1,
        Thread.ofPlatform().name(name).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  private void repeatTask(ScheduledThreadPoolExecutor thread, long intervalMillis, Runnable task) {
    var _ =
        thread.scheduleWithFixedDelay(
            () -> runTask(task), 0, intervalMillis, TimeUnit.MILLISECONDS);
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      flushScheduler.recordFailure(e);
    }
  }

  @Override
  public void close() {
    cacheThread.close();
    maintenanceThread.close();
    compactionScheduler.close();
  }
}
