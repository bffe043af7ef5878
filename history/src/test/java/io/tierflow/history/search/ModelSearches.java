package io.tierflow.history.search;

import static io.tierflow.history.search.HistoryModel.INSTANCE_KEY;
import static io.tierflow.history.search.HistoryModel.MAPPER;
import static io.tierflow.history.search.HistoryModel.hasText;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Answers searches by scanning the items of a {@link HistoryModel}. */
record ModelSearches(HistoryModel model) {
  static final Map<Entity, String> KEY_NAMES =
      Map.of(
          Entity.PROCESS_INSTANCE, INSTANCE_KEY,
          Entity.ELEMENT_INSTANCE, "elementInstanceKey",
          Entity.VARIABLE, "variableKey",
          Entity.INCIDENT, "incidentKey",
          Entity.JOB, "jobKey",
          Entity.USER_TASK, "userTaskKey",
          Entity.OPERATION, "operationKey");

  List<ObjectNode> searchItems(Entity entity, JsonNode request) {
    Comparator<JsonNode> order = (_, _) -> 0;
    boolean isDescending = false;
    for (JsonNode sort : request.path("sort")) {
      isDescending = sort.path("order").asText().equalsIgnoreCase("desc");
      order = order.thenComparing(compareBy(sort.get("field").asText(), isDescending));
    }
    order =
        order
            .thenComparing(compareBy(INSTANCE_KEY, isDescending))
            .thenComparing(
                item ->
                    entity == Entity.ELEMENT_INSTANCE
                        && request.path("sort").findValuesAsText("field").contains("startDate")
                        && hasText(item, "type", "SERVICE_TASK")
                        && !item.get("startDate").equals(item.get("endDate")),
                isDescending ? Comparator.reverseOrder() : Comparator.<Boolean>naturalOrder())
            .thenComparing(compareBy(KEY_NAMES.get(entity), isDescending));
    return model
        .findItems(entity, item -> matchesFilter(entity, item, request.path("filter")))
        .stream()
        .sorted(order)
        .toList();
  }

  /** The scope is the property {@code scopeName} of the counted items. */
  ArrayNode countByElement(String scopeName, String key, JsonNode filter) {
    Map<String, ObjectNode> counts = new TreeMap<>();
    for (JsonNode instance :
        searchItems(Entity.PROCESS_INSTANCE, MAPPER.createObjectNode().set("filter", filter))) {
      if (hasText(instance, scopeName, key)) {
        model.getTokens(instance).forEach((id, count) -> addCount(counts, id, "active", count));
      }
      for (JsonNode element :
          findChildren(
              Entity.ELEMENT_INSTANCE,
              instance,
              item ->
                  hasText(item, scopeName, key)
                      && !hasText(item, "state", "ACTIVE")
                      && !hasText(item, "type", "MULTI_INSTANCE_BODY"))) {
        addCount(
            counts,
            element.get("elementId").asText(),
            hasText(element, "state", "COMPLETED") ? "completed" : "canceled",
            1);
      }
      for (JsonNode incident :
          findChildren(
              Entity.INCIDENT,
              instance,
              item -> hasText(item, scopeName, key) && hasText(item, "state", "ACTIVE"))) {
        addCount(counts, incident.get("elementId").asText(), "incidents", 1);
      }
    }
    return MAPPER.createArrayNode().addAll(counts.values());
  }

  private static void addCount(Map<String, ObjectNode> counts, String id, String name, long count) {
    ObjectNode item =
        counts.computeIfAbsent(
            id,
            _ ->
                MAPPER
                    .createObjectNode()
                    .put("elementId", id)
                    .put("active", 0L)
                    .put("completed", 0L)
                    .put("canceled", 0L)
                    .put("incidents", 0L));
    item.put(name, item.get(name).asLong() + count);
  }

  private boolean matchesFilter(Entity entity, JsonNode item, JsonNode filter) {
    return filter
        .propertyStream()
        .allMatch(entry -> matchesProperty(entity, item, filter, entry.getKey()));
  }

  private boolean matchesProperty(Entity entity, JsonNode item, JsonNode filter, String name) {
    JsonNode condition = filter.get(name);
    return switch (name) {
      case "$or" ->
          condition.isEmpty()
              || condition.valueStream().anyMatch(other -> matchesFilter(entity, item, other));
      case "tags" ->
          condition.valueStream().allMatch(tag -> matchesValue(name, item.get(name), tag));
      case "candidateGroup", "candidateUser" -> matchesValue(name, item.get(name + "s"), condition);
      case "variables" -> hasVariables(item, null, condition);
      case "processInstanceVariables" -> hasVariables(item, item.get(INSTANCE_KEY), condition);
      case "localVariables" -> hasVariables(item, item.get("elementInstanceKey"), condition);
      default ->
          item.has(name)
              ? matchesValue(name, item.get(name), condition)
              : matchesRelation(item, filter, name);
    };
  }

  private boolean matchesRelation(JsonNode instance, JsonNode filter, String name) {
    JsonNode condition = filter.get(name);
    return switch (name) {
      case "errorMessage" ->
          matchesAny(
              findChildren(Entity.INCIDENT, instance, item -> hasText(item, "state", "ACTIVE")),
              name,
              condition);
      case "batchOperationKey" ->
          matchesAny(
              findChildren(Entity.OPERATION, instance, item -> !item.get(name).isNull()),
              name,
              condition);
      case "hasRetriesLeft" ->
          condition.asBoolean()
              == hasChild(
                  Entity.JOB, instance, item -> item.get("hasFailedWithRetriesLeft").asBoolean());
      default -> matchesElement(instance, filter);
    };
  }

  /** Without an item, the value is absent. */
  private static boolean matchesAny(List<ObjectNode> items, String name, JsonNode condition) {
    return items.isEmpty()
        ? matchesValue(name, NullNode.getInstance(), condition)
        : items.stream().anyMatch(item -> matchesValue(name, item.get(name), condition));
  }

  private boolean matchesElement(JsonNode instance, JsonNode filter) {
    JsonNode message = filter.get("errorMessage");
    if (!matchesValue("", NullNode.getInstance(), message)) {
      return hasChild(
          Entity.INCIDENT,
          instance,
          incident ->
              hasText(incident, "state", "ACTIVE")
                  && matchesValue("", incident.get("errorMessage"), message)
                  && matchesValue("", incident.get("elementId"), filter.get("elementId"))
                  && matchesValue("", incident.get("state"), filter.get("elementInstanceState"))
                  && filter.path("hasElementInstanceIncident").asBoolean(true));
    }
    if (filter.path("elementInstanceState").asText().equals("ACTIVE")
        && !filter.has("hasElementInstanceIncident")) {
      return model.getTokens(instance).keySet().stream()
          .anyMatch(id -> matchesValue("", TextNode.valueOf(id), filter.get("elementId")));
    }
    return hasChild(
        Entity.ELEMENT_INSTANCE,
        instance,
        element ->
            matchesValue("", element.get("elementId"), filter.get("elementId"))
                && matchesValue("", element.get("state"), filter.get("elementInstanceState"))
                && matchesValue(
                    "", element.get("hasIncident"), filter.get("hasElementInstanceIncident")));
  }

  private boolean hasVariables(JsonNode item, JsonNode scopeKey, JsonNode conditions) {
    for (JsonNode condition : conditions) {
      Predicate<JsonNode> test =
          variable ->
              variable.get("name").equals(condition.get("name"))
                  && (scopeKey == null
                      ? isCurrent(item, variable.get("scopeKey"))
                      : variable.get("scopeKey").equals(scopeKey));
      if (!matchesAny(findChildren(Entity.VARIABLE, item, test), "value", condition.get("value"))) {
        return false;
      }
    }
    return true;
  }

  private boolean isCurrent(JsonNode instance, JsonNode scopeKey) {
    return !hasText(instance, "state", "ACTIVE")
        || scopeKey.equals(instance.get(INSTANCE_KEY))
        || hasText(model.findItem(Entity.ELEMENT_INSTANCE, scopeKey.asLong()), "state", "ACTIVE");
  }

  private boolean hasChild(Entity entity, JsonNode owner, Predicate<JsonNode> test) {
    return !findChildren(entity, owner, test).isEmpty();
  }

  private List<ObjectNode> findChildren(Entity entity, JsonNode owner, Predicate<JsonNode> test) {
    return model.findItems(
        entity, item -> item.get(INSTANCE_KEY).equals(owner.get(INSTANCE_KEY)) && test.test(item));
  }

  /** A null {@code condition} matches any value. */
  private static boolean matchesValue(String name, JsonNode value, JsonNode condition) {
    if (condition == null) {
      return true;
    }
    List<JsonNode> values =
        value.isArray()
            ? value.valueStream().toList()
            : value.isNull() ? List.of() : List.of(value);
    return condition.isObject()
        ? condition
            .propertyStream()
            .allMatch(entry -> matchesOperator(name, values, entry.getKey(), entry.getValue()))
        : values.contains(condition);
  }

  private static boolean matchesOperator(
      String name, List<JsonNode> values, String operator, JsonNode operand) {
    return switch (operator) {
      case "$eq" -> values.contains(operand);
      case "$neq" -> !values.contains(operand);
      case "$in" -> operand.valueStream().anyMatch(values::contains);
      case "$notIn" -> operand.valueStream().noneMatch(values::contains);
      case "$exists" -> operand.asBoolean() != values.isEmpty();
      case "$like" ->
          values.stream().anyMatch(value -> matchesPattern(value.asText(), operand.asText()));
      case "$gt" -> values.stream().anyMatch(value -> compareValues(name, value, operand) > 0);
      case "$gte" -> values.stream().anyMatch(value -> compareValues(name, value, operand) >= 0);
      case "$lt" -> values.stream().anyMatch(value -> compareValues(name, value, operand) < 0);
      case "$lte" -> values.stream().anyMatch(value -> compareValues(name, value, operand) <= 0);
      default -> throw new AssertionError(operator);
    };
  }

  /** Tracks every possible position in the text. A regular expression can take exponential time. */
  private static boolean matchesPattern(String text, String pattern) {
    int[] characters = text.codePoints().toArray();
    List<Integer> positions = List.of(0);
    for (var parts = pattern.codePoints().iterator(); parts.hasNext() && !positions.isEmpty(); ) {
      int part = parts.nextInt();
      int literal = part == '\\' ? parts.nextInt() : part;
      positions =
          part == '*'
              ? IntStream.rangeClosed(positions.getFirst(), characters.length).boxed().toList()
              : positions.stream()
                  .filter(index ->
                      index < characters.length && (part == '?' || characters[index] == literal))
                  .map(index -> index + 1)
                  .toList();
    }
    return positions.contains(characters.length);
  }

  private static Comparator<JsonNode> compareBy(String name, boolean isDescending) {
    return (left, right) -> {
      JsonNode first = left.get(name);
      JsonNode second = right.get(name);
      return first.isNull() || second.isNull()
          ? Boolean.compare(first.isNull(), second.isNull())
          : compareValues(name, first, second) * (isDescending ? -1 : 1);
    };
  }

  private static int compareValues(String name, JsonNode first, JsonNode second) {
    return isNumeric(name, first)
        ? Long.compare(first.asLong(), second.asLong())
        : Arrays.compareUnsigned(first.asText().getBytes(UTF_8), second.asText().getBytes(UTF_8));
  }

  static boolean isNumeric(String name, JsonNode value) {
    return value.isNumber() || (name.endsWith("Key") && !name.equals("correlationKey"));
  }
}
