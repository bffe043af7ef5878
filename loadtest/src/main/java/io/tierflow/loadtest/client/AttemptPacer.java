package io.tierflow.loadtest.client;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Starts the attempts of one thread's retrying clients no faster than that thread can also read
 * their answers. Otherwise a large backlog would make the generator itself miss every deadline.
 * Confined to that thread.
 */
public final class AttemptPacer {
  private static final int MAX_OPEN_ATTEMPTS = 16_384;
  private static final int MAX_RETRIES_PER_TICK = 100;

  private record Attempt(long dueNanos, Runnable start) {}

  private final Queue<Attempt> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Attempt::dueNanos));
  private int openCount;

  /** Call once per millisecond. */
  public void startDueAttempts() {
    long nowNanos = System.nanoTime();
    for (int count = 0; count < MAX_RETRIES_PER_TICK && hasCapacity(); count++) {
      if (waiting.isEmpty() || waiting.element().dueNanos > nowNanos) {
        return;
      }
      waiting.remove().start.run();
    }
  }

  boolean hasCapacity() {
    return openCount < MAX_OPEN_ATTEMPTS;
  }

  void scheduleAttempt(double delayMs, Runnable start) {
    waiting.add(new Attempt(System.nanoTime() + (long) (delayMs * 1e6), start));
  }

  void countOpenAttempts(int difference) {
    openCount += difference;
  }
}
