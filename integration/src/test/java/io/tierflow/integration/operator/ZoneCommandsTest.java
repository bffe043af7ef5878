package io.tierflow.integration.operator;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readiness, {@code can-stop} and the warnings of zones, on node processes. */
@Tag("process")
class ZoneCommandsTest {
  @TempDir Path directory;

  @Test
  void commandsGuardTheQuorumAndTheSpreadOverZones() throws Exception {
    Map<String, String> settings = Map.of("partitions", "1", "warm-up", "0s");
    try (TestCluster cluster = new TestCluster(directory, 4, settings, List.of("a", "b", "c"))) {
      NodeEndpoints node = NodeEndpoints.forNode(cluster, 1);
      assertThat(
              TestCluster.runCommand("local", "start", "--dir=" + directory, "--zones=a,b")
                  .errorOutput())
          .contains("the zone 'c', not 'a'");
      waitUntil(
          "zone a can stop", () -> runNodeCommand(cluster, "can-stop", "--id=0,3").exitCode() == 0);
      assertThat(runNodeCommand(cluster, "can-stop", "--id=1,2").exitCode()).isEqualTo(1);
      assertThat(runNodeCommand(cluster, "can-stop", "--id=9").errorOutput())
          .contains("not a member");
      assertThat(runNodeCommand(cluster, "remove", "--id=2").errorOutput())
          .contains("--allow-zone-majority");

      assertThat(
              runNodeCommand(cluster, "remove", "--id=2", "--allow-zone-majority", "--wait")
                  .exitCode())
          .isZero();

      waitUntil(
          "the metric counts both groups",
          () -> node.fetchPage("/metrics").body().contains("tierflow_zone_dependent_groups 2"));
      assertThat(
              TestCluster.runCommand("status", "--address=127.0.0.1:" + cluster.getGrpcPort(1))
                  .output())
          .contains("Warning: The loss of zone 'a' would stop groups [0, 1]");
      waitUntil("node 1 can stop", () -> node.fetchStatusCode("/health/can-stop") == 200);
      cluster.faults.killNodes(List.of(3));
      assertThat(node.fetchStatusCode("/health/can-stop")).isEqualTo(503);
      cluster.faults.startNode(3);
      assertThat(runNodeCommand(cluster, "can-stop", "--id=1", "--wait").exitCode()).isZero();
    }
  }

  /** Of four nodes, each of two partitions has two. */
  @Test
  void restartedNodeIsReadyWhileOneOfItsGroupsHasNoLeader() throws Exception {
    Map<String, String> settings = Map.of("partitions", "2", "replicas", "2", "warm-up", "0s");
    try (TestCluster cluster = new TestCluster(directory, 4, settings)) {
      JsonNode replicas =
          NodeEndpoints.forNode(cluster, 0).fetchJson("/status").at("/partitions/0/replicas");
      int restartedId = replicas.get(0).asInt();
      cluster.faults.killNodes(List.of(restartedId, replicas.get(1).asInt()));

      cluster.faults.startNode(restartedId);

      NodeEndpoints restarted = NodeEndpoints.forNode(cluster, restartedId);
      restarted.waitUntilReady();
      assertThat(restarted.fetchStatusCode("/health/can-stop")).isEqualTo(503);
    }
  }

  private static CommandResult runNodeCommand(TestCluster cluster, String... arguments) {
    return TestCluster.runCommand(
        Stream.of(
                Stream.of("node"),
                Stream.of(arguments),
                Stream.of("--address=" + cluster.getAddressList()))
            .flatMap(stream -> stream)
            .toArray(String[]::new));
  }
}
