package io.tierflow.loadtest.history;

/** The ways in which a history can break a promise. */
public enum Violation {
  LOST_INSTANCE,
  DUPLICATED_INSTANCE,
  INSTANCE_NOT_ENDED,
  LOST_MESSAGE,
  DUPLICATED_MESSAGE,
  /** The count is right and the checksum is wrong. */
  REORDERED_MESSAGE,
  DUPLICATE_ACCEPTED,
  REFUSED_BUT_APPLIED,
  MISSING_JOB,
  /** A job that nothing triggered, or one that was already completed. */
  UNEXPECTED_JOB,
  EARLY_LEASE,
  DOUBLED_COMPLETION,
  /** The variables of the completions are not all visible exactly once. */
  WRONG_RECEIPT_SUM,
  UNEXPECTED_STATUS,
  UNANSWERED_CALL
}
