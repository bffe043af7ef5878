package io.tierflow.loadtest;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierflow.loadtest.load.LoadSettings;
import io.tierflow.loadtest.report.Report;
import io.tierflow.loadtest.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options and the output that {@code bench} and {@code chaos} share: a picocli mixin. */
public final class LoadOptions {
  @Option(names = "--workload", paramLabel = "NAME", description = "shipment (default) or simple.")
  String workloadName = "shipment";

  @Option(
      names = "--population",
      paramLabel = "N",
      description = "Live shipments to create first. Default and 0: 50,000 per unit of scale.")
  int population;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Job workers, each with a connection. Default: 2,000 per unit of scale.")
  int workerCount;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Generator threads. Default: 2 per unit of scale, at most one per core.")
  int threadCount;

  @Option(names = "--seed", paramLabel = "S", description = "Seed of the data. Default: random.")
  long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--shard",
      paramLabel = "NAME",
      description = "Suffix for process ids and job types. Concurrent runs need different ones.")
  String shard = "";

  @Option(
      names = "--verify-sample",
      paramLabel = "N",
      description = "At the end, close and verify only N random live shipments. Default: all.")
  int verifySample;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Load before the measurement, rising in the first half. Default: 20s.")
  Duration warmUp = Duration.ofSeconds(20);

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Length of each measurement, or of the soak scenario. Default: 60s.")
  Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--job-timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Length of a job lease. Default: 30s.")
  Duration jobTimeout = Duration.ofSeconds(30);

  @Option(
      names = "--progress-timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Give up creating or closing instances after no progress. Default: 90s.")
  Duration progressTimeout = Duration.ofSeconds(90);

  @Option(names = "--timeline", description = "Report every second of the measurement.")
  boolean listsSeconds;

  @Option(names = "--json", description = "Print the report as one JSON object.")
  boolean printsJson;

  @Mixin CredentialOptions credentials = new CredentialOptions();

  /** Produces a report. */
  interface Task {
    Report runTask(Consumer<String> progress) throws IOException, InterruptedException;
  }

  LoadSettings createSettings(List<String> addresses, double scale) {
    Workload workload =
        Arrays.stream(Workload.values())
            .filter(each -> each.getProcessId().equals(workloadName))
            .findAny()
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "workload must be shipment or simple, but is '" + workloadName + "'"));
    return new LoadSettings(
        addresses,
        workload,
        scale,
        population,
        workerCount,
        threadCount,
        seed,
        shard,
        verifySample,
        jobTimeout,
        progressTimeout,
        credentials.readCredentials());
  }

  /** Runs the task, prints its report and returns the exit code. */
  int runAndPrint(CommandSpec command, Task task) throws InterruptedException {
    PrintWriter out = command.commandLine().getOut();
    PrintWriter err = command.commandLine().getErr();
    try {
      Report report = task.runTask(err::println);
      out.println(
          printsJson ? new ObjectMapper().writeValueAsString(report) : report.formatText().strip());
      return report.passed() ? 0 : 1;
    } catch (IOException | IllegalArgumentException e) {
      err.println(command.name() + ": " + e.getMessage());
      return 2;
    } finally {
      out.flush();
      err.flush();
    }
  }
}
