package io.tierflow.partition.host;

import io.tierflow.runtime.LoopContext;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Limits the concurrent scans of one class of all engines of a loop. The engines' own indexes and
 * clients' searches have separate queues, so a timer never waits behind a search. Each index, and
 * each search, waits for its scan before it requests the next, which bounds the queue.
 */
public final class ScanQueue {
  private final LoopContext context;
  private final int maxRunningCount;
  private final Queue<Runnable> waitingScans = new ArrayDeque<>();
  private int runningCount;

  ScanQueue(LoopContext context, int maxRunningCount) {
    this.context = context;
    this.maxRunningCount = maxRunningCount;
  }

  /** Skips {@code scan} and {@code continuation} once {@code isNeeded} is false. */
  public <T> void submitScan(BooleanSupplier isNeeded, Supplier<T> scan, Consumer<T> continuation) {
    waitingScans.add(() -> {
      if (isNeeded.getAsBoolean()) {
        runningCount++;
        context
            .bindExecutor(context.backgroundPool())
            .submit(
                scan,
                result -> {
                  runningCount--;
                  if (isNeeded.getAsBoolean()) {
                    continuation.accept(result);
                  }
                  startScans();
                });
      }
    });
    startScans();
  }

  private void startScans() {
    while (runningCount < maxRunningCount && !waitingScans.isEmpty()) {
      waitingScans.remove().run();
    }
  }
}
