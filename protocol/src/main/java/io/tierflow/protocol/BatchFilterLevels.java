package io.tierflow.protocol;

import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.FilterCondition.Operator;
import io.tierflow.protocol.schema.InstanceFilter;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Below feature level 5 a node of version 0.4.0 can accept a batch or lead a partition. This finds
 * the conditions to which that version gives another meaning. Both the gateway and the engine check
 * them, since either can have that version.
 */
public final class BatchFilterLevels {
  private BatchFilterLevels() {}

  /**
   * Returns why the batch must not run at {@code featureLevel}, if it must not.
   *
   * @param containsProcessId whether any of some ids is that of a deployed process
   */
  public static Optional<String> findRefusal(
      BatchDefinition definition, int featureLevel, Predicate<List<String>> containsProcessId) {
    if (featureLevel >= 5) {
      return Optional.empty();
    }
    InstanceFilter filter = definition.getFilter();
    // Version 0.4.0 drops a null field, and the alternative then selects every instance.
    if (filter.getAlternativesList().contains(InstanceFilter.getDefaultInstance())) {
      return Optional.of("An item of the filter's $or has no condition");
    }
    return Stream.concat(Stream.of(filter), filter.getAlternativesList().stream())
        .flatMap(part ->
            findRefusal(part, definition.hasResolveWithRetries(), containsProcessId).stream())
        .findFirst();
  }

  /** With {@code hasIncidentItems}, only an incident's element is tested. */
  private static Optional<String> findRefusal(
      InstanceFilter filter, boolean hasIncidentItems, Predicate<List<String>> containsProcessId) {
    List<FilterCondition> conditions =
        Stream.concat(filter.getConditionsList().stream(), filter.getVariablesList().stream())
            .toList();
    boolean excludesProcess =
        hasIncidentItems
            || conditions.stream()
                .anyMatch(condition ->
                    condition.getField() == FilterCondition.Field.ELEMENT_ID
                        && condition.getOperator() == Operator.IN
                        && !containsProcessId.test(condition.getValuesList()));
    for (FilterCondition condition : conditions) {
      boolean allowsAbsence =
          conditions.stream()
              .noneMatch(other ->
                  other.getField() == condition.getField() && requiresValue(other.getOperator()));
      String alternative = findAlternative(condition, allowsAbsence, excludesProcess);
      if (!alternative.isEmpty()) {
        return Optional.of(
            "The filter's condition on %s needs feature level 5. Run 'tierflow upgrade finalize', or %s"
                .formatted(condition.getField(), alternative));
      }
    }
    return Optional.empty();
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
