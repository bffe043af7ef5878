package io.tierflow.engine.barrier;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The unfinished timers that a delayed timer's step has started, and that count as due before the
 * time of their index entries. All times are calendar times.
 */
final class LateTimers {
  /** The timers of one interval share a batch, so the heap does not grow with their number. */
  private static final long BATCH_INTERVAL_MILLIS = 100;

  private final NavigableMap<Long, Batch> batchesByInterval = new TreeMap<>();

  private record Batch(long firstDueMillis, long lastEntryMillis) {
    Batch mergeBatch(Batch other) {
      return new Batch(
          Math.min(firstDueMillis, other.firstDueMillis),
          Math.max(lastEntryMillis, other.lastEntryMillis));
    }
  }

  void addTimer(long dueMillis, long entryMillis) {
    batchesByInterval.merge(
        entryMillis / BATCH_INTERVAL_MILLIS, new Batch(dueMillis, entryMillis), Batch::mergeBatch);
  }

  /** Replaces all timers by one with an entry at {@code nowMillis} and the due time 0. */
  void resetTimers(long nowMillis) {
    batchesByInterval.clear();
    addTimer(0, nowMillis);
  }

  /** Removes the batches whose entries all precede {@code unfinishedMillis}. */
  void removeFinished(long unfinishedMillis) {
    while (!isEmpty()
        && batchesByInterval.firstEntry().getValue().lastEntryMillis() < unfinishedMillis) {
      batchesByInterval.pollFirstEntry();
    }
  }

  boolean isEmpty() {
    return batchesByInterval.isEmpty();
  }

  /** Returns the maximum value if there is no timer. */
  long getFirstDueMillis() {
    return batchesByInterval.values().stream()
        .mapToLong(Batch::firstDueMillis)
        .reduce(Long.MAX_VALUE, Math::min);
  }
}
