package io.tierflow.raft.store;

import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.LoopContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the slow operations on one group's stores in the background, one at a time. Each starts
 * after the continuation of its predecessor. The callers bound the number that they submit.
 */
public final class StoreQueue {
  private final BlockingExecutor executor;

  /** The first one is in progress. */
  private final Deque<Runnable> operations = new ArrayDeque<>();

  public StoreQueue(LoopContext context) {
    executor = context.bindExecutor(context.storePool());
  }

  public <T> void submitWork(Supplier<T> work, Consumer<T> continuation) {
    operations.addLast(() ->
        executor.submit(
            work,
            result -> {
              continuation.accept(result);
              operations.removeFirst();
              if (!operations.isEmpty()) {
                operations.getFirst().run();
              }
            }));
    if (operations.size() == 1) {
      operations.getFirst().run();
    }
  }

  public void run(Runnable work, Runnable continuation) {
    submitWork(
        () -> {
          work.run();
          return continuation;
        },
        Runnable::run);
  }
}
