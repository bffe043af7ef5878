package io.tierflow.bpmn.expression;

/** The text of an expression is malformed or exceeds a limit. */
public final class InvalidExpressionException extends Exception {
  public InvalidExpressionException(String message) {
    super(message);
  }
}
