package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.invariant.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Starts cases and workers, and verifies the results when all cases have finished. */
public final class Workload {
  /** The kinds of client behaviour. */
  public enum CaseType implements CaseFactory {
    MESSAGE_STREAM(MessageStreamCase::new),
    MESSAGE_START(MessageStartCase::new),
    COMPETING_SUBSCRIBERS(CompetingSubscribersCase::new),
    CALL_ACTIVITY(CallActivityCase::new),
    KEYLESS_START(KeylessStartCase::new),
    TIMER_START((workload, _) -> new TimerStartCase(workload)),
    JOBS(JobsCase::new),
    TIMER(TimerCase::new),
    REGISTER(RegisterCase::new),
    DELETION(DeletionCase::new),
    DEPLOYMENT(DeploymentCase::new);

    private final BiFunction<Workload, String, WorkloadCase> factory;

    CaseType(BiFunction<Workload, String, WorkloadCase> factory) {
      this.factory = factory;
    }

    @Override
    public WorkloadCase createCase(Workload workload, String id) {
      return factory.apply(workload, id);
    }
  }

  /** The models that {@link CaseType} uses. */
  public static final List<String> PROCESS_IDS =
      List.of(
          "message-loop",
          "message-boundary",
          "message-race",
          "message-start",
          "signal-start",
          "parent",
          "child",
          "jobs",
          "timers",
          "register");

  private final ClusterClient client;
  private final RandomGenerator random;
  private final boolean clocksCorrect;
  private final JobHistory jobHistory = new JobHistory();
  private final Map<String, WorkloadCase> cases = new LinkedHashMap<>();
  private final Map<Long, String> caseIdByInstanceKey = new HashMap<>();
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private EventLoop.@Nullable Timer nextArrival;
  private SimulatedCluster cluster;
  private boolean deployed;
  private boolean isRelocationEnabled = true;
  private boolean isProgressRequired;

  /** {@code clocksCorrect} promises that no clock is skewed, which permits stricter checks. */
  public Workload(SimulatedCluster cluster, boolean clocksCorrect) {
    this.cluster = cluster;
    this.clocksCorrect = clocksCorrect;
    client = new ClusterClient(cluster);
    random = getScheduler().getRandom().split();
  }

  /** Starts the deployment of the models. Arrivals are skipped until it is acknowledged. */
  public void deployModels() {
    deployModels(PROCESS_IDS);
  }

  public void deployModels(List<String> processIds) {
    deployModels(Commands.deployModels(processIds, ""));
  }

  public void deployModels(ControlRequest deployment) {
    client.sendControlUntilAnswered(
        deployment,
        response -> {
          Violation.require(
              response.getStatus() == ControlResponse.Status.OK,
              "a valid model is deployed",
              () -> response);
          deployed = true;
        });
  }

  public boolean isDeployed() {
    return deployed;
  }

  public void waitForDeployment() {
    cluster.waitUntil("the first deployment", () -> deployed, Duration.ofSeconds(60));
  }

  /** Starts {@code workerCount} workers per job type, of which half stream. */
  public void startWorkers(int workerCount, WorkerProfile profile) {
    for (int index = 0; index < workerCount; index++) {
      for (String jobType : List.of("work", "report")) {
        workers.add(new SimulatedWorker(this, jobType, random.nextBoolean(), profile));
        workers.getLast().reconnect();
      }
    }
  }

  /** Continues all cases and workers in a cluster that was restored from the current one. */
  public void moveToCluster(SimulatedCluster restored) {
    cluster = restored;
    client.moveToCluster(restored);
  }

  public void reconnectWorkers() {
    workers.forEach(SimulatedWorker::reconnect);
  }

  public void startCase(CaseFactory type) {
    String id =
        type.name().toLowerCase(Locale.ROOT) + "-" + cases.size() + "-" + random.nextInt(1 << 16);
    WorkloadCase started = type.createCase(this, id);
    if (cases.putIfAbsent(started.id, started) == null) {
      started.start();
    }
  }

  /** Starts cases of random {@code types} as a Poisson process, until {@link #stopArrivals}. */
  public void startArrivals(List<? extends CaseFactory> types, double casesPerSecond) {
    nextArrival =
        getScheduler()
            .schedule(
                (long) (random.nextExponential() / casesPerSecond * 1e9),
                () -> {
                  if (deployed) {
                    startCase(types.get(random.nextInt(types.size())));
                  }
                  startArrivals(types, casesPerSecond);
                });
  }

  public void stopArrivals() {
    if (nextArrival != null) {
      nextArrival.cancel();
    }
  }

  /** Runs the simulation until every case has finished, and verifies all results. */
  public void finishAndVerify(Duration timeout) {
    waitForDeployment();
    stopArrivals();
    isProgressRequired = true;
    cluster.waitUntilEmpty("the workload", this::getUnfinishedCases, timeout);
    isProgressRequired = false;
    // Each reconnection is a pending step, so a gateway that keeps closing streams fails this wait.
    isRelocationEnabled = false;
    cluster.waitUntil("the last calls", client::isIdle, timeout);
    isRelocationEnabled = true;
    cases.values().forEach(WorkloadCase::verifyResult);
  }

  boolean isProgressRequired() {
    return isProgressRequired;
  }

  boolean isRelocationEnabled() {
    return isRelocationEnabled;
  }

  private List<String> getUnfinishedCases() {
    return cases.values().stream()
        .filter(unfinished -> unfinished.pendingStep != null)
        .map(unfinished -> unfinished.id + " waits for: " + unfinished.pendingStep)
        .toList();
  }

  public int getCaseCount() {
    return cases.size();
  }

  /** Returns the number of deliveries of jobs that had been delivered before. */
  public int getRedeliveryCount() {
    return jobHistory.getRedeliveryCount();
  }

  public ClusterClient getClient() {
    return client;
  }

  void dispatchJob(LeasedJob job) {
    JsonNode variables = Commands.parseVariables(job.getVariables());
    WorkloadCase owner = cases.get(variables.path("id").asText());
    Violation.require(owner != null, "no unexpected job", () -> job);
    owner.onJob(job, variables);
  }

  void registerInstanceKey(long instanceKey, String caseId) {
    String owner = caseIdByInstanceKey.putIfAbsent(instanceKey, caseId);
    Violation.require(
        owner == null || owner.equals(caseId),
        "a key is never reused",
        () -> instanceKey + " belongs to " + owner + " and " + caseId);
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  Scheduler getScheduler() {
    return cluster.getScheduler();
  }

  RandomGenerator getRandom() {
    return random;
  }

  JobHistory getJobHistory() {
    return jobHistory;
  }

  boolean areClocksCorrect() {
    return clocksCorrect;
  }

  long getTrueTimeMillis() {
    return SimulatedClock.getTrueWallClockMillis(getScheduler());
  }
}
