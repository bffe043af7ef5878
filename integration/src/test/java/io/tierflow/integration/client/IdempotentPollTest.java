package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.camunda.client.CamundaClient;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All polls with one idempotency key get one result, through any node. */
@Tag("process")
class IdempotentPollTest {
  private static final int JOB_COUNT = 12;

  @TempDir Path directory;

  @Test
  void concurrentAndLaterRepeatsGetTheFirstResultAndKeepNoOtherLease() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 3);
        CamundaClient client = cluster.openClient(0);
        HttpClient http = HttpClient.newHttpClient();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(pollJobs(http, cluster, 0, "empty")).isEmpty();
      createJobs(client);
      assertThat(pollJobs(http, cluster, 1, "empty")).isEmpty();

      List<String> jobKeys = new ArrayList<>();
      AtomicInteger pollCount = new AtomicInteger();
      TestCluster.waitUntil(
          "all jobs are activated",
          () -> {
            String key = "poll-" + pollCount.incrementAndGet();
            Future<JsonNode> concurrent = executor.submit(() -> pollJobs(http, cluster, 0, key));
            JsonNode jobs = pollJobs(http, cluster, 1, key);
            assertThat(concurrent.get()).isEqualTo(jobs);
            assertThat(pollJobs(http, cluster, 2, key)).isEqualTo(jobs);
            jobKeys.addAll(jobs.findValuesAsText("jobKey"));
            return jobKeys.size() >= JOB_COUNT;
          });

      assertThat(jobKeys).hasSize(JOB_COUNT).doesNotHaveDuplicates();
    }
  }

  private static void createJobs(CamundaClient client) {
    client
        .newDeployResourceCommand()
        .addProcessModel(
            Bpmn.createExecutableProcess("process")
                .startEvent()
                .serviceTask("task", task -> task.zeebeJobType("work"))
                .done(),
            "process.bpmn")
        .execute();
    for (int index = 0; index < JOB_COUNT; index++) {
      client.newCreateInstanceCommand().bpmnProcessId("process").latestVersion().execute();
    }
  }

  /** Repeats the poll while it fails, as it can on a slow machine. */
  private static JsonNode pollJobs(HttpClient http, TestCluster cluster, int nodeId, String key)
      throws Exception {
    int port = cluster.getGrpcPort(nodeId) + 1;
    String body =
        """
        {"type": "work", "maxJobsToActivate": 2, "timeout": 3600000, "requestTimeout": -1}\
        """;
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v2/jobs/activation"))
            .header("Content-Type", "application/json")
            .header("idempotency-key", key)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    List<HttpResponse<String>> responses = new ArrayList<>();
    TestCluster.waitUntil(
        "the poll " + key + " succeeds",
        () -> {
          responses.add(http.send(request, HttpResponse.BodyHandlers.ofString()));
          return responses.getLast().statusCode() == 200;
        });
    return new ObjectMapper().readTree(responses.getLast().body()).get("jobs");
  }
}
