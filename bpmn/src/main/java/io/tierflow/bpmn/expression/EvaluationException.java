package io.tierflow.bpmn.expression;

/** An expression failed or has the wrong type. The message suits an incident. */
public final class EvaluationException extends Exception {
  public EvaluationException(String message) {
    super(message, null, false, false);
  }
}
