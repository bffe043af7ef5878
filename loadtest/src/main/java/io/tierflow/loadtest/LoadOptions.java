package io.tierflow.loadtest;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierflow.loadtest.client.RetryPolicy;
import io.tierflow.loadtest.load.LoadSettings;
import io.tierflow.loadtest.load.PublishOptions;
import io.tierflow.loadtest.load.RunOptions;
import io.tierflow.loadtest.load.SlotDirectory;
import io.tierflow.loadtest.load.StateDirectory;
import io.tierflow.loadtest.report.Report;
import io.tierflow.loadtest.report.StepReport;
import io.tierflow.loadtest.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options and the output that {@code bench} and {@code chaos} share: a picocli mixin. */
public final class LoadOptions {
  private static final int SAVED_VERIFY_SAMPLE = 20_000;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "shipment (default), simple, dispatch, relay, nested, rules or order.")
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
      description =
          "At the end, close and verify only N random live shipments; 0 is all. "
              + "Default: all, or 20,000 with --state.")
  @Nullable Integer verifySample;

  @Option(
      names = "--state",
      paramLabel = "D",
      description = "Keep the population in this directory, or continue with the one there.")
  @Nullable Path stateDirectory;

  @Option(
      names = "--creation-window",
      paramLabel = "N",
      description =
          "Calls in flight for the population. Default: 512 per gateway, 2,048 to 16,384.")
  int creationWindow;

  @Option(names = "--feed", description = "Publish in batches through the Feed service.")
  boolean usesFeed;

  @Option(names = "--rest", description = "Publish through the REST API.")
  boolean usesRest;

  @Option(
      names = "--rest-port-offset",
      paramLabel = "N",
      description = "A gateway's HTTP port minus its gRPC port. Default: 1.")
  int restPortOffset = PublishOptions.DEFAULT.restPortOffset();

  @Option(
      names = "--message-ttl",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "TTL of the messages. Default: 10m.")
  Duration messageTtl = PublishOptions.DEFAULT.messageTtl();

  @Option(
      names = "--burst-factor",
      paramLabel = "N",
      description = "Send each second's messages at N times the rate, in 1/N s. Default: 1.")
  int burstFactor = PublishOptions.DEFAULT.burstFactor();

  @Option(
      names = "--hot-key",
      description = "Send all depot messages, 5%% of shipment's, to one correlation key.")
  boolean usesHotKey;

  @Option(
      names = "--request-timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Deadline of each attempt of a command. Default: 10s.")
  Duration requestTimeout = RetryPolicy.DEFAULT.attemptTimeout();

  @Option(
      names = "--retry-interval",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Repeat refused calls too, at most one attempt per TIME. Default: drop them.")
  @Nullable Duration retryInterval;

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

  /** A saved population determines the workload, the seed, the shard and the threads. */
  LoadSettings createSettings(
      List<String> addresses, double scale, @Nullable SlotDirectory slotDirectory)
      throws IOException {
    Workload workload =
        Arrays.stream(Workload.values())
            .filter(each -> each.getProcessId().equals(workloadName))
            .findAny()
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "workload must be one of %s, but is '%s'"
                        .formatted(
                            Arrays.stream(Workload.values())
                                .map(Workload::getProcessId)
                                .collect(Collectors.joining(", ")),
                            workloadName)));
    Optional<StateDirectory.Header> saved =
        stateDirectory == null ? Optional.empty() : StateDirectory.readHeader(stateDirectory);
    return new LoadSettings(
        addresses,
        saved.map(StateDirectory.Header::workload).orElse(workload),
        scale,
        population > 0
            ? population
            : saved.map(StateDirectory.Header::population).orElse(population),
        workerCount,
        saved.map(StateDirectory.Header::threadCount).orElse(threadCount),
        saved.map(StateDirectory.Header::seed).orElse(seed),
        saved.map(StateDirectory.Header::shard).orElse(shard),
        Objects.requireNonNullElse(verifySample, stateDirectory == null ? 0 : SAVED_VERIFY_SAMPLE),
        jobTimeout,
        progressTimeout,
        credentials.readCredentials(),
        new RunOptions(
            stateDirectory,
            creationWindow,
            createPublishOptions(),
            usesHotKey,
            new RetryPolicy(requestTimeout, retryInterval),
            slotDirectory));
  }

  private PublishOptions createPublishOptions() {
    if (usesRest && usesFeed) {
      throw new IllegalArgumentException("--rest and --feed exclude each other");
    }
    PublishOptions.Api api = usesRest ? PublishOptions.Api.REST : PublishOptions.Api.GRPC;
    return new PublishOptions(
        usesFeed ? PublishOptions.Api.FEED : api, restPortOffset, messageTtl, burstFactor);
  }

  /** Returns the line or lines that show a step as it ends. */
  String formatStep(StepReport step) {
    return printsJson ? "step " + new ObjectMapper().valueToTree(step) : step.formatText().strip();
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
    } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
      err.println(command.name() + ": " + e.getMessage());
      return 2;
    } finally {
      out.flush();
      err.flush();
    }
  }
}
