package io.tierflow.engine.execution;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.protocol.Limits;

/** A step cannot proceed with the current variables or definitions, and raises an incident. */
public final class StepFailure extends Exception {
  private final ErrorType type;

  /** An evaluation of one or more expressions. */
  @FunctionalInterface
  public interface Evaluation<T> {
    T evaluateOrFail() throws EvaluationException;
  }

  public StepFailure(ErrorType type, String message) {
    super(message, null, false, false);
    this.type = type;
  }

  /** Creates a failure with {@code EXTRACT_VALUE_ERROR}. */
  public StepFailure(EvaluationException cause) {
    this(ErrorType.EXTRACT_VALUE_ERROR, String.valueOf(cause.getMessage()));
  }

  public ErrorType getType() {
    return type;
  }

  /** Returns the result of {@code evaluation}, or fails with {@code EXTRACT_VALUE_ERROR}. */
  public static <T> T evaluateOrFail(Evaluation<T> evaluation) throws StepFailure {
    return evaluateOrFail(ErrorType.EXTRACT_VALUE_ERROR, evaluation);
  }

  public static <T> T evaluateOrFail(ErrorType type, Evaluation<T> evaluation) throws StepFailure {
    try {
      return evaluation.evaluateOrFail();
    } catch (EvaluationException e) {
      throw new StepFailure(type, String.valueOf(e.getMessage()));
    }
  }

  /** Returns a job type, message name or similar, which must be one that a client can send. */
  public static String checkName(String description, String name) throws StepFailure {
    if (!UnicodeText.isWellFormed(name)) {
      throw new StepFailure(
          ErrorType.EXTRACT_VALUE_ERROR,
          "Expected the %s to be Unicode text, but it %s"
              .formatted(description, UnicodeText.ILL_FORMED));
    }
    if (UnicodeText.exceedsUtf8Length(name, Limits.MAX_NAME_BYTES)) {
      throw new StepFailure(
          ErrorType.EXTRACT_VALUE_ERROR,
          "Expected the %s to have at most %d bytes, but it is longer"
              .formatted(description, Limits.MAX_NAME_BYTES));
    }
    return name;
  }
}
