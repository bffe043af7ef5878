package io.tierflow.gateway.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import com.google.common.math.LongMath;
import io.tierflow.bpmn.timer.TimerSchedule;
import io.tierflow.gateway.validation.BatchRequests;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.InvalidRequestException;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.FilterCondition.Field;
import io.tierflow.protocol.schema.FilterCondition.Operator;
import io.tierflow.protocol.schema.InstanceFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Reads the filter of a batch operation. A dropped condition would select more instances, so one
 * that is null or empty is refused. The methods throw InvalidRequestException.
 */
public final class BatchFilters {
  private static final List<Map.Entry<String, Field>> FIELDS =
      List.of(
          entry("processInstanceKey", Field.INSTANCE_KEY),
          entry("processDefinitionKey", Field.DEFINITION_KEY),
          entry("processDefinitionVersion", Field.VERSION),
          entry("parentProcessInstanceKey", Field.PARENT_INSTANCE_KEY),
          entry("parentElementInstanceKey", Field.PARENT_ELEMENT_INSTANCE_KEY),
          entry("startDate", Field.START_TIME_MILLIS),
          entry("processDefinitionId", Field.PROCESS_ID),
          entry("processDefinitionName", Field.PROCESS_NAME),
          entry("processDefinitionVersionTag", Field.VERSION_TAG),
          entry("businessId", Field.BUSINESS_ID),
          entry("correlationKey", Field.CORRELATION_KEY),
          entry("state", Field.STATE),
          entry("elementId", Field.ELEMENT_ID),
          entry("errorType", Field.ERROR_TYPE),
          entry("errorMessage", Field.ERROR_MESSAGE));

  private BatchFilters() {}

  /** {@code json} is the value of a request's field {@code filter}. */
  public static InstanceFilter parseFilter(String json) {
    JsonBody body = new JsonBody(("{\"filter\":" + json + "}").getBytes(UTF_8));
    InstanceFilter filter = takeFilter(body);
    body.rejectUnreadFields();
    return filter;
  }

  static InstanceFilter takeFilter(JsonBody body) {
    Checks.requireCondition(
        body.hasField("filter"), "filter is required. An empty one selects all instances");
    JsonBody filter = body.takeObject("filter");
    if (!filter.hasAnyField()) {
      return InstanceFilter.getDefaultInstance();
    }
    // The Java client sends these lists, and $in, whether or not its caller has set them.
    boolean hasDefaultLists = Stream.of("$or", "tags", "variables").allMatch(filter::hasField);
    Checks.requireCondition(hasDefaultLists || !filter.hasEmptyList("$or"), "filter.$or is empty");
    InstanceFilter.Builder parsed = parseConditions(filter, hasDefaultLists);
    for (JsonBody alternative : filter.takeItems("$or", BatchRequests.MAX_CONDITION_COUNT)) {
      parsed.addAlternatives(parseConditions(alternative, hasDefaultLists));
    }
    filter.rejectNullFields();
    return parsed.build();
  }

  public static FilterCondition createEquality(Field field, Object value) {
    return FilterCondition.newBuilder().setField(field).addValues(value.toString()).build();
  }

  private static InstanceFilter.Builder parseConditions(JsonBody filter, boolean hasDefaultLists) {
    Checks.requireCondition(
        filter.markAsFilter().hasAnyField(),
        "The filter, or an item of its $or, has no condition. To select all instances, send the filter {} or the state ACTIVE");
    InstanceFilter.Builder parsed = InstanceFilter.newBuilder();
    for (Map.Entry<String, Field> field : FIELDS) {
      parsed.addAllConditions(
          takeConditions(
              filter,
              field.getKey(),
              FilterCondition.newBuilder().setField(field.getValue()).build(),
              hasDefaultLists));
    }
    for (var flag :
        List.of(
            entry("hasIncident", Field.HAS_INCIDENT),
            entry("hasElementInstanceIncident", Field.ELEMENT_HAS_INCIDENT))) {
      if (filter.hasField(flag.getKey())) {
        parsed.addConditions(createEquality(flag.getValue(), filter.takeBoolean(flag.getKey())));
      }
    }
    filter.takeStrings("tags").forEach(tag -> parsed.addConditions(createEquality(Field.TAG, tag)));
    for (JsonBody variable : filter.takeItems("variables", BatchRequests.MAX_CONDITION_COUNT)) {
      String name =
          Checks.requireName(
              "The name of a variable in the filter", variable.markAsFilter().takeString("name"));
      Checks.requireCondition(
          parsed.getVariablesList().stream()
              .noneMatch(other -> other.getVariableName().equals(name)),
          "filter.variables repeats a name. Put all of its operators into one value");
      Checks.requireCondition(variable.hasField("value"), "A variable in the filter needs a value");
      parsed.addAllVariables(
          takeConditions(
              variable,
              "value",
              FilterCondition.newBuilder().setField(Field.VARIABLE).setVariableName(name).build(),
              hasDefaultLists));
    }
    filter.takeAlternatives("tenantId").forEach(Checks::checkTenant);
    List<String> elementStates = filter.takeAlternatives("elementInstanceState");
    Checks.requireCondition(
        elementStates.stream().allMatch("ACTIVE"::equals),
        "filter.elementInstanceState can only be ACTIVE");
    // An instance has no active element while a listener of its process runs.
    if (!elementStates.isEmpty()
        && parsed.getConditionsList().stream()
            .noneMatch(condition -> condition.getField() == Field.ELEMENT_ID)) {
      parsed.addConditionsBuilder().setField(Field.ELEMENT_ID).setOperator(Operator.IS_PRESENT);
    }
    return parsed;
  }

  private static List<FilterCondition> takeConditions(
      JsonBody filter, String name, FilterCondition prototype, boolean hasDefaultLists) {
    if (!filter.hasField(name)) {
      return List.of();
    }
    if (!filter.hasObject(name)) {
      return List.of(createCondition(prototype, Operator.IN, List.of(filter.takeString(name)), 0));
    }
    JsonBody operators = filter.takeObject(name).markAsFilter();
    Checks.requireCondition(
        hasDefaultLists || operators.hasField("$eq") || !operators.hasEmptyList("$in"),
        "The $in of the condition on " + name + " is empty");
    List<FilterCondition> conditions = new ArrayList<>();
    for (SingleOperator single : SingleOperator.ALL) {
      if (operators.hasField(single.name())) {
        conditions.add(
            createCondition(
                prototype,
                single.operator(),
                List.of(operators.takeString(single.name())),
                single.offset()));
      }
    }
    for (var list : List.of(entry("$in", Operator.IN), entry("$notIn", Operator.NOT_IN))) {
      List<String> values = operators.takeStrings(list.getKey());
      if (!values.isEmpty()) {
        conditions.add(createCondition(prototype, list.getValue(), values, 0));
      }
    }
    if (operators.hasField("$exists")) {
      conditions.add(
          createCondition(
              prototype,
              operators.takeBoolean("$exists") ? Operator.IS_PRESENT : Operator.IS_ABSENT,
              List.of(),
              0));
    }
    operators.rejectUnreadFields();
    // An empty selection must not become one of all instances.
    Checks.requireCondition(!conditions.isEmpty(), "The condition on " + name + " has no value");
    return conditions;
  }

  /** {@code offset} turns an exclusive bound into an inclusive one. */
  private record SingleOperator(String name, Operator operator, int offset) {
    static final List<SingleOperator> ALL =
        List.of(
            new SingleOperator("$eq", Operator.IN, 0),
            new SingleOperator("$neq", Operator.NOT_IN, 0),
            new SingleOperator("$like", Operator.LIKE, 0),
            new SingleOperator("$gt", Operator.AT_LEAST, 1),
            new SingleOperator("$gte", Operator.AT_LEAST, 0),
            new SingleOperator("$lt", Operator.AT_MOST, -1),
            new SingleOperator("$lte", Operator.AT_MOST, 0));
  }

  private static FilterCondition createCondition(
      FilterCondition prototype, Operator operator, List<String> values, int offset) {
    Field field = prototype.getField();
    return prototype.toBuilder()
        .setOperator(operator)
        .addAllValues(
            values.stream()
                .map(value ->
                    BatchRequests.isNumeric(field)
                        ? Long.toString(LongMath.saturatedAdd(parseNumber(field, value), offset))
                        : value)
                .toList())
        .build();
  }

  private static long parseNumber(Field field, String text) {
    if (field != Field.START_TIME_MILLIS) {
      return Checks.parseLong("A key or version in the filter", text);
    }
    Long millis = TimerSchedule.tryParseDate(Checks.checkLength("filter.startDate", text));
    if (millis == null) {
      throw new InvalidRequestException(
          "filter.startDate must be a date and time such as 2030-01-31T12:00:00Z");
    }
    return millis;
  }
}
