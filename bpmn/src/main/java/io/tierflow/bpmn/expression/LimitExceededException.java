package io.tierflow.bpmn.expression;

/** Aborts parsing or evaluation from inside a feel-engine callback or a lookup. */
public final class LimitExceededException extends RuntimeException {
  public LimitExceededException(String message) {
    super(message, null, false, false);
  }
}
