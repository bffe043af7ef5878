package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.camunda.client.CamundaClient;
import io.camunda.client.CredentialsProvider;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Node.js SDK reads its CA file asynchronously, and a worker does not wait for that. */
@Tag("process")
class NodeSdkTlsTest {
  private static final Path HOME = Path.of(System.getProperty("tierflow.home"));
  private static final Path NODE_MODULES = HOME.resolve("examples/shipment/node_modules");
  private static final String HOST = "127.0.0.1";

  @TempDir static Path directory;
  private static Path keys;
  private static String token;
  private static String delayedWorkerOutput;
  private static String immediateWorkerOutput;

  @BeforeAll
  static void runWorkers() throws Exception {
    assumeTrue(Files.isDirectory(NODE_MODULES), "Run 'npm ci' in " + NODE_MODULES.getParent());
    keys = directory.resolve("keys");
    assertThat(
            TestCluster.runCommand("certificates", "--dir=" + keys, "--hosts=" + HOST).exitCode())
        .isZero();
    token = Files.readString(keys.resolve("client.token")).strip();
    Map<String, String> settings =
        Map.of("partitions", "1", "security-dir", keys.resolve("nodes").resolve(HOST).toString());
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), 1, settings)) {
      delayedWorkerOutput = runWorker(cluster, "delayed", true);
      immediateWorkerOutput = runWorker(cluster, "immediate", false);
    }
  }

  @Test
  void workerThatFollowsACallGetsItsJob() {
    assertThat(delayedWorkerOutput).contains("\nreceived ");
  }

  @Test
  @ExpectedFailure(message = "unable to verify")
  void workerThatIsCreatedWithItsClientGetsItsJob() {
    assertThat(immediateWorkerOutput).contains("\nreceived ");
  }

  /** Returns the worker's output up to its first job or certificate error. */
  private static String runWorker(TestCluster cluster, String jobType, boolean awaitsTopology)
      throws Exception {
    createJob(cluster, jobType);
    Map<String, String> environment =
        Map.of(
            "NODE_PATH", NODE_MODULES.toString(),
            "ZEEBE_GRPC_ADDRESS", "grpcs://%s:%d".formatted(HOST, cluster.getGrpcPort(0)),
            "CAMUNDA_OAUTH_TOKEN", token,
            "CAMUNDA_CUSTOM_ROOT_CERT_PATH", keys.resolve("ca.crt").toString());
    String script = HOME.resolve("integration/src/test/resources/sdk-tls-worker.js").toString();
    List<String> command = List.of("node", script, jobType, Boolean.toString(awaitsTopology));
    try (ChildProcess worker = ChildProcess.start(directory, environment, command)) {
      TestCluster.waitUntil(
          "the worker has a job or a certificate error",
          () ->
              worker.readOutput().contains("unable to verify")
                  || worker.countLines("received") > 0);
      return worker.readOutput();
    }
  }

  private static void createJob(TestCluster cluster, String jobType) {
    var model =
        Bpmn.createExecutableProcess(jobType)
            .startEvent()
            .serviceTask("work", task -> task.zeebeJobType(jobType))
            .done();
    try (CamundaClient client = openClient(cluster)) {
      client.newDeployResourceCommand().addProcessModel(model, "process.bpmn").execute();
      client.newCreateInstanceCommand().bpmnProcessId(jobType).latestVersion().execute();
    }
  }

  private static CamundaClient openClient(TestCluster cluster) {
    return CamundaClient.newClientBuilder()
        .grpcAddress(URI.create("https://%s:%d".formatted(HOST, cluster.getGrpcPort(0))))
        .preferRestOverGrpc(false)
        .defaultRequestTimeout(TestCluster.TIMEOUT)
        .caCertificatePath(keys.resolve("ca.crt").toString())
        .credentialsProvider(
            new CredentialsProvider() {
              @Override
              public void applyCredentials(CredentialsApplier applier) {
                applier.put("Authorization", "Bearer " + token);
              }

              @Override
              public boolean shouldRetryRequest(StatusCode status) {
                return false;
              }
            })
        .build();
  }
}
