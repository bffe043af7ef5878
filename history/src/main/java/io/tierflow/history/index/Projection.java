package io.tierflow.history.index;

import static io.tierflow.history.store.Column.ACTIVATED_ELEMENT_IDS;
import static io.tierflow.history.store.Column.ACTIVATION_TIME;
import static io.tierflow.history.store.Column.ASSIGNEE;
import static io.tierflow.history.store.Column.BATCH_KEY;
import static io.tierflow.history.store.Column.BUSINESS_ID;
import static io.tierflow.history.store.Column.CANDIDATE_GROUPS;
import static io.tierflow.history.store.Column.CANDIDATE_USERS;
import static io.tierflow.history.store.Column.CHECKPOINT;
import static io.tierflow.history.store.Column.CORRELATION_KEY;
import static io.tierflow.history.store.Column.CUSTOM_HEADERS;
import static io.tierflow.history.store.Column.DEADLINE;
import static io.tierflow.history.store.Column.DEFINITION_KEY;
import static io.tierflow.history.store.Column.DENIAL_REASON;
import static io.tierflow.history.store.Column.DUE_TIME;
import static io.tierflow.history.store.Column.ELEMENT_ID;
import static io.tierflow.history.store.Column.ELEMENT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.END_TIME;
import static io.tierflow.history.store.Column.ERROR_CODE;
import static io.tierflow.history.store.Column.ERROR_MESSAGE;
import static io.tierflow.history.store.Column.EXTERNAL_FORM_REFERENCE;
import static io.tierflow.history.store.Column.FAILED_JOB_KEY;
import static io.tierflow.history.store.Column.FOLLOW_UP_TIME;
import static io.tierflow.history.store.Column.FORM_KEY;
import static io.tierflow.history.store.Column.GAP_CHECKPOINT;
import static io.tierflow.history.store.Column.IS_DENIED;
import static io.tierflow.history.store.Column.IS_HISTORY_CUT;
import static io.tierflow.history.store.Column.IS_TRUNCATED;
import static io.tierflow.history.store.Column.JSON_VALUE;
import static io.tierflow.history.store.Column.LEVEL;
import static io.tierflow.history.store.Column.LISTENER_EVENT;
import static io.tierflow.history.store.Column.NAME;
import static io.tierflow.history.store.Column.PARENT_ELEMENT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.PARENT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.PRIORITY;
import static io.tierflow.history.store.Column.PROCESS_ID;
import static io.tierflow.history.store.Column.RENAMED_ELEMENT_IDS;
import static io.tierflow.history.store.Column.RETRIES;
import static io.tierflow.history.store.Column.ROOT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.SCOPE_KEY;
import static io.tierflow.history.store.Column.START_TIME;
import static io.tierflow.history.store.Column.STATE;
import static io.tierflow.history.store.Column.TAGS;
import static io.tierflow.history.store.Column.TARGET_DEFINITION_KEY;
import static io.tierflow.history.store.Column.TERMINATED_ELEMENT_IDS;
import static io.tierflow.history.store.Column.TYPE;
import static io.tierflow.history.store.Column.UPDATE_TIME;
import static io.tierflow.history.store.Column.VERSION;
import static io.tierflow.history.store.Column.VERSION_TAG;
import static io.tierflow.history.store.Column.WORKER;

import io.tierflow.history.index.TokenMerger.MergedEvent;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.RowCache;
import io.tierflow.history.store.RowCache.RowId;
import io.tierflow.history.store.StoredText;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.CanonicalJson;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.event.Element;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Incident;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Job;
import io.tierflow.protocol.event.Operation;
import io.tierflow.protocol.event.UserTask;
import io.tierflow.protocol.event.Variable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns events into rows. Each event must be applied once, in the order of its instance. */
final class Projection {
  private record Target(Table table, RowId id) {}

  private final Tables tables;
  private final RowCache rows;
  private final InstancePlaceholders placeholders;

  Projection(Tables tables) {
    this.tables = tables;
    this.rows = tables.getRows();
    this.placeholders = new InstancePlaceholders(tables);
  }

  void applyEvents(List<Event> batch) throws SQLException {
    List<MergedEvent> events = TokenMerger.mergeTokens(batch);
    List<@Nullable Target> targets = new ArrayList<>();
    events.forEach(merged -> targets.add(findTarget(merged.event())));
    prefetchRows(events, targets);
    for (int index = 0; index < events.size(); index++) {
      applyEvent(events.get(index), targets.get(index));
    }
  }

  /** Returns the row that has the event's entity, unless that is an instance or its tokens. */
  private static @Nullable Target findTarget(Event event) {
    return switch (event.getChangeCase()) {
      case ELEMENT -> createTarget(Table.ELEMENT, event, event.getElement().getKey());
      case JOB -> createTarget(Table.JOB, event, event.getJob().getKey());
      case INCIDENT -> createTarget(Table.INCIDENT, event, event.getIncident().getKey());
      case USER_TASK -> createTarget(Table.USER_TASK, event, event.getUserTask().getKey());
      case OPERATION -> createTarget(Table.OPERATION, event, event.getOperation().getKey());
      case VARIABLE -> {
        Variable variable = event.getVariable();
        long key = Keys.computeVariableKey(variable.getScopeKey(), variable.getName());
        yield createTarget(Table.VARIABLE, event, key);
      }
      case INSTANCE, TOKENS, CHANGE_NOT_SET -> null;
    };
  }

  private static Target createTarget(Table table, Event event, long key) {
    return new Target(table, new RowId(event.getInstanceKey(), key));
  }

  private void prefetchRows(List<MergedEvent> events, List<@Nullable Target> targets)
      throws SQLException {
    Set<Long> instanceKeys = new HashSet<>();
    Map<Table, Set<RowId>> idsByTable = new EnumMap<>(Table.class);
    for (int index = 0; index < events.size(); index++) {
      long instanceKey = events.get(index).event().getInstanceKey();
      Target target = targets.get(index);
      instanceKeys.add(instanceKey);
      if (target != null) {
        idsByTable.computeIfAbsent(target.table(), _ -> new HashSet<>()).add(target.id());
      }
    }
    rows.loadOwners(Table.INSTANCE, instanceKeys);
    tables.getTokenSets().loadSets(rows.getLoadedRows(Table.INSTANCE));
    for (var entry : idsByTable.entrySet()) {
      rows.loadRows(entry.getKey(), entry.getValue());
    }
  }

  private void applyEvent(MergedEvent merged, @Nullable Target target) throws SQLException {
    Event event = merged.event();
    Row instance = tables.findInstance(event.getInstanceKey());
    if (event.hasInstance()) {
      applyInstance(event, instance);
      return;
    }
    if (instance == null && target != null) {
      instance = placeholders.createPlaceholder(event);
    }
    if (instance == null) {
      return;
    }
    if (event.hasTokens()) {
      applyTokens(merged.tokenDeltas(), instance);
    } else if (target != null) {
      Row row = rows.getOrCreateRow(target.table(), target.id());
      // A snapshot, which another consumer may have caused, has less detail than the events had.
      if (event.getIsSnapshot() && !precedesGap(row)) {
        return;
      }
      if (event.getIsSnapshot() && row.getNumber(CHECKPOINT) > 0) {
        instance.setNumber(IS_HISTORY_CUT, 1);
      }
      setContext(row, event);
      switch (target.table()) {
        case ELEMENT -> applyElement(row, event);
        case JOB -> applyJob(row, event);
        case INCIDENT -> applyIncident(row, event);
        case USER_TASK -> applyUserTask(row, event, instance);
        case VARIABLE -> {
          applyVariable(row, event.getVariable());
          if (event.getVariable().getIsRemoved()) {
            rows.deleteRow(row);
          }
        }
        default -> applyOperation(row, event);
      }
    }
  }

  /** Returns whether events of the row may be missing, which includes a row just created. */
  private boolean precedesGap(Row row) throws SQLException {
    return row.getNumber(CHECKPOINT) <= tables.getStatus().getNumber(GAP_CHECKPOINT);
  }

  private static Row setContext(Row row, Event event) {
    return row.setNumber(ROOT_INSTANCE_KEY, event.getRootInstanceKey())
        .setNumber(DEFINITION_KEY, event.getDefinitionKey())
        .setNumber(CHECKPOINT, event.getCheckpoint());
  }

  static boolean hasEnded(Instance instance) {
    return instance.getAction() == Instance.Action.COMPLETED
        || instance.getAction() == Instance.Action.TERMINATED;
  }

  private void applyInstance(Event event, @Nullable Row oldRow) throws SQLException {
    Instance instance = event.getInstance();
    Instance.Action action = instance.getAction();
    boolean hasEnded = hasEnded(instance);
    // The events after a gap can repeat a start, and then repeat all that followed it.
    boolean isStart = action == Instance.Action.STARTED && !event.getIsSnapshot();
    boolean isPlaceholder = oldRow != null && InstancePlaceholders.isPlaceholder(oldRow);
    boolean hasMissedEvents = !isStart && (oldRow == null || precedesGap(oldRow));
    Row row = rows.getOrCreateRow(Table.INSTANCE, Tables.createId(event.getInstanceKey()));
    long previousDefinitionKey = row.getNumber(DEFINITION_KEY);
    setContext(row, event)
        .setText(STATE, hasEnded ? action.name() : Tables.ACTIVE)
        .setNumber(START_TIME, instance.getStartTimeMillis())
        .setNumberIf(END_TIME, hasEnded, event.getTimeMillis())
        .setNumber(LEVEL, instance.getLevelValue())
        .setNumber(IS_HISTORY_CUT, hasMissedEvents ? 1 : row.getNumber(IS_HISTORY_CUT))
        .setText(BUSINESS_ID, instance.getBusinessId())
        .setText(TAGS, StoredText.encodeList(instance.getTagsList()))
        .setOptionalKey(PARENT_INSTANCE_KEY, instance.getParentInstanceKey())
        .setOptionalKey(PARENT_ELEMENT_INSTANCE_KEY, instance.getParentElementInstanceKey());
    // An instance that precedes feature level 5 can have lost its main key at its end.
    if (!hasEnded || oldRow == null || isPlaceholder) {
      row.setText(CORRELATION_KEY, instance.getCorrelationKey());
    }
    rows.getOrCreateRow(Table.DEFINITION, Tables.createId(event.getDefinitionKey()))
        .setText(PROCESS_ID, event.getProcessId())
        .setNumber(VERSION, instance.getDefinitionVersion())
        .setText(VERSION_TAG, instance.getVersionTag())
        .setText(NAME, instance.getProcessName());
    if (isPlaceholder) {
      placeholders.completeDependents(row, previousDefinitionKey);
    }
    if (hasEnded || isStart || event.getIsSnapshot()) {
      TokenSets.clearTokens(row);
    } else {
      tables.getTokenSets().addTokens(row, Map.of());
    }
  }

  private void applyTokens(Map<String, Integer> deltas, Row instance) throws SQLException {
    if (instance.getValue(END_TIME) == null) {
      tables.getTokenSets().addTokens(instance, deltas);
    }
  }

  private static void applyElement(Row row, Event event) {
    Element element = event.getElement();
    Element.Action action = element.getAction();
    boolean hasEnded = action == Element.Action.COMPLETED || action == Element.Action.TERMINATED;
    setActivationTime(row, event, action == Element.Action.ACTIVATED);
    row.setText(STATE, hasEnded ? action.name() : Tables.ACTIVE)
        .setNumberIf(END_TIME, hasEnded, event.getTimeMillis())
        .setNumber(SCOPE_KEY, element.getScopeKey())
        .setText(ELEMENT_ID, element.getElementId())
        .setText(NAME, element.getName())
        .setText(TYPE, element.getType());
  }

  private static void setActivationTime(Row row, Event event, boolean isActivation) {
    if (isActivation && !event.getIsSnapshot()) {
      row.setNumber(ACTIVATION_TIME, event.getTimeMillis());
    }
  }

  private static void applyJob(Row row, Event event) {
    Job job = event.getJob();
    Job.State state = job.getState();
    if (state == Job.State.MIGRATED
        && !event.getIsSnapshot()
        && row.getText(STATE).equals(Job.State.FAILED.name())) {
      // The job still waits for its backoff or its incident, and keeps its error.
      row.setNumber(UPDATE_TIME, event.getTimeMillis()).setText(ELEMENT_ID, job.getElementId());
      return;
    }
    boolean hasEnded =
        state == Job.State.COMPLETED
            || state == Job.State.CANCELED
            || state == Job.State.ERROR_THROWN;
    setActivationTime(row, event, state == Job.State.CREATED);
    row.setText(STATE, state.name())
        .setNumber(UPDATE_TIME, event.getTimeMillis())
        .setNumberIf(END_TIME, hasEnded, event.getTimeMillis())
        .setNumber(ELEMENT_INSTANCE_KEY, job.getElementInstanceKey())
        .setText(ELEMENT_ID, job.getElementId())
        .setText(TYPE, job.getType())
        .setNumber(RETRIES, job.getRetries())
        .setText(WORKER, job.getWorker())
        .setOptionalKey(DEADLINE, job.getDeadlineMillis())
        .setText(ERROR_CODE, job.getErrorCode())
        .setText(LISTENER_EVENT, job.getListenerEventType())
        .setText(DENIAL_REASON, job.getDenialReason())
        .setNumber(IS_DENIED, job.hasDenialReason() ? 1 : 0)
        .setText(ERROR_MESSAGE, job.getErrorMessage())
        .setText(CUSTOM_HEADERS, StoredText.encodeMap(job.getCustomHeadersMap()));
  }

  private static void applyIncident(Row row, Event event) {
    Incident incident = event.getIncident();
    row.setText(STATE, incident.getState().name())
        .setNumber(START_TIME, incident.getCreationTimeMillis())
        .setNumberIf(END_TIME, incident.getState() != Incident.State.ACTIVE, event.getTimeMillis())
        .setNumber(ELEMENT_INSTANCE_KEY, incident.getElementInstanceKey())
        .setText(ELEMENT_ID, incident.getElementId())
        .setOptionalKey(FAILED_JOB_KEY, incident.getJobKey())
        .setText(TYPE, incident.getErrorType())
        .setText(ERROR_MESSAGE, incident.getErrorMessage());
  }

  private static void applyUserTask(Row row, Event event, Row instance) {
    UserTask task = event.getUserTask();
    row.setText(STATE, task.getState().name())
        .setNumber(START_TIME, task.getCreationTimeMillis())
        .setNumberIf(
            END_TIME,
            task.getState() == UserTask.State.COMPLETED
                || task.getState() == UserTask.State.CANCELED,
            event.getTimeMillis())
        .setNumber(ELEMENT_INSTANCE_KEY, task.getElementInstanceKey())
        .setText(ELEMENT_ID, task.getElementId())
        .setText(NAME, task.getName())
        .setText(ASSIGNEE, task.getAssignee())
        .setText(CANDIDATE_GROUPS, StoredText.encodeList(task.getCandidateGroupsList()))
        .setText(CANDIDATE_USERS, StoredText.encodeList(task.getCandidateUsersList()))
        .setNumberIf(DUE_TIME, task.hasDueTimeMillis(), task.getDueTimeMillis())
        .setNumberIf(FOLLOW_UP_TIME, task.hasFollowUpTimeMillis(), task.getFollowUpTimeMillis())
        .setNumber(PRIORITY, task.getPriority())
        .setOptionalKey(FORM_KEY, task.getFormKey())
        .setText(EXTERNAL_FORM_REFERENCE, task.getExternalFormReference())
        .setText(CUSTOM_HEADERS, StoredText.encodeMap(task.getCustomHeadersMap()))
        .setText(TAGS, (String) instance.getValue(TAGS));
  }

  private static void applyVariable(Row row, Variable variable) {
    row.setNumber(SCOPE_KEY, variable.getScopeKey())
        .setText(NAME, variable.getName())
        .setText(JSON_VALUE, CanonicalJson.respellText(variable.getValue()))
        .setNumber(IS_TRUNCATED, variable.getIsTruncated() ? 1 : 0);
  }

  private static void applyOperation(Row row, Event event) {
    Operation operation = event.getOperation();
    row.setNumber(END_TIME, event.getTimeMillis())
        .setText(TYPE, operation.getType().name())
        .setOptionalKey(BATCH_KEY, operation.getBatchKey())
        .setText(
            ACTIVATED_ELEMENT_IDS, StoredText.encodeList(operation.getActivatedElementIdsList()))
        .setText(
            TERMINATED_ELEMENT_IDS, StoredText.encodeList(operation.getTerminatedElementIdsList()))
        .setOptionalKey(TARGET_DEFINITION_KEY, operation.getTargetDefinitionKey())
        .setText(RENAMED_ELEMENT_IDS, StoredText.encodeMap(operation.getRenamedElementIdsMap()));
  }
}
