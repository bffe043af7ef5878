package io.tierflow.audit.faults;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Runs one action at a time on a daemon thread, and passes its exception to the thread that waits.
 */
final class BackgroundTask {
  private Future<?> result = CompletableFuture.completedFuture(true);

  void startAction(Action action) {
    FutureTask<Boolean> task =
        new FutureTask<>(() -> {
          action.run();
          return true;
        });
    result = task;
    Thread.ofPlatform().daemon().start(task);
  }

  boolean isRunning() {
    return !result.isDone();
  }

  void awaitEnd() throws IOException, InterruptedException {
    try {
      result.get();
    } catch (ExecutionException exception) {
      throw new IOException(String.valueOf(exception.getCause()), exception);
    }
  }
}
