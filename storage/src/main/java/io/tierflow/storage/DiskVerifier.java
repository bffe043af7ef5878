package io.tierflow.storage;

import io.tierflow.storage.disk.VerificationTask;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all stored data in an endless cycle at a limited rate, so that damage is repaired while the
 * other copies are intact. It is never interrupted, which would close the file that it reads.
 */
final class DiskVerifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskVerifier.class);
  private static final Duration CYCLE_DELAY = Duration.ofSeconds(5);

  private final Supplier<List<VerificationTask>> tasks;
  private final long bytesPerSecond;
  private final AtomicLong verifiedBytes = new AtomicLong();
  private final CountDownLatch closing = new CountDownLatch(1);
  private final CompletableFuture<Void> stopped;

  /** {@code tasks} lists the files of one cycle. */
  DiskVerifier(Supplier<List<VerificationTask>> tasks, long bytesPerSecond) {
    this.tasks = tasks;
    this.bytesPerSecond = bytesPerSecond;
    stopped =
        CompletableFuture.runAsync(
            this::runCycles, Thread.ofPlatform().name("disk-verifier").daemon()::start);
  }

  long getVerifiedBytes() {
    return verifiedBytes.get();
  }

  private void runCycles() {
    while (waitUnlessClosing(CYCLE_DELAY.toNanos())) {
      for (VerificationTask task : tasks.get()) {
        try {
          task.work().run();
          verifiedBytes.addAndGet(task.sizeBytes());
        } catch (RuntimeException e) {
          LOG.warn("A verification has failed and will be repeated: {}", e.toString());
        }
        if (!waitUnlessClosing((long) (1e9 * task.sizeBytes() / bytesPerSecond))) {
          return;
        }
      }
    }
  }

  private boolean waitUnlessClosing(long nanos) {
    try {
      return !closing.await(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public void close() {
    closing.countDown();
    stopped.join();
  }
}
