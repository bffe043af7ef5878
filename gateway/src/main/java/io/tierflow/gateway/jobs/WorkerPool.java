package io.tierflow.gateway.jobs;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The workers of a subscription that have capacity, in the order in which they get jobs. */
final class WorkerPool {
  private final SequencedSet<Worker> idleWorkers = new LinkedHashSet<>();
  private final SequencedSet<Worker> busyWorkers = new LinkedHashSet<>();
  private long totalCapacity;

  int getWorkerCount() {
    return idleWorkers.size() + busyWorkers.size();
  }

  long getTotalCapacity() {
    return totalCapacity;
  }

  /** Returns the next worker, and moves it to the end. Requires that there is one. */
  Worker selectWorker() {
    SequencedSet<Worker> workers = idleWorkers.isEmpty() ? busyWorkers : idleWorkers;
    Worker worker = workers.getFirst();
    workers.addLast(worker);
    return worker;
  }

  /** Returns whether the total capacity has changed. */
  boolean updateWorker(Worker worker) {
    int capacity = worker.getCapacity();
    setMembership(idleWorkers, worker, capacity > 0 && worker.isIdle());
    setMembership(busyWorkers, worker, capacity > 0 && !worker.isIdle());
    int difference = capacity - worker.countedCapacity;
    totalCapacity += difference;
    worker.countedCapacity = capacity;
    return difference != 0;
  }

  private static void setMembership(SequencedSet<Worker> workers, Worker worker, boolean isMember) {
    if (isMember) {
      workers.add(worker);
    } else {
      workers.remove(worker);
    }
  }
}
