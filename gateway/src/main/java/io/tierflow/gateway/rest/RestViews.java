package io.tierflow.gateway.rest;

import static com.google.common.base.Strings.emptyToNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob.JobKind;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.BrokerInfo;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Partition;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyResponse;
import io.tierflow.gateway.api.ListenerJobs;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.JsonTexts;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UserTaskProperties;
import io.tierflow.protocol.schema.UserTaskView;
import io.tierflow.protocol.schema.VariablePage;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Builds the bodies of REST responses. Keys are strings, because they exceed 2^53. */
final class RestViews {
  /** Always has milliseconds, like the index's answers. */
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

  private static final String INSTANCE_KEY = "processInstanceKey";
  private static final String ELEMENT_INSTANCE_KEY = "elementInstanceKey";
  private static final String ELEMENT_ID = "elementId";
  private static final String ROOT_KEY = "rootProcessInstanceKey";
  private static final String VARIABLES = "variables";

  private RestViews() {}

  static ObjectNode describeKey(String field, Response response) {
    return createEntity().put(field, formatKey(response.getKey()));
  }

  static JsonNode describeCorrelation(Response response) {
    return describeKey("messageKey", response)
        .put(INSTANCE_KEY, formatKey(response.getInstance().getInstanceKey()));
  }

  static JsonNode describeCreation(Response response) {
    return summarizeInstance(response.getInstance());
  }

  static JsonNode describeInstance(InstanceView instance) {
    ObjectNode view =
        summarizeInstance(instance)
            .put("state", instance.getCompleted() ? "COMPLETED" : "ACTIVE")
            .put("startDate", formatTime(instance.getStartTimeMillis()))
            .put("hasIncident", instance.getIncidentsCount() > 0)
            .put("mayOmitElements", instance.getMayOmitElements())
            .put("omitsVariables", instance.getOmitsVariables())
            .put("parentProcessInstanceKey", formatKey(instance.getParentInstanceKey()))
            .put("parentElementInstanceKey", formatKey(instance.getParentElementInstanceKey()))
            .put(ROOT_KEY, formatKey(instance.getRootInstanceKey()))
            .put("processDefinitionName", emptyToNull(instance.getProcessName()))
            .put("processDefinitionVersionTag", emptyToNull(instance.getVersionTag()))
            .putNull("endDate");
    ArrayNode elements = view.putArray("activeElements");
    for (ElementView element : instance.getActiveElementsList()) {
      elements
          .addObject()
          .put(ELEMENT_INSTANCE_KEY, formatKey(element.getElementInstanceKey()))
          .put(ELEMENT_ID, element.getElementId())
          .put("type", element.getElementType())
          .put("jobKey", formatKey(element.getJobKey()))
          .putRawValue(VARIABLES, embedObject(element.getLocalVariables()));
    }
    view.putArray("incidents")
        .addAll(instance.getIncidentsList().stream().map(RestViews::describeIncident).toList());
    return view;
  }

  private static ObjectNode summarizeInstance(InstanceView instance) {
    ObjectNode view =
        describeDefinition(instance.getDefinition())
            .put(INSTANCE_KEY, formatKey(instance.getInstanceKey()))
            .put("businessId", emptyToNull(instance.getBusinessId()))
            .putRawValue(VARIABLES, embedObject(instance.getVariables()));
    instance.getTagsList().forEach(view.putArray("tags")::add);
    return view;
  }

  static JsonNode describeJobs(ActivateJobsRequest request, List<LeasedJob> jobs) {
    ObjectNode response = JsonNodeFactory.instance.objectNode();
    ArrayNode views = response.putArray("jobs");
    for (LeasedJob job : jobs) {
      ObjectNode view =
          describeDefinition(job.getDefinition())
              .put("jobKey", formatKey(job.getLease().getJobKey()))
              .put("type", request.getType())
              .put("worker", request.getWorker())
              .put(INSTANCE_KEY, formatKey(job.getInstanceKey()))
              .put(ELEMENT_ID, job.getElementId())
              .put(ELEMENT_INSTANCE_KEY, formatKey(job.getElementInstanceKey()))
              .put("retries", job.getRetries())
              .put("deadline", job.getLease().getDeadlineMillis() - job.getTimeOffsetMillis())
              .put(ROOT_KEY, formatKey(job.getRootInstanceKey()))
              .putNull("userTask")
              .put("kind", ListenerJobs.getKind(job).name())
              .put("listenerEventType", ListenerJobs.getEventType(job).name())
              .putRawValue("customHeaders", embedObject(job.getCustomHeaders()))
              .putRawValue(VARIABLES, embedObject(job.getVariables()));
      job.getTagsList().forEach(view.putArray("tags")::add);
      if (ListenerJobs.getKind(job) == JobKind.TASK_LISTENER) {
        view.set("userTask", describeListenedTask(ListenerJobs.describeUserTask(job)));
      }
      views.add(view);
    }
    return response;
  }

  private static ObjectNode describeListenedTask(GatewayOuterClass.UserTaskProperties task) {
    ObjectNode view =
        JsonNodeFactory.instance
            .objectNode()
            .put("userTaskKey", formatKey(task.getUserTaskKey()))
            .put("action", task.getAction())
            .put("assignee", emptyToNull(task.getAssignee()))
            .put("dueDate", emptyToNull(task.getDueDate()))
            .put("followUpDate", emptyToNull(task.getFollowUpDate()))
            .put("formKey", formatKey(task.getFormKey()))
            .put("priority", task.getPriority());
    task.getCandidateGroupsList().forEach(view.putArray("candidateGroups")::add);
    task.getCandidateUsersList().forEach(view.putArray("candidateUsers")::add);
    task.getChangedAttributesList().forEach(view.putArray("changedAttributes")::add);
    return view;
  }

  static JsonNode describeTopology(TopologyResponse topology) {
    ObjectNode view =
        JsonNodeFactory.instance
            .objectNode()
            .put("clusterId", topology.getClusterId())
            .put("clusterSize", topology.getClusterSize())
            .put("partitionsCount", topology.getPartitionsCount())
            .put("replicationFactor", topology.getReplicationFactor())
            .put("lastCompletedChangeId", "-1")
            .put("gatewayVersion", topology.getGatewayVersion());
    ArrayNode brokers = view.putArray("brokers");
    for (BrokerInfo broker : topology.getBrokersList()) {
      ArrayNode partitions =
          brokers
              .addObject()
              .put("nodeId", broker.getNodeId())
              .put("host", broker.getHost())
              .put("port", broker.getPort())
              .put("version", broker.getVersion())
              .putArray("partitions");
      for (Partition partition : broker.getPartitionsList()) {
        partitions
            .addObject()
            .put("partitionId", partition.getPartitionId())
            .put("role", partition.getRole().name().toLowerCase(Locale.ROOT))
            .put("health", partition.getHealth().name().toLowerCase(Locale.ROOT));
      }
    }
    return view;
  }

  static JsonNode describePage(Page page, int totalCount, boolean mayHaveMore) {
    List<JsonNode> items = new ArrayList<>();
    page.getInstanceKeysList()
        .forEach(key -> items.add(createEntity().put(INSTANCE_KEY, formatKey(key))));
    page.getIncidentsList().forEach(incident -> items.add(describeIncident(incident)));
    page.getUserTasksList().forEach(task -> items.add(describeUserTask(task)));
    return describeItems(items, totalCount, mayHaveMore, formatKey(page.getNextKey()));
  }

  /** {@code totalItems} counts only this page, because a total would need a scan. */
  static JsonNode describeItems(
      List<JsonNode> items, boolean mayHaveMore, @Nullable String cursor) {
    return describeItems(items, items.size(), mayHaveMore, cursor);
  }

  /** With {@code mayHaveMore}, {@code totalCount} is a lower bound. */
  static JsonNode describeItems(
      List<JsonNode> items, int totalCount, boolean mayHaveMore, @Nullable String cursor) {
    ObjectNode view = JsonNodeFactory.instance.objectNode();
    view.putArray("items").addAll(items);
    view.putObject("page")
        .put("totalItems", totalCount)
        .put("hasMoreTotalItems", mayHaveMore)
        .putNull("startCursor")
        .put("endCursor", cursor);
    return view;
  }

  private static JsonNode describeIncident(IncidentView incident) {
    return describeDefinition(incident.getDefinition())
        .put("incidentKey", formatKey(incident.getIncidentKey()))
        .put(INSTANCE_KEY, formatKey(incident.getInstanceKey()))
        .put(ELEMENT_ID, incident.getElementId())
        .put(ELEMENT_INSTANCE_KEY, formatKey(incident.getElementInstanceKey()))
        .put("jobKey", formatKey(incident.getJobKey()))
        .put(ROOT_KEY, formatKey(incident.getRootInstanceKey()))
        .put("errorType", incident.getErrorType())
        .put("errorMessage", incident.getErrorMessage())
        .put("creationTime", formatTime(incident.getCreationTimeMillis()))
        .put("state", "ACTIVE");
  }

  static JsonNode describeUserTask(UserTaskView task) {
    UserTaskProperties properties = task.getProperties();
    ObjectNode view =
        describeDefinition(task.getDefinition())
            .put("userTaskKey", formatKey(task.getUserTaskKey()))
            .put(INSTANCE_KEY, formatKey(task.getInstanceKey()))
            .put(ELEMENT_ID, task.getElementId())
            .put(ELEMENT_INSTANCE_KEY, formatKey(task.getElementInstanceKey()))
            .put("creationDate", formatTime(task.getCreationTimeMillis()))
            .put(ROOT_KEY, formatKey(task.getRootInstanceKey()))
            .put("name", emptyToNull(properties.getName()))
            .put("processName", emptyToNull(properties.getProcessName()))
            .put("assignee", emptyToNull(properties.getAssignee()))
            .put(
                "dueDate", properties.hasDueMillis() ? formatTime(properties.getDueMillis()) : null)
            .put(
                "followUpDate",
                properties.hasFollowUpMillis() ? formatTime(properties.getFollowUpMillis()) : null)
            .put("priority", properties.getPriority())
            .put("externalFormReference", emptyToNull(properties.getExternalFormReference()))
            .put("state", task.getTransitionValue() == 0 ? "CREATED" : task.getTransition().name())
            .putRawValue("customHeaders", embedObject(properties.getCustomHeaders()));
    task.getTagsList().forEach(view.putArray("tags")::add);
    properties.getCandidateGroupsList().forEach(view.putArray("candidateGroups")::add);
    properties.getCandidateUsersList().forEach(view.putArray("candidateUsers")::add);
    // The API's description requires the last field, and generated clients fail without it.
    return view.put("formKey", formatKey(task.getFormKey())).putNull("completionDate");
  }

  static JsonNode describeTaskVariables(InstanceView instance) {
    List<JsonNode> items = new ArrayList<>();
    for (VariablePage.Item variable : instance.getTaskVariables().getItemsList()) {
      long variableKey = Keys.computeVariableKey(variable.getScopeKey(), variable.getName());
      items.add(
          createEntity()
              .put("variableKey", formatKey(variableKey))
              .put("name", variable.getName())
              .put("value", variable.getValue().toStringUtf8())
              .put("isTruncated", false)
              .put("scopeKey", formatKey(variable.getScopeKey()))
              .put(INSTANCE_KEY, formatKey(instance.getInstanceKey()))
              .put(ROOT_KEY, formatKey(instance.getRootInstanceKey())));
    }
    JsonNode view = describeItems(items, false, null);
    view.withObjectProperty("page").put("totalItems", instance.getTaskVariables().getTotalCount());
    return view;
  }

  private static ObjectNode describeDefinition(ProcessDefinition definition) {
    return createEntity()
        .put("processDefinitionId", definition.getProcessId())
        .put("processDefinitionVersion", definition.getVersion())
        .put("processDefinitionKey", formatKey(definition.getDefinitionKey()));
  }

  static ObjectNode createEntity() {
    return JsonNodeFactory.instance.objectNode().put("tenantId", Checks.DEFAULT_TENANT);
  }

  static RawValue embedObject(ByteString document) {
    return new RawValue(JsonTexts.decodeObject(document));
  }

  /** No entity has key 0. */
  private static @Nullable String formatKey(long key) {
    return key == 0 ? null : Long.toString(key);
  }

  static String formatTime(long epochMillis) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(epochMillis));
  }
}
