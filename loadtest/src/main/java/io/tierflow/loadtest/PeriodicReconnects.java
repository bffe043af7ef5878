package io.tierflow.loadtest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.loadtest.load.LoadRun;
import io.tierflow.loadtest.metrics.Counters;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * Resets the connections of all workers whenever the wall clock is a multiple of an interval, so
 * that faults which are injected on other machines can coincide with the resets.
 */
final class PeriodicReconnects implements AutoCloseable {
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** An {@code interval} of zero resets nothing. {@code progress} receives each result. */
  PeriodicReconnects(LoadRun run, Duration interval, Consumer<String> progress) {
    long intervalMs = interval.toMillis();
    if (intervalMs > 0) {
      long delayMs = intervalMs - System.currentTimeMillis() % intervalMs;
      var _ =
          timer.scheduleAtFixedRate(
              () -> reconnectWorkers(run, progress), delayMs, intervalMs, MILLISECONDS);
    }
  }

  private static void reconnectWorkers(LoadRun run, Consumer<String> progress) {
    long startNanos = System.nanoTime();
    var _ =
        run.dropWorkerConnections()
            .thenRun(() ->
                progress.accept(
                    "all workers were served again %.1f ms after their reconnect"
                        .formatted(Counters.convertToMs(System.nanoTime() - startNanos))));
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
