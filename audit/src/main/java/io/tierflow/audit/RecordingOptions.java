package io.tierflow.audit;

import io.tierflow.audit.history.HistoryFiles;
import io.tierflow.audit.recorder.Recorder;
import io.tierflow.audit.recorder.RecorderSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that {@code record} and {@code local} share. */
final class RecordingOptions {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "A new directory for the history.")
  Path outputDirectory = Path.of("");

  @Option(names = "--rate", description = "Messages per second. Default: ${DEFAULT-VALUE}.")
  double messagesPerSecond = 500;

  @Option(
      names = "--race-rate",
      description = "Race cases per second, of about 25 calls each. Default: ${DEFAULT-VALUE}.")
  double racesPerSecond = 15;

  @Option(
      names = "--task-rate",
      description =
          "Cases per second with a user task, and a form or listeners. Default: ${DEFAULT-VALUE}.")
  double tasksPerSecond = 2;

  @Option(
      names = "--repair-percent",
      description =
          "The share of messages that race with a modification or migration. With 0, no batches run either. Default: ${DEFAULT-VALUE}.")
  double repairPercent = 3;

  @Option(
      names = "--workers",
      description = "Workers, each with its own connection. Default: ${DEFAULT-VALUE}.")
  int workerCount = 20;

  @Option(
      names = "--duration",
      defaultValue = "5m",
      description = "Time under load. Default: ${DEFAULT-VALUE}.")
  Duration duration = Duration.ZERO;

  @Option(names = "--job-timeout", defaultValue = "10s", description = "Default: ${DEFAULT-VALUE}.")
  Duration jobTimeout = Duration.ZERO;

  @Option(
      names = "--drain-timeout",
      defaultValue = "3m",
      description = "Time for all instances to end after the load. Default: ${DEFAULT-VALUE}.")
  Duration drainTimeout = Duration.ZERO;

  /** Requires a cluster that is not in an upgrade from feature level 4. */
  boolean filtersBatchesByVariable;

  RecorderSettings createSettings(List<String> addresses, List<String> duplicateAddresses) {
    if (messagesPerSecond <= 0 || racesPerSecond <= 0 || workerCount < 1) {
      throw new IllegalArgumentException("--rate, --race-rate and --workers must be positive");
    }
    return new RecorderSettings(
        addresses,
        duplicateAddresses,
        messagesPerSecond,
        racesPerSecond,
        tasksPerSecond,
        repairPercent,
        filtersBatchesByVariable,
        workerCount,
        jobTimeout,
        drainTimeout);
  }

  Recorder startRecorder(List<String> addresses, List<String> duplicateAddresses)
      throws IOException {
    Recorder recorder =
        new Recorder(
            createSettings(addresses, duplicateAddresses), new HistoryFiles(outputDirectory));
    recorder.deployModels();
    recorder.startLoad();
    return recorder;
  }
}
