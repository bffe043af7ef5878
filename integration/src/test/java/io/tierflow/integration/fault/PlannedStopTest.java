package io.tierflow.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ClientException;
import io.camunda.client.api.worker.JobHandler;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.cli.LocalNode;
import io.tierflow.integration.support.TestCluster;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SIGTERM strands no job of Camunda's Java worker, which knows only the stopping node. */
@Tag("process")
class PlannedStopTest {
  private static final int JOB_COUNT = 60;

  private final Queue<Long> startedJobKeys = new ConcurrentLinkedQueue<>();
  private final Queue<Long> completedJobKeys = new ConcurrentLinkedQueue<>();
  private final CountDownLatch release = new CountDownLatch(1);

  private final JobHandler handler =
      (jobs, job) -> {
        startedJobKeys.add(job.getKey());
        release.await();
        jobs.newCompleteCommand(job).execute();
        completedJobKeys.add(job.getKey());
      };

  @Test
  void stoppingNodeDeliversNoJobAndAcceptsResults(@TempDir Path directory) throws Exception {
    // A stop that waited for the whole grace period would exceed the timeout of awaitExit.
    Map<String, String> settings = Map.of("warm-up", "0s", "shutdown-grace", "10m");
    try (TestCluster cluster = new TestCluster(directory, 3, settings);
        CamundaClient stopping = openStockClient(cluster, 0);
        CamundaClient surviving = openStockClient(cluster, 1)) {
      createJobs(surviving);
      stopping.newWorker().jobType("work").handler(handler).streamEnabled(true).open();
      TestCluster.waitUntil("the first job starts", () -> !startedJobKeys.isEmpty());
      LocalNode node = cluster.cluster.getNode(0);

      LocalNode.sendSignal("TERM", List.of(node));
      TestCluster.waitUntil("the node is not ready", () -> getReadinessStatus(cluster) == 503);
      // Longer than the handover of leaderships takes.
      Thread.sleep(3_000);
      assertThat(node.isRunning()).isTrue();
      release.countDown();
      node.awaitExit();

      assertThat(completedJobKeys).isNotEmpty().hasSizeLessThanOrEqualTo(32);
      surviving.newWorker().jobType("work").handler(handler).open();
      // The job timeout is 5 minutes, so a stranded job would not arrive.
      TestCluster.waitUntil("all jobs are completed", () -> completedJobKeys.size() == JOB_COUNT);
      assertThat(startedJobKeys).hasSize(JOB_COUNT).doesNotHaveDuplicates();
      // Otherwise closing the client would wait for its open poll.
      cluster.faults.killNodes(List.of(1));
    }
  }

  @Test
  void leasesOutlastFailedNodeLeaseAfterAStopWithoutQuorum(@TempDir Path directory)
      throws Exception {
    Map<String, String> settings = Map.of("warm-up", "0s", "failed-node-lease", "20s");
    try (TestCluster cluster = new TestCluster(directory, 3, settings);
        CamundaClient client = cluster.openClient(0)) {
      createJobs(client);
      TestCluster.waitUntil("a job starts", () -> tryPollJobs(client) && !startedJobKeys.isEmpty());

      for (int nodeId : List.of(2, 1, 0)) {
        cluster.faults.terminateNode(nodeId);
      }
      cluster.cluster.start();
      TestCluster.waitUntil("the partitions serve", () -> tryPollJobs(client));
      Thread.sleep(25_000);

      TestCluster.waitUntil("a poll succeeds", () -> tryPollJobs(client));
      assertThat(startedJobKeys).doesNotHaveDuplicates();
    }
  }

  private boolean tryPollJobs(CamundaClient client) {
    try {
      client
          .newActivateJobsCommand()
          .jobType("work")
          .maxJobsToActivate(JOB_COUNT)
          .timeout(Duration.ofHours(1))
          .requestTimeout(Duration.ofSeconds(1))
          .execute()
          .getJobs()
          .forEach(job -> startedJobKeys.add(job.getKey()));
      return true;
    } catch (ClientException e) {
      return false;
    }
  }

  private static void createJobs(CamundaClient client) {
    var model =
        Bpmn.createExecutableProcess("process")
            .startEvent()
            .serviceTask("work", task -> task.zeebeJobType("work"))
            .done();
    client.newDeployResourceCommand().addProcessModel(model, "process.bpmn").execute();
    for (int index = 0; index < JOB_COUNT; index++) {
      client.newCreateInstanceCommand().bpmnProcessId("process").latestVersion().execute();
    }
  }

  private static CamundaClient openStockClient(TestCluster cluster, int nodeId) {
    return CamundaClient.newClientBuilder()
        .grpcAddress(URI.create("http://127.0.0.1:" + cluster.getGrpcPort(nodeId)))
        .restAddress(getRestAddress(cluster, nodeId))
        .build();
  }

  private static URI getRestAddress(TestCluster cluster, int nodeId) {
    return URI.create("http://127.0.0.1:" + (cluster.getGrpcPort(nodeId) + 1));
  }

  private static int getReadinessStatus(TestCluster cluster) throws Exception {
    URI address = getRestAddress(cluster, 0).resolve("/health/ready");
    return ((HttpURLConnection) address.toURL().openConnection()).getResponseCode();
  }
}
