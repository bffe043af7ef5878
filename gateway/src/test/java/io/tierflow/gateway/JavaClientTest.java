package io.tierflow.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.search.enums.UserTaskState;
import io.camunda.client.api.worker.JobWorker;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.gateway.testing.TestModels;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UpdateJob;
import io.tierflow.protocol.schema.UserTaskView;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The unmodified Java client, over REST and over gRPC. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
@Timeout(60)
class JavaClientTest {
  private static final String VARIABLES = "{\"shipmentId\":\"s-1\",\"weight\":12345678901234567}";
  private static final long LARGE_KEY = Keys.createKey(Slots.COUNT - 1, 123);

  @Parameter boolean prefersRest;
  private ServerFixture fixture;
  private CamundaClient client;

  @BeforeEach
  void startServer() throws Exception {
    fixture = new ServerFixture();
    client = fixture.createClient(prefersRest);
  }

  @AfterEach
  void stopServer() {
    client.close();
    fixture.close();
  }

  private Request getLastRequest() {
    return fixture.cluster.appliedRequests.getLast();
  }

  private static InstanceView.Builder createInstanceView() {
    return InstanceView.newBuilder().setInstanceKey(LARGE_KEY).setDefinition(FakeJobs.DEFINITION);
  }

  @Test
  void topologyShowsAVersionThatIsNotYetDurable() throws Exception {
    Metadata stored = fixture.core.getMetadata();
    Metadata committed =
        stored.toBuilder()
            .setIndex(stored.getIndex() + 1)
            .addMembers(stored.getMembers(0).toBuilder().setNodeId(99))
            .build();

    fixture.execute(() -> fixture.core.updateRouting(committed));

    assertThat(client.newTopologyRequest().send().join().getClusterSize())
        .isEqualTo(committed.getMembersCount());
  }

  @Test
  void readsTheTopology() {
    var topology = client.newTopologyRequest().execute();
    assertThat(topology.getPartitionsCount()).isEqualTo(4);
    assertThat(topology.getBrokers()).hasSize(3);
    assertThat(topology.getBrokers().get(1).getPartitions())
        .filteredOn(partition -> partition.isLeader())
        .extracting(partition -> partition.getPartitionId())
        .containsExactly(2);
  }

  @Test
  void deploysAndCreatesAnInstanceInTheSlotOfItsKey() {
    byte[] model = TestModels.createShipment("shipmentId");
    var deployment =
        client.newDeployResourceCommand().addResourceBytes(model, "shipment.bpmn").execute();
    assertThat(deployment.getProcesses().getFirst().getProcessDefinitionKey()).isEqualTo(7);
    assertThat(deployment.getProcesses().getFirst().getResourceName()).isEqualTo("shipment.bpmn");
    assertThat(
            fixture.core.getMetadata().getDeployments(0).getResources(0).getContent().toByteArray())
        .isEqualTo(model);
    fixture.cluster.responder = request -> Response.newBuilder().setInstance(createInstanceView());
    var instance =
        client
            .newCreateInstanceCommand()
            .bpmnProcessId("shipment")
            .latestVersion()
            .variables(VARIABLES)
            .execute();
    assertThat(instance.getProcessInstanceKey()).isEqualTo(LARGE_KEY);
    assertThat(getLastRequest().getSlot()).isEqualTo(Slots.getSlotOfCorrelationKey("s-1"));
    assertThat(getLastRequest().getCreateInstance().getVariables().toStringUtf8())
        .isEqualTo(VARIABLES);
  }

  @Test
  void waitsForAResult() {
    fixture.cluster.responder =
        request ->
            Response.newBuilder()
                .setInstance(
                    createInstanceView()
                        .setCompleted(request.hasAwaitResult())
                        .setVariables(ByteString.copyFromUtf8(VARIABLES)));
    var result =
        client
            .newCreateInstanceCommand()
            .processDefinitionKey(7)
            .withResult()
            .fetchVariables("weight")
            .execute();
    assertThat(result.getVariables()).isEqualTo(VARIABLES);
    assertThat(getLastRequest().getCreateInstance().getFetchVariablesList())
        .containsExactly("weight");
  }

  @Test
  void publishesMessagesAndSignals() {
    fixture.cluster.responder =
        request -> Response.newBuilder().setKey(LARGE_KEY).setInstance(createInstanceView());
    var message =
        client
            .newPublishMessageCommand()
            .messageName("tracking")
            .correlationKey("ü")
            .messageId("m")
            .variables(VARIABLES)
            .execute();
    assertThat(message.getMessageKey()).isEqualTo(LARGE_KEY);
    assertThat(getLastRequest().getPublishMessage())
        .isEqualTo(
            PublishMessage.newBuilder()
                .setName("tracking")
                .setCorrelationKey("ü")
                .setMessageId("m")
                .setTimeToLiveMillis(3_600_000)
                .setVariables(ByteString.copyFromUtf8(VARIABLES))
                .build());
    assertThat(
            client
                .newCorrelateMessageCommand()
                .messageName("tracking")
                .correlationKey("k")
                .execute()
                .getProcessInstanceKey())
        .isEqualTo(LARGE_KEY);
    assertThat(getLastRequest().getPublishMessage().getRequireCorrelation()).isTrue();
    assertThat(client.newBroadcastSignalCommand().signalName("strike").execute().getKey())
        .isEqualTo(LARGE_KEY);
  }

  @Test
  void sendsCommandsToTheSlotOfTheirKey() {
    client
        .newFailCommand(LARGE_KEY)
        .retries(2)
        .retryBackoff(Duration.ofSeconds(1))
        .errorMessage("jam")
        .execute();
    assertThat(getLastRequest().getFailJob())
        .extracting(FailJob::getRetries, FailJob::getRetryBackoffMillis, FailJob::getErrorMessage)
        .containsExactly(2, 1000L, "jam");
    client.newThrowErrorCommand(LARGE_KEY).errorCode("lost").execute();
    assertThat(getLastRequest().getThrowError().getErrorCode()).isEqualTo("lost");
    client.newUpdateRetriesCommand(LARGE_KEY).retries(5).execute();
    assertThat(getLastRequest().getUpdateJob())
        .isEqualTo(UpdateJob.newBuilder().setJobKey(LARGE_KEY).setRetries(5).build());
    client.newUpdateTimeoutCommand(LARGE_KEY).timeout(9).execute();
    assertThat(getLastRequest().getUpdateJob())
        .isEqualTo(UpdateJob.newBuilder().setJobKey(LARGE_KEY).setTimeoutMillis(9).build());
    client.newSetVariablesCommand(LARGE_KEY).variables(VARIABLES).local(true).execute();
    assertThat(getLastRequest().getSetVariables().getLocal()).isTrue();
    client.newResolveIncidentCommand(LARGE_KEY).execute();
    client.newCompleteUserTaskCommand(LARGE_KEY).variables(VARIABLES).execute();
    client.newCancelInstanceCommand(LARGE_KEY).execute();
    assertThat(fixture.cluster.appliedRequests)
        .hasSize(8)
        .allMatch(request -> request.getSlot() == Slots.COUNT - 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWorkerCompletesJobsAcrossALeaderChange(boolean isStreaming) throws Exception {
    Queue<ActivatedJob> handled = new ConcurrentLinkedQueue<>();
    JobWorker worker =
        client
            .newWorker()
            .jobType(FakeJobs.TYPE)
            .handler((jobClient, job) -> {
              handled.add(job);
              jobClient.newCompleteCommand(job).variables(VARIABLES).execute();
            })
            .name("printer")
            .streamEnabled(isStreaming)
            .open();
    for (int index = 0; index < 100; index++) {
      int slot = index * 160;
      fixture.callOnLoop(() -> fixture.cluster.jobs.createJob(slot, VARIABLES));
      if (index == 50) {
        fixture.execute(() -> fixture.core.onLeaderHint(fixture.cluster.electLeader(3)));
      }
      Thread.sleep(2);
    }
    fixture.waitUntil(() -> fixture.cluster.jobs.getJobCount() == 0);
    worker.close();
    assertThat(handled).extracting(ActivatedJob::getKey).hasSize(100).doesNotHaveDuplicates();
    ActivatedJob job = handled.peek();
    assertThat(
            List.of(
                job.getWorker(),
                job.getType(),
                job.getVariables(),
                job.getTenantId(),
                job.getBpmnProcessId()))
        .containsExactly("printer", FakeJobs.TYPE, VARIABLES, "<default>", "shipment");
    assertThat(job.getCustomHeaders()).isEmpty();
  }

  @Test
  void refusesWhatItDoesNotSupport() {
    assertThatThrownBy(() ->
            client
                .newCreateInstanceCommand()
                .processDefinitionKey(7)
                .terminateAfterElement("task")
                .execute())
        .hasMessageContaining("runtimeInstructions is not supported");
    assertThatThrownBy(
            () -> client.newBroadcastSignalCommand().signalName("s").tenantId("other").execute())
        .hasMessageContaining("Multi-tenancy");
    assertThatThrownBy(() ->
            client.newDeployResourceCommand().addResourceStringUtf8("<a", "bad.bpmn").execute())
        .hasMessageContaining("bad.bpmn");
    assertThatThrownBy(() ->
            client
                .newSetVariablesCommand(1)
                .variable("a", "x".repeat(Limits.MAX_PAYLOAD_BYTES))
                .execute())
        .hasMessageContaining("4194304");
    assertThatThrownBy(() -> client.newCompleteCommand(1).execute())
        .hasMessageContaining("NOT_FOUND");
    assertThat(fixture.cluster.appliedRequests).isEmpty();
  }

  @Test
  void queriesInstancesIncidentsAndUserTasks() {
    IncidentView.Builder incident =
        IncidentView.newBuilder()
            .setIncidentKey(LARGE_KEY + 1)
            .setInstanceKey(LARGE_KEY)
            .setDefinition(FakeJobs.DEFINITION)
            .setErrorType("JOB_NO_RETRIES");
    UserTaskView.Builder task =
        UserTaskView.newBuilder()
            .setUserTaskKey(LARGE_KEY + 2)
            .setInstanceKey(LARGE_KEY)
            .setDefinition(FakeJobs.DEFINITION);
    fixture.cluster.responder =
        request ->
            Response.newBuilder()
                .setInstance(createInstanceView().addIncidents(incident))
                .setPage(
                    request.hasListIncidents()
                        ? Page.newBuilder().addIncidents(incident)
                        : Page.newBuilder()
                            .addAllUserTasks(
                                filterTasks(
                                    request.getListUserTasks().getInstanceKey(),
                                    task.build(),
                                    task.clone().setInstanceKey(5).build())));
    assertThat(client.newProcessInstanceGetRequest(LARGE_KEY).execute().getHasIncident()).isTrue();
    assertThat(client.newIncidentSearchRequest().execute().items())
        .extracting(item -> item.getIncidentKey())
        .containsExactly(LARGE_KEY + 1);
    assertThat(
            client
                .newUserTaskSearchRequest()
                .filter(filter -> filter.processInstanceKey(LARGE_KEY).state(UserTaskState.CREATED))
                .page(page -> page.limit(5))
                .execute()
                .items())
        .extracting(item -> List.of(item.getProcessInstanceKey(), item.getUserTaskKey()))
        .containsExactly(List.of(LARGE_KEY, LARGE_KEY + 2));
    assertThat(
            client
                .newIncidentSearchRequest()
                .filter(filter -> filter.processInstanceKey(LARGE_KEY))
                .execute()
                .items())
        .hasSize(1);
    assertThatThrownBy(() ->
            client.newUserTaskSearchRequest().filter(filter -> filter.assignee("me")).execute())
        .hasMessageContaining("filter.assignee is not supported");
  }

  /** Filters as the engine does: an {@code instanceKey} of 0 selects all tasks. */
  private static List<UserTaskView> filterTasks(long instanceKey, UserTaskView... tasks) {
    return Stream.of(tasks)
        .filter(task -> instanceKey == 0 || task.getInstanceKey() == instanceKey)
        .toList();
  }
}
