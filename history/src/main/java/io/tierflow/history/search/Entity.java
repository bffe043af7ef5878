package io.tierflow.history.search;

import static io.tierflow.history.search.Field.Type.KEY;
import static io.tierflow.history.search.Field.Type.LIST;
import static io.tierflow.history.search.Field.Type.MAP;
import static io.tierflow.history.search.Field.Type.NUMBER;
import static io.tierflow.history.search.Field.Type.TEXT;
import static io.tierflow.history.search.Field.Type.TIME;
import static io.tierflow.history.search.Field.createConstant;
import static io.tierflow.history.search.Field.createDefinitionField;
import static io.tierflow.history.search.Field.createDerived;
import static io.tierflow.history.search.Field.createField;
import static io.tierflow.history.search.Field.createFlag;
import static io.tierflow.history.search.Field.createState;

import io.tierflow.history.store.Column;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.event.Level;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a search returns, with the property names of Camunda's clients. */
@SuppressWarnings("ImmutableEnumChecker") // The list and its fields are unmodifiable.
public enum Entity {
  PROCESS_INSTANCE(
      Table.INSTANCE,
      Level.INSTANCES,
      createDefinitionField("processDefinitionName", TEXT, Column.NAME),
      createDefinitionField("processDefinitionVersionTag", TEXT, Column.VERSION_TAG),
      createState("ACTIVE", "COMPLETED", "TERMINATED"),
      createField("startDate", TIME, Column.START_TIME),
      createField("endDate", TIME, Column.END_TIME),
      createFlag("hasIncident", "incident_count > 0", Column.INCIDENT_COUNT),
      createField("parentProcessInstanceKey", KEY, Column.PARENT_INSTANCE_KEY),
      createField("parentElementInstanceKey", KEY, Column.PARENT_ELEMENT_INSTANCE_KEY),
      createField("businessId", TEXT, Column.BUSINESS_ID),
      createField("tags", LIST, Column.TAGS),
      createField("correlationKey", TEXT, Column.CORRELATION_KEY),
      createDerived(
          "historyLevel",
          TEXT,
          "CASE level WHEN 1 THEN 'INSTANCES' WHEN 2 THEN 'ELEMENTS' ELSE 'VARIABLES' END"),
      createFlag("isHistoryCut", "is_history_cut = 1", Column.IS_HISTORY_CUT)),
  ELEMENT_INSTANCE(
      Table.ELEMENT,
      Level.ELEMENTS,
      createField("elementInstanceKey", KEY, Column.ELEMENT_INSTANCE_KEY),
      createField("elementInstanceScopeKey", KEY, Column.SCOPE_KEY),
      createField("elementId", TEXT, Column.ELEMENT_ID),
      createField("elementName", TEXT, Column.NAME),
      createField("type", TEXT, Column.TYPE),
      createState("ACTIVE", "COMPLETED", "TERMINATED"),
      createField("startDate", TIME, Column.ACTIVATION_TIME),
      createField("endDate", TIME, Column.END_TIME),
      createFlag(
          "hasIncident",
          "element_instance_key IN (SELECT element_instance_key FROM %s WHERE state = 'ACTIVE')"
              .formatted(Table.INCIDENT),
          null),
      createDerived(
          "incidentKey",
          KEY,
          "(SELECT min(incident_key) FROM %s AS incident WHERE incident.end_time IS NULL AND incident.element_instance_key = item.element_instance_key)"
              .formatted(Table.INCIDENT))),
  VARIABLE(
      Table.VARIABLE,
      Level.VARIABLES,
      createField("variableKey", KEY, Column.VARIABLE_KEY),
      createField("scopeKey", KEY, Column.SCOPE_KEY),
      createField("name", TEXT, Column.NAME),
      createField("value", TEXT, Column.JSON_VALUE),
      createFlag("isTruncated", "is_truncated = 1", Column.IS_TRUNCATED)),
  INCIDENT(
      Table.INCIDENT,
      Level.INSTANCES,
      createField("incidentKey", KEY, Column.INCIDENT_KEY),
      createField("elementInstanceKey", KEY, Column.ELEMENT_INSTANCE_KEY),
      createField("elementId", TEXT, Column.ELEMENT_ID),
      createField("jobKey", KEY, Column.FAILED_JOB_KEY),
      createField("errorType", TEXT, Column.TYPE),
      createDerived("errorMessage", TEXT, "coalesce(error_message, '')"),
      createField("creationTime", TIME, Column.START_TIME),
      createField("resolutionTime", TIME, Column.END_TIME),
      createState("ACTIVE", "RESOLVED", "MIGRATED", "PENDING", "UNKNOWN")),
  JOB(
      Table.JOB,
      Level.ELEMENTS,
      createField("jobKey", KEY, Column.JOB_KEY),
      createField("elementInstanceKey", KEY, Column.ELEMENT_INSTANCE_KEY),
      createField("elementId", TEXT, Column.ELEMENT_ID),
      createField("type", TEXT, Column.TYPE),
      createField("worker", TEXT, Column.WORKER),
      createField("retries", NUMBER, Column.RETRIES),
      createField("deadline", TIME, Column.DEADLINE),
      createField("errorCode", TEXT, Column.ERROR_CODE),
      createField("errorMessage", TEXT, Column.ERROR_MESSAGE),
      createField("customHeaders", MAP, Column.CUSTOM_HEADERS),
      createField("creationTime", TIME, Column.ACTIVATION_TIME),
      createField("lastUpdateTime", TIME, Column.UPDATE_TIME),
      createField("endTime", TIME, Column.END_TIME),
      createFlag("hasFailedWithRetriesLeft", "(state = 'FAILED' AND retries > 0)", null),
      createState(
          "CREATED",
          "FAILED",
          "TIMED_OUT",
          "RETRIES_UPDATED",
          "MIGRATED",
          "ERROR_THROWN",
          "COMPLETED",
          "CANCELED"),
      createDerived(
          "kind",
          TEXT,
          "(CASE WHEN listener_event IS NULL THEN 'BPMN_ELEMENT'"
              + " WHEN listener_event IN ('START', 'END') THEN 'EXECUTION_LISTENER'"
              + " ELSE 'TASK_LISTENER' END)"),
      createDerived("listenerEventType", TEXT, "COALESCE(listener_event, 'UNSPECIFIED')"),
      createFlag("isDenied", "(is_denied = 1)", Column.IS_DENIED),
      createField("deniedReason", TEXT, Column.DENIAL_REASON)),
  USER_TASK(
      Table.USER_TASK,
      Level.INSTANCES,
      createField("userTaskKey", KEY, Column.USER_TASK_KEY),
      createField("elementInstanceKey", KEY, Column.ELEMENT_INSTANCE_KEY),
      createField("elementId", TEXT, Column.ELEMENT_ID),
      createField("name", TEXT, Column.NAME),
      createDefinitionField("processName", TEXT, Column.NAME),
      createField("assignee", TEXT, Column.ASSIGNEE),
      createField("candidateGroups", LIST, Column.CANDIDATE_GROUPS),
      createField("candidateUsers", LIST, Column.CANDIDATE_USERS),
      createField("creationDate", TIME, Column.START_TIME),
      createField("completionDate", TIME, Column.END_TIME),
      createField("dueDate", TIME, Column.DUE_TIME),
      createField("followUpDate", TIME, Column.FOLLOW_UP_TIME),
      createField("priority", NUMBER, Column.PRIORITY),
      createField("formKey", KEY, Column.FORM_KEY),
      createField("externalFormReference", TEXT, Column.EXTERNAL_FORM_REFERENCE),
      createField("customHeaders", MAP, Column.CUSTOM_HEADERS),
      createField("tags", LIST, Column.TAGS),
      createState(
          "CREATED",
          "COMPLETED",
          "CANCELED",
          "CREATING",
          "ASSIGNING",
          "UPDATING",
          "COMPLETING",
          "CANCELING",
          "FAILED")),
  /** A modification, migration, cancellation or incident resolution. Camunda has no such search. */
  OPERATION(
      Table.OPERATION,
      Level.INSTANCES,
      createField("operationKey", KEY, Column.OPERATION_KEY),
      createField("type", TEXT, Column.TYPE),
      createField("time", TIME, Column.END_TIME),
      createField("batchOperationKey", KEY, Column.BATCH_KEY),
      createField("activatedElementIds", LIST, Column.ACTIVATED_ELEMENT_IDS),
      createField("terminatedElementIds", LIST, Column.TERMINATED_ELEMENT_IDS),
      createField("targetProcessDefinitionKey", KEY, Column.TARGET_DEFINITION_KEY),
      createField("renamedElementIds", MAP, Column.RENAMED_ELEMENT_IDS));

  /**
   * An element with a job has a key from an earlier block, so it would precede the elements of its
   * transaction that led to it. No element of that transaction follows from one that waits.
   */
  static final Field IS_WAITING_TASK =
      createFlag(
          "isWaitingTask",
          "type IN ('SERVICE_TASK', 'SEND_TASK', 'SCRIPT_TASK', 'BUSINESS_RULE_TASK')"
              + " AND (end_time IS NULL OR end_time > activation_time)",
          null);

  private final Table table;
  private final Level level;
  private final List<Field> fields;

  Entity(Table table, Level level, Field... ownFields) {
    this.table = table;
    this.level = level;
    Stream<Field> commonFields =
        Stream.of(
                createField("processInstanceKey", KEY, Column.INSTANCE_KEY),
                createField("rootProcessInstanceKey", KEY, Column.ROOT_INSTANCE_KEY),
                createField("processDefinitionKey", KEY, Column.DEFINITION_KEY),
                createDefinitionField("processDefinitionId", TEXT, Column.PROCESS_ID),
                createDefinitionField("processDefinitionVersion", NUMBER, Column.VERSION),
                createConstant("tenantId", "<default>"))
            // A migration does not rewrite variables, so theirs can be an earlier definition.
            .filter(field -> table != Table.VARIABLE || field.column() != Column.DEFINITION_KEY);
    this.fields = Stream.concat(commonFields, Stream.of(ownFields)).toList();
  }

  Table getTable() {
    return table;
  }

  /** Returns the lowest level at which an instance records such entities. */
  Level getLevel() {
    return level;
  }

  List<Field> getFields() {
    return fields;
  }

  /** Returns {@link #getFields}, and then those that only an order uses. */
  List<Field> getSelectedFields() {
    return this == ELEMENT_INSTANCE
        ? Stream.concat(fields.stream(), Stream.of(IS_WAITING_TASK)).toList()
        : fields;
  }

  /** Returns the fields of the primary key, which end the order of every search. */
  List<Field> getKeyFields() {
    return table.getKeyColumns().stream()
        .flatMap(column -> fields.stream().filter(field -> field.column() == column))
        .toList();
  }

  @Nullable Field findField(String name) {
    String currentName =
        switch (name) {
          // The Node.js SDK still uses the name from before Camunda 8.8.
          case "parentFlowNodeInstanceKey" -> "parentElementInstanceKey";
          // A filter names these lists in the singular.
          case "candidateGroup", "candidateUser" -> name + "s";
          default -> name;
        };
    return fields.stream()
        .filter(field -> field.name().equals(currentName))
        .findFirst()
        .orElse(null);
  }
}
