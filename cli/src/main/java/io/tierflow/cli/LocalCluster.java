package io.tierflow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.loadtest.client.Credentials;
import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.config.Setting;
import io.tierflow.node.security.NodeSecurity;
import io.tierflow.node.security.Role;
import io.tierflow.node.status.StatusDocument;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.NodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster of node processes on this machine, described wholly by the files in one directory. */
public final class LocalCluster {
  static final int PORTS_PER_NODE = 10;

  /** The settings that differ between nodes, or name all of them. */
  static final List<Setting> DERIVED_SETTINGS =
      List.of(
          Setting.ID,
          Setting.DATA_DIR,
          Setting.GRPC_PORT,
          Setting.HTTP_PORT,
          Setting.CLUSTER_PORT,
          Setting.MEMBERS);

  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final Path directory;

  private LocalCluster(Path directory) throws IOException {
    this.directory = directory.toRealPath();
  }

  static boolean isClusterDirectory(Path directory) throws IOException {
    return Files.isDirectory(directory) && !new LocalCluster(directory).getNodes().isEmpty();
  }

  static LocalCluster open(Path directory) throws IOException {
    if (!isClusterDirectory(directory)) {
      throw new CommandException(
          directory + " holds no local cluster. Create one with 'tierflow local start'");
    }
    return new LocalCluster(directory);
  }

  /** {@code settings} apply to every node. */
  public static LocalCluster create(
      Path directory, int nodeCount, int basePort, Map<String, String> settings)
      throws IOException {
    return create(directory, nodeCount, basePort, settings, List.of());
  }

  /** The nodes take {@code zones} in turn, unless that is empty. */
  public static LocalCluster create(
      Path directory, int nodeCount, int basePort, Map<String, String> settings, List<String> zones)
      throws IOException {
    LocalCluster cluster = new LocalCluster(Files.createDirectories(directory));
    Map<String, String> shared = new TreeMap<>(settings);
    shared.put(
        Setting.MEMBERS.getKey(),
        IntStream.range(0, nodeCount)
            .mapToObj(id -> id + "=127.0.0.1:" + (basePort + PORTS_PER_NODE * id + 2))
            .collect(Collectors.joining(",")));
    for (int id = 0; id < nodeCount; id++) {
      if (!zones.isEmpty()) {
        shared.put(Setting.ZONE.getKey(), zones.get(id % zones.size()));
      }
      cluster.writeConfig(id, basePort + PORTS_PER_NODE * id, shared);
    }
    return cluster;
  }

  public List<LocalNode> getNodes() {
    try (Stream<Path> children = Files.list(directory)) {
      return children
          .map(child -> child.getFileName().toString())
          .filter(name -> name.matches("node-\\d{1,6}"))
          .map(name -> getNode(Integer.parseInt(name.substring("node-".length()))))
          .filter(node -> Files.exists(node.getConfigFile()))
          .sorted(Comparator.comparingInt(LocalNode::id))
          .toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public LocalNode getNode(int id) {
    return new LocalNode(id, directory.resolve("node-" + id));
  }

  public List<String> getAddresses() {
    return getNodes().stream().map(LocalNode::getGrpcAddress).toList();
  }

  /** Returns the operator's credentials, from the first node's security directory. */
  public Credentials readCredentials() {
    NodeConfig config = getNodes().getFirst().readConfig();
    if (!config.isSet(Setting.SECURITY_DIR)) {
      return Credentials.PLAINTEXT;
    }
    Path securityDirectory = Path.of(config.getString(Setting.SECURITY_DIR));
    try {
      return Credentials.readFiles(
          securityDirectory.resolve(NodeSecurity.CA_FILE_NAME),
          securityDirectory.resolve(Role.OPERATOR.getTokenFileName()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Creates the directory of a further node, with the settings of the newest one. */
  LocalNode createNode() throws IOException {
    LocalNode template = getNodes().getLast();
    int id = template.id() + 1;
    while (Files.exists(getNode(id).directory())) {
      id++;
    }
    NodeConfig config = template.readConfig();
    Map<String, String> settings = new TreeMap<>();
    for (Setting setting : Setting.values()) {
      if (!config.getString(setting).equals(setting.getDefaultValue())) {
        settings.put(setting.getKey(), config.getString(setting));
      }
    }
    writeConfig(
        id, config.getPort(Setting.GRPC_PORT) + PORTS_PER_NODE * (id - template.id()), settings);
    return getNode(id);
  }

  public Process startNode(LocalNode node) throws IOException {
    return node.startProcess(
        Math.max(2, Runtime.getRuntime().availableProcessors() / getNodes().size()));
  }

  /** Starts the nodes that are down, and returns when every partition serves. */
  public void start() throws IOException, InterruptedException {
    Map<LocalNode, Process> started = new LinkedHashMap<>();
    List<LocalNode> stopped = getNodes().stream().filter(node -> !node.isRunning()).toList();
    for (LocalNode node : stopped) {
      node.awaitFreePort();
    }
    for (LocalNode node : stopped) {
      started.put(node, startNode(node));
    }
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    try (AdminClient client = new AdminClient(getAddresses(), readCredentials())) {
      for (String reason = advanceStart(client); reason != null; reason = advanceStart(client)) {
        checkProcesses(started);
        if (System.nanoTime() > deadlineNanos) {
          throw new CommandException(
              "The cluster did not start within " + START_TIMEOUT.toSeconds() + " s: " + reason);
        }
        Thread.sleep(100);
      }
    }
    checkProcesses(started);
  }

  void setHistoryLevel(Level level) throws IOException {
    try (AdminClient client = new AdminClient(getAddresses(), readCredentials())) {
      client.submitOperation(
          HistoryCommand.createRequest(HistorySettings.newBuilder().setLevel(level).build()));
    }
  }

  /** Runs {@code onWait} once, if some node is still warming up. */
  void awaitWarmUp(Runnable onWait) throws IOException, InterruptedException {
    try (AdminClient client = new AdminClient(getAddresses(), readCredentials())) {
      if (isWarmingUp(client)) {
        onWait.run();
      }
      while (isWarmingUp(client)) {
        Thread.sleep(250);
      }
    }
  }

  private static boolean isWarmingUp(AdminClient client) {
    return client.getClusterView().getNodesList().stream().anyMatch(NodeStatus::getWarmingUp);
  }

  public void stop() throws IOException, InterruptedException {
    List<LocalNode> nodes = getNodes();
    LocalNode.sendSignal("TERM", nodes);
    LocalNode.sendSignal("CONT", nodes);
    for (LocalNode node : nodes) {
      node.awaitShutdown();
    }
  }

  private static void checkProcesses(Map<LocalNode, Process> started) throws IOException {
    for (Map.Entry<LocalNode, Process> entry : started.entrySet()) {
      if (!entry.getValue().isAlive()) {
        started.values().forEach(Process::destroy);
        List<String> lines = Files.readAllLines(entry.getKey().getLogFile());
        throw new CommandException(
            "Node %d exited. %s ends with:%n%s"
                .formatted(
                    entry.getKey().id(),
                    entry.getKey().getLogFile(),
                    String.join("\n", lines.subList(Math.max(0, lines.size() - 3), lines.size()))));
      }
    }
  }

  /** Does what the nodes need from an operator. Returns null if the cluster serves. */
  private @Nullable String advanceStart(AdminClient client) {
    try {
      ClusterView view = client.getClusterView();
      if (view.getMetadata().getClusterId() == 0) {
        return isEveryNodeEmpty(client)
            ? ClusterCommand.requestCreation(client).getObstacle()
            : "a node has not joined the cluster";
      }
      boolean isOnlyNode = getNodes().size() == 1 && view.getMetadata().getMembersCount() == 1;
      if (isOnlyNode && DiskConfirmation.hasWaitingReplica(view)) {
        // A node that was added later would have a directory here.
        DiskConfirmation.confirmWaitingDisks(client, true);
        return "the disk is not confirmed";
      }
      if (ClusterCommand.hasUnverifiedTime(view)) {
        // The nodes share the clock of the user who starts them.
        ClusterCommand.confirmTime(client);
        return "the time is not confirmed";
      }
      return findUnreadyReason(StatusDocument.renderJson(view));
    } catch (CommandException failure) {
      return failure.getMessage();
    }
  }

  /** A node that was added later may hold the cluster. Throws if a node does not answer yet. */
  private boolean isEveryNodeEmpty(AdminClient client) {
    return getAddresses().stream()
        .allMatch(address -> client.queryNode(address).getMetadata().getClusterId() == 0);
  }

  /** Returns null if all nodes answer and every partition has an engine. */
  private static @Nullable String findUnreadyReason(JsonNode status) {
    boolean serving =
        !status.path("partitions").isEmpty()
            && status.path("control").path("term").asLong() > 0
            && status
                .path("nodes")
                .valueStream()
                .noneMatch(
                    node -> Set.of("DOWN", "UNREACHABLE").contains(node.path("state").asText()))
            && status.path("partitions").valueStream().allMatch(LocalCluster::hasRecordedEngine);
    return serving ? null : status.path("problems") + " " + status.path("nodes");
  }

  private static boolean hasRecordedEngine(JsonNode partition) {
    return partition
        .path("engines")
        .valueStream()
        .anyMatch(engine -> engine.path("term").equals(partition.path("recordedTerm")));
  }

  private void writeConfig(int id, int grpcPort, Map<String, String> shared) throws IOException {
    Map<String, String> settings = new TreeMap<>(shared);
    settings.put(Setting.ID.getKey(), Integer.toString(id));
    settings.put(Setting.GRPC_PORT.getKey(), Integer.toString(grpcPort));
    settings.put(Setting.HTTP_PORT.getKey(), Integer.toString(grpcPort + 1));
    settings.put(Setting.CLUSTER_PORT.getKey(), Integer.toString(grpcPort + 2));
    LocalNode node = getNode(id);
    Files.createDirectories(node.directory());
    NodeConfig.writeFile(node.getConfigFile(), settings);
  }
}
