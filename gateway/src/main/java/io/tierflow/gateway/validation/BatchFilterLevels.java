package io.tierflow.gateway.validation;

import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.FilterCondition.Operator;
import io.tierflow.protocol.schema.InstanceFilter;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Below feature level 5 a node of version 0.4.0 can lead a partition. This refuses the conditions
 * that such a leader evaluates differently from a search. Throws InvalidRequestException.
 */
public final class BatchFilterLevels {
  private BatchFilterLevels() {}

  /** {@code isProcessId} tells whether a deployed process has an id. */
  public static void checkFilter(
      BatchDefinition definition, int featureLevel, Predicate<String> isProcessId) {
    if (featureLevel < 5) {
      checkConditions(definition.getFilter(), definition.hasResolveWithRetries(), isProcessId);
    }
  }

  /** With {@code hasIncidentItems}, only an incident's element is tested. */
  private static void checkConditions(
      InstanceFilter filter, boolean hasIncidentItems, Predicate<String> isProcessId) {
    List<FilterCondition> conditions =
        Stream.concat(filter.getConditionsList().stream(), filter.getVariablesList().stream())
            .toList();
    boolean excludesProcess =
        hasIncidentItems
            || conditions.stream()
                .anyMatch(condition ->
                    condition.getField() == FilterCondition.Field.ELEMENT_ID
                        && condition.getOperator() == Operator.IN
                        && condition.getValuesList().stream().noneMatch(isProcessId));
    for (FilterCondition condition : conditions) {
      boolean allowsAbsence =
          conditions.stream()
              .noneMatch(other ->
                  other.getField() == condition.getField() && requiresValue(other.getOperator()));
      String alternative = findAlternative(condition, allowsAbsence, excludesProcess);
      Checks.requireCondition(
          alternative.isEmpty(),
          "The filter's condition on %s needs feature level 5. Run 'tierflow upgrade finalize', or %s"
              .formatted(condition.getField(), alternative));
    }
    filter
        .getAlternativesList()
        .forEach(other -> checkConditions(other, hasIncidentItems, isProcessId));
  }

  private static boolean requiresValue(Operator operator) {
    return operator != Operator.NOT_IN && operator != Operator.IS_ABSENT;
  }

  /**
   * Returns how to replace {@code condition}, or "" if it has the same meaning in version 0.4.0.
   *
   * @param allowsAbsence whether no condition on the same field requires a value
   * @param excludesProcess whether neither a process nor its listener can be the filter's element
   */
  private static String findAlternative(
      FilterCondition condition, boolean allowsAbsence, boolean excludesProcess) {
    // Version 0.4.0 takes a listener of the process for an element, and omits its own incident.
    String elementAlternative =
        excludesProcess ? "" : "give elementId a value or $in, without the id of a process";
    return switch (condition.getField()) {
      case ELEMENT_ID -> elementAlternative;
      // It accepts any one element without an incident.
      case ERROR_TYPE, ERROR_MESSAGE ->
          condition.getOperator() == Operator.IS_ABSENT
              ? "use hasIncident false"
              : elementAlternative;
      // It tests an element apart from its listener's incident.
      case ELEMENT_HAS_INCIDENT ->
          condition.getOperator() == Operator.IN && !condition.getValuesList().contains("false")
              ? elementAlternative
              : "use hasIncident false";
      // It also reads listeners' variables and running loops' outputs, and lacks some main keys.
      case VARIABLE, CORRELATION_KEY -> "search for the instances, and list their keys";
      // Its negation omits an absent value.
      case PARENT_INSTANCE_KEY,
          PARENT_ELEMENT_INSTANCE_KEY,
          PROCESS_NAME,
          VERSION_TAG,
          BUSINESS_ID,
          TAG ->
          allowsAbsence && condition.getOperator() == Operator.NOT_IN
              ? "require a value with $exists true"
              : "";
      default -> "";
    };
  }
}
