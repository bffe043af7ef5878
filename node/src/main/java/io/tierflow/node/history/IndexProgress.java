package io.tierflow.node.history;

import java.time.Duration;

/** Tells the operator of an index that has stopped advancing. Thread-safe. */
final class IndexProgress {
  /** The cursor advances every 5 s, and an outage of the partitions has its own report. */
  private static final Duration MAX_STALL = Duration.ofMinutes(2);

  private static final String BACKLOG =
      "It is reading a backlog. If that lasts, lower the history level, search in PostgreSQL, or turn the index off with 'tierflow history set --index-max-bytes 0'";

  private long advanceNanos;
  private String cause = BACKLOG;

  IndexProgress(long nowNanos) {
    advanceNanos = nowNanos;
  }

  synchronized void recordAdvance(long nowNanos) {
    advanceNanos = nowNanos;
    cause = BACKLOG;
  }

  synchronized void recordFailure(String message) {
    cause = message;
  }

  /** Returns "" while the index advances. */
  synchronized String describeStall(long nowNanos) {
    Duration stall = Duration.ofNanos(nowNanos - advanceNanos);
    return stall.compareTo(MAX_STALL) < 0
        ? ""
        : "The index of the searches has not advanced for %d minutes. %s"
            .formatted(stall.toMinutes(), cause);
  }
}
