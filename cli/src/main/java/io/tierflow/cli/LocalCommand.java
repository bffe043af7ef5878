package io.tierflow.cli;

import static java.util.Objects.requireNonNullElse;

import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.config.Setting;
import io.tierflow.protocol.Release;
import io.tierflow.protocol.event.Level;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "local", description = "Runs a cluster of node processes on this machine.")
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
final class LocalCommand {
  @Spec CommandSpec command;

  @Command(
      name = "start",
      description =
          "Starts the nodes in the background and returns when every partition serves. On an existing directory, starts the nodes that are down.")
  void startCluster(
      @Option(
              names = "--dir",
              paramLabel = "D",
              required = true,
              description = "The cluster's directory.")
          Path directory,
      @Option(names = "--nodes", paramLabel = "N", description = "Default: 3.")
          @Nullable Integer nodeCount,
      @Option(names = "--partitions", paramLabel = "N", description = "Default: 4.")
          @Nullable Integer partitionCount,
      @Option(
              names = "--replicas",
              paramLabel = "N",
              description = "Default: 3, or all of fewer nodes.")
          @Nullable Integer replicaCount,
      @Option(
              names = "--base-port",
              paramLabel = "PORT",
              description = "Node i listens on this port + 10*i and the next two. Default: 26500.")
          @Nullable Integer basePort,
      @Option(
              names = "--zones",
              paramLabel = "ZONE",
              split = ",",
              description = "The zones, which the nodes take in turn. Default: none.")
          @Nullable List<String> zoneOption,
      @Option(
              names = "--history-level",
              paramLabel = "LEVEL",
              defaultValue = "${env:TIERFLOW_HISTORY_LEVEL:-elements}",
              description =
                  "For a new cluster: off, instances, elements or variables. Default: TIERFLOW_HISTORY_LEVEL, or else elements. Measure with instances, which other clusters have.")
          String historyLevelName,
      @Option(
              names = "--set",
              paramLabel = "SETTING=VALUE",
              description = "A setting of 'node start' for all nodes.")
          @Nullable Map<String, String> extraSettings)
      throws IOException, InterruptedException {
    Map<String, String> settings = new TreeMap<>(extraSettings == null ? Map.of() : extraSettings);
    for (Setting setting : LocalCluster.DERIVED_SETTINGS) {
      if (settings.containsKey(setting.getKey())) {
        throw new CommandException(
            "--set cannot change '%s', which follows from --dir, --nodes and --base-port"
                .formatted(setting.getKey()));
      }
    }
    addOption(settings, Setting.PARTITIONS, partitionCount);
    addOption(settings, Setting.REPLICAS, replicaCount);
    List<String> zones = requireNonNullElse(zoneOption, List.of());
    if (!zones.isEmpty() && settings.containsKey(Setting.ZONE.getKey())) {
      throw new CommandException("Give --zones or --set zone, not both");
    }
    Level historyLevel = HistoryCommand.parseLevel(historyLevelName, "off");
    // It exists until the first start has succeeded, which can take several attempts.
    Path creationMarker = directory.resolve("creation-pending");
    LocalCluster cluster;
    if (LocalCluster.isClusterDirectory(directory)) {
      cluster = LocalCluster.open(directory);
      checkUnchanged(cluster.getNodes().getFirst(), nodeCount, basePort, settings);
      checkZonesUnchanged(cluster, zones);
    } else {
      cluster =
          createCluster(
              directory,
              requireNonNullElse(nodeCount, 3),
              requireNonNullElse(basePort, 26500),
              settings,
              zones);
      Files.writeString(creationMarker, "");
    }
    cluster.start();
    if (Files.exists(creationMarker)) {
      cluster.setHistoryLevel(historyLevel);
      Files.delete(creationMarker);
    }
    cluster.awaitWarmUp(() ->
        command
            .commandLine()
            .getErr()
            .println("The nodes are warming up. '--set warm-up=0s' skips this"));
    command
        .commandLine()
        .getOut()
        .println("The cluster serves gRPC at " + String.join(",", cluster.getAddresses()));
  }

  @Command(
      name = "restart",
      description =
          "Restarts the nodes with this command's release while the cluster serves, one zone or one node at a time.")
  void restartCluster(
      @Option(
              names = "--dir",
              paramLabel = "D",
              required = true,
              description = "The cluster's directory.")
          Path directory)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(directory);
    try (AdminClient client = new AdminClient(cluster.getAddresses(), cluster.readCredentials())) {
      new LocalRestart(cluster, client, command.commandLine().getErr()).restartNodes();
    }
    command.commandLine().getOut().println("All nodes run release " + Release.getVersion());
  }

  @Command(name = "stop", description = "Stops the nodes and keeps their data.")
  void stopCluster(
      @Option(
              names = "--dir",
              paramLabel = "D",
              required = true,
              description = "The cluster's directory.")
          Path directory)
      throws IOException, InterruptedException {
    LocalCluster.open(directory).stop();
    command
        .commandLine()
        .getOut()
        .println("The cluster has stopped. Its data remains in " + directory);
  }

  private static void addOption(
      Map<String, String> settings, Setting setting, @Nullable Integer value) {
    if (value != null && settings.put(setting.getKey(), value.toString()) != null) {
      throw new CommandException("Give --%1$s or --set %1$s, not both".formatted(setting.getKey()));
    }
  }

  private static LocalCluster createCluster(
      Path directory, int nodeCount, int basePort, Map<String, String> settings, List<String> zones)
      throws IOException {
    checkRange("--nodes", nodeCount, 1, 1000);
    checkRange("--base-port", basePort, 1, 65_535 - 10 * nodeCount);
    settings.putIfAbsent(Setting.PARTITIONS.getKey(), Setting.PARTITIONS.getDefaultValue());
    settings.putIfAbsent(Setting.REPLICAS.getKey(), Integer.toString(Math.min(3, nodeCount)));
    NodeConfig config = parseSettings(settings);
    int partitionCount = config.getInt(Setting.PARTITIONS, 1, NodeConfig.MAX_PARTITION_COUNT);
    int replicationFactor = config.getInt(Setting.REPLICAS, 1, nodeCount);
    checkRange(
        "The replicas per node (--partitions x --replicas / --nodes)",
        Math.ceilDiv(partitionCount * replicationFactor, nodeCount),
        1,
        NodeConfig.MAX_REPLICAS_PER_NODE);
    return LocalCluster.create(directory, nodeCount, basePort, settings, zones);
  }

  private static NodeConfig parseSettings(Map<String, String> settings) {
    Map<Setting, String> values = new EnumMap<>(Setting.class);
    settings.forEach((key, value) -> values.put(NodeConfig.findSetting(key), value));
    return new NodeConfig(null, Map.of(), values);
  }

  /** The options that created a cluster may be repeated. Any other would have no effect. */
  private static void checkUnchanged(
      LocalNode node,
      @Nullable Integer nodeCount,
      @Nullable Integer basePort,
      Map<String, String> settings) {
    NodeConfig config = node.readConfig();
    checkUnchanged(node, "--nodes", nodeCount, config.getMembers().size());
    checkUnchanged(
        node,
        "--base-port",
        basePort,
        config.getPort(Setting.GRPC_PORT) - LocalCluster.PORTS_PER_NODE * node.id());
    NodeConfig given = parseSettings(settings);
    for (String key : settings.keySet()) {
      Setting setting = NodeConfig.findSetting(key);
      checkUnchanged(node, key, given.getString(setting), config.getString(setting));
    }
  }

  private static void checkZonesUnchanged(LocalCluster cluster, List<String> zones) {
    for (LocalNode node : cluster.getNodes()) {
      NodeConfig config = node.readConfig();
      if (!zones.isEmpty() && config.getMembers().containsKey(node.id())) {
        checkUnchanged(
            node, "the zone", zones.get(node.id() % zones.size()), config.getString(Setting.ZONE));
      }
    }
  }

  private static void checkUnchanged(
      LocalNode node, String name, @Nullable Object given, Object stored) {
    if (given != null && !given.equals(stored)) {
      throw new CommandException(
          "The existing cluster has %s '%s', not '%s'. Use a new directory, or edit %s and the other nodes' files"
              .formatted(name, stored, given, node.getConfigFile()));
    }
  }

  static void checkRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new CommandException(
          "%s must be from %d to %d, but is %d".formatted(option, min, max, value));
    }
  }
}
