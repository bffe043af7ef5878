package io.tierflow.cli;

import io.tierflow.loadtest.chaos.ClusterStatus;
import io.tierflow.loadtest.chaos.ClusterUnderTest;
import io.tierflow.loadtest.client.Credentials;
import io.tierflow.loadtest.history.Verdict;
import io.tierflow.loadtest.load.LoadRun;
import io.tierflow.loadtest.load.LoadSettings;
import io.tierflow.loadtest.load.RunOptions;
import io.tierflow.loadtest.report.Reports;
import io.tierflow.loadtest.workload.Workload;
import io.tierflow.node.config.Setting;
import io.tierflow.protocol.event.Level;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Starts three nodes, runs shipments, kills a leader, adds partitions and checks every answer.")
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
final class DemoCommand implements Callable<Integer> {
  private static final double SCALE = 0.02;
  private static final Duration STEP_DURATION = Duration.ofSeconds(4);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

  @Spec CommandSpec command;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of 30 ports. Default: 26600.")
  int basePort = 26_600;

  @Option(
      names = "--hold",
      paramLabel = "SECONDS",
      description = "Keep the load running this long after the resize, to explore the console.")
  int holdSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("tierflow-demo-");
    LocalCluster cluster =
        LocalCluster.create(
            directory,
            3,
            basePort,
            Map.of(Setting.PARTITIONS.getKey(), "4", Setting.STATE_MEMORY.getKey(), "128MiB"));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(cluster, directory)));
    printLine("Starting 3 nodes with 4 partitions");
    cluster.start();
    cluster.setHistoryLevel(Level.ELEMENTS);
    ClusterUnderTest faults = new LocalClusterUnderTest(cluster);
    int consoleNodeId = (faults.readStatus().partitions().getFirst().recordedLeader() + 1) % 3;
    printLine(
        "Watch it in the console: http://%s/"
            .formatted(
                cluster
                    .getNode(consoleNodeId)
                    .readConfig()
                    .getAdvertisedAddress(Setting.HTTP_PORT)));
    LoadSettings settings =
        new LoadSettings(
            cluster.getAddresses(),
            Workload.SHIPMENT,
            SCALE,
            0,
            0,
            0,
            1,
            "",
            0,
            Duration.ofSeconds(5),
            Duration.ofSeconds(90),
            Credentials.PLAINTEXT,
            RunOptions.DEFAULT);
    try (LoadRun run = new LoadRun(settings, _ -> {})) {
      run.prepareCluster();
      printLine("Running shipments at %.0f messages/s".formatted(SCALE * 30_000));
      run.setScale(SCALE);
      run.holdLoad("load", STEP_DURATION.multipliedBy(2));
      killLeader(run, faults, consoleNodeId);
      cluster.start();
      addPartitions(run, faults);
      if (holdSeconds > 0) {
        printLine("Running shipments for another %d s".formatted(holdSeconds));
        run.holdLoad("hold", Duration.ofSeconds(holdSeconds));
      }
      printLine("Ending all shipments and checking the history");
      run.pauseAndSettle();
      Verdict verdict = run.drainAndVerify();
      printLine(Reports.formatVerdict(verdict));
      return verdict.getViolationCount() == 0 ? 0 : 1;
    }
  }

  private void killLeader(LoadRun run, ClusterUnderTest faults, int consoleNodeId)
      throws IOException, InterruptedException {
    List<ClusterStatus.Partition> partitions = faults.readStatus().partitions();
    ClusterStatus.Partition partition =
        partitions.stream()
            .filter(each -> each.recordedLeader() != consoleNodeId)
            .findFirst()
            .orElse(partitions.getFirst());
    int leaderId = partition.recordedLeader();
    printLine(
        "Killing node %d, the leader of partition %d, with SIGKILL"
            .formatted(leaderId, partition.id()));
    long faultNanos = System.nanoTime();
    faults.killNodes(List.of(leaderId));
    run.holdLoad("failover", STEP_DURATION);
    printLine(
        "  Node %d took over. The slowest request waited %s ms. Restarting node %d"
            .formatted(
                faults
                    .readStatus()
                    .partitions()
                    .get(partitions.indexOf(partition))
                    .recordedLeader(),
                Reports.formatValue(
                    run.getTimeline().sumInterval(faultNanos, System.nanoTime()).getMaxWaitMs()),
                leaderId));
  }

  private void addPartitions(LoadRun run, ClusterUnderTest faults)
      throws IOException, InterruptedException {
    printLine("Growing from 4 to 8 partitions under load");
    long startNanos = System.nanoTime();
    faults.resizePartitions(8);
    ClusterStatus status;
    do {
      if (System.nanoTime() - startNanos > RECOVERY_TIMEOUT.toNanos()) {
        throw new CommandException(
            "The resize did not finish within " + RECOVERY_TIMEOUT.toSeconds() + " s");
      }
      run.holdLoad("resize", Duration.ofSeconds(1));
      status = faults.readStatus();
    } while (status.operationCount() > 0 || status.partitions().size() < 8);
    printLine(
        "  Running shipments moved to the new partitions in %d s"
            .formatted(Duration.ofNanos(System.nanoTime() - startNanos).toSeconds()));
  }

  private void deleteCluster(LocalCluster cluster, Path directory) {
    try {
      new LocalClusterUnderTest(cluster)
          .killNodes(cluster.getNodes().stream().map(LocalNode::id).toList());
      Directories.deleteTree(directory);
    } catch (IOException | InterruptedException failure) {
      command.commandLine().getErr().println("Cannot delete " + directory + ": " + failure);
    }
  }

  private void printLine(String line) {
    command.commandLine().getOut().println(line);
  }
}
