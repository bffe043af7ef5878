package io.tierflow.transport.loop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the share of time for which one thread is runnable but waits for a core. On a kernel
 * without scheduler statistics, the share is 0.
 */
final class RunQueueMeter {
  private static final Logger LOG = LoggerFactory.getLogger(RunQueueMeter.class);

  /** Holds the calling thread's CPU time, its time in run queues and its number of time slices. */
  static final Path STATISTICS_FILE = Path.of("/proc/thread-self/schedstat");

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Path file;
  private volatile double waitShare;
  private long sampleNanos;
  private long sampledWaitNanos;

  RunQueueMeter(Path file, long nowNanos) {
    this.file = file;
    sampleNanos = nowNanos;
  }

  /** Thread-safe. */
  double getWaitShare() {
    return waitShare;
  }

  /** Call often, on the measured thread only. */
  void sampleIfDue(long nowNanos) {
    if (nowNanos - sampleNanos < INTERVAL_NANOS) {
      return;
    }
    try {
      long waitNanos = Long.parseLong(Files.readString(file).split(" ", -1)[1]);
      waitShare = Math.min(1, (double) (waitNanos - sampledWaitNanos) / (nowNanos - sampleNanos));
      sampledWaitNanos = waitNanos;
    } catch (IOException e) {
      LOG.trace("Cannot read {}", file, e);
      waitShare = 0;
    }
    sampleNanos = nowNanos;
  }
}
