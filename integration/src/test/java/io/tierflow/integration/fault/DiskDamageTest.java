package io.tierflow.integration.fault;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.tierflow.cli.ClientOptions;
import io.tierflow.cli.LocalNode;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.TestCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Corrupt files under running node processes. */
@Tag("process")
class DiskDamageTest {
  private static final int INSTANCE_COUNT = 20;
  private static final Map<String, String> SETTINGS =
      Map.of("partitions", "1", "state-memory", "16MiB", "verify-rate", "1GiB", "warm-up", "0s");

  @TempDir Path directory;

  @Test
  void runningNodesRepairATableAndALogSegment() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, SETTINGS)) {
      createInstances(cluster);
      int leaderId = waitForPreferredLeader(cluster);
      int followerId = (leaderId + 1) % 3;
      List<ProcessHandle> processes = listProcesses(cluster);

      corruptFile(findLargestTable(cluster, leaderId));
      corruptFile(getDisk(cluster, followerId).resolve("log/0000000001.log"));
      for (int nodeId : List.of(leaderId, followerId)) {
        waitUntil(
            "node " + nodeId + " has found and repaired the damage",
            () ->
                readMetric(cluster, nodeId, "disk_damages_found_total") == 1
                    && readMetric(cluster, nodeId, "disk_damages") == 0);
      }
      assertThat(listProcesses(cluster)).isEqualTo(processes);
      assertThat(Files.readString(cluster.cluster.getNode(leaderId).getLogFile()))
          .contains("the local store is damaged", "Group 1 on node " + leaderId + " installed")
          .doesNotContain("Group 0 on node " + leaderId + " installed");

      // The two repaired nodes are now the only ones, and one recovers from its repaired log.
      cluster.faults.killNodes(List.of(followerId));
      cluster.faults.startNode(followerId);
      NodeEndpoints.forNode(cluster, followerId).waitUntilReady();
      cluster.faults.killNodes(List.of((leaderId + 2) % 3));
      assertThat(getDisk(cluster, followerId).resolveSibling("quarantine")).doesNotExist();
      try (CamundaClient client = cluster.openClient(leaderId)) {
        DiskWorkload.completeJobs(client, INSTANCE_COUNT);
      }
    }
  }

  @Test
  void singleNodeReportsDamageAndThenRefusesToStartUntilItIsRepaired() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, SETTINGS)) {
      createInstances(cluster);
      Path table = findLargestTable(cluster, 0);
      corruptFile(table);
      waitUntil(
          "the status names the file",
          () ->
              TestCluster.runCommand("status", "--address", cluster.getAddressList())
                  .output()
                  .contains(table.getFileName().toString()));
      cluster.faults.terminateNode(0);
      assertStartIsRefused(cluster, "DAMAGED-1-1");
      corruptFile(table);
      Files.delete(table.resolveSibling("DAMAGED-1-1"));

      Path segment = getDisk(cluster, 0).resolve("log/0000000001.log");
      corruptFile(segment);
      assertStartIsRefused(cluster, "0000000001.log");
      corruptFile(segment);

      cluster.cluster.start();
      try (CamundaClient client = cluster.openClient(0)) {
        DiskWorkload.completeJobs(client, INSTANCE_COUNT);
      }
    }
  }

  private static int waitForPreferredLeader(TestCluster cluster) throws Exception {
    String json =
        TestCluster.runCommand("status", "--json", "--address", cluster.getAddressList()).output();
    int nodeId = ClientOptions.parseJson(json).at("/partitions/0/preferredLeader").asInt();
    waitUntil(
        "node " + nodeId + " leads",
        () ->
            Objects.equals(
                cluster.faults.readStatus().partitions().getFirst().recordedLeader(), nodeId));
    return nodeId;
  }

  private static void assertStartIsRefused(TestCluster cluster, String expectedFile)
      throws IOException, InterruptedException {
    LocalNode node = cluster.cluster.getNode(0);
    assertThat(cluster.cluster.startNode(node).waitFor()).isEqualTo(1);
    assertThat(Files.readAllLines(node.getLogFile()).getLast())
        .contains(expectedFile, "the only replica of groups [0, 1]", "Restore");
  }

  private static void createInstances(TestCluster cluster) {
    try (CamundaClient client = cluster.openClient(0)) {
      DiskWorkload.deployProcess(client);
      IntStream.range(0, INSTANCE_COUNT).forEach(id -> DiskWorkload.createInstance(client, id));
    }
  }

  private static Path getDisk(TestCluster cluster, int nodeId) {
    return cluster.cluster.getNode(nodeId).getDataDirectory().resolve("disk");
  }

  /** The first flush runs in the background. */
  private static Path findLargestTable(TestCluster cluster, int nodeId) throws Exception {
    waitUntil("a table exists", () -> tryFindLargestTable(cluster, nodeId).isPresent());
    return tryFindLargestTable(cluster, nodeId).orElseThrow();
  }

  private static Optional<Path> tryFindLargestTable(TestCluster cluster, int nodeId)
      throws IOException {
    try (Stream<Path> files = Files.list(getDisk(cluster, nodeId).resolve("state"))) {
      return files
          .filter(file -> file.toString().endsWith(".sst"))
          .max(Comparator.comparingLong(file -> file.toFile().length()));
    }
  }

  /** Flips one bit in place, so a second call repairs the file. */
  private static void corruptFile(Path path) throws IOException {
    long offset = 4096 + 5;
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }

  private static List<ProcessHandle> listProcesses(TestCluster cluster) {
    return cluster.cluster.getNodes().stream()
        .map(node -> node.findProcess().orElseThrow())
        .toList();
  }

  private static double readMetric(TestCluster cluster, int nodeId, String name) throws Exception {
    return NodeEndpoints.forNode(cluster, nodeId)
        .fetchPage("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith("tierflow_" + name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .findFirst()
        .orElseThrow();
  }
}
