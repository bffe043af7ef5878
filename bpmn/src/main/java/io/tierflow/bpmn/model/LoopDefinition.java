package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.Expression;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The loop characteristics of a multi-instance activity.
 *
 * @param inputCollection evaluates to a list
 * @param inputElement the local variable that holds each instance's item
 * @param outputCollection the variable that collects {@code outputElement}; both or neither are
 *     null
 * @param outputElementVariable the variable to define as null in each instance's scope, so that its
 *     output stays local; null unless {@code outputElement} is a variable or a path into one
 * @param completionCondition evaluated after each instance completes
 */
public record LoopDefinition(
    boolean sequential,
    Expression inputCollection,
    @Nullable String inputElement,
    @Nullable String outputCollection,
    @Nullable Expression outputElement,
    @Nullable String outputElementVariable,
    @Nullable Expression completionCondition) {

  /**
   * Returns whether the completion of an instance reads the variable {@code name} of its result.
   */
  public boolean readsResult(String name) {
    return !name.equals(outputCollection)
        && (readsVariable(outputElement, name) || readsVariable(completionCondition, name));
  }

  /** Returns the names for which {@link #readsResult} holds. */
  public List<String> listResultNames() {
    return Stream.of(outputElement, completionCondition)
        .filter(Objects::nonNull)
        .flatMap(expression -> expression.getVariableNames().stream())
        .filter(this::readsResult)
        .distinct()
        .toList();
  }

  private static boolean readsVariable(@Nullable Expression expression, String name) {
    return expression != null && expression.getVariableNames().contains(name);
  }
}
