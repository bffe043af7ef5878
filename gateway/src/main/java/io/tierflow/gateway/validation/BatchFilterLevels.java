package io.tierflow.gateway.validation;

import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.FilterCondition.Operator;
import io.tierflow.protocol.schema.InstanceFilter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Below feature level 5 a node of version 0.4.0 can lead a partition. This refuses the conditions
 * that such a leader evaluates differently from a search. Throws InvalidRequestException.
 */
public final class BatchFilterLevels {
  private BatchFilterLevels() {}

  public static void checkFilter(BatchDefinition definition, int featureLevel) {
    if (featureLevel < 5) {
      checkConditions(definition.getFilter(), definition.hasResolveWithRetries());
    }
  }

  /** With {@code hasIncidentItems}, only an incident's element is tested. */
  private static void checkConditions(InstanceFilter filter, boolean hasIncidentItems) {
    List<FilterCondition> conditions =
        Stream.concat(filter.getConditionsList().stream(), filter.getVariablesList().stream())
            .toList();
    boolean requiresIncident =
        hasIncidentItems || conditions.stream().anyMatch(BatchFilterLevels::requiresIncident);
    for (FilterCondition condition : conditions) {
      List<Operator> operators =
          conditions.stream()
              .filter(other ->
                  other.getField() == condition.getField()
                      && other.getVariableName().equals(condition.getVariableName()))
              .map(FilterCondition::getOperator)
              .toList();
      String alternative = findAlternative(condition, operators, requiresIncident);
      Checks.requireCondition(
          alternative.isEmpty(),
          "The filter's condition on %s needs feature level 5. Run 'tierflow upgrade finalize', or %s"
              .formatted(condition.getField(), alternative));
    }
    filter.getAlternativesList().forEach(other -> checkConditions(other, hasIncidentItems));
  }

  private static boolean requiresIncident(FilterCondition condition) {
    return switch (condition.getField()) {
      case ERROR_TYPE, ERROR_MESSAGE -> requiresValue(condition.getOperator());
      case ELEMENT_HAS_INCIDENT ->
          condition.getOperator() == Operator.IN && !condition.getValuesList().contains("false");
      default -> false;
    };
  }

  private static boolean requiresValue(Operator operator) {
    return operator != Operator.NOT_IN && operator != Operator.IS_ABSENT;
  }

  /**
   * Returns how to replace {@code condition}, or "" if it has the same meaning in version 0.4.0.
   *
   * @param operators those of all conditions on the same field or variable
   */
  private static String findAlternative(
      FilterCondition condition, List<Operator> operators, boolean requiresIncident) {
    boolean allowsAbsence = operators.stream().noneMatch(BatchFilterLevels::requiresValue);
    return switch (condition.getField()) {
      // Version 0.4.0 accepts any one element without an incident.
      case ERROR_TYPE, ERROR_MESSAGE ->
          condition.getOperator() == Operator.IS_ABSENT ? "use hasIncident false" : "";
      // It tests an element apart from its listener's incident.
      case ELEMENT_HAS_INCIDENT -> requiresIncident(condition) ? "" : "use hasIncident false";
      // It takes a listener of the process for an element.
      case ELEMENT_ID ->
          requiresIncident || operators.contains(Operator.IN)
              ? ""
              : "give elementId a value or $in";
      // It lets each operator match the variable of another scope.
      case VARIABLE ->
          operators.stream().filter(operator -> operator != Operator.IS_PRESENT).count() > 1
              ? "use one operator besides $exists"
              : "";
      // It does not find the key of every instance.
      case CORRELATION_KEY -> allowsAbsence ? "require a value with $exists true" : "";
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
