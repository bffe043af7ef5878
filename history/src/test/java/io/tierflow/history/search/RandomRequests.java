package io.tierflow.history.search;

import static io.tierflow.history.search.HistoryModel.MAPPER;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Creates searches whose operands occur in the model, so that most have matches. */
record RandomRequests(Random random, HistoryModel model) {
  /** The filters that tables of totals can answer. */
  private static final List<String> COUNTED_NAMES =
      List.of("state", "hasIncident", "processDefinitionId", "processDefinitionKey", "tenantId");

  ObjectNode createRequest(Entity entity) {
    ObjectNode request = MAPPER.createObjectNode().set("filter", createFilter(entity));
    ArrayNode sorts = request.putArray("sort");
    for (int count = random.nextInt(3); count > 0; count--) {
      var property = pickProperty(entity);
      if (!property.getValue().isContainerNode()) {
        sorts
            .addObject()
            .put("field", property.getKey())
            .put("order", pickItem(List.of("ASC", "DESC", "desc")));
      }
    }
    return request;
  }

  ObjectNode createFilter(Entity entity) {
    ObjectNode filter = createConditions(entity);
    if (random.nextInt(6) == 0) {
      filter.putArray("$or").add(createConditions(entity)).add(createConditions(entity));
    }
    return filter;
  }

  private ObjectNode createConditions(Entity entity) {
    ObjectNode filter = MAPPER.createObjectNode();
    for (int count = random.nextInt(3); count > 0; count--) {
      int choice = random.nextInt(4);
      if (entity == Entity.PROCESS_INSTANCE && choice == 0) {
        addField(filter, entity, pickItem(COUNTED_NAMES));
      } else if (entity == Entity.PROCESS_INSTANCE && choice <= 2) {
        addInstanceRelation(filter);
      } else if (entity == Entity.USER_TASK && choice == 0) {
        addVariable(filter, pickItem(List.of("processInstanceVariables", "localVariables")));
      } else {
        addField(filter, entity, pickProperty(entity).getKey());
      }
    }
    return filter;
  }

  private void addField(ObjectNode filter, Entity entity, String name) {
    if (!pickValues(entity, name).isEmpty()) {
      if (name.equals("tags")) {
        filter.putArray(name).add(pickItem(pickValues(entity, name)));
      } else {
        filter.set(
            name.startsWith("candidate") ? name.substring(0, name.length() - 1) : name,
            createCondition(entity, name));
      }
    }
  }

  private void addInstanceRelation(ObjectNode filter) {
    switch (random.nextInt(9)) {
      case 0 -> addVariable(filter, "variables");
      case 1 -> filter.set("errorMessage", createCondition(Entity.INCIDENT, "errorMessage"));
      case 2 ->
          filter.set("batchOperationKey", createCondition(Entity.OPERATION, "batchOperationKey"));
      case 3 -> filter.put("hasRetriesLeft", random.nextBoolean());
      case 4 -> filter.put("hasElementInstanceIncident", random.nextBoolean());
      case 5 ->
          filter.set("elementInstanceState", createCondition(Entity.ELEMENT_INSTANCE, "state"));
      case 6 -> filter.set("elementId", createCondition(Entity.ELEMENT_INSTANCE, "elementId"));
      default ->
          filter
              .put("elementInstanceState", "ACTIVE")
              .set("elementId", createCondition(Entity.ELEMENT_INSTANCE, "elementId"));
    }
  }

  private void addVariable(ObjectNode filter, String name) {
    ObjectNode variable = filter.withArrayProperty(name).addObject();
    variable.set("name", pickItem(pickValues(Entity.VARIABLE, "name")));
    variable.set("value", createCondition(Entity.VARIABLE, "value"));
  }

  private JsonNode createCondition(Entity entity, String name) {
    List<JsonNode> values = pickValues(entity, name);
    JsonNode sample = pickItem(values);
    if (sample.isBoolean() || random.nextInt(3) == 0) {
      return sample;
    }
    List<String> operators = new ArrayList<>(List.of("$eq", "$neq", "$in", "$notIn", "$exists"));
    if (sample.isNumber() || sample.asText().matches("\\d{4}-.*Z")) {
      operators.addAll(List.of("$gt", "$gte", "$lt", "$lte"));
    } else if (!ModelSearches.isNumeric(name, sample)) {
      operators.addAll(List.of("$like", "$like"));
    }
    ObjectNode condition = MAPPER.createObjectNode();
    for (int count = 1 + random.nextInt(4) / 3; count > 0; count--) {
      String operator = pickItem(operators);
      condition.set(
          operator,
          switch (operator) {
            case "$in", "$notIn" ->
                MAPPER.createArrayNode().add(pickItem(values)).add(pickItem(values));
            case "$exists" -> BooleanNode.valueOf(random.nextBoolean());
            case "$like" -> TextNode.valueOf(createPattern(pickItem(values).asText()));
            default -> pickItem(values);
          });
    }
    return condition;
  }

  private String createPattern(String text) {
    StringBuilder pattern = new StringBuilder();
    for (int codePoint : text.codePoints().toArray()) {
      int choice = random.nextInt(8);
      if (choice == 0 || codePoint <= 2) {
        pattern.append('*');
      } else if (choice == 1) {
        pattern.append('?');
      } else {
        pattern.append("*?\\".indexOf(codePoint) >= 0 ? "\\" : "").appendCodePoint(codePoint);
      }
    }
    return pattern.toString();
  }

  private List<JsonNode> pickValues(Entity entity, String name) {
    List<JsonNode> values = new ArrayList<>();
    for (JsonNode item : model.findItems(entity, _ -> true)) {
      JsonNode value = item.get(name);
      if (value.isArray()) {
        value.forEach(values::add);
      } else if (!value.isNull() && !value.isObject()) {
        values.add(value);
      }
    }
    return values;
  }

  private Map.Entry<String, JsonNode> pickProperty(Entity entity) {
    return pickItem(model.findItems(entity, _ -> true).getFirst().propertyStream().toList());
  }

  <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
