package io.tierflow.partition;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Limits the concurrent index scans of all engines of a loop. A new leader scans several indexes of
 * every slot, which would otherwise take all cores from the requests that waited for it. The queue
 * is bounded because each index waits for its scan before it requests the next.
 */
final class ScanQueue {
  private static final int MAX_RUNNING_SCANS = 2;

  private final Queue<Runnable> waitingScans = new ArrayDeque<>();
  private int runningCount;

  /** Skips {@code scan} and {@code continuation} once the term of {@code state} has ended. */
  <T> void submitScan(PartitionState state, Supplier<T> scan, Consumer<T> continuation) {
    waitingScans.add(() -> {
      if (!state.ended) {
        runningCount++;
        var context = state.environment.context;
        context
            .bindExecutor(context.backgroundPool())
            .submit(
                scan,
                result -> {
                  runningCount--;
                  if (!state.ended) {
                    continuation.accept(result);
                  }
                  startScans();
                });
      }
    });
    startScans();
  }

  private void startScans() {
    while (runningCount < MAX_RUNNING_SCANS && !waitingScans.isEmpty()) {
      waitingScans.remove().run();
    }
  }
}
