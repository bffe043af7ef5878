package io.tierflow.partition.host;

import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.LoopContext;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Runs the costly computations of one event loop's commands on the background pool, one at a time,
 * so that they take one thread however many there are. Confined to that loop.
 */
final class ComputationQueue {
  private record Computation(BooleanSupplier isNeeded, Runnable work, Runnable continuation) {}

  private final BlockingExecutor backgroundPool;
  private final RandomGenerator random;
  private final ArrayDeque<Computation> waiting = new ArrayDeque<>();
  private boolean isRunning;

  ComputationQueue(LoopContext context) {
    this.backgroundPool = context.bindExecutor(context.backgroundPool());
    this.random = context.random();
  }

  /** A parked transaction commits no key, so a seed from its keys could repeat in another one. */
  long generateSeed() {
    return random.nextLong();
  }

  /** The parked commands bound the queue. A computation that is no longer needed does not start. */
  void submitComputation(BooleanSupplier isNeeded, Runnable work, Runnable continuation) {
    waiting.add(new Computation(isNeeded, work, continuation));
    startNext();
  }

  private void startNext() {
    while (!isRunning && !waiting.isEmpty()) {
      Computation next = waiting.remove();
      if (next.isNeeded().getAsBoolean()) {
        isRunning = true;
        backgroundPool.run(
            next.work(),
            () -> {
              isRunning = false;
              next.continuation().run();
              startNext();
            });
      }
    }
  }
}
