package io.tierflow.audit;

import io.tierflow.audit.checker.HistoryChecker;
import io.tierflow.audit.checker.Report;
import io.tierflow.audit.faults.Fault;
import io.tierflow.audit.faults.FaultInjector;
import io.tierflow.audit.faults.LocalCluster;
import io.tierflow.audit.history.HistoryFiles;
import io.tierflow.audit.recorder.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code audit} command. It exits with 1 if a promise is violated. */
@Command(
    name = "audit",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    description =
        "Records what clients send and receive, and checks it against Tierflow's promises.")
public final class Main {
  /** Partition time and the recorder's clock both have a resolution of milliseconds. */
  private static final String DEFAULT_CLOCK_TOLERANCE = "10ms";

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main())
            .registerConverter(Duration.class, Main::parseDuration)
            .execute(arguments));
  }

  private static Duration parseDuration(String text) {
    return text.endsWith("ms")
        ? Duration.ofMillis(Long.parseLong(text.replace("ms", "")))
        : Duration.parse("PT" + text);
  }

  @Command(name = "record", description = "Applies load to a cluster and records the history.")
  int recordHistory(
      @Option(
              names = "--address",
              required = true,
              split = ",",
              paramLabel = "HOST:PORT",
              description =
                  "gRPC addresses, by node id from 0. Each node's HTTP port must be the next one.")
          List<String> addresses,
      @Mixin RecordingOptions options)
      throws IOException, InterruptedException {
    Recorder recorder = options.startRecorder(addresses, List.of());
    Thread.sleep(options.duration);
    recorder.finishRecording(Map.of(), List.of());
    return 0;
  }

  @Command(name = "check", description = "Checks a history, and writes DIR/result.json.")
  int checkHistory(
      @Parameters(paramLabel = "DIR") Path directory,
      @Option(
              names = "--clock-tolerance",
              defaultValue = DEFAULT_CLOCK_TOLERANCE,
              paramLabel = "DURATION",
              description =
                  "How far the median clock of a partition's voters may have jumped. Default: ${DEFAULT-VALUE}.")
          Duration clockTolerance)
      throws IOException {
    Report report = HistoryChecker.checkHistory(new HistoryFiles(directory), clockTolerance);
    HistoryFiles.JSON.writeValue(directory.resolve("result.json").toFile(), report);
    return printReport(report);
  }

  @Command(name = "sum", description = "Adds the results of several checks.")
  int sumResults(@Parameters(paramLabel = "RESULT_FILE", arity = "1..*") List<Path> files)
      throws IOException {
    Report total = Report.createEmpty();
    for (Path file : files) {
      total.addReport(HistoryFiles.JSON.readValue(file.toFile(), Report.class));
    }
    return printReport(total);
  }

  @Command(name = "show", description = "Prints the events of one case.")
  int showCase(
      @Parameters(paramLabel = "DIR") Path directory,
      @Parameters(paramLabel = "CASE_ID") int caseId) {
    new HistoryFiles(directory)
        .readShard(caseId % HistoryFiles.SHARD_COUNT)
        .getOrDefault(caseId, List.of())
        .forEach(event -> System.out.println(Report.formatEvent(event)));
    return 0;
  }

  @Command(
      name = "local",
      description =
          "Starts a local cluster, records under random faults and resizes, and checks the history.")
  int auditLocalCluster(
      @Mixin RecordingOptions options,
      @Option(
              names = "--nodes",
              defaultValue = "3",
              paramLabel = "N",
              description = "At least 3. Default: 3.")
          int nodeCount,
      @Option(
              names = "--base-port",
              defaultValue = "26500",
              paramLabel = "PORT",
              description = "Default: 26500.")
          int basePort,
      @Option(
              names = "--seed",
              defaultValue = "1",
              paramLabel = "SEED",
              description = "Seeds the faults. Default: 1.")
          long seed,
      @Option(
              names = "--tierflow",
              defaultValue = "${sys:audit.home}/bin/tierflow",
              paramLabel = "FILE",
              description = "The launcher of the version to audit.")
          Path launcher,
      @Option(
              names = "--faults",
              split = ",",
              paramLabel = "FAULT",
              description = "Default: all of ${COMPLETION-CANDIDATES}.")
          @Nullable List<Fault> selectedFaults,
      @Option(
              names = "--libfaketime",
              defaultValue = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1",
              paramLabel = "FILE",
              description = "The library that STEP_CLOCKS needs. Default: ${DEFAULT-VALUE}.")
          Path libfaketime)
      throws IOException, InterruptedException {
    Path clusterDirectory = options.outputDirectory.resolve("cluster");
    if (nodeCount < 3 || Files.exists(clusterDirectory)) {
      throw new IllegalArgumentException(
          "--nodes must be at least 3, and " + clusterDirectory + " must not exist");
    }
    List<Fault> faults = selectedFaults == null ? List.of(Fault.values()) : selectedFaults;
    boolean isSteppingClocks = faults.contains(Fault.STEP_CLOCKS);
    if (isSteppingClocks && !Files.exists(libfaketime)) {
      throw new IllegalArgumentException(
          "STEP_CLOCKS needs "
              + libfaketime
              + "; install libfaketime, or set --libfaketime or --faults");
    }
    try (LocalCluster cluster =
        new LocalCluster(
            launcher,
            clusterDirectory,
            nodeCount,
            basePort,
            isSteppingClocks ? libfaketime : null)) {
      cluster.startNodes();
      cluster.initCluster();
      Recorder recorder =
          options.startRecorder(cluster.getAddresses(), List.of(cluster.getDuplicateAddress()));
      FaultInjector injector = new FaultInjector(cluster, recorder, seed);
      injector.injectFaults(faults, options.duration);
      recorder.finishRecording(injector.getFaultCounts(), injector.getRecoveryFailures());
    }
    return checkHistory(options.outputDirectory, parseDuration(DEFAULT_CLOCK_TOLERANCE));
  }

  private static int printReport(Report report) {
    System.out.println(report.formatTable());
    return report.hasPassed() ? 0 : 1;
  }
}
