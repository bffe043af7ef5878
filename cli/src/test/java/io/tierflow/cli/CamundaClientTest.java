package io.tierflow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.CamundaFuture;
import io.camunda.client.api.command.ClientStatusException;
import io.camunda.client.api.response.ProcessInstanceResult;
import io.camunda.client.api.worker.JobWorker;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The unmodified Java client against three node processes. */
class CamundaClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static TestCluster cluster;
  private static CamundaClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 3, 4);
    client = openClient(0);
    client.newDeployResourceCommand().addResourceFromClasspath("parcel.bpmn").execute();
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void runsInstancesWithPollingAndStreamingWorkersOnOtherNodes() {
    try (CamundaClient second = openClient(1);
        CamundaClient third = openClient(2);
        JobWorker _ = openLabelWorker(second);
        JobWorker _ = openInvoiceWorker(third)) {
      List<CamundaFuture<ProcessInstanceResult>> results = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        results.add(startParcel("parcel-" + i));
        publishMessage("scanned", "parcel-" + i, Map.of("weight", i));
        publishMessage("cleared", "customs-parcel-" + i, Map.of("duty", 100));
      }

      for (int i = 0; i < 20; i++) {
        assertThat(results.get(i).join().getVariablesAsMap()).containsEntry("amount", 100 + i);
      }
    }
  }

  @Test
  void reportsTheTopology() {
    var topology = client.newTopologyRequest().execute();

    assertThat(topology.getPartitionsCount()).isEqualTo(4);
    assertThat(topology.getBrokers())
        .hasSize(3)
        .allMatch(broker -> broker.getPartitions().size() == 4);
  }

  @Test
  void rejectsADuplicateMessageId() {
    publishMessage("unused", "key", Map.of());

    assertStatus(Status.Code.ALREADY_EXISTS, () -> publishMessage("unused", "key", Map.of()));
  }

  @Test
  void rejectsUnknownKeysAndDefinitions() {
    assertStatus(
        Status.Code.NOT_FOUND, () -> client.newCompleteCommand(123_456_789_012_345_678L).execute());
    assertStatus(Status.Code.NOT_FOUND, () -> client.newCancelInstanceCommand(-1).execute());
    assertStatus(Status.Code.NOT_FOUND, () -> client.newResolveIncidentCommand(7).execute());
    assertStatus(
        Status.Code.NOT_FOUND,
        () -> client.newCreateInstanceCommand().bpmnProcessId("absent").latestVersion().execute());
  }

  @Test
  void rejectsInvalidModelsAndVariables() throws IOException {
    String model;
    try (InputStream input = getClass().getResourceAsStream("/parcel.bpmn")) {
      model = new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }

    for (String invalid :
        List.of(
            "<definitions",
            model.replace("=parcelId", "=1 +"),
            model.replace("<endEvent", "<complexGateway"))) {
      assertStatus(
          Status.Code.INVALID_ARGUMENT,
          () ->
              client
                  .newDeployResourceCommand()
                  .addResourceStringUtf8(invalid, "invalid.bpmn")
                  .execute());
    }
    assertStatus(
        Status.Code.INVALID_ARGUMENT,
        () ->
            client
                .newCreateInstanceCommand()
                .bpmnProcessId("parcel")
                .latestVersion()
                .variables("[1]")
                .execute());
    assertStatus(
        Status.Code.INVALID_ARGUMENT,
        () -> publishMessage("unused", "large", Map.of("text", "x".repeat((4 << 20) + 1))));
  }

  private static CamundaClient openClient(int nodeId) {
    return CamundaClient.newClientBuilder()
        .grpcAddress(URI.create("http://127.0.0.1:" + cluster.getGrpcPort(nodeId)))
        .preferRestOverGrpc(false)
        .defaultRequestTimeout(TIMEOUT)
        .build();
  }

  private static JobWorker openLabelWorker(CamundaClient worker) {
    return worker
        .newWorker()
        .jobType("label")
        .handler((jobs, job) ->
            jobs.newCompleteCommand(job)
                .variable("customsReference", "customs-" + job.getVariable("parcelId"))
                .execute())
        .requestTimeout(Duration.ofSeconds(1))
        .open();
  }

  private static JobWorker openInvoiceWorker(CamundaClient worker) {
    return worker
        .newWorker()
        .jobType("invoice")
        .handler((jobs, job) ->
            jobs.newCompleteCommand(job)
                .variable("amount", (int) job.getVariable("weight") + (int) job.getVariable("duty"))
                .execute())
        .requestTimeout(Duration.ofSeconds(1))
        .streamEnabled(true)
        .open();
  }

  private static CamundaFuture<ProcessInstanceResult> startParcel(String parcelId) {
    return client
        .newCreateInstanceCommand()
        .bpmnProcessId("parcel")
        .latestVersion()
        .variable("parcelId", parcelId)
        .withResult()
        .requestTimeout(TIMEOUT)
        .send();
  }

  private static void publishMessage(String name, String key, Map<String, Object> variables) {
    client
        .newPublishMessageCommand()
        .messageName(name)
        .correlationKey(key)
        .messageId("first")
        .variables(variables)
        .execute();
  }

  private static void assertStatus(Status.Code expected, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            ClientStatusException.class,
            failure -> assertThat(failure.getStatusCode()).isEqualTo(expected));
  }
}
