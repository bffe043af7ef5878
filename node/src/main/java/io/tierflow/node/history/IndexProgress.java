package io.tierflow.node.history;

import java.time.Duration;

/** Tells the operator of an index that refuses searches, and why. Thread-safe. */
final class IndexProgress {
  /** A start or a failover causes shorter refusals. */
  private static final Duration MAX_STALL = Duration.ofSeconds(20);

  private long answerNanos;
  private String refusal = "";
  private String cause;

  /** {@code cause} is what stops the writer, or the advice if nothing is known to. */
  IndexProgress(long nowNanos, String cause) {
    this.answerNanos = nowNanos;
    this.cause = cause;
  }

  /** {@code message} is "" if a search would be answered. */
  synchronized void recordRefusal(long nowNanos, String message) {
    refusal = message;
    answerNanos = message.isEmpty() ? nowNanos : answerNanos;
  }

  synchronized void recordCause(String message) {
    cause = message;
  }

  /** Returns "" unless the refusals last. */
  synchronized String describeStall(long nowNanos) {
    Duration stall = Duration.ofNanos(nowNanos - answerNanos);
    return refusal.isEmpty() || stall.compareTo(MAX_STALL) < 0
        ? ""
        : "The index has refused searches for %d s (%s). %s"
            .formatted(stall.toSeconds(), refusal, cause);
  }
}
