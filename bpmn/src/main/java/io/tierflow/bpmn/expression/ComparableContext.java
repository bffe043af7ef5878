package io.tierflow.bpmn.expression;

import org.camunda.feel.context.Context;
import org.jspecify.annotations.Nullable;

/**
 * A context that equals any other of this type with the same entries. The operator {@code in} and
 * functions such as {@code list contains} compare with {@code equals}, which is false for two of
 * feel-engine's contexts of different classes, and for any two literals.
 */
abstract class ComparableContext implements Context {
  @Override
  public final boolean equals(@Nullable Object other) {
    return other instanceof ComparableContext context
        && variableProvider().equals(context.variableProvider());
  }

  @Override
  public final int hashCode() {
    return variableProvider().hashCode();
  }
}
