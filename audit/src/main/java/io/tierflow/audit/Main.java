package io.tierflow.audit;

import io.tierflow.audit.checker.HistoryChecker;
import io.tierflow.audit.checker.Report;
import io.tierflow.audit.history.HistoryFiles;
import io.tierflow.audit.recorder.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code audit} command. It exits with 1 if a promise is violated. */
@Command(
    name = "audit",
    subcommands = LocalAudit.class,
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    description =
        "Records what clients send and receive, and checks it against Tierflow's promises.")
public final class Main {
  /** Partition time and the recorder's clock both have a resolution of milliseconds. */
  static final String DEFAULT_CLOCK_TOLERANCE = "10ms";

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main())
            .registerConverter(Duration.class, Main::parseDuration)
            .execute(arguments));
  }

  static Duration parseDuration(String text) {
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

  private static int printReport(Report report) {
    System.out.println(report.formatTable());
    return report.hasPassed() ? 0 : 1;
  }
}
