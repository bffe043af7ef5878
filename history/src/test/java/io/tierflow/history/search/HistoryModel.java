package io.tierflow.history.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.history.store.StoredText;
import io.tierflow.protocol.event.Element;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Incident;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Job;
import io.tierflow.protocol.event.Operation;
import io.tierflow.protocol.event.UserTask;
import io.tierflow.protocol.event.Variable;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The items that a complete list of events, without repeats, should give. */
final class HistoryModel {
  static final ObjectMapper MAPPER = new ObjectMapper();
  static final String INSTANCE_KEY = "processInstanceKey";

  private final Map<Entity, Map<Long, ObjectNode>> itemsByEntity = new EnumMap<>(Entity.class);
  private final Map<Long, Instance> lastInstanceByDefinition = new HashMap<>();
  private final Map<String, Map<String, Integer>> tokensByInstance = new HashMap<>();

  HistoryModel(List<Event> events) {
    for (Entity entity : Entity.values()) {
      itemsByEntity.put(entity, new TreeMap<>());
    }
    events.stream().filter(event -> !event.getIsSnapshot()).forEach(this::applyEvent);
    for (JsonNode incident : findItems(Entity.INCIDENT, item -> hasText(item, "state", "ACTIVE"))) {
      findItem(Entity.PROCESS_INSTANCE, incident.get(INSTANCE_KEY).asLong())
          .put("hasIncident", true);
      ObjectNode element =
          findItem(Entity.ELEMENT_INSTANCE, incident.get("elementInstanceKey").asLong());
      if (element != null) {
        element.put("hasIncident", true).set("incidentKey", incident.get("incidentKey"));
      }
    }
  }

  List<ObjectNode> findItems(Entity entity, Predicate<JsonNode> predicate) {
    return itemsByEntity.get(entity).values().stream().filter(predicate).toList();
  }

  ObjectNode findItem(Entity entity, long key) {
    return itemsByEntity.get(entity).get(key);
  }

  /** Returns the positive counts of a running instance by element id. */
  Map<String, Integer> getTokens(JsonNode instance) {
    return hasText(instance, "state", "ACTIVE")
        ? tokensByInstance.getOrDefault(instance.get(INSTANCE_KEY).asText(), Map.of())
        : Map.of();
  }

  static boolean hasText(JsonNode item, String name, String text) {
    return item.get(name).asText().equals(text);
  }

  private void applyEvent(Event event) {
    switch (event.getChangeCase()) {
      case INSTANCE -> applyInstance(event, event.getInstance());
      case TOKENS -> {
        Map<String, Integer> tokens =
            tokensByInstance.computeIfAbsent("" + event.getInstanceKey(), _ -> new HashMap<>());
        event
            .getTokens()
            .getDeltasMap()
            .forEach((id, delta) -> tokens.merge(id, delta, Integer::sum));
        tokens.values().removeIf(count -> count == 0);
      }
      case ELEMENT -> applyElement(event, event.getElement());
      case JOB -> applyJob(event, event.getJob());
      case INCIDENT -> applyIncident(event, event.getIncident());
      case USER_TASK -> applyUserTask(event, event.getUserTask());
      case VARIABLE -> applyVariable(event, event.getVariable());
      case OPERATION -> applyOperation(event, event.getOperation());
      case CHANGE_NOT_SET -> throw new AssertionError(event);
    }
  }

  private ObjectNode updateItem(Entity entity, String keyName, long key, Event event) {
    return itemsByEntity
        .get(entity)
        .computeIfAbsent(key, _ -> MAPPER.createObjectNode())
        .put(keyName, formatKey(key))
        .put(INSTANCE_KEY, formatKey(event.getInstanceKey()))
        .put("rootProcessInstanceKey", formatKey(event.getRootInstanceKey()))
        .put("processDefinitionKey", formatKey(event.getDefinitionKey()))
        .put("processDefinitionId", event.getProcessId())
        .put(
            "processDefinitionVersion",
            (long) lastInstanceByDefinition.get(event.getDefinitionKey()).getDefinitionVersion())
        .put("tenantId", "<default>");
  }

  private void applyInstance(Event event, Instance instance) {
    lastInstanceByDefinition.put(event.getDefinitionKey(), instance);
    boolean hasEnded = instance.getAction().getNumber() >= Instance.Action.COMPLETED_VALUE;
    updateItem(Entity.PROCESS_INSTANCE, INSTANCE_KEY, event.getInstanceKey(), event)
        .put("processDefinitionName", toNullable(instance.getProcessName()))
        .put("processDefinitionVersionTag", toNullable(instance.getVersionTag()))
        .put("state", hasEnded ? instance.getAction().name() : "ACTIVE")
        .put("startDate", formatTime(true, instance.getStartTimeMillis()))
        .put("endDate", formatTime(hasEnded, event.getTimeMillis()))
        .put("hasIncident", false)
        .put("historyLevel", instance.getLevel().name())
        .put("isHistoryCut", false)
        .put("parentProcessInstanceKey", formatKey(instance.getParentInstanceKey()))
        .put("parentElementInstanceKey", formatKey(instance.getParentElementInstanceKey()))
        .put("businessId", toNullable(instance.getBusinessId()))
        .put("correlationKey", toNullable(instance.getCorrelationKey()))
        .set("tags", MAPPER.valueToTree(instance.getTagsList()));
  }

  private void applyElement(Event event, Element element) {
    boolean hasEnded = element.getAction().getNumber() >= Element.Action.COMPLETED_VALUE;
    updateItem(Entity.ELEMENT_INSTANCE, "elementInstanceKey", element.getKey(), event)
        .put("elementInstanceScopeKey", formatKey(element.getScopeKey()))
        .put("elementId", element.getElementId())
        .put("elementName", toNullable(element.getName()))
        .put("type", element.getType())
        .put("state", hasEnded ? element.getAction().name() : "ACTIVE")
        .put("endDate", formatTime(hasEnded, event.getTimeMillis()))
        .put("hasIncident", false)
        .putNull("incidentKey")
        .putIfAbsent("startDate", MAPPER.valueToTree(formatTime(true, event.getTimeMillis())));
  }

  private void applyJob(Event event, Job change) {
    boolean remainsFailed =
        change.getState() == Job.State.MIGRATED
            && hasText(findItem(Entity.JOB, change.getKey()), "state", "FAILED");
    Job job = remainsFailed ? change.toBuilder().setState(Job.State.FAILED).build() : change;
    boolean hasEnded = job.getStateValue() >= Job.State.ERROR_THROWN_VALUE;
    ObjectNode item =
        updateItem(Entity.JOB, "jobKey", job.getKey(), event)
            .put("elementInstanceKey", formatKey(job.getElementInstanceKey()))
            .put("elementId", job.getElementId())
            .put("type", job.getType())
            .put("worker", job.getWorker())
            .put("retries", (long) job.getRetries())
            .put("deadline", formatTime(job.getDeadlineMillis() != 0, job.getDeadlineMillis()))
            .put("errorCode", toNullable(job.getErrorCode()))
            .put("errorMessage", toNullable(job.getErrorMessage()))
            .put("lastUpdateTime", formatTime(true, event.getTimeMillis()))
            .put("endTime", formatTime(hasEnded, event.getTimeMillis()))
            .put(
                "hasFailedWithRetriesLeft",
                job.getState() == Job.State.FAILED && job.getRetries() > 0)
            .put("state", job.getState().name())
            .put("kind", "BPMN_ELEMENT")
            .put("listenerEventType", "UNSPECIFIED")
            .put("isDenied", false)
            .putNull("deniedReason");
    item.set("customHeaders", MAPPER.valueToTree(job.getCustomHeadersMap()));
    item.putIfAbsent("creationTime", item.get("lastUpdateTime"));
  }

  private void applyIncident(Event event, Incident incident) {
    updateItem(Entity.INCIDENT, "incidentKey", incident.getKey(), event)
        .put("elementInstanceKey", formatKey(incident.getElementInstanceKey()))
        .put("elementId", incident.getElementId())
        .put("jobKey", formatKey(incident.getJobKey()))
        .put("errorType", incident.getErrorType())
        .put("errorMessage", incident.getErrorMessage())
        .put("creationTime", formatTime(true, incident.getCreationTimeMillis()))
        .put(
            "resolutionTime",
            formatTime(incident.getState() == Incident.State.RESOLVED, event.getTimeMillis()))
        .put("state", incident.getState().name());
  }

  private void applyUserTask(Event event, UserTask task) {
    ObjectNode instance = findItem(Entity.PROCESS_INSTANCE, event.getInstanceKey());
    ObjectNode item =
        updateItem(Entity.USER_TASK, "userTaskKey", task.getKey(), event)
            .put("elementInstanceKey", formatKey(task.getElementInstanceKey()))
            .put("elementId", task.getElementId())
            .put("name", toNullable(task.getName()))
            .put("assignee", toNullable(task.getAssignee()))
            .put("creationDate", formatTime(true, task.getCreationTimeMillis()))
            .put(
                "completionDate",
                formatTime(task.getState() != UserTask.State.CREATED, event.getTimeMillis()))
            .put("dueDate", formatTime(task.hasDueTimeMillis(), task.getDueTimeMillis()))
            .put(
                "followUpDate",
                formatTime(task.hasFollowUpTimeMillis(), task.getFollowUpTimeMillis()))
            .put("priority", (long) task.getPriority())
            .put("formKey", formatKey(task.getFormKey()))
            .put("externalFormReference", toNullable(task.getExternalFormReference()))
            .put("state", task.getState().name());
    item.set("processName", instance.get("processDefinitionName"));
    item.set("tags", instance.get("tags"));
    item.set("candidateGroups", MAPPER.valueToTree(task.getCandidateGroupsList()));
    item.set("candidateUsers", MAPPER.valueToTree(task.getCandidateUsersList()));
    item.set("customHeaders", MAPPER.valueToTree(task.getCustomHeadersMap()));
  }

  private void applyVariable(Event event, Variable variable) {
    long key = StoredText.hashText(variable.getScopeKey() + " " + variable.getName());
    updateItem(Entity.VARIABLE, "variableKey", key, event)
        .put("scopeKey", formatKey(variable.getScopeKey()))
        .put("name", variable.getName())
        .put("value", variable.getValue())
        .put("isTruncated", variable.getIsTruncated())
        .remove(List.of("processDefinitionKey", "processDefinitionId", "processDefinitionVersion"));
  }

  private void applyOperation(Event event, Operation operation) {
    ObjectNode item =
        updateItem(Entity.OPERATION, "operationKey", operation.getKey(), event)
            .put("type", operation.getType().name())
            .put("time", formatTime(true, event.getTimeMillis()))
            .put("batchOperationKey", formatKey(operation.getBatchKey()))
            .put("targetProcessDefinitionKey", formatKey(operation.getTargetDefinitionKey()));
    item.set("activatedElementIds", MAPPER.valueToTree(operation.getActivatedElementIdsList()));
    item.set("terminatedElementIds", MAPPER.valueToTree(operation.getTerminatedElementIdsList()));
    item.set("renamedElementIds", MAPPER.valueToTree(operation.getRenamedElementIdsMap()));
  }

  private static String formatKey(long key) {
    return key == 0 ? null : Long.toString(key);
  }

  private static String toNullable(String text) {
    return text.isEmpty() ? null : text;
  }

  /** The texts have one length, so they sort like the times. */
  static String formatTime(boolean isPresent, long millis) {
    String text = Instant.ofEpochMilli(millis).toString();
    return !isPresent ? null : text.contains(".") ? text : text.replace("Z", ".000Z");
  }
}
