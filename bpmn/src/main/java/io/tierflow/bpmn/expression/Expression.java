package io.tierflow.bpmn.expression;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An attribute of a model: FEEL if its text starts with {@code =}, otherwise a constant string.
 * Immutable and thread-safe. A result depends only on the variables and on {@code nowMillis}.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Expression {
  private final String text;

  private Expression(String text) {
    this.text = text;
  }

  /** Parses an attribute's text. */
  public static Expression parse(String text) throws InvalidExpressionException {
    return new Expression(text);
  }

  /** Returns the text as written in the model. */
  public String getText() {
    return text;
  }

  /** Returns the string if the expression is a constant string, otherwise null. */
  public @Nullable String getConstantString() {
    return text.startsWith("=") ? null : text;
  }

  /** Returns the names that an evaluation may pass to the lookup, sorted. */
  public List<String> getVariableNames() {
    return List.of();
  }

  /** Returns the result as raw JSON; an undefined variable gives JSON null. */
  public byte[] evaluate(VariableLookup lookup, long nowMillis) throws EvaluationException {
    throw new EvaluationException("not implemented yet");
  }

  /** Returns the result, which must be a boolean. */
  public boolean evaluateBoolean(VariableLookup lookup, long nowMillis) throws EvaluationException {
    throw new EvaluationException("not implemented yet");
  }

  /** Returns the result, which must be a string. */
  public String evaluateString(VariableLookup lookup, long nowMillis) throws EvaluationException {
    throw new EvaluationException("not implemented yet");
  }

  /** Returns a string result, or the canonical text of a number, so that 42 and "42" agree. */
  public String evaluateCorrelationKey(VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    throw new EvaluationException("not implemented yet");
  }

  /** Returns the raw items of the result, which must be a list. */
  public List<byte[]> evaluateList(VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    throw new EvaluationException("not implemented yet");
  }

  /** Returns the result, which must be a 32-bit integer or a string that holds one. */
  public int evaluateInteger(VariableLookup lookup, long nowMillis) throws EvaluationException {
    throw new EvaluationException("not implemented yet");
  }
}
