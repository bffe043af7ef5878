package io.tierflow.engine.batch;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Limits the transactions of all batches of a partition per tick. The limit grows in each tick in
 * which requests were not delayed, and shrinks in each other one, so about 5% of the ticks are
 * late.
 */
final class BatchPacer {
  private static final int MIN_PERMITS = 4;
  private static final int INITIAL_PERMITS = 16;
  private static final int MAX_PERMITS = 400;
  private static final double GROWTH_FACTOR = 1.02;
  private static final double BACKOFF_FACTOR = 0.7;
  private static final long MAX_REQUEST_DELAY_MILLIS = 30;

  /** The instances that a batch changes hold their messages until other slots have answered. */
  private static final long MAX_OUTBOX_WAIT_MILLIS = 200;

  private record WaitingAction(int cost, Runnable action) {}

  private final Deque<WaitingAction> waitingActions = new ArrayDeque<>();
  private double permitsPerTick = INITIAL_PERMITS;
  private int permits = INITIAL_PERMITS;

  /** Runs {@code action} now, or in a later tick. {@code cost} is 1 for changing an instance. */
  void runPaced(int cost, Runnable action) {
    if (permits > 0 && waitingActions.isEmpty()) {
      permits -= cost;
      action.run();
    } else {
      runInLaterTick(cost, action);
    }
  }

  void runInLaterTick(int cost, Runnable action) {
    waitingActions.add(new WaitingAction(cost, action));
  }

  void onTick(long requestDelayMillis, long outboxWaitMillis) {
    if (requestDelayMillis > MAX_REQUEST_DELAY_MILLIS
        || outboxWaitMillis > MAX_OUTBOX_WAIT_MILLIS) {
      permitsPerTick = Math.max(MIN_PERMITS, permitsPerTick * BACKOFF_FACTOR);
    } else if (permits <= 0) {
      permitsPerTick = Math.min(MAX_PERMITS, permitsPerTick * GROWTH_FACTOR);
    }
    permits = Math.min(permits, 0) + (int) permitsPerTick;
    while (permits > 0 && !waitingActions.isEmpty()) {
      WaitingAction next = waitingActions.remove();
      permits -= next.cost();
      next.action().run();
    }
  }
}
