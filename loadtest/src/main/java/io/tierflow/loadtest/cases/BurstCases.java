package io.tierflow.loadtest.cases;

import static io.tierflow.loadtest.cases.CaseRequests.SMALL_PAYLOAD_BYTES;

import io.tierflow.loadtest.workload.JobType;
import io.tierflow.loadtest.workload.ProcessModels;
import io.tierflow.loadtest.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Skew and bursts. Each has a phase that builds up work, and one in which the cluster drains it.
 */
final class BurstCases {
  /** The hot key's rate relative to the ordinary load, which makes it 20% of all messages. */
  private static final double HOT_KEY_RATIO = 0.25;

  private static final int MAX_HOT_KEY_CALLS = 4_096;
  private static final int WORKERS_PER_MODE = 32;
  private static final long DEPOT_MODULUS = 1_000_000_007;

  /** The default timer delay allows for this many creations per second. */
  private static final int MIN_CREATION_RATE = 8_000;

  /** One job can depend on all other items, so its wait shows no progress. */
  private static final Duration TIMEOUT_PER_ITEM = Duration.ofMillis(3);

  private static final long CLOCK_TOLERANCE_MS = 1_000;

  private BurstCases() {}

  /** Publishes to one waiting instance in an open loop. */
  static void runHotKey(CaseRun run) throws IOException, InterruptedException {
    JobSink invoice = prepareDepot(run);
    createDepot(run);
    double gapNanos = 1e9 / (HOT_KEY_RATIO * run.load().scale() * Workload.MESSAGE_RATE);
    run.measurePhase(
        "hot-key: publish",
        run.size(),
        latencyMicros -> {
          long startNanos = System.nanoTime();
          CaseRun.runOperations(
              run.size(),
              MAX_HOT_KEY_CALLS,
              index -> {
                long scheduledNanos = startNanos + (long) (index * gapNanos);
                TimeUnit.NANOSECONDS.sleep(scheduledNanos - System.nanoTime());
                publishToDepot(run, index);
                CaseRun.recordLatency(latencyMicros, scheduledNanos, System.nanoTime());
              });
        });
    measureDrain(run, "hot-key: last message", 1, invoice, () -> publishToDepot(run, run.size()));
  }

  /** Publishes to one key, and only then creates the instance that waits for it. */
  static void runBuffered(CaseRun run) throws IOException, InterruptedException {
    JobSink invoice = prepareDepot(run);
    run.measureOperations("buffered: publish", run.size(), index -> publishToDepot(run, index));
    publishToDepot(run, run.size());
    measureDrain(run, "buffered: correlate", run.size(), invoice, () -> createDepot(run));
  }

  /** Creates jobs, and only then connects their workers. */
  static void runJobs(CaseRun run) throws IOException, InterruptedException {
    String processId = run.deployProcess("jobs", CaseRequests.SERVICE_TASK);
    JobSink jobs =
        new JobSink(
            run.client(), processId, run.size(), JobSink.expectPayload(SMALL_PAYLOAD_BYTES));
    run.measureOperations(
        "jobs: create",
        run.size(),
        index -> run.createWithPayload(processId, index, SMALL_PAYLOAD_BYTES));
    measureDrain(
        run,
        "jobs: complete",
        run.size(),
        jobs,
        () -> jobs.startWorkers(WORKERS_PER_MODE, WORKERS_PER_MODE));
    run.client()
        .progress
        .accept(
            "jobs: none arrived more than %,d positions after its position by age"
                .formatted(jobs.computeMaxPositionLag()));
  }

  /** Creates timers that are due in the same millisecond, each followed by a job. */
  static void runTimers(CaseRun run) throws IOException, InterruptedException {
    String processId = run.deployProcess("timers", CaseRequests.TIMER, CaseRequests.SERVICE_TASK);
    Duration delay =
        Objects.requireNonNullElse(
            run.settings().timerDelay(), Duration.ofSeconds(5L + run.size() / MIN_CREATION_RATE));
    long dueMs = System.currentTimeMillis() + delay.toMillis();
    JobSink jobs =
        new JobSink(
            run.client(),
            processId,
            run.size(),
            _ -> System.currentTimeMillis() >= dueMs - CLOCK_TOLERANCE_MS);
    jobs.startWorkers(WORKERS_PER_MODE, WORKERS_PER_MODE);
    String dueField = "\"due\":\"" + Instant.ofEpochMilli(dueMs) + "\"";
    run.measureOperations(
        "timers: create",
        run.size(),
        index ->
            run.client()
                .createInstance(
                    processId, index, CaseRequests.formatVariables(processId, index, dueField)));
    long remainingMs = dueMs - System.currentTimeMillis();
    TimeUnit.MILLISECONDS.sleep(remainingMs);
    measureDrain(run, "timers: fire", run.size(), jobs, () -> {});
    if (remainingMs < 0) {
      throw new IOException(
          "the creations ended %d ms after the timers were due; raise --timer-delay"
              .formatted(-remainingMs));
    }
  }

  private interface Trigger {
    void startDrain() throws IOException, InterruptedException;
  }

  /** The latency is from the trigger until a job reaches its worker. */
  private static void measureDrain(
      CaseRun run, String name, int count, JobSink jobs, Trigger trigger)
      throws IOException, InterruptedException {
    run.measurePhase(
        name,
        count,
        latencyMicros -> {
          long startNanos = System.nanoTime();
          trigger.startDrain();
          for (int index = 0; index < jobs.getJobCount(); index++) {
            CaseRun.recordLatency(
                latencyMicros,
                startNanos,
                jobs.awaitJob(index, TIMEOUT_PER_ITEM.multipliedBy(run.size())));
          }
        });
    jobs.verifyJobs();
  }

  /** Returns the sink of a depot's invoice, which must show the indexes 0 to the size once each. */
  private static JobSink prepareDepot(CaseRun run) throws IOException, InterruptedException {
    ProcessModels models = createModels(run);
    run.client().deployResources(models.createDeployment());
    long size = run.size();
    JobSink invoice =
        new JobSink(
            run.client(),
            models.qualifyName(JobType.SEND_INVOICE.getTypeName()),
            1,
            variables ->
                variables.path("count").asLong() == size + 1
                    && variables.path("checksum").asLong()
                        == size * (size + 1) / 2 % DEPOT_MODULUS);
    invoice.startWorkers(1, 0);
    return invoice;
  }

  private static ProcessModels createModels(CaseRun run) {
    return new ProcessModels(Workload.SHIPMENT, run.id());
  }

  private static void createDepot(CaseRun run) throws IOException, InterruptedException {
    String variables =
        "{\"index\":0,\"depotId\":\"%s\",\"depotAction\":0,\"count\":0,\"checksum\":0}"
            .formatted(run.id());
    run.client().createInstance(createModels(run).qualifyName("depot"), 0, variables);
  }

  /** The index that equals the size closes the depot. */
  private static void publishToDepot(CaseRun run, int index)
      throws IOException, InterruptedException {
    String fields =
        "\"value\":"
            + index
            + ",\"action\":"
            + (index == run.size() ? -1 : 0)
            + ","
            + CaseRequests.formatPayload(index, SMALL_PAYLOAD_BYTES);
    String name = createModels(run).qualifyMessageName("depot");
    run.client().publishMessage(CaseRequests.createMessage(name, run.id(), index, fields));
  }
}
