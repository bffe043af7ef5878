package io.tierflow.archive;

import io.tierflow.archive.store.ObjectStore;
import io.tierflow.runtime.EventLoop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;

/** One node's way to the stores of backups. Thread-safe. */
public final class ArchiveAccess {
  /** For a node that takes part in no backup. */
  public static final ArchiveAccess NONE =
      new ArchiveAccess(
          _ -> {
            throw new IllegalStateException("This node has no access to backups");
          },
          (_, _) -> Runnable::run);

  /** Calls wait only behind those with the same purpose and location. */
  public enum Purpose {
    /** The lease and the fence. */
    FENCING(8),
    /** The records of the archive, and restores. */
    LOG(16),
    BACKUP(16),
    /** A standby's control leader reads the objects of all partitions. */
    CHECK(64);

    private final int threadCount;

    Purpose(int threadCount) {
      this.threadCount = threadCount;
    }

    public int getThreadCount() {
      return threadCount;
    }
  }

  private record PoolKey(String location, Purpose purpose) {}

  private final Function<String, ObjectStore> storeFactory;
  private final BiFunction<String, Purpose, Executor> poolFactory;
  private final Map<PoolKey, Executor> poolByKey = new ConcurrentHashMap<>();
  private final Map<String, BackupRepository> repositoryByLocation = new ConcurrentHashMap<>();
  private final AtomicLong copyEndNanos = new AtomicLong();

  /**
   * @param poolFactory returns threads for one location and purpose alone, since a call of a store
   *     can block for minutes
   */
  public ArchiveAccess(
      Function<String, ObjectStore> storeFactory,
      BiFunction<String, Purpose, Executor> poolFactory) {
    this.storeFactory = storeFactory;
    this.poolFactory = poolFactory;
  }

  public ArchiveClient openClient(EventLoop loop, String location, Purpose purpose) {
    return new ArchiveClient(
        loop,
        poolByKey.computeIfAbsent(
            new PoolKey(location, purpose), _ -> poolFactory.apply(location, purpose)),
        () ->
            repositoryByLocation.computeIfAbsent(
                location, _ -> new BackupRepository(storeFactory.apply(location))));
  }

  /** Queues a step of {@code copyNanos} behind those of all partitions, and returns its end. */
  public long reserveCopyTime(long nowNanos, long copyNanos) {
    return copyEndNanos.updateAndGet(previous -> Math.max(previous, nowNanos) + copyNanos);
  }
}
