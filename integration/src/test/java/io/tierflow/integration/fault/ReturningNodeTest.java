package io.tierflow.integration.fault;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.CamundaClient;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node process returns after the others' logs have moved past it. */
@Tag("process")
class ReturningNodeTest {
  private static final int INSTANCE_COUNT = 50;
  private static final int LOG_RETENTION_BYTES = 32 << 20;

  /** A lower bound of what one write adds to the log, even if that compresses it. */
  private static final int VARIABLE_BYTES = 500_000;

  private static final int WRITES_PER_CHECK = 4;
  private static final long SNAPSHOT_QUARTER_BYTES = 4_000_000;
  private static final String INSTALLATION_LINE = "Group 1 on node 2 installed a snapshot";

  /**
   * The 16 MB take over 15 s, which the writes need on a busy machine. There a sender can stay at
   * an eighth of the rate, so each quarter of the snapshot has its own timeout, and takes 32 s at
   * most.
   */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "partitions",
          "1",
          "log-retention",
          (LOG_RETENTION_BYTES >> 20) + "MiB",
          "snapshot-rate",
          "1MiB",
          "warm-up",
          "0s");

  @TempDir Path directory;

  @Test
  void isReadyOnlyAfterItsSnapshotAndThenServesWithoutAnotherVoter() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, SETTINGS);
        CamundaClient client = cluster.openClient(0)) {
      DiskWorkload.deployProcess(client);
      cluster.faults.killNodes(List.of(2));
      IntStream.range(0, INSTANCE_COUNT).forEach(id -> DiskWorkload.createInstance(client, id));
      long key = DiskWorkload.createInstance(client, INSTANCE_COUNT);
      IntStream.range(0, 80).forEach(id -> setLargeVariable(client, key, id));

      cluster.faults.startNode(2);
      NodeEndpoints node = NodeEndpoints.forNode(cluster, 2);
      NodeEndpoints observer = NodeEndpoints.forNode(cluster, 0);
      waitUntil("status shows a part of the snapshot", () -> getReceivedBytes(observer) > 0);
      Path logFile = cluster.cluster.getNode(2).getLogFile();
      AtomicLong writtenBytes = new AtomicLong();
      for (int quarter = 1; quarter <= 4; quarter++) {
        long minBytes = quarter < 4 ? quarter * SNAPSHOT_QUARTER_BYTES : Long.MAX_VALUE;
        waitUntil(
            "node 2 is ready, or has quarter %d of the snapshot".formatted(quarter),
            () -> {
              IntStream.range(0, WRITES_PER_CHECK).forEach(id -> setLargeVariable(client, key, id));
              if (!Files.readString(logFile).contains(INSTALLATION_LINE)) {
                writtenBytes.addAndGet(WRITES_PER_CHECK * VARIABLE_BYTES);
              }
              return node.fetchStatusCode("/health/ready") == 200
                  || getReceivedBytes(observer) >= minBytes;
            });
      }

      assertThat(writtenBytes.get())
          .as("bytes written during the transfer of the snapshot")
          .isGreaterThan(LOG_RETENTION_BYTES);
      assertThat(Files.readString(logFile)).containsOnlyOnce(INSTALLATION_LINE);
      cluster.faults.killNodes(List.of(1));
      DiskWorkload.createInstance(client, INSTANCE_COUNT + 1);
      restartAndLoseTheSecondVoter(cluster, client);
      DiskWorkload.completeJobs(client, INSTANCE_COUNT + 3);
    }
  }

  /** Node 1 is down. */
  private static void restartAndLoseTheSecondVoter(TestCluster cluster, CamundaClient client)
      throws Exception {
    NodeEndpoints survivor = NodeEndpoints.forNode(cluster, 0);
    waitUntil(
        "both groups have demoted node 1",
        () ->
            survivor.fetchJson("/status").findValues("voters").toString().equals("[[0,2], [0,2]]"));
    cluster.faults.killNodes(List.of(2));
    cluster.faults.startNode(2);
    NodeEndpoints.forNode(cluster, 2).waitUntilReady();
    DiskWorkload.createInstance(client, INSTANCE_COUNT + 2);

    String address = "127.0.0.1:" + cluster.getGrpcPort(0);
    String[] command = {"node", "continue-without", "--id", "2", "--address", address};
    assertThat(TestCluster.runCommand(command).errorOutput()).contains("Node 2 is running");
    cluster.faults.killNodes(List.of(2));
    waitUntil(
        "status names the command",
        () -> survivor.fetchPage("/status").body().contains("continue-without --id 2"));
    assertThat(TestCluster.runCommand(command).errorOutput()).contains("--accept-data-loss");
    assertThat(
            TestCluster.runCommand(
                    "node",
                    "continue-without",
                    "--id=2",
                    "--accept-data-loss",
                    "--address",
                    address)
                .exitCode())
        .isZero();
    survivor.waitUntilReady();
  }

  private static void setLargeVariable(CamundaClient client, long instanceKey, int id) {
    byte[] incompressibleBytes = new byte[VARIABLE_BYTES];
    new Random(id).nextBytes(incompressibleBytes);
    client
        .newSetVariablesCommand(instanceKey)
        .variable("large", Base64.getEncoder().encodeToString(incompressibleBytes))
        .execute();
  }

  private static long getReceivedBytes(NodeEndpoints observer) throws Exception {
    for (JsonNode replica : observer.fetchJson("/status").path("catchUp")) {
      if (replica.path("group").asInt() == 1 && replica.path("node").asInt() == 2) {
        return replica.path("snapshot").path("receivedBytes").asLong();
      }
    }
    return 0;
  }
}
