package io.tierflow.runtime;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs blocking work on {@code executor} and continues on {@code loop}. An exception from the work
 * reaches the executor's uncaught-exception handler, which stops the node.
 */
public record BlockingExecutor(Executor executor, EventLoop loop) {
  public <T> void submit(Supplier<T> work, Consumer<T> continuation) {
    executor.execute(() -> {
      T result = work.get();
      loop.execute(() -> continuation.accept(result));
    });
  }

  public void run(Runnable work, Runnable continuation) {
    executor.execute(() -> {
      work.run();
      loop.execute(continuation);
    });
  }
}
