package io.tierflow.integration.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.api.command.ClientStatusException;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.search.response.Incident;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.camunda.zeebe.model.bpmn.builder.zeebe.MessageBuilder;
import io.grpc.Status;
import io.tierflow.integration.support.ClusterTest;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.protocol.Slots;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;

/**
 * One instance that waits in every way at once, with its deployment and a buffered message. The
 * checks must keep matching what an earlier release's {@link #writeState} stored.
 *
 * @param processId also the prefix of all other names
 * @param keys the keys that the node assigned, filled in by {@link #writeState}
 */
record FixtureScenario(String processId, Properties keys) {
  /** Longer than the timer, the lease and the idempotency key, and shorter than the message. */
  static final Duration EXPIRY_DELAY = Duration.ofDays(2);

  private static final Duration LEASE_TIMEOUT = Duration.ofHours(1);
  private static final Duration MESSAGE_TIME_TO_LIVE = Duration.ofDays(30);
  private static final String VARIABLES =
      """
      {"firstKey":"first","secondKey":"second","order":{"city":"Zürich","weights":[1,2.5,null]}}\
      """;
  private static final List<String> WAITING_ELEMENT_IDS =
      List.of("first", "second", "leased", "waiting", "failed", "timer", "approval", "signal");

  void writeState(FixtureNode node) throws Exception {
    assertThat(Slots.getSlotOfCorrelationKey("first"))
        .isNotEqualTo(Slots.getSlotOfCorrelationKey("second"));
    storeKey(
        "definition",
        node.client
            .newDeployResourceCommand()
            .addProcessModel(createModel(), processId + ".bpmn")
            .execute()
            .getProcesses()
            .getFirst()
            .getProcessDefinitionKey());
    storeKey("instance", createInstance(node));
    publishMessage(node, "buffered", "first");
    storeKey("leased-job", activateJob(node, "leased").getKey());
    ActivatedJob failedJob = activateJob(node, "failed");
    node.client.newFailCommand(failedJob).retries(0).errorMessage("No stock").execute();
    storeKey("failed-job", failedJob.getKey());
  }

  /** Requires a clock at which nothing has expired. */
  void checkState(FixtureNode node) throws Exception {
    JsonNode instance = node.getInstance(getKey("instance"));
    assertThat(instance.path("processDefinitionKey").asLong()).isEqualTo(getKey("definition"));
    assertThat(instance.path("activeElements").findValuesAsText("elementId"))
        .containsAll(WAITING_ELEMENT_IDS);
    assertThat(createInstance(node)).as("the idempotent repeat").isEqualTo(getKey("instance"));
    assertThatThrownBy(() -> publishMessage(node, "buffered", "first"))
        .isInstanceOfSatisfying(
            ClientStatusException.class,
            failure -> assertThat(failure.getStatusCode()).isEqualTo(Status.Code.ALREADY_EXISTS));
    assertThat(pollJobs(node, "leased", Duration.ofMillis(300))).as("the leased job").isEmpty();
  }

  /** Ends every wait but the timer and the lease. */
  void completeWaits(FixtureNode node) {
    long instanceKey = getKey("instance");
    Incident incident =
        node.client
            .newIncidentSearchRequest()
            .filter(filter -> filter.processInstanceKey(instanceKey))
            .execute()
            .singleItem();
    assertThat(incident.getErrorMessage()).contains("No stock");
    node.client.newUpdateRetriesCommand(getKey("failed-job")).retries(1).execute();
    node.client.newResolveIncidentCommand(incident.getIncidentKey()).execute();
    assertThat(completeJob(node, "failed").getKey()).isEqualTo(getKey("failed-job"));
    ClusterTest.assertJson(completeJob(node, "waiting").getVariables(), VARIABLES);
    long taskKey =
        node.client
            .newUserTaskSearchRequest()
            .filter(filter -> filter.processInstanceKey(instanceKey))
            .execute()
            .singleItem()
            .getUserTaskKey();
    node.client.newCompleteUserTaskCommand(taskKey).execute();
    node.client.newBroadcastSignalCommand().signalName(qualifyName("signal")).execute();
    publishMessage(node, "first", "first");
    publishMessage(node, "second", "second");
  }

  /** From 0.3.0, a lease stores its duration, and a stop of all voters does not shorten it. */
  void endRemainingLease(FixtureNode node) {
    assertThat(pollJobs(node, "leased", Duration.ofMillis(300))).as("the leased job").isEmpty();
    node.client.newUpdateTimeoutCommand(getKey("leased-job")).timeout(1).execute();
  }

  /** Requires {@link #completeWaits}, and a clock that has advanced by {@link #EXPIRY_DELAY}. */
  void finishInstance(FixtureNode node) throws Exception {
    assertThat(completeJob(node, "leased").getKey()).isEqualTo(getKey("leased-job"));
    assertThat(completeJob(node, "last").getVariablesAsMap())
        .containsAllEntriesOf(Map.of("first", true, "second", true, "buffered", true))
        .containsKey("order");
    TestCluster.waitUntil("the instance has ended", () -> node.hasEnded(getKey("instance")));

    long newInstanceKey = createInstance(node);
    assertThat(newInstanceKey).as("after the key's retention").isNotEqualTo(getKey("instance"));
    assertThat(activateJob(node, "waiting"))
        .returns(newInstanceKey, ActivatedJob::getProcessInstanceKey)
        .returns(getKey("definition"), ActivatedJob::getProcessDefinitionKey);
  }

  /** The two correlation keys are in different slots, so one subscription crosses slots. */
  private BpmnModelInstance createModel() {
    var model =
        Bpmn.createExecutableProcess(processId)
            .startEvent()
            .parallelGateway("fork")
            .intermediateCatchEvent("first")
            .message(setMessage("first", "firstKey"))
            .parallelGateway("join")
            .intermediateCatchEvent("buffered")
            .message(setMessage("buffered", "firstKey"))
            .serviceTask("last", task -> task.zeebeJobType(qualifyName("last")))
            .endEvent();
    for (String id : List.of("leased", "waiting", "failed")) {
      model
          .moveToNode("fork")
          .serviceTask(id, task -> task.zeebeJobType(qualifyName(id)))
          .connectTo("join");
    }
    model
        .moveToNode("fork")
        .intermediateCatchEvent("second")
        .message(setMessage("second", "secondKey"))
        .connectTo("join");
    model
        .moveToNode("fork")
        .intermediateCatchEvent("timer")
        .timerWithDuration("P1D")
        .connectTo("join");
    model.moveToNode("fork").userTask("approval").zeebeUserTask().connectTo("join");
    model
        .moveToNode("fork")
        .intermediateCatchEvent("signal")
        .signal(qualifyName("signal"))
        .connectTo("join");
    return model.done();
  }

  private Consumer<MessageBuilder> setMessage(String name, String keyExpression) {
    return message -> message.name(qualifyName(name)).zeebeCorrelationKeyExpression(keyExpression);
  }

  private long createInstance(FixtureNode node) throws Exception {
    return node.createInstance(
        "{\"processDefinitionId\":\"%s\",\"variables\":%s}".formatted(processId, VARIABLES),
        qualifyName("creation"));
  }

  private void publishMessage(FixtureNode node, String name, String correlationKey) {
    node.client
        .newPublishMessageCommand()
        .messageName(qualifyName(name))
        .correlationKey(correlationKey)
        .messageId(name)
        .timeToLive(MESSAGE_TIME_TO_LIVE)
        .variable(name, true)
        .execute();
  }

  private List<ActivatedJob> pollJobs(FixtureNode node, String type, Duration requestTimeout) {
    return node.client
        .newActivateJobsCommand()
        .jobType(qualifyName(type))
        .maxJobsToActivate(2)
        .timeout(LEASE_TIMEOUT)
        .requestTimeout(requestTimeout)
        .execute()
        .getJobs();
  }

  private ActivatedJob activateJob(FixtureNode node, String type) {
    List<ActivatedJob> jobs = pollJobs(node, type, TestCluster.TIMEOUT);
    assertThat(jobs).as("jobs of type %s", qualifyName(type)).hasSize(1);
    return jobs.getFirst();
  }

  private ActivatedJob completeJob(FixtureNode node, String type) {
    ActivatedJob job = activateJob(node, type);
    node.client.newCompleteCommand(job).execute();
    return job;
  }

  private String qualifyName(String name) {
    return processId + "-" + name;
  }

  private void storeKey(String name, long key) {
    keys.setProperty("key." + qualifyName(name), Long.toString(key));
  }

  private long getKey(String name) {
    return Long.parseLong(keys.getProperty("key." + qualifyName(name)));
  }
}
