package io.tierflow.audit.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The state that a consumer builds from the events of one instance. */
final class ExportedInstance {
  /** In ledger.bpmn and timer.bpmn, each write of these appends one token. */
  static final Set<String> LIST_VARIABLES =
      Set.of("localMessages", "remoteMessages", "completions");

  /** The models catch every error, so a thrown one ends its job. */
  private static final Set<String> END_STATES =
      Set.of("COMPLETED", "TERMINATED", "CANCELED", "ERROR_THROWN");

  final String processId;
  String level = "";

  /** Empty until the start, and then ACTIVE, COMPLETED or TERMINATED. */
  String state = "";

  String assignee = "";

  /** By element id, without zeros. */
  final Map<String, Integer> tokenCounts = new HashMap<>();

  final Map<String, Integer> completionCountsByElement = new HashMap<>();

  // The last state by key.
  final Map<Long, String> jobStates = new HashMap<>();
  final Map<Long, String> userTaskStates = new HashMap<>();
  private final Map<Long, String> openElements = new HashMap<>();

  // By name, for LIST_VARIABLES.
  final Map<String, String> listValues = new HashMap<>();
  final Map<String, Integer> listWriteCounts = new HashMap<>();

  ExportedInstance(String processId) {
    this.processId = processId;
  }

  /** Applies the first delivery of an event, and returns whether the earlier ones allow it. */
  boolean applyEvent(JsonNode event) {
    boolean isSnapshot = event.path("isSnapshot").asBoolean();
    if (event.has("instance")) {
      return applyInstance(event.get("instance"), isSnapshot);
    }
    boolean isValid = true;
    if (event.has("tokens")) {
      for (Map.Entry<String, JsonNode> delta : event.get("tokens").path("deltas").properties()) {
        int count = tokenCounts.merge(delta.getKey(), delta.getValue().asInt(), Integer::sum);
        tokenCounts.remove(delta.getKey(), 0);
        isValid &= count >= 0;
      }
    } else if (event.has("element")) {
      isValid = applyElement(event.get("element"), isSnapshot);
    } else if (event.has("job")) {
      JsonNode job = event.get("job");
      boolean isNew = !isSnapshot && job.path("state").asText().equals("CREATED");
      String previous = putState(jobStates, job);
      isValid = isNew ? previous.isEmpty() : isOpen(previous);
    } else if (event.has("userTask")) {
      JsonNode task = event.get("userTask");
      String previous = putState(userTaskStates, task);
      assignee = task.path("assignee").asText();
      isValid =
          isOpen(previous)
              || (previous.isEmpty() && !isSnapshot && isOpen(task.path("state").asText()));
    } else if (event.has("variable")) {
      isValid = applyVariable(event.get("variable"), isSnapshot);
    }
    return isValid && !state.isEmpty();
  }

  private boolean applyInstance(JsonNode instance, boolean isSnapshot) {
    String previous = state;
    String action = instance.path("action").asText();
    if (isSnapshot) {
      tokenCounts.clear();
    } else if (action.equals("STARTED")) {
      state = "ACTIVE";
      level = instance.path("level").asText();
      return previous.isEmpty();
    } else if (END_STATES.contains(action)) {
      state = action;
    }
    return previous.equals("ACTIVE") && level.equals(instance.path("level").asText());
  }

  private boolean applyElement(JsonNode element, boolean isSnapshot) {
    long key = element.path("key").asLong();
    String elementId = element.path("elementId").asText();
    String action = element.path("action").asText();
    if (END_STATES.contains(action)) {
      if (action.equals("COMPLETED")) {
        completionCountsByElement.merge(elementId, 1, Integer::sum);
      }
      return elementId.equals(openElements.remove(key));
    }
    boolean isNew = !isSnapshot && action.equals("ACTIVATED");
    return (openElements.put(key, elementId) == null) == isNew;
  }

  private boolean applyVariable(JsonNode variable, boolean isSnapshot) {
    String name = variable.path("name").asText();
    if (!LIST_VARIABLES.contains(name) || !isComparedWithRecord()) {
      return true;
    }
    String value = variable.path("value").asText().replace("\"", "");
    String previous = listValues.put(name, value);
    if (isSnapshot) {
      return value.equals(previous);
    }
    listWriteCounts.merge(name, 1, Integer::sum);
    return previous == null || value.startsWith(previous);
  }

  private static String putState(Map<Long, String> states, JsonNode entity) {
    return Objects.requireNonNullElse(
        states.put(entity.path("key").asLong(), entity.path("state").asText()), "");
  }

  private static boolean isOpen(String entityState) {
    return !entityState.isEmpty() && !END_STATES.contains(entityState);
  }

  /** Returns whether the recording has one {@link RecordedInstance} for each such instance. */
  boolean isComparedWithRecord() {
    return processId.matches("(ledger|timer|task)-.*");
  }

  /** Returns whether the instance runs, or has left no token, element, job or user task open. */
  boolean isConsistent() {
    return state.equals("ACTIVE")
        || (tokenCounts.isEmpty()
            && openElements.isEmpty()
            && jobStates.values().stream().noneMatch(ExportedInstance::isOpen)
            && userTaskStates.values().stream().noneMatch(ExportedInstance::isOpen));
  }

  @Override
  public String toString() {
    return "%s %s at %s, tokens %s, elements %s, jobs %s, user tasks %s of '%s', completed %s, writes %s"
        .formatted(
            processId,
            state,
            level,
            tokenCounts,
            openElements,
            jobStates,
            userTaskStates,
            assignee,
            completionCountsByElement,
            listWriteCounts);
  }
}
