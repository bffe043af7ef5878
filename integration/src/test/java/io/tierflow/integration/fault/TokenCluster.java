package io.tierflow.integration.fault;

import static io.tierflow.integration.support.TestCluster.waitUntil;

import io.camunda.client.CamundaClient;
import io.tierflow.cli.Directories;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A local cluster with a token directory of its own, and restores like those of a volume. */
final class TokenCluster implements AutoCloseable {
  static final String TOKEN_ADMISSION = "a quorum knows its freshness token";

  private static final Path STAMP_FILE = Path.of("disk/log/process-id");

  final Path tokenDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "tierflow-test");
  final TestCluster nodes;
  private final Path directory;

  TokenCluster(Path directory, int nodeCount) throws Exception {
    this.directory = directory;
    nodes =
        new TestCluster(
            directory.resolve("cluster"),
            nodeCount,
            Map.of("partitions", "1", "warm-up", "0s", "token-dir", tokenDirectory.toString()));
    try (CamundaClient client = nodes.openClient(0)) {
      DiskWorkload.deployProcess(client);
    }
    waitForHealth();
  }

  void waitForHealth() throws Exception {
    waitUntil(
        "the status has no problem",
        () -> {
          CommandResult status = runCommand("status");
          return status.exitCode() == 0 && !status.output().contains("Problem:");
        });
  }

  void waitForProblem(int nodeId, String text) throws Exception {
    NodeEndpoints endpoints = NodeEndpoints.forNode(nodes, nodeId);
    waitUntil(
        "the status contains " + text,
        () ->
            endpoints.fetchStatusCode("/status") == 200
                && endpoints.fetchPage("/status").body().contains(text));
  }

  CommandResult runCommand(String... arguments) {
    return TestCluster.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--address=" + nodes.getAddressList()))
            .toArray(String[]::new));
  }

  void createInstance(int nodeId, int instanceId) {
    try (CamundaClient client = nodes.openClient(nodeId)) {
      DiskWorkload.createInstance(client, instanceId);
    }
  }

  /** Requires that exactly {@code count} instances exist. */
  void completeInstances(int nodeId, int count) throws Exception {
    try (CamundaClient client = nodes.openClient(nodeId)) {
      DiskWorkload.completeJobs(client, count);
    }
  }

  /** Starts the node, and returns the length of its log before that. */
  int startNode(int nodeId) throws IOException {
    int offset = readLog(nodeId, 0).length();
    nodes.faults.startNode(nodeId);
    return offset;
  }

  String readLog(int nodeId, int offset) throws IOException {
    return Files.readString(nodes.cluster.getNode(nodeId).getLogFile()).substring(offset);
  }

  void killNodes(Integer... nodeIds) throws Exception {
    nodes.faults.killNodes(List.of(nodeIds));
  }

  void deleteTokens() throws IOException {
    Directories.deleteTree(tokenDirectory);
  }

  Path createSnapshot(int nodeId) throws IOException {
    Path snapshot = directory.resolve("snapshot-" + nodeId);
    Directories.copyTree(nodes.cluster.getNode(nodeId).getDataDirectory(), snapshot);
    return snapshot;
  }

  /** Keeps the inode and the creation time by which a node recognizes a file-by-file copy. */
  void restoreSnapshot(int nodeId, Path snapshot) throws IOException {
    Path data = nodes.cluster.getNode(nodeId).getDataDirectory();
    Path stampFile = Files.move(data.resolve(STAMP_FILE), directory.resolve("stamp"));
    Files.write(stampFile, Files.readAllBytes(snapshot.resolve(STAMP_FILE)));
    Directories.copyTree(snapshot, data);
    Files.delete(data.resolve(STAMP_FILE));
    Files.move(stampFile, data.resolve(STAMP_FILE));
  }

  /** Changes one line of the node's settings, or adds it. */
  void setSetting(int nodeId, String key, Object value) throws IOException {
    Path file = nodes.cluster.getNode(nodeId).getConfigFile();
    String others = Files.readString(file).replaceAll("(?m)^" + key + ":.*\\n", "");
    Files.writeString(file, others + key + ": " + value + "\n");
  }

  @Override
  public void close() throws IOException {
    nodes.close();
    deleteTokens();
  }
}
