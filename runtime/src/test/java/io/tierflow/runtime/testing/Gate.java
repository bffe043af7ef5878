package io.tierflow.runtime.testing;

import java.util.ArrayDeque;

/** Defers tasks while it is closed, and runs them in arrival order after it opens. */
final class Gate {
  private final Scheduler scheduler;
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private boolean closed;

  Gate(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  boolean isClosed() {
    return closed;
  }

  void setClosed(boolean closed) {
    this.closed = closed;
    if (!closed && !deferredTasks.isEmpty()) {
      scheduler.schedule(0, this::runDeferredTask);
    }
  }

  void runOrDefer(Runnable task) {
    if (closed || !deferredTasks.isEmpty()) {
      deferredTasks.add(task);
    } else {
      task.run();
    }
  }

  private void runDeferredTask() {
    if (!closed && !deferredTasks.isEmpty()) {
      Runnable task = deferredTasks.remove();
      scheduler.schedule(0, this::runDeferredTask);
      task.run();
    }
  }
}
