package io.tierflow.gateway.deployment;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Runs tasks on a pool, one of each key in turn, so that a key's backlog delays only itself. */
final class RoundRobinQueue {
  private final Executor pool;
  private final LinkedHashMap<Long, Queue<Runnable>> tasksByKey = new LinkedHashMap<>();

  RoundRobinQueue(Executor pool) {
    this.pool = pool;
  }

  /** Thread-safe. */
  void submitTask(long key, Runnable task) {
    synchronized (this) {
      tasksByKey.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(task);
    }
    pool.execute(() -> takeTask().run());
  }

  private synchronized Runnable takeTask() {
    Map.Entry<Long, Queue<Runnable>> next = tasksByKey.pollFirstEntry();
    Runnable task = next.getValue().remove();
    if (!next.getValue().isEmpty()) {
      tasksByKey.put(next.getKey(), next.getValue());
    }
    return task;
  }
}
