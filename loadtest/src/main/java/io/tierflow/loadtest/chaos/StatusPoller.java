package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Waits for a cluster to reach a state. */
record StatusPoller(ClusterUnderTest cluster, Duration timeout, Consumer<String> progress) {
  private static final long POLL_INTERVAL_MS = 20;
  private static final long PROGRESS_INTERVAL_NANOS = 10_000_000_000L;

  /**
   * Returns the first status that satisfies {@code condition}.
   *
   * @throws IOException if none does within the timeout
   */
  ClusterStatus awaitStatus(String description, Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long shownNanos = startNanos;
    while (true) {
      Object lastResult;
      try {
        ClusterStatus status = cluster.readStatus();
        if (condition.test(status)) {
          return status;
        }
        lastResult = status;
      } catch (IOException e) {
        lastResult = e;
      }
      long nowNanos = System.nanoTime();
      if (nowNanos - startNanos > timeout.toNanos()) {
        throw new IOException(
            "waited %d s for %s; see the node logs. Last status: %s"
                .formatted(timeout.toSeconds(), description, lastResult));
      }
      if (nowNanos - shownNanos > PROGRESS_INTERVAL_NANOS) {
        shownNanos = nowNanos;
        progress.accept("waiting for " + description);
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }
}
