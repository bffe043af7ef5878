package io.tierflow.storage.log;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.raft.spi.LogStorage;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.FreshnessToken;
import io.tierflow.runtime.WallClock;
import io.tierflow.storage.disk.DiskFileStore;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Measures commits of one entry each on a real disk, and then the recovery. Arguments: directory,
 * block size in bytes, entry size in bytes, commit count.
 */
final class LogBenchmark implements EventLoop {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private boolean durable;

  public static void main(String[] arguments) throws InterruptedException {
    LogSettings settings =
        new LogSettings(
            LogSettings.DEFAULT.segmentBytes(),
            LogSettings.DEFAULT.retentionBytes(),
            Integer.parseInt(arguments[1]));
    DiskFileStore files = new DiskFileStore(Path.of(arguments[0]));
    WriteAheadLog log;
    try (ExecutorService pool = Executors.newCachedThreadPool();
        ExecutorService writer = Executors.newSingleThreadExecutor()) {
      log =
          WriteAheadLog.open(
              RecoveredLog.recoverLog(files, settings, 1, pool),
              writer,
              pool,
              pool,
              FreshnessToken.createVolatile());
      new LogBenchmark()
          .commitEntries(log, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
      Thread.sleep(1000);
    }
    log.close();
    long startNanos = System.nanoTime();
    try (ExecutorService pool = Executors.newCachedThreadPool()) {
      RecoveredLog.recoverLog(files, settings, 1, pool).closeFiles();
    }
    System.out.printf(
        "recovered %d segments in %d ms%n",
        SegmentFiles.listSequences(files).size(), (System.nanoTime() - startNanos) / 1_000_000);
  }

  private void commitEntries(WriteAheadLog log, int entryBytes, int commitCount)
      throws InterruptedException {
    LogStorage.Session session = log.openSession(this);
    GroupLog group = session.openLog(1, () -> {});
    session.openLog(1, () -> group.setFlushedIndex(group.getLastIndex()));
    LogEntry.Builder entry =
        LogEntry.newBuilder()
            .setTerm(1)
            .setMutations(ByteString.copyFromUtf8("x".repeat(entryBytes)));
    long[] latencyMicros = new long[commitCount];
    for (int i = 0; i < commitCount; i++) {
      long startNanos = System.nanoTime();
      durable = false;
      group.appendEntry(entry.setIndex(group.getLastIndex() + 1).build());
      session.syncLogs(() -> durable = true);
      while (!durable) {
        tasks.take().run();
      }
      latencyMicros[i] = (System.nanoTime() - startNanos) / 1000;
    }
    Arrays.sort(latencyMicros);
    System.out.printf(
        "commit p50 %d us, p99 %d us, max %d us; ",
        latencyMicros[commitCount / 2],
        latencyMicros[commitCount * 99 / 100],
        latencyMicros[commitCount - 1]);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    throw new UnsupportedOperationException("The log uses no timer");
  }

  @Override
  public long getMonotonicNanos() {
    throw new UnsupportedOperationException("The log uses no clock");
  }

  @Override
  public WallClock getWallClock() {
    throw new UnsupportedOperationException("The log reads no wall clock");
  }
}
