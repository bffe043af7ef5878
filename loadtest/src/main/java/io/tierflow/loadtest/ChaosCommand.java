package io.tierflow.loadtest;

import io.tierflow.loadtest.chaos.ChaosRunner;
import io.tierflow.loadtest.chaos.ChaosSettings;
import io.tierflow.loadtest.chaos.ClusterUnderTest;
import io.tierflow.loadtest.chaos.Scenarios;
import io.tierflow.loadtest.load.SlotDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code chaos} command. */
@Command(
    name = "chaos",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = "Injects faults into a local cluster under load, and checks every answer.")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
public final class ChaosCommand implements Callable<Integer> {
  /** Gives access to the running local cluster in a directory. */
  public interface ClusterOpener {
    ClusterUnderTest openCluster(Path directory) throws IOException;
  }

  private final ClusterOpener opener;
  private final @Nullable SlotDirectory slotDirectory;

  @Spec CommandSpec command;

  @Option(
      names = "--dir",
      paramLabel = "D",
      required = true,
      description = "The directory of a running local cluster.")
  Path clusterDirectory;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      required = true,
      split = ",",
      completionCandidates = Scenarios.class,
      description = "One or more, which run in order, of: ${COMPLETION-CANDIDATES}.")
  List<String> scenarios;

  @Option(
      names = "--faults",
      paramLabel = "N",
      description =
          "How often each scenario injects its fault. Default: 5, or what the scenario needs.")
  int faultCount;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Load; 1 is 30,000 messages/s. Default: 0.2.")
  double scale = 0.2;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Target of the resize scenarios. Default: four times the current count.")
  int partitionCount;

  @Option(
      names = "--downtime",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description =
          "How long a failed node stays away. Default: 3s; pause-all, slow-leader 10s; lose-zone, lose-cpu 20s; long-absence 3m.")
  @Nullable Duration downtime;

  @Option(
      names = "--fault-interval",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long the cluster is healthy between faults. Default: 5s.")
  Duration interval = Duration.ofSeconds(5);

  @Option(
      names = "--recovery-timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long a recovery or a resize may take. Default: 15m.")
  Duration recoveryTimeout = Duration.ofMinutes(15);

  @Mixin LoadOptions options = new LoadOptions();

  /** Without {@code slotDirectory}, the report has no partition shares. */
  public ChaosCommand(ClusterOpener opener, @Nullable SlotDirectory slotDirectory) {
    this.slotDirectory = slotDirectory;
    this.opener = opener;
  }

  @Override
  public Integer call() throws InterruptedException {
    return options.runAndPrint(
        command,
        progress -> {
          ChaosSettings settings =
              new ChaosSettings(
                  scenarios,
                  faultCount,
                  partitionCount,
                  options.warmUp,
                  downtime,
                  interval,
                  recoveryTimeout,
                  options.duration,
                  options.listsSeconds);
          ClusterUnderTest cluster = opener.openCluster(clusterDirectory);
          return new ChaosRunner(
                  cluster,
                  options.createSettings(cluster.getAddresses(), scale, slotDirectory),
                  settings)
              .runScenario(progress);
        });
  }
}
