package io.tierflow.storage;

import io.tierflow.storage.disk.DiskFileStore;
import io.tierflow.storage.log.WriteAheadLog;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log's segments into the page cache, ahead of the recovery and while the state opens.
 * Direct writes have bypassed that cache, and the recovery reads one segment at a time.
 */
final class LogPrefetcher {
  private static final Logger LOG = LoggerFactory.getLogger(LogPrefetcher.class);
  private static final int THREAD_COUNT = 3;
  private static final int READ_BYTES = 256 << 10;

  private LogPrefetcher() {}

  /** The caller stops the result with {@code shutdownNow}. */
  static ExecutorService startPrefetching(Path logDirectory) {
    ExecutorService threads =
        Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("log-prefetch-", 0).daemon().factory());
    for (String name : WriteAheadLog.listPrefetchableFiles(new DiskFileStore(logDirectory))) {
      threads.execute(() -> readFile(logDirectory.resolve(name)));
    }
    return threads;
  }

  private static void readFile(Path file) {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file)) {
      ByteBuffer buffer = arena.allocate(READ_BYTES).asByteBuffer();
      while (channel.read(buffer) > 0) {
        buffer.clear();
      }
    } catch (IOException e) {
      LOG.debug("The recovery reports any damage of {}", file, e);
    }
  }
}
