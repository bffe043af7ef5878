package io.tierflow.integration.operator;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ClientStatusException;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.tierflow.integration.support.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Metrics, readiness and the disk guard, on three node processes with one partition. */
@Tag("process")
class MonitoringTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 3, 1);
    try (CamundaClient client = cluster.openClient(0)) {
      client.newDeployResourceCommand().addResourceFromClasspath("parcel.bpmn").execute();
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void metricsFollowRequestsCommitsAndTheBacklog() throws Exception {
    int leaderId = getLeaderId();
    double initialCount =
        readMetric(leaderId, "tierflow_request_seconds_count{command=\"create_instance\"}");
    double initialBacklog = readMetric(leaderId, "tierflow_job_backlog{partition=\"1\"}");
    try (CamundaClient client = cluster.openClient(leaderId)) {
      for (int index = 0; index < 5; index++) {
        createInstance(client);
      }
    }

    waitUntil(
        "the backlog has grown by 5",
        () -> readMetric(leaderId, "tierflow_job_backlog{partition=\"1\"}") == initialBacklog + 5);
    assertThat(readMetric(leaderId, "tierflow_request_seconds_count{command=\"create_instance\"}"))
        .isEqualTo(initialCount + 5);
    assertThat(List.of("commit_seconds_count", "fsync_seconds_sum", "elections_total"))
        .allSatisfy(name -> assertThat(readMetric(leaderId, "tierflow_" + name)).isPositive());
    assertThat(fetchPage(leaderId, "/metrics").body()).contains("jvm_memory_used_bytes");
  }

  @Test
  void sampledRequestsShowTheirStages() throws Exception {
    int gatewayId = (getLeaderId() + 1) % 3;
    try (CamundaClient client = cluster.openClient(gatewayId)) {
      for (int index = 0; index < 192; index++) {
        client.newPublishMessageCommand().messageName("unused").correlationKey("key").execute();
      }
    }

    List<String> lines = fetchPage(gatewayId, "/metrics").body().lines().toList();
    assertThat(lines).anyMatch(line -> line.startsWith("tierflow_request_samples_total{bucket="));
    assertThat(List.of("network", "execution", "commit"))
        .allSatisfy(stage ->
            assertThat(lines)
                .filteredOn(line -> line.contains("stage=\"" + stage + "\"}"))
                .anyMatch(line -> Double.parseDouble(line.split(" ")[1]) > 0));
  }

  @Test
  void invalidStartTimerShowsInAMetric() throws Exception {
    // The check at deployment evaluates the expression for the year 1970.
    BpmnModelInstance model =
        Bpmn.createExecutableProcess("timed")
            .startEvent()
            .timerWithCycleExpression("if now().year = 1970 then \"R1/PT1S\" else null")
            .done();
    try (CamundaClient client = cluster.openClient(0)) {
      client.newDeployResourceCommand().addProcessModel(model, "timed.bpmn").execute();

      waitUntil(
          "the leader reports the failure",
          () -> readMetric(getLeaderId(), "tierflow_engine_work_failing{partition=\"1\"}") == 1);

      assertThat(fetchPage(getLeaderId(), "/metrics").body())
          .contains("tierflow_engine_outbox_wait_seconds{partition=\"1\"}");
      BpmnModelInstance repaired = Bpmn.createExecutableProcess("timed").startEvent().done();
      client.newDeployResourceCommand().addProcessModel(repaired, "timed.bpmn").execute();
    }
  }

  @Test
  void restartedNodeIsLiveButNotReadyUntilItIsAdmitted() throws Exception {
    cluster.faults.killNodes(List.of(1, 2));
    cluster.faults.startNode(1);
    waitUntil("node 1 is live", () -> isAnswering(1, "/health/live"));
    assertThat(fetchPage(1, "/health/ready").statusCode()).isEqualTo(503);

    cluster.faults.startNode(2);

    waitUntil("node 1 is ready", () -> isAnswering(1, "/health/ready"));
  }

  @Test
  void nearlyFullFollowerStopsNewWorkButNotCompletions() throws Exception {
    int leaderId = getLeaderId();
    int followerId = (leaderId + 1) % 3;
    Path configFile = cluster.cluster.getNode(followerId).getConfigFile();
    String config = Files.readString(configFile);
    try (CamundaClient client = cluster.openClient(leaderId)) {
      createInstance(client);
      Files.writeString(
          configFile, config.replaceAll("min-free-disk: .*", "min-free-disk: 999999999GiB"));
      restartNode(followerId, leaderId, 1);

      assertThatThrownBy(() -> createInstance(client))
          .isInstanceOf(ClientStatusException.class)
          .hasMessageContaining("nearly full");
      ActivatedJob job =
          client
              .newActivateJobsCommand()
              .jobType("label")
              .maxJobsToActivate(1)
              .execute()
              .getJobs()
              .getFirst();
      client.newCompleteCommand(job).execute();

      Files.writeString(configFile, config);
      restartNode(followerId, leaderId, 0);
      assertThat(createInstance(client)).isPositive();
    }
  }

  private static void restartNode(int nodeId, int observerId, int expectedDiskFlag)
      throws Exception {
    cluster.faults.killNodes(List.of(nodeId));
    cluster.faults.startNode(nodeId);
    String labels = "{node=\"" + nodeId + "\"}";
    waitUntil(
        "the leader has received the follower's disk status",
        () ->
            readMetric(observerId, "tierflow_member_disk_nearly_full" + labels) == expectedDiskFlag
                && readMetric(observerId, "tierflow_member_up" + labels) == 1);
  }

  /** Waits for the preferred leader, so that no transfer follows. */
  private static int getLeaderId() throws Exception {
    ObjectMapper mapper = new ObjectMapper();
    int leaderId =
        mapper.readTree(fetchPage(0, "/status").body()).at("/partitions/0/preferredLeader").asInt();
    waitUntil(
        "node " + leaderId + " leads partition 1",
        () ->
            isAnswering(leaderId, "/health/ready")
                && readMetric(leaderId, "tierflow_engine_term{partition=\"1\"}") > 0);
    cluster.cluster.start();
    return leaderId;
  }

  private static long createInstance(CamundaClient client) {
    return client
        .newCreateInstanceCommand()
        .bpmnProcessId("parcel")
        .latestVersion()
        .variable("parcelId", "parcel")
        .execute()
        .getProcessInstanceKey();
  }

  /** Returns 0 for a series that does not exist yet. */
  private static double readMetric(int nodeId, String series) throws Exception {
    return fetchPage(nodeId, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .sum();
  }

  private static boolean isAnswering(int nodeId, String path) throws InterruptedException {
    try {
      return fetchPage(nodeId, path).statusCode() == 200;
    } catch (IOException notListening) {
      return false;
    }
  }

  private static HttpResponse<String> fetchPage(int nodeId, String path)
      throws IOException, InterruptedException {
    URI uri = URI.create("http://127.0.0.1:" + (cluster.getGrpcPort(nodeId) + 1) + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
