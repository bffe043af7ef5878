package io.tierflow.integration.client;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.ActivateJobsResponse;
import io.tierflow.cli.Main;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.TestCluster;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node process with few descriptors, and more idle connections than that on each port. */
@Tag("process")
class ConnectionLimitTest {
  private static final int DESCRIPTOR_LIMIT = 1024;

  @Test
  void idleConnectionsNeitherStopTheNodeNorLockOutClients(@TempDir Path directory)
      throws Exception {
    int grpcPort = TestCluster.findFreeBasePort();
    NodeEndpoints endpoints = new NodeEndpoints(grpcPort + 1);
    List<Socket> sockets = new ArrayList<>();
    try (ChildProcess node = startNode(directory, grpcPort);
        CamundaClient worker = openClient(grpcPort)) {
      endpoints.waitUntilReady();
      Future<ActivateJobsResponse> poll =
          worker.newActivateJobsCommand().jobType("label").maxJobsToActivate(1).send();
      waitUntil(
          "the poll is open",
          () -> endpoints.fetchPage("/metrics").body().contains("tierflow_workers 1"));

      for (int port = grpcPort; port < grpcPort + 3; port++) {
        for (int count = 0; count < DESCRIPTOR_LIMIT + 100; count++) {
          sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
        }
      }

      assertThat(endpoints.fetchPage("/metrics").body())
          .contains("tierflow_client_connections_limit 512");
      try (CamundaClient client = openClient(grpcPort)) {
        client.newDeployResourceCommand().addResourceFromClasspath("parcel.bpmn").execute();
        client
            .newCreateInstanceCommand()
            .bpmnProcessId("parcel")
            .latestVersion()
            .variable("parcelId", "a")
            .execute();
      }
      assertThat(poll.get().getJobs()).hasSize(1);
      assertThat(node.readOutput())
          .contains("The limit of 512 client connections")
          .doesNotContain("Too many open files");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static ChildProcess startNode(Path directory, int grpcPort) throws Exception {
    return ChildProcess.start(
        directory,
        Map.of(),
        List.of(
            "prlimit",
            "--nofile=" + DESCRIPTOR_LIMIT,
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + Path.of(System.getProperty("tierflow.home"), "config", "node-jvm.options"),
            "-XX:ActiveProcessorCount=2",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "node",
            "start",
            "--data-dir=" + directory.resolve("data"),
            "--grpc-port=" + grpcPort,
            "--http-port=" + (grpcPort + 1),
            "--cluster-port=" + (grpcPort + 2),
            "--auto-init",
            "--state-memory=128MiB",
            "--min-free-disk=1MiB",
            "--warm-up=0s"));
  }

  private static CamundaClient openClient(int grpcPort) {
    return CamundaClient.newClientBuilder()
        .grpcAddress(URI.create("http://127.0.0.1:" + grpcPort))
        .preferRestOverGrpc(false)
        .defaultRequestTimeout(TestCluster.TIMEOUT)
        .build();
  }
}
