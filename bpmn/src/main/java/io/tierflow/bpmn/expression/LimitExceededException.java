package io.tierflow.bpmn.expression;

/** Aborts parsing or evaluation from inside a feel-engine callback. */
final class LimitExceededException extends RuntimeException {
  LimitExceededException(String message) {
    super(message, null, false, false);
  }
}
