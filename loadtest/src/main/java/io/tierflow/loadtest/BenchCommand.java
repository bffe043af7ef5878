package io.tierflow.loadtest;

import io.tierflow.loadtest.cases.CaseRunner;
import io.tierflow.loadtest.load.SlotDirectory;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench} command. */
@Command(
    name = "bench",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = "Runs an open-loop load and checks every answer. Exits with 1 on a violation.")
public final class BenchCommand implements Callable<Integer> {
  private final @Nullable SlotDirectory slotDirectory;

  @Spec
  @SuppressWarnings("NullAway.Init")
  CommandSpec command;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue = "${env:TIERFLOW_ADDRESS:-127.0.0.1:26500}",
      description =
          "The gateways over which clients spread. Default: TIERFLOW_ADDRESS, or 127.0.0.1:26500.")
  List<String> addresses = List.of();

  @Option(
      names = "--scale",
      paramLabel = "X",
      split = ",",
      description = "Load; 1 (default) is 30,000 messages/s. Several values run one after another.")
  List<Double> scales = List.of(1.0);

  @Option(
      names = "--find-max",
      description = "After the given scales, search for the highest sustained one.")
  boolean findsMax;

  @Option(
      names = "--reconnect-interval",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Reset all workers' connections when the clock is a multiple of this time.")
  Duration reconnectInterval = Duration.ZERO;

  @Mixin LoadOptions options = new LoadOptions();

  @Mixin CaseOptions caseOptions = new CaseOptions();

  @Option(
      names = "--node-pids",
      paramLabel = "PID",
      split = ",",
      description = "Node processes on this machine whose CPU time per message is reported.")
  List<Long> nodePids = List.of();

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A local cluster's directory, from which the node process ids are read.")
  @Nullable Path clusterDirectory;

  /** Without {@code slotDirectory}, the report has no partition shares. */
  public BenchCommand(@Nullable SlotDirectory slotDirectory) {
    this.slotDirectory = slotDirectory;
  }

  @Override
  public Integer call() throws InterruptedException {
    return options.runAndPrint(
        command,
        progress -> {
          if (!caseOptions.names.isEmpty()) {
            return new CaseRunner(
                    options.createSettings(addresses, Collections.max(scales), null),
                    options.warmUp,
                    caseOptions.createSettings())
                .runCases(progress);
          }
          List<ProcessHandle> nodes = findNodeProcesses();
          return new Bench(
                  options.createSettings(addresses, Collections.max(scales), slotDirectory),
                  scales,
                  options.warmUp,
                  options.duration,
                  findsMax,
                  options.listsSeconds,
                  reconnectInterval,
                  () -> sumCpuTimes(nodes),
                  step -> progress.accept(options.formatStep(step)))
              .runBenchmark(progress);
        });
  }

  private List<ProcessHandle> findNodeProcesses() throws IOException {
    List<ProcessHandle> nodes = new ArrayList<>();
    for (long pid : nodePids) {
      nodes.add(
          ProcessHandle.of(pid)
              .orElseThrow(() -> new IOException("--node-pids: process " + pid + " does not run")));
    }
    if (clusterDirectory != null) {
      if (!Files.isDirectory(clusterDirectory)) {
        throw new IOException("--dir " + clusterDirectory + " is not a directory");
      }
      try (DirectoryStream<Path> directories =
          Files.newDirectoryStream(clusterDirectory, "node-*")) {
        for (Path directory : directories) {
          Path pidFile = directory.resolve("pid");
          if (Files.exists(pidFile)) {
            ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
                .ifPresent(nodes::add);
          }
        }
      }
    }
    return nodes;
  }

  /** Returns nothing once a node has exited, because its share is then unknown. */
  private static Optional<Duration> sumCpuTimes(List<ProcessHandle> nodes) {
    return nodes.stream()
        .map(node -> node.info().totalCpuDuration())
        .reduce((sum, time) -> sum.flatMap(total -> time.map(total::plus)))
        .flatMap(sum -> sum);
  }
}
