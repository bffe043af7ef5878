package io.tierflow.integration.trial;

import static io.tierflow.integration.trial.BalancedCluster.NODE_COUNT;

import io.tierflow.integration.trial.JobLog.Summary;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Injects faults under stock workers, and reports what each did to the jobs. */
@Command(
    name = "worker-faults",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Exits with 1 if a job was late or ran twice without a fault, or after SIGTERM.")
@SuppressWarnings("NullAway.Init") // picocli sets the specification.
public final class WorkerFaultTrial implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerFaultTrial.class);
  private static final Path HOME = Path.of(System.getProperty("tierflow.home"));
  private static final Duration WAIT_LIMIT = Duration.ofSeconds(15);

  /** A job that was created this long before a fault can still be running at it. */
  private static final long LEAD_NANOS = Duration.ofSeconds(2).toNanos();

  enum Signal {
    TERM,
    KILL,
    STOP
  }

  private record Fault(
      Signal signal, int nodeId, long startNanos, Duration stopTime, List<Integer> streamCounts) {}

  @Spec CommandSpec command;

  @Option(names = "--signals", split = ",", description = "The kinds of faults.")
  List<Signal> signals = List.of(Signal.values());

  @Option(names = "--faults", description = "The faults of each kind.")
  int faultCount = 20;

  @Option(names = "--workers", description = "The workers behind HAProxy. Half of them stream.")
  int workerCount = 200;

  @Option(names = "--direct-workers", description = "Further workers of each node's own address.")
  int directWorkerCount;

  @Option(names = "--rate", description = "Jobs per second, of 200 ms each.")
  int jobsPerSecond = 60;

  @Option(
      names = "--backlog",
      description =
          "Creation pauses while this many jobs have not started. Use a --rate above the workers'.")
  int maxBacklog = Integer.MAX_VALUE;

  @Option(names = "--threads", description = "Handler threads per worker.")
  int threadCount = 1;

  @Option(names = "--poll-only", description = "No worker streams.")
  boolean isPollOnly;

  @Option(names = "--retry-completions", description = "Handlers repeat a failed completion.")
  boolean retriesCompletions;

  @Option(names = "--downtime", description = "Seconds until a node is started or resumed.")
  int downtimeSeconds = 10;

  @Option(names = "--settle", description = "Seconds from a node's readiness to the next fault.")
  int settleSeconds = 60;

  @Option(names = "--final-wait", description = "The most seconds to wait for the last jobs.")
  int finalWaitSeconds = 330;

  @Option(names = "--set", paramLabel = "SETTING=VALUE", description = "A setting of all nodes.")
  List<String> settings = new ArrayList<>();

  @Option(names = "--base-port", description = "The first of 53 ports.")
  int basePort = 26500;

  @Option(names = "--launcher", description = "Another build's launcher measures that build.")
  Path launcher = HOME.resolve("bin/tierflow");

  @Option(names = "--dir", description = "An empty directory for data and logs.", required = true)
  Path directory;

  public static void main(String[] arguments) {
    // The clients' threads would keep the process alive.
    System.exit(new CommandLine(new WorkerFaultTrial()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Files.createDirectories(directory);
    try (BalancedCluster cluster =
        new BalancedCluster(launcher, directory.toAbsolutePath(), basePort)) {
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
      cluster.start(settings, HOME.resolve("examples/haproxy.cfg"));
      JobLog log = new JobLog();
      StockFleet fleet =
          new StockFleet(
              cluster, log, new StockFleet.Options(threadCount, isPollOnly, retriesCompletions));
      fleet.deployProcess();
      fleet.startWorkers(workerCount, BalancedCluster.BALANCER_ID);
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        fleet.startWorkers(directWorkerCount, nodeId);
      }
      fleet.startCreating(jobsPerSecond, maxBacklog);
      Thread.sleep(Duration.ofSeconds(settleSeconds));

      List<Fault> faults = new ArrayList<>();
      for (Signal signal : signals) {
        for (int index = 0; index < faultCount; index++) {
          faults.add(injectFault(cluster, signal, faults.size() % NODE_COUNT));
        }
      }
      fleet.stopCreating();
      awaitJobs(log);
      return printReport(faults, log) ? 0 : 1;
    }
  }

  private Fault injectFault(BalancedCluster cluster, Signal signal, int nodeId)
      throws IOException, InterruptedException {
    LOG.info("SIG{} to node {}", signal, nodeId);
    long startNanos = System.nanoTime();
    cluster.sendSignal(nodeId, signal.name());
    if (signal != Signal.STOP) {
      cluster.awaitExit(nodeId);
    }
    Duration stopTime = Duration.ofNanos(System.nanoTime() - startNanos);
    Thread.sleep(Duration.ofSeconds(downtimeSeconds));
    if (signal == Signal.STOP) {
      cluster.sendSignal(nodeId, "CONT");
    } else {
      cluster.startNodes(List.of());
    }
    cluster.awaitReadiness(nodeId);
    Thread.sleep(Duration.ofSeconds(settleSeconds));
    return new Fault(signal, nodeId, startNanos, stopTime, cluster.readStreamCounts());
  }

  private void awaitJobs(JobLog log) throws InterruptedException {
    for (int second = 0; second < finalWaitSeconds; second++) {
      if (log.summarizeJobs(Long.MIN_VALUE, Long.MAX_VALUE, WAIT_LIMIT).unfinishedCount() == 0) {
        return;
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private boolean printReport(List<Fault> faults, JobLog log) {
    PrintWriter output = command.commandLine().getOut();
    output.println(
        "fault   node  exit ms    jobs  over 15 s  max wait ms  twice  open  direct  streams");
    long firstNanos = faults.isEmpty() ? Long.MAX_VALUE : faults.getFirst().startNanos - LEAD_NANOS;
    Summary before = log.summarizeJobs(Long.MIN_VALUE, firstNanos, WAIT_LIMIT);
    output.printf("%-21s%s%n", "none", formatSummary(before));
    boolean hasPassed = before.lateCount() + before.repeatedCount() == 0;
    for (int index = 0; index < faults.size(); index++) {
      Fault fault = faults.get(index);
      long endNanos =
          index + 1 < faults.size()
              ? faults.get(index + 1).startNanos - LEAD_NANOS
              : Long.MAX_VALUE;
      Summary jobs = log.summarizeJobs(fault.startNanos - LEAD_NANOS, endNanos, WAIT_LIMIT);
      output.printf(
          "%-6s %5d %8d%s  %s%n",
          fault.signal,
          fault.nodeId,
          fault.stopTime.toMillis(),
          formatSummary(jobs),
          fault.streamCounts);
      hasPassed &= fault.signal != Signal.TERM || jobs.lateCount() + jobs.repeatedCount() == 0;
    }
    output.flush();
    return hasPassed;
  }

  private static String formatSummary(Summary jobs) {
    return " %7d %10d %12d %6d %5d %7d"
        .formatted(
            jobs.jobCount(),
            jobs.lateCount(),
            jobs.maxWait().toMillis(),
            jobs.repeatedCount(),
            jobs.unfinishedCount(),
            jobs.directCount());
  }
}
