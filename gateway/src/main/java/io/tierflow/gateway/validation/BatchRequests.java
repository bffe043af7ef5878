package io.tierflow.gateway.validation;

import com.google.common.primitives.Longs;
import io.tierflow.gateway.call.Requests;
import io.tierflow.protocol.schema.BatchChange;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.BatchMode;
import io.tierflow.protocol.schema.ElementMove;
import io.tierflow.protocol.schema.ElementSelector;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.InstanceFilter;
import io.tierflow.protocol.schema.Modification;
import io.tierflow.protocol.schema.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Validates the requests of batch operations. Throws InvalidRequestException. */
public final class BatchRequests {
  public static final int MAX_CONDITION_COUNT = 100;
  private static final int MAX_DEFINITION_BYTES = 512 << 10;
  private static final int MAX_PATTERN_LENGTH = 256;

  private BatchRequests() {}

  public static Request setMode(long batchKey, BatchMode mode) {
    Checks.requireCondition(mode != BatchMode.UNRECOGNIZED, "The mode of the batch is unknown");
    return Requests.addressToSlot(
        Request.newBuilder()
            .setChangeBatch(BatchChange.newBuilder().setBatchKey(batchKey).setSetMode(mode)));
  }

  public static void checkDefinition(BatchDefinition definition) {
    Checks.requireCondition(
        definition.getSerializedSize() <= MAX_DEFINITION_BYTES,
        "A batch operation is limited to " + MAX_DEFINITION_BYTES + " bytes");
    List<FilterCondition> conditions = new ArrayList<>();
    addConditions(definition.getFilter(), conditions);
    for (InstanceFilter alternative : definition.getFilter().getAlternativesList()) {
      Checks.requireCondition(alternative.getAlternativesCount() == 0, "$or cannot be nested");
      addConditions(alternative, conditions);
    }
    Checks.requireCondition(
        conditions.size() + definition.getFilter().getAlternativesCount() <= MAX_CONDITION_COUNT,
        "A filter is limited to " + MAX_CONDITION_COUNT + " conditions");
    conditions.forEach(BatchRequests::checkCondition);
    checkNegations(definition.getFilter(), definition.hasResolveWithRetries());
    switch (definition.getOperationCase()) {
      case CANCEL -> {}
      case RESOLVE_WITH_RETRIES ->
          Checks.requireCondition(
              definition.getResolveWithRetries() >= 1, "retries must be at least 1");
      case MIGRATE -> RepairRequests.checkPlan(definition.getMigrate());
      case MODIFY -> checkModification(definition.getModify());
      case OPERATION_NOT_SET -> throw new InvalidRequestException("The batch has no operation");
    }
  }

  public static boolean isNumeric(FilterCondition.Field field) {
    return field.getNumber() < FilterCondition.Field.PROCESS_ID_VALUE;
  }

  private static void addConditions(InstanceFilter filter, List<FilterCondition> conditions) {
    conditions.addAll(filter.getConditionsList());
    conditions.addAll(filter.getVariablesList());
  }

  /**
   * In a search, a negation alone also selects the instances without an incident or without the
   * variable. In a batch of version 0.4.0 it did not, so neither meaning is safe to assume.
   *
   * @param hasIncidentItems whether the batch selects incidents, which all have an error
   */
  private static void checkNegations(InstanceFilter filter, boolean hasIncidentItems) {
    List<FilterCondition> conditions = new ArrayList<>();
    addConditions(filter, conditions);
    for (FilterCondition negation : conditions) {
      boolean isAmbiguous =
          switch (negation.getField()) {
            case VARIABLE -> true;
            case ERROR_TYPE, ERROR_MESSAGE -> !hasIncidentItems;
            default -> false;
          };
      Checks.requireCondition(
          !isAmbiguous
              || negation.getOperator() != FilterCondition.Operator.NOT_IN
              || conditions.stream()
                  .anyMatch(other ->
                      other.getOperator() != FilterCondition.Operator.NOT_IN
                          && other.getOperator() != FilterCondition.Operator.IS_ABSENT
                          && other.getField() == negation.getField()
                          && other.getVariableName().equals(negation.getVariableName())),
          "The filter's condition on %s has $neq or $notIn, but does not require a value. Add \"$exists\": true to it, and use $or with \"$exists\": false to include the instances without a value"
              .formatted(negation.getField()));
    }
    filter.getAlternativesList().forEach(other -> checkNegations(other, hasIncidentItems));
  }

  private static void checkCondition(FilterCondition condition) {
    Checks.requireCondition(
        condition.getField() != FilterCondition.Field.UNRECOGNIZED,
        "A field of the filter is unknown");
    boolean isNumeric = isNumeric(condition.getField());
    boolean hasOneValue = condition.getValuesCount() == 1;
    boolean isValid =
        switch (condition.getOperator()) {
          case IN, NOT_IN -> condition.getValuesCount() > 0;
          case IS_PRESENT, IS_ABSENT -> true;
          case LIKE ->
              !isNumeric && hasOneValue && condition.getValues(0).length() <= MAX_PATTERN_LENGTH;
          case AT_LEAST, AT_MOST -> isNumeric && hasOneValue;
          case UNRECOGNIZED -> false;
        };
    Checks.requireCondition(
        isValid
            && (!isNumeric
                || condition.getValuesList().stream()
                    .allMatch(value ->
                        value.equals(String.valueOf(Longs.tryParse(value)))
                            && !value.equals("null"))),
        "The filter's condition on %s is invalid. Ranges need numbers, and $like a text of at most %d characters"
            .formatted(condition.getField(), MAX_PATTERN_LENGTH));
  }

  private static void checkModification(Modification modification) {
    RepairRequests.checkModification(modification);
    Checks.requireCondition(
        Stream.of(
                    modification.getTerminationsList(),
                    modification.getSkipsList(),
                    modification.getMovesList().stream().map(ElementMove::getSource).toList())
                .flatMap(List::stream)
                .allMatch(ElementSelector::hasElementId)
            && modification.getActivationsList().stream()
                .allMatch(activation -> activation.getAncestorKey() == 0),
        "A batch names elements by their ids, and not by element instance keys");
  }
}
