package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.camunda.client.CamundaClient;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Node.js SDK does not reopen a stream. Two of its workers live through a node's restart. */
@Tag("process")
class NodeSdkStreamTest {
  private static final Path HOME = Path.of(System.getProperty("tierflow.home"));
  private static final Path NODE_MODULES = HOME.resolve("examples/shipment/node_modules");

  /** The default backup poll of 32 jobs per 30 s needs far longer than the test's timeouts. */
  private static final int JOB_COUNT = 300;

  @TempDir static Path directory;
  private static long defaultWorkerJobCount;
  private static long pollingWorkerJobCount;

  @BeforeAll
  static void restartNodeUnderWorkers() throws Exception {
    assumeTrue(Files.isDirectory(NODE_MODULES), "Run 'npm ci' in " + NODE_MODULES.getParent());
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), 1, 1);
        ChildProcess defaultWorker = startWorker(cluster, "default", "{}");
        ChildProcess pollingWorker = startWorker(cluster, "polling", "{\"pollInterval\":200}")) {
      TestCluster.waitUntil(
          "the streams are open",
          () -> defaultWorker.countLines("open") + pollingWorker.countLines("open") == 2);
      cluster.faults.terminateNode(0);
      cluster.cluster.start();

      createJobs(cluster);
      TestCluster.waitUntil(
          "the backup polls have got the jobs",
          () -> pollingWorker.countLines("received") >= JOB_COUNT);
      // Longer than the delay before any other stock client reopens its stream.
      Thread.sleep(6_000);

      defaultWorkerJobCount = defaultWorker.countLines("received");
      pollingWorkerJobCount = pollingWorker.countLines("received");
    }
  }

  @Test
  void workerWithAShortPollIntervalGetsEachJobOnce() {
    assertThat(pollingWorkerJobCount).isEqualTo(JOB_COUNT);
  }

  @Test
  @ExpectedFailure(message = "jobs of the worker with default options")
  void workerWithDefaultOptionsGetsEachJobOnce() {
    assertThat(defaultWorkerJobCount)
        .as("jobs of the worker with default options")
        .isEqualTo(JOB_COUNT);
  }

  private static ChildProcess startWorker(TestCluster cluster, String jobType, String options)
      throws IOException {
    String script = HOME.resolve("integration/src/test/resources/sdk-stream-worker.js").toString();
    return ChildProcess.start(
        directory,
        Map.of(
            "NODE_PATH",
            NODE_MODULES.toString(),
            "ZEEBE_GRPC_ADDRESS",
            "grpc://127.0.0.1:" + cluster.getGrpcPort(0)),
        List.of("node", script, jobType, options));
  }

  private static void createJobs(TestCluster cluster) {
    var model =
        Bpmn.createExecutableProcess("process")
            .startEvent()
            .serviceTask("work", task -> task.zeebeJobTypeExpression("jobType"))
            .done();
    try (CamundaClient client = cluster.openClient(0)) {
      client.newDeployResourceCommand().addProcessModel(model, "process.bpmn").execute();
      for (int index = 0; index < 2 * JOB_COUNT; index++) {
        client
            .newCreateInstanceCommand()
            .bpmnProcessId("process")
            .latestVersion()
            .variable("jobType", index % 2 == 0 ? "default" : "polling")
            .execute();
      }
    }
  }
}
