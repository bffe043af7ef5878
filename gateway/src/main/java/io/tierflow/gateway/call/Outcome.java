package io.tierflow.gateway.call;

/** How a call ended. */
public enum Outcome {
  OK,
  INVALID_ARGUMENT,
  NOT_FOUND,
  ALREADY_EXISTS,
  FAILED_PRECONDITION,
  /** The command threw and had no effect. */
  INTERNAL,
  /** Certainly not applied, for lack of capacity. Safe to retry. */
  OVERLOADED,
  /** Certainly not applied, because no leader took it in time. Safe to retry. */
  UNAVAILABLE,
  /** An attempt went unanswered, so the command may have been applied, or may still be. */
  UNKNOWN,
  /** The instance was created, but had not ended when the timeout expired. */
  RESULT_TIMEOUT,
  /** The instance completed, with more variables than a response can hold. */
  RESULT_TOO_LARGE
}
