package io.tierflow.cli;

import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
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
      @Option(names = "--nodes", paramLabel = "N", defaultValue = "3", description = "Default: 3.")
          int nodeCount,
      @Option(
              names = "--partitions",
              paramLabel = "N",
              defaultValue = "4",
              description = "Default: 4.")
          int partitionCount,
      @Option(
              names = "--replicas",
              paramLabel = "N",
              description = "Default: 3, or all of fewer nodes.")
          @Nullable Integer replicaCount,
      @Option(
              names = "--base-port",
              paramLabel = "PORT",
              defaultValue = "26500",
              description = "Node i listens on this port + 10*i and the next two. Default: 26500.")
          int basePort,
      @Option(
              names = "--set",
              paramLabel = "SETTING=VALUE",
              description = "A setting of 'node start' for all nodes.")
          @Nullable Map<String, String> extraSettings)
      throws IOException, InterruptedException {
    LocalCluster cluster;
    if (LocalCluster.isClusterDirectory(directory)) {
      cluster = LocalCluster.open(directory);
    } else {
      int replicationFactor = replicaCount == null ? Math.min(3, nodeCount) : replicaCount;
      checkRange("--nodes", nodeCount, 1, 1000);
      checkRange("--partitions", partitionCount, 1, NodeConfig.MAX_PARTITION_COUNT);
      checkRange("--replicas", replicationFactor, 1, nodeCount);
      checkRange(
          "The replicas per node (--partitions x --replicas / --nodes)",
          Math.ceilDiv(partitionCount * replicationFactor, nodeCount),
          1,
          NodeConfig.MAX_REPLICAS_PER_NODE);
      checkRange("--base-port", basePort, 1, 65_535 - 10 * nodeCount);
      Map<String, String> settings =
          new TreeMap<>(extraSettings == null ? Map.of() : extraSettings);
      settings.put(Setting.PARTITIONS.getKey(), Integer.toString(partitionCount));
      settings.put(Setting.REPLICAS.getKey(), Integer.toString(replicationFactor));
      cluster = LocalCluster.create(directory, nodeCount, basePort, settings);
    }
    cluster.start();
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

  static void checkRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new CommandException(
          "%s must be from %d to %d, but is %d".formatted(option, min, max, value));
    }
  }
}
