package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import io.tierflow.protocol.Release;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class LocalRestartTest {
  @TempDir Path directory;

  @Test
  void restartsTheNodesOfOneZoneTogether() throws Exception {
    Map<String, String> settings = Map.of("partitions", "1", "warm-up", "0s");
    try (TestCluster cluster = new TestCluster(directory, 4, settings, List.of("a", "b", "c"))) {
      String address = "--address=" + cluster.getAddressList();
      assertThat(
              TestCluster.runCommand("node", "can-stop", "--id=0,3", "--wait", address).exitCode())
          .isZero();
      List<ProcessHandle> processes = listProcesses(cluster);

      CommandResult result = TestCluster.runCommand("local", "restart", "--dir=" + directory);

      assertThat(result.errorOutput().lines())
          .containsExactly(
              "Restarting nodes [0, 3]", "Restarting nodes [1]", "Restarting nodes [2]");
      assertThat(result.exitCode()).isZero();
      assertThat(listProcesses(cluster)).doesNotContainAnyElementsOf(processes);
      assertThat(TestCluster.runCommand("upgrade", "status", address).output())
          .containsPattern("3 +UP +" + Pattern.quote(Release.getVersion()) + " .* a")
          .contains("nothing to finalize");
    }
  }

  @Test
  void refusesAClusterThatARestartWouldInterrupt() throws Exception {
    try (TestCluster cluster =
        new TestCluster(directory, 1, Map.of("partitions", "1", "warm-up", "0s"))) {
      List<ProcessHandle> processes = listProcesses(cluster);

      CommandResult result = TestCluster.runCommand("local", "restart", "--dir=" + directory);

      assertThat(result.errorOutput()).contains("at least 3 replicas, and this cluster has 1");
      assertThat(listProcesses(cluster)).isEqualTo(processes);
    }
  }

  private static List<ProcessHandle> listProcesses(TestCluster cluster) {
    return cluster.cluster.getNodes().stream()
        .map(node -> node.findProcess().orElseThrow())
        .toList();
  }
}
