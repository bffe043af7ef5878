package io.tierflow.engine.event;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.json.JsonScanner;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.bpmn.model.EventSubProcess;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.schema.IncidentRecord;
import io.tierflow.engine.schema.InstanceAttributesOrBuilder;
import io.tierflow.engine.schema.JobChange;
import io.tierflow.engine.schema.JobRecord;
import io.tierflow.engine.schema.TaskTransition;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.HeldRecords;
import io.tierflow.protocol.CanonicalJson;
import io.tierflow.protocol.event.Element.Action;
import io.tierflow.protocol.event.Incident;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Job;
import io.tierflow.protocol.event.UserTask;
import io.tierflow.protocol.event.Variable;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.UserTaskProperties;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Describes entities as events. Every text has a limit, so that an event stays below 1 MiB. */
public final class EventDescriptions {
  private static final int MAX_TEXT_LENGTH = 10_000;
  private static final int MAX_COLLECTION_BYTES = 64 << 10;
  private static final int MAX_VALUE_BYTES = 8_192;

  private static final Map<String, String> ZEEBE_TYPE_BY_NAME = new ConcurrentHashMap<>();

  private final WorkflowState state;
  private final LegacyUserTasks legacyUserTasks;

  EventDescriptions(WorkflowState state, LegacyUserTasks legacyUserTasks) {
    this.state = state;
    this.legacyUserTasks = legacyUserTasks;
  }

  static String limitText(String text) {
    return UnicodeText.truncateText(text, MAX_TEXT_LENGTH);
  }

  static Instance.Builder describeInstance(Element process, Instance.Action action) {
    InstanceAttributesOrBuilder attributes = process.getInstance().getAttributes();
    Definition definition = process.getDefinition();
    Instance.Builder instance =
        Instance.newBuilder()
            .setAction(action)
            .setLevelValue(process.getInstance().getHistoryLevel())
            .setStartTimeMillis(process.getDetails().getStartTimeMillis())
            .setDefinitionVersion(definition.metadata().getVersion())
            .setProcessName(limitText(definition.process().getName()))
            .setVersionTag(limitText(definition.process().getVersionTag()))
            .setBusinessId(attributes.getBusinessId())
            .addAllTags(attributes.getTagsList());
    return process.isRoot()
        ? instance.setCorrelationKey(process.getInstance().findMainKey())
        : instance
            .setParentInstanceKey(process.getParent().getProcess().getKey())
            .setParentElementInstanceKey(process.getParent().getKey());
  }

  static io.tierflow.protocol.event.Element.Builder describeElement(
      Element element, Action action) {
    return io.tierflow.protocol.event.Element.newBuilder()
        .setAction(action)
        .setKey(element.getKey())
        .setScopeKey(element.getParent().getKey())
        .setElementId(limitText(element.getNode().getId()))
        .setName(limitText(element.getNode().getName()))
        .setType(getZeebeType(element.getNode()));
  }

  private static String getZeebeType(FlowNode node) {
    return node instanceof EventSubProcess
        ? "EVENT_SUB_PROCESS"
        : ZEEBE_TYPE_BY_NAME.computeIfAbsent(
            node.getTypeName(), name -> name.replaceAll("[A-Z]", "_$0").toUpperCase(Locale.ROOT));
  }

  /** Returns the fields of an event that ends the job's present state. */
  JobChange describeJobChange(
      Element element, Job.State jobState, String errorCode, String errorMessage) {
    JobRecord job = element.getDetails().getJob();
    return JobChange.newBuilder()
        .setState(jobState.getNumber())
        .setWorker(job.getWorker())
        .setDeadlineMillis(
            job.getState() == JobRecord.State.LEASED
                ? job.getDeadlineMillis() - state.getTransaction().getTimeOffset().getMillis()
                : 0)
        .setErrorCode(limitText(errorCode))
        .setErrorMessage(limitText(errorMessage))
        .build();
  }

  /** Without a stored change, only the job's state tells whether it has failed. */
  static JobChange findLastJobChange(Element element) {
    JobRecord job = element.getDetails().getJob();
    boolean hasFailed =
        job.getState() == JobRecord.State.FAILED || job.getState() == JobRecord.State.BACKING_OFF;
    return job.hasLastChange()
        ? job.getLastChange()
        : JobChange.newBuilder()
            .setState(hasFailed ? Job.State.FAILED_VALUE : Job.State.CREATED_VALUE)
            .setWorker(hasFailed ? job.getWorker() : "")
            .build();
  }

  static Job.Builder describeJob(Element element, JobChange change) {
    JobRecord job = element.getDetails().getJob();
    Job.Builder event = Job.newBuilder();
    TaskTransition transition = element.getPublicElement().getDetails().getTaskTransition();
    if (transition.hasDenialReason()) {
      event.setDenialReason(transition.getDenialReason());
    }
    return event
        .setStateValue(change.getState())
        .setKey(element.getKey())
        .setElementInstanceKey(element.getPublicElement().getKey())
        .setListenerEventType(job.hasListener() ? job.getListener().getEvent().name() : "")
        .setElementId(limitText(element.getNode().getId()))
        .setType(job.getType())
        .setRetries(job.getRetries())
        .setWorker(change.getWorker())
        .setDeadlineMillis(change.getDeadlineMillis())
        .setErrorCode(change.getErrorCode())
        .setErrorMessage(change.getErrorMessage())
        .putAllCustomHeaders(parseHeaders(ByteString.copyFromUtf8(element.getJobHeadersJson())));
  }

  Incident.Builder describeIncident(Element element, Incident.State incidentState) {
    ByteString key = RecordKind.INCIDENT.createKey(element.getDetails().getIncidentKey());
    IncidentView view =
        Records.parseRecord(
                IncidentRecord.parser(), HeldRecords.readRecord(element.getInstance(), key))
            .getView();
    return Incident.newBuilder()
        .setState(incidentState)
        .setKey(element.getDetails().getIncidentKey())
        .setElementInstanceKey(view.getElementInstanceKey())
        .setElementId(limitText(element.getNode().getId()))
        .setJobKey(view.getJobKey())
        .setErrorType(view.getErrorType())
        .setErrorMessage(view.getErrorMessage())
        .setCreationTimeMillis(view.getCreationTimeMillis());
  }

  UserTask.Builder describeUserTask(Element element, UserTask.State taskState) {
    ByteString key = RecordKind.USER_TASK.createKey(element.getKey());
    UserTaskView view =
        Records.parseRecord(
            UserTaskView.parser(), HeldRecords.readRecord(element.getInstance(), key));
    UserTaskProperties properties =
        view.hasProperties()
            ? view.getProperties()
            : requireNonNullElse(
                legacyUserTasks.restoreProperties(state, element.getInstance(), element.getKey()),
                view.getProperties());
    UserTask.Builder task =
        UserTask.newBuilder()
            .setState(
                taskState == UserTask.State.CREATED && view.getTransitionValue() != 0
                    ? UserTask.State.valueOf(view.getTransition().name())
                    : taskState)
            .setKey(element.getKey())
            .setElementInstanceKey(element.getKey())
            .setElementId(limitText(element.getNode().getId()))
            .setName(limitText(element.getNode().getName()))
            .setCreationTimeMillis(view.getCreationTimeMillis())
            .setAssignee(limitText(properties.getAssignee()))
            .addAllCandidateGroups(limitTexts(properties.getCandidateGroupsList()))
            .addAllCandidateUsers(limitTexts(properties.getCandidateUsersList()))
            .setFormKey(view.getFormKey())
            .setPriority(properties.getPriority())
            .setExternalFormReference(limitText(properties.getExternalFormReference()))
            .putAllCustomHeaders(parseHeaders(properties.getCustomHeaders()));
    if (properties.hasDueMillis()) {
      task.setDueTimeMillis(properties.getDueMillis());
    }
    if (properties.hasFollowUpMillis()) {
      task.setFollowUpTimeMillis(properties.getFollowUpMillis());
    }
    return task;
  }

  /** Drops the whitespace between tokens, so that the size limit keeps more of the value. */
  static Variable.Builder describeVariable(Element scope, String name, byte[] json) {
    return describeValue(json).setScopeKey(scope.getKey()).setName(name);
  }

  /** Returns the part of a variable's value that its events have, and so a search. */
  public static Variable.Builder describeValue(byte[] json) {
    String text = JsonScanner.decodeCompactly(json, 0, json.length);
    byte[] compact = text.getBytes(UTF_8);
    if (compact.length > MAX_VALUE_BYTES && text.contains("\\")) {
      // Escapes must not decide what is cut. One has six characters for at least one byte.
      String start = text.substring(0, Math.min(text.length(), 6 * (MAX_VALUE_BYTES + 4)));
      compact = CanonicalJson.respellText(start).getBytes(UTF_8);
    }
    int length = Math.min(compact.length, MAX_VALUE_BYTES);
    // A continuation byte must not begin the omitted part.
    while (length < compact.length && (compact[length] & 0xC0) == 0x80) {
      length--;
    }
    return Variable.newBuilder()
        .setValue(new String(compact, 0, length, UTF_8))
        .setIsTruncated(length < compact.length);
  }

  static List<String> limitTexts(List<String> texts) {
    List<String> kept = new ArrayList<>();
    int length = 0;
    for (String text : texts) {
      length += text.length() + 1;
      if (length > MAX_COLLECTION_BYTES) {
        break;
      }
      kept.add(text);
    }
    return kept;
  }

  private static Map<String, String> parseHeaders(ByteString json) {
    Map<String, String> headers = new LinkedHashMap<>();
    if (json.size() <= MAX_COLLECTION_BYTES) {
      for (JsonVariable header : Records.splitVariables(json)) {
        headers.put(
            header.name(), JsonScanner.decodeString(header.value(), 0, header.value().length));
      }
    }
    return headers;
  }
}
