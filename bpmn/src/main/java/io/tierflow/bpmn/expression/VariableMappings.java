package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.JsonVariable;
import java.util.List;

/** The input or the output mappings of one element. Immutable and thread-safe. */
public final class VariableMappings {
  /** No mappings. */
  public static final VariableMappings NONE = new VariableMappings();

  private VariableMappings() {}

  public boolean isEmpty() {
    return true;
  }

  /**
   * Evaluates the mappings in order; each sees the earlier targets. Returns the top-level variables
   * to write, each name once. A dotted output target keeps the other properties of the object that
   * {@code lookup} holds; a dotted input target starts from an empty object.
   */
  public List<JsonVariable> apply(VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    return List.of();
  }
}
