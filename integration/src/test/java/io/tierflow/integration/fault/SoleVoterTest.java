package io.tierflow.integration.fault;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.tierflow.cli.LocalNode;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class SoleVoterTest {
  @TempDir Path directory;

  /** After a quarantine, the excluded voter would continue without the survivor's writes. */
  @Test
  void damagedSurvivorOfContinueWithoutRefusesToStart() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1);
        CamundaClient client = cluster.openClient(0)) {
      NodeEndpoints survivor = NodeEndpoints.forNode(cluster, 0);
      waitUntilReady(cluster);
      cluster.faults.killNodes(List.of(2));
      waitUntil("node 2 is demoted", () -> hasVoters(survivor, "[0,1]"));
      cluster.faults.killNodes(List.of(1));
      String address = "--address=" + cluster.cluster.getAddresses().getFirst();
      waitUntil(
          "node 0 is the only voter",
          () -> {
            TestCluster.runCommand(
                "node", "continue-without", "--id=1", "--accept-data-loss", address);
            return hasVoters(survivor, "[0]");
          });
      client.newPublishMessageCommand().messageName("a").correlationKey("a").execute();
      LocalNode node = cluster.cluster.getNode(0);
      Path disk = node.getDataDirectory().resolve("disk");
      waitUntil("the log is marked", () -> Files.exists(disk.resolve("log/synced-position")));
      cluster.faults.killNodes(List.of(0));
      Files.move(disk.resolve("metadata"), directory.resolve("removed"));

      Process restarted = cluster.cluster.startNode(node);

      waitUntil("node 0 exits", () -> !restarted.isAlive());
      assertThat(node.getLogFile()).content().contains("This node holds the only replica");
      assertThat(node.getDataDirectory().resolve("quarantine")).doesNotExist();
    }
  }

  /** Without a control quorum, the metadata keeps the node's former gRPC address. */
  @Test
  void recoveryCommandsReachANodeAtItsUnrecordedAddress() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1)) {
      NodeEndpoints survivor = NodeEndpoints.forNode(cluster, 1);
      waitUntilReady(cluster);
      cluster.faults.killNodes(List.of(0));
      waitUntil("node 0 is demoted", () -> hasVoters(survivor, "[1,2]"));
      cluster.faults.killNodes(List.of(2));
      LocalNode moved = cluster.cluster.getNode(0);
      int formerPort = cluster.getGrpcPort(0);
      Files.writeString(
          moved.getConfigFile(),
          Files.readString(moved.getConfigFile())
              .replaceFirst("grpc-port: .*", "grpc-port: " + (formerPort + 5)));
      cluster.cluster.startNode(moved);
      waitUntil(
          "node 0 answers",
          () -> survivor.fetchPage("/status").body().contains("node 0 awaits admission"));
      String address = "--address=" + cluster.cluster.getAddresses().get(1);

      assertThat(
              TestCluster.runCommand("node", "confirm-disk", "--id=0", "--risk-data-loss", address)
                  .errorOutput())
          .isEmpty();
      assertThat(
              TestCluster.runCommand("node", "continue-without", "--id=2", address).errorOutput())
          .isEmpty();

      waitUntil("node 0 votes again", () -> hasVoters(survivor, "[0,1]"));
    }
  }

  private static void waitUntilReady(TestCluster cluster) throws Exception {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      NodeEndpoints.forNode(cluster, nodeId).waitUntilReady();
    }
  }

  private static boolean hasVoters(NodeEndpoints node, String expectedVoters) throws Exception {
    return node.fetchJson("/status").findValues("voters").stream()
        .map(Object::toString)
        .toList()
        .equals(List.of(expectedVoters, expectedVoters));
  }
}
