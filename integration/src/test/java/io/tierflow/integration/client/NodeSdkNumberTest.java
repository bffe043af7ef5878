package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.camunda.client.CamundaClient;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Node.js SDK refuses a response with a number that a double cannot reproduce. */
@Tag("process")
class NodeSdkNumberTest {
  private static final Path HOME = Path.of(System.getProperty("tierflow.home"));
  private static final Path NODE_MODULES = HOME.resolve("examples/shipment/node_modules");

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    assumeTrue(Files.isDirectory(NODE_MODULES), "Run 'npm ci' in " + NODE_MODULES.getParent());
    cluster = new TestCluster(directory.resolve("cluster"), 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void pollReturnsJobsWithARoundedProduct() throws Exception {
    assertThat(pollJobs("rounded", "decimal(price * 1.19, 2)")).contains("received 2 jobs");
  }

  @Test
  @ExpectedFailure(message = "Cannot safely convert to number")
  void pollReturnsJobsWithAnExactProduct() throws Exception {
    assertThat(pollJobs("exact", "price * 1.19")).contains("received 2 jobs");
  }

  /** Returns the SDK's output for two jobs, of which only one has a price with many digits. */
  private static String pollJobs(String jobType, String expression) throws Exception {
    var model =
        Bpmn.createExecutableProcess(jobType)
            .startEvent()
            .serviceTask(
                "work",
                task -> task.zeebeJobType(jobType).zeebeInputExpression(expression, "gross"))
            .done();
    try (CamundaClient client = cluster.openClient(0)) {
      client.newDeployResourceCommand().addProcessModel(model, "process.bpmn").execute();
      for (double price : List.of(10.0, 10.0 / 3)) {
        client
            .newCreateInstanceCommand()
            .bpmnProcessId(jobType)
            .latestVersion()
            .variable("price", price)
            .execute();
      }
    }
    Map<String, String> environment =
        Map.of(
            "NODE_PATH",
            NODE_MODULES.toString(),
            "ZEEBE_REST_ADDRESS",
            "http://127.0.0.1:" + (cluster.getGrpcPort(0) + 1));
    String script = HOME.resolve("integration/src/test/resources/sdk-rest-poll.js").toString();
    try (ChildProcess poll =
        ChildProcess.start(directory, environment, List.of("node", script, jobType))) {
      return poll.awaitSuccess();
    }
  }
}
