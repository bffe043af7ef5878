package io.tierflow.integration.operator;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.integration.format.FixtureNode;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class ClusterCommandTest {
  @TempDir Path directory;

  /** Under the agent, each start looks like a reboot, and no kernel verifies the shifted clock. */
  @Test
  void nodeWaitsAfterARebootUntilTheTimeIsConfirmed() throws Exception {
    Path dataDirectory = directory.resolve("data");
    Instant startTime = Instant.parse("2024-01-01T00:00:00Z");
    try (FixtureNode node = new FixtureNode(dataDirectory, startTime)) {
      node.waitUntilServing();
      // Unlike the probe, a deployment waits until every partition has stored its time.
      node.client.newDeployResourceCommand().addResourceFromClasspath("parcel.bpmn").execute();
      node.stopGracefully();
    }
    try (FixtureNode node = new FixtureNode(dataDirectory, startTime.plus(Duration.ofDays(1)))) {
      String address =
          "--address=" + node.client.getConfiguration().getGrpcAddress().getAuthority();
      waitUntil(
          "status explains the wait",
          () ->
              TestCluster.runCommand("status", address)
                  .output()
                  .contains("Partitions [1, 2] wait"));

      CommandResult result = TestCluster.runCommand("cluster", "confirm", "--time", address);

      assertThat(result.output()).contains("Node 0 trusts its clock, which shows 2024-01-02T00:0");
      assertThat(result.exitCode()).isZero();
      assertThat(TestCluster.runCommand("status", address).output()).doesNotContain("Partitions [");
    }
  }

  @Test
  void erasedMembersWaitForInitWhichIsSafeToRepeat() throws Exception {
    try (TestCluster cluster =
        new TestCluster(directory, 2, Map.of("partitions", "1", "warm-up", "0s"))) {
      NodeEndpoints second = NodeEndpoints.forNode(cluster, 1);
      cluster.faults.killNodes(List.of(0, 1));
      for (int nodeId : List.of(0, 1)) {
        cluster.faults.wipeDataDirectory(nodeId);
        cluster.faults.startNode(nodeId);
      }
      waitUntil("node 1 listens", () -> second.fetchStatusCode("/status") == 200);
      assertThat(second.fetchPage("/status").body()).contains("tierflow cluster init");
      String address = "--address=127.0.0.1:" + cluster.getGrpcPort(1);

      CommandResult created = TestCluster.runCommand("cluster", "init", address);
      second.waitUntilReady();
      CommandResult repeated = TestCluster.runCommand("cluster", "init", address);

      String clusterId = second.fetchJson("/status").path("clusterId").asText();
      assertThat(created.output())
          .as(created.errorOutput())
          .contains(clusterId + " is initialized");
      assertThat(repeated.output()).contains(clusterId + " exists already");
      assertThat(List.of(created.exitCode(), repeated.exitCode())).containsOnly(0);
    }
  }
}
