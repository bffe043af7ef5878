package io.tierflow.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Work of a node's start that runs beside its caller. No event loop may wait for it. */
public final class ConcurrentTask<T> {
  private final CompletableFuture<T> future;

  private ConcurrentTask(CompletableFuture<T> future) {
    this.future = future;
  }

  public static <T> ConcurrentTask<T> startTask(Supplier<T> task, Executor executor) {
    return new ConcurrentTask<>(CompletableFuture.supplyAsync(task, executor));
  }

  /** Blocks, and throws what the task has thrown. */
  public T getResult() {
    try {
      return future.join();
    } catch (CompletionException wrapper) {
      throw wrapper.getCause() instanceof RuntimeException failure ? failure : wrapper;
    }
  }

  /** Blocks, and passes any result to {@code releaser}. For a caller that has itself failed. */
  public void discardResult(Consumer<T> releaser) {
    future.thenAccept(releaser).exceptionally(_ -> null).join();
  }
}
