package io.tierflow.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.BpmnCompiler;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.AwaitResult;
import io.tierflow.protocol.schema.BroadcastSignal;
import io.tierflow.protocol.schema.CancelInstance;
import io.tierflow.protocol.schema.CompleteJob;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.GetInstance;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestId;
import io.tierflow.protocol.schema.ResolveIncident;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SetVariables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The role of a gateway and its clients: sends requests, and collects the jobs that are pushed. */
final class TestClient {
  static final GatewayId GATEWAY = new GatewayId(1, 101);
  static final long JOB_TIMEOUT_MILLIS = 30_000;
  static final long TTL_MILLIS = 600_000;

  final MemoryCluster cluster;
  final List<JobEvent> jobEvents = new ArrayList<>();
  long settledEventSequence;
  long demandRefreshIntervalMillis;

  /** By default, demands acknowledge any number of pushed bytes. */
  long receivedJobBytes = Long.MAX_VALUE;

  private final Map<String, List<Long>> definitionKeysByProcessId = new HashMap<>();
  private final Map<String, ExecutableProcess> latestProcesses = new HashMap<>();
  private long sequence;

  TestClient(MemoryCluster cluster) {
    this.cluster = cluster;
    cluster.jobEventListener = (_, event) -> jobEvents.add(event);
  }

  /** Converts JSON that is written with single quotes. */
  static ByteString toJson(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }

  static Map<String, String> parseVariables(ByteString document) {
    Map<String, String> variables = new TreeMap<>();
    for (JsonVariable variable : Records.splitVariables(document)) {
      variables.put(variable.name(), new String(variable.value(), UTF_8).replace('"', '\''));
    }
    return variables;
  }

  static List<ExecutableProcess> compileResource(String xml) {
    try {
      return BpmnCompiler.compileResource("test.bpmn", xml.getBytes(UTF_8));
    } catch (InvalidModelException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** Release 0.1.0 stored no index tables. */
  void deployLevel1Resource(String xml) {
    installResource(xml, compileResource(xml), new byte[0]);
  }

  List<ExecutableProcess> deployResource(String xml) {
    return installResource(xml, compileResource(xml));
  }

  List<ExecutableProcess> installResource(String xml, List<ExecutableProcess> processes) {
    return installResource(xml, processes, BpmnCompiler.encodeIndexTables(processes));
  }

  private List<ExecutableProcess> installResource(
      String xml, List<ExecutableProcess> processes, byte[] indexTables) {
    Resource.Builder resource =
        Resource.newBuilder()
            .setName("test.bpmn")
            .setContent(ByteString.copyFromUtf8(xml))
            .setIndexTables(ByteString.copyFrom(indexTables));
    for (ExecutableProcess process : processes) {
      latestProcesses.put(process.getId(), process);
      getDefinitionKeys(process.getId()).add(++sequence);
      resource
          .addProcessesBuilder()
          .setProcessId(process.getId())
          .setVersion(getDefinitionKeys(process.getId()).size())
          .setDefinitionKey(sequence);
    }
    cluster.installDeployment(Deployment.newBuilder().addResources(resource).build());
    return processes;
  }

  /** Returns the key of each version, the first one first. */
  List<Long> getDefinitionKeys(String processId) {
    return definitionKeysByProcessId.computeIfAbsent(processId, _ -> new ArrayList<>());
  }

  ExecutableProcess getProcess(String processId) {
    return latestProcesses.get(processId);
  }

  /** Returns a request with a new request id, whose command the caller sets. */
  Request.Builder startRequest(int slot) {
    return Request.newBuilder()
        .setSlot(slot)
        .setRequestId(RequestId.newBuilder().setHigh(GATEWAY.incarnation()).setLow(++sequence))
        .setIssuedAtMillis(cluster.nowMillis);
  }

  Request.Builder startRequestForKey(long key) {
    return startRequest(Keys.getSlot(key));
  }

  /** Sends one attempt and returns its call id. */
  long submitRequest(Request.Builder request, long delayMillis) {
    cluster.submitRequest(GATEWAY, request.setCallId(++sequence).build(), delayMillis);
    return sequence;
  }

  Response sendRequest(Request.Builder request) {
    long callId = submitRequest(request, 0);
    cluster.runPending();
    return waitForResponse(callId);
  }

  Response sendAndExpectOk(Request.Builder request) {
    Response response = sendRequest(request);
    assertThat(response.getStatus()).as(response.getErrorMessage()).isEqualTo(Response.Status.OK);
    return response;
  }

  Request.Builder createInstanceRequest(String processId, String placementKey, String variables) {
    return startRequest(Slots.getSlotOfCorrelationKey(placementKey))
        .setCreateInstance(
            CreateInstance.newBuilder()
                .setProcessId(processId)
                .setVersion(-1)
                .setPlacementKey(placementKey)
                .setStoreResult(true)
                .setVariables(toJson(variables)));
  }

  long createInstance(String processId, String placementKey, String variables) {
    return sendAndExpectOk(createInstanceRequest(processId, placementKey, variables)).getKey();
  }

  /** Creates an instance whose response is held, and returns the key that it would name. */
  long createHeldInstance(String processId, String placementKey, String variables) {
    Request.Builder request = createInstanceRequest(processId, placementKey, variables);
    long key = Keys.createKey(request.getSlot(), Instance.getBlockStart(cluster.nextCounter + 63));
    submitHeldRequest(request);
    return key;
  }

  /** Executes a request that must get no response yet, and returns its call id. */
  long submitHeldRequest(Request.Builder request) {
    long callId = submitRequest(request, 0);
    cluster.runPending();
    assertThat(cluster.responses).doesNotContainKey(callId);
    return callId;
  }

  Response waitForResponse(long callId) {
    cluster.waitUntil(() -> cluster.responses.containsKey(callId));
    return cluster.responses.remove(callId);
  }

  Request.Builder createPublishRequest(String name, String key, long ttlMillis, String variables) {
    return startRequest(Slots.getSlotOfCorrelationKey(key))
        .setPublishMessage(
            PublishMessage.newBuilder()
                .setName(name)
                .setCorrelationKey(key)
                .setTimeToLiveMillis(ttlMillis)
                .setVariables(toJson(variables)));
  }

  void publishMessage(String name, String key, long ttlMillis, String variables) {
    sendAndExpectOk(createPublishRequest(name, key, ttlMillis, variables));
  }

  Request.Builder createBroadcastRequest(String name, String variables) {
    BroadcastSignal.Builder signal =
        BroadcastSignal.newBuilder().setName(name).setVariables(toJson(variables));
    return startRequest(Slots.getSlotOfCorrelationKey(name)).setBroadcastSignal(signal);
  }

  void broadcastSignal(String name, String variables) {
    sendAndExpectOk(createBroadcastRequest(name, variables));
  }

  Request.Builder createCompleteRequest(long jobKey, String variables) {
    return startRequestForKey(jobKey)
        .setCompleteJob(CompleteJob.newBuilder().setJobKey(jobKey).setVariables(toJson(variables)));
  }

  void completeJob(LeasedJob job, String variables) {
    sendAndExpectOk(createCompleteRequest(job.getLease().getJobKey(), variables));
  }

  /** Activates and completes the only job of {@code type}, and returns its variables. */
  Map<String, String> completeJob(String type, String variables) {
    LeasedJob job = activateJob(type);
    completeJob(job, variables);
    return parseVariables(job.getVariables());
  }

  Response cancelInstance(long key) {
    return sendRequest(
        startRequestForKey(key).setCancelInstance(CancelInstance.newBuilder().setInstanceKey(key)));
  }

  void setVariables(long key, String variables) {
    SetVariables.Builder command =
        SetVariables.newBuilder().setElementInstanceKey(key).setVariables(toJson(variables));
    sendAndExpectOk(startRequestForKey(key).setSetVariables(command));
  }

  /** Fails the job without retries, and returns its incident. */
  IncidentView failJobWithoutRetries(LeasedJob job, String variables) {
    long jobKey = job.getLease().getJobKey();
    Request.Builder failure = startRequestForKey(jobKey);
    failure.getFailJobBuilder().setJobKey(jobKey).setVariables(toJson(variables));
    sendAndExpectOk(failure);
    return getIncident(job.getInstanceKey());
  }

  void retryFailedJob(IncidentView incident) {
    Request.Builder update = startRequestForKey(incident.getJobKey());
    update.getUpdateJobBuilder().setJobKey(incident.getJobKey()).setRetries(1);
    sendAndExpectOk(update);
    assertThat(resolveIncident(incident.getIncidentKey()).getStatus())
        .isEqualTo(Response.Status.OK);
  }

  Response resolveIncident(long key) {
    return sendRequest(
        startRequestForKey(key)
            .setResolveIncident(ResolveIncident.newBuilder().setIncidentKey(key)));
  }

  Response queryInstance(long key) {
    return sendRequest(
        startRequestForKey(key)
            .clearRequestId()
            .setGetInstance(GetInstance.newBuilder().setInstanceKey(key)));
  }

  boolean isRunning(long key) {
    return queryInstance(key).getStatus() == Response.Status.OK;
  }

  List<String> getActiveElementIds(long key) {
    return queryInstance(key).getInstance().getActiveElementsList().stream()
        .map(ElementView::getElementId)
        .toList();
  }

  Map<String, String> getVariables(long key) {
    return parseVariables(queryInstance(key).getInstance().getVariables());
  }

  IncidentView getIncident(long instanceKey) {
    List<IncidentView> incidents = queryInstance(instanceKey).getInstance().getIncidentsList();
    assertThat(incidents).hasSize(1);
    return incidents.getFirst();
  }

  List<Long> findInstances(String correlationKey) {
    return findInstances(correlationKey, 0);
  }

  List<Long> findInstances(String correlationKey, int limit) {
    Request.Builder request =
        startRequest(Slots.getSlotOfCorrelationKey(correlationKey)).clearRequestId();
    request.getFindInstancesBuilder().setCorrelationKey(correlationKey).setLimit(limit);
    return sendAndExpectOk(request).getPage().getInstanceKeysList();
  }

  Request.Builder createAwaitRequest(long key) {
    return startRequestForKey(key)
        .clearRequestId()
        .setAwaitResult(AwaitResult.newBuilder().setInstanceKey(key));
  }

  /** Waits for the instance to complete, and returns its final variables. */
  Map<String, String> awaitResult(long key) {
    return parseVariables(sendAndExpectOk(createAwaitRequest(key)).getInstance().getVariables());
  }

  static JobSubscription.Builder createSubscription(String type, long credit) {
    return JobSubscription.newBuilder()
        .setJobType(type)
        .setTimeoutMillis(JOB_TIMEOUT_MILLIS)
        .setIssueLimit(credit);
  }

  /** Sends a demand to both partitions. */
  void sendDemand(GatewayId gateway, long registration, JobSubscription.Builder... subscriptions) {
    JobDemand.Builder demand =
        JobDemand.newBuilder()
            .setRegistration(registration)
            .setSequence(++sequence)
            .setRefreshIntervalMillis(demandRefreshIntervalMillis)
            .setReceivedBytes(receivedJobBytes)
            .setSettledEventSequence(settledEventSequence)
            .setRequestSync(true);
    Arrays.stream(subscriptions).forEach(demand::addSubscriptions);
    for (MemoryCluster.Partition partition : cluster.partitions) {
      partition.engine.updateJobDemand(gateway, demand.setTerm(partition.getTerm()).build());
    }
    cluster.runPending();
  }

  /** Removes and returns the jobs that were pushed so far. */
  List<LeasedJob> takePushedJobs() {
    List<LeasedJob> jobs =
        jobEvents.stream().filter(JobEvent::hasLeased).map(JobEvent::getLeased).toList();
    jobEvents.clear();
    return jobs;
  }

  /** Polls once for the jobs of {@code type}, and then revokes the credit. */
  List<LeasedJob> activateJobs(String type) {
    sendDemand(GATEWAY, 1, createSubscription(type, 1_000_000).setSubscriptionId(++sequence));
    sendDemand(GATEWAY, 1);
    return takePushedJobs();
  }

  LeasedJob activateJob(String type) {
    List<LeasedJob> jobs = activateJobs(type);
    assertThat(jobs).as("jobs of type " + type).hasSize(1);
    return jobs.getFirst();
  }
}
