package io.tierflow.gateway.routing;

import static java.util.Objects.requireNonNull;

import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits the calls in flight that the leader can only serve one after another: those of one slot,
 * or the searches. The excess waits here, where it delays no other call and expires at no cost.
 */
final class ConcurrencyLimit {
  private int inFlightCount;

  /** Created on demand, because most limits are never reached. */
  private @Nullable NavigableSet<Call> waiting;

  /** Counts {@code call} as in flight, or returns false and keeps it until another has ended. */
  boolean tryAcquire(Call call, int maxCount) {
    if (inFlightCount < maxCount) {
      inFlightCount++;
      return true;
    }
    if (waiting == null) {
      waiting = new TreeSet<>(Call.SEND_ORDER);
    }
    waiting.add(call);
    return false;
  }

  void releaseCall() {
    inFlightCount--;
  }

  void removeWaiting(Call call) {
    requireNonNull(waiting).remove(call);
  }

  boolean hasWaiting() {
    return waiting != null && !waiting.isEmpty();
  }

  Call removeFirstWaiting() {
    return requireNonNull(waiting).removeFirst();
  }

  boolean isUnused() {
    return inFlightCount == 0 && !hasWaiting();
  }
}
