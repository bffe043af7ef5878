package io.tierflow.raft.core;

/** The sequence numbers that a leader's messages carry. They start again in each term. */
final class TermCounters {
  /** Every message carries the newest quorum round, and every response the newest one received. */
  private long round;

  private long attemptCount;

  long getRound() {
    return round;
  }

  long startRound() {
    return ++round;
  }

  /** Returns a positive number that is higher than all earlier ones of this term. */
  long createAttempt() {
    return ++attemptCount;
  }
}
