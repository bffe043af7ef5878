package io.tierflow.archive;

import io.tierflow.archive.store.ObjectStore;
import io.tierflow.runtime.EventLoop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** One node's way to the stores of backups. Thread-safe. */
public final class ArchiveAccess {
  /** For a node that takes part in no backup. */
  public static final ArchiveAccess NONE =
      new ArchiveAccess(
          _ -> {
            throw new IllegalStateException("This node has no access to backups");
          },
          Runnable::run);

  private final Function<String, ObjectStore> storeFactory;
  private final Executor pool;
  private final Map<String, BackupRepository> repositoryByLocation = new ConcurrentHashMap<>();
  private final AtomicLong copyEndNanos = new AtomicLong();

  /**
   * @param pool runs nothing but calls of the stores, since those can block for minutes
   */
  public ArchiveAccess(Function<String, ObjectStore> storeFactory, Executor pool) {
    this.storeFactory = storeFactory;
    this.pool = pool;
  }

  public ArchiveClient openClient(EventLoop loop, String location) {
    return new ArchiveClient(
        loop,
        pool,
        () ->
            repositoryByLocation.computeIfAbsent(
                location, _ -> new BackupRepository(storeFactory.apply(location))));
  }

  /** Queues a step of {@code copyNanos} behind those of all partitions, and returns its end. */
  public long reserveCopyTime(long nowNanos, long copyNanos) {
    return copyEndNanos.updateAndGet(previous -> Math.max(previous, nowNanos) + copyNanos);
  }
}
