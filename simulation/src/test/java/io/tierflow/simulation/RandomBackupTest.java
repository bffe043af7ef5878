package io.tierflow.simulation;

import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.fault.FaultInjector;
import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.invariant.ConvergenceCheck;
import io.tierflow.simulation.invariant.LeakCheck;
import io.tierflow.simulation.workload.CaseFactory;
import io.tierflow.simulation.workload.Commands;
import io.tierflow.simulation.workload.WorkerProfile;
import io.tierflow.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Restores a cut of a run with faults into a cluster of another shape, which has faults too. */
@Tag("simulation")
class RandomBackupTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  /** Reads the system properties simulation.seeds and simulation.threads. */
  @Test
  void passesSeeds() {
    new SeedRunner(RandomBackupTest::runSeed)
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-6")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }

  private static RandomSimulation.Summary runSeed(long seed) {
    return runSeed(
        seed, Workload.CaseType.values(), Commands.deployModels(Workload.PROCESS_IDS, ""));
  }

  /** {@code deployment} has the models that {@code caseTypes} use. */
  static RandomSimulation.Summary runSeed(
      long seed, CaseFactory[] caseTypes, ControlRequest deployment) {
    Scheduler scheduler = new Scheduler(seed);
    RandomGenerator random = scheduler.getRandom().split();
    List<FaultType> faultTypes =
        RandomSimulation.selectFaultTypes(random, List.of(FaultType.RESIZE, FaultType.RESIZE));

    SimulatedCluster source = new SimulatedCluster(scheduler, ClusterSettings.createRandom(random));
    Workload workload = new Workload(source, RandomSimulation.areClocksCorrect(faultTypes));
    BackupScenario scenario = new BackupScenario(source, workload);
    scenario.archive.setLatency(Latency.ofMillis(1, random.nextBoolean() ? 20 : 700));
    double failureProbability = random.nextBoolean() ? 0 : 0.1;
    startSource(source, workload, deployment);
    workload.startArrivals(List.of(caseTypes), random.nextDouble(2, 10));

    FaultInjector faults = startFaults(source, faultTypes, random);
    source.runFor(Duration.ofMillis(random.nextInt(2_000, 15_000)));
    scenario.silenceClientsAtCut();
    Backup backup = null;
    while (backup == null || !backup.getFailure().isEmpty()) {
      boolean hasFaults = backup == null;
      String backupId = scenario.startBackup(BackupScenario.SETTINGS);
      scenario.archive.failCalls(
          name -> name.startsWith("data") && random.nextDouble() < failureProbability);
      backup = hasFaults ? scenario.waitForOutcome(backupId) : scenario.waitForCompletion(backupId);
      scenario.archive.failCalls(_ -> false);
      faults.healFaults();
    }
    workload.stopArrivals();
    boolean isResizing = source.getNewestMetadata().hasResize();

    SimulatedCluster target = scenario.replaceCluster(ClusterSettings.createRandom(random));
    target.runFor(Duration.ofSeconds(random.nextInt(15)));
    ControlResponse start = scenario.startRestore("");
    scenario.waitForPhase(start, Restore.Phase.LOADING, Restore.Phase.LOADED);
    scenario.archive.failCalls(_ -> random.nextDouble() < failureProbability);
    faultTypes.removeIf(FaultType.ROLLING_UPGRADE::equals);
    faults = startFaults(target, faultTypes, random);
    target.runFor(Duration.ofMillis(random.nextInt(6_000)));
    faults.healFaults();
    scenario.waitForPhase(start, Restore.Phase.LOADED);
    waitForConvergence(target);
    scenario.finishRestore(backup);
    return finishOnTarget(target, workload, List.of(caseTypes), isResizing);
  }

  /** Starts the machines and the workers, but no arrivals. */
  static void startSource(SimulatedCluster source, Workload workload, ControlRequest deployment) {
    source.getMachines().forEach(Machine::start);
    workload.deployModels(deployment);
    workload.waitForDeployment();
    source.requireInitCommand();
    workload.startWorkers(4, WorkerProfile.createUnreliable());
  }

  static void waitForConvergence(SimulatedCluster cluster) {
    cluster.waitUntilEmpty(
        "convergence", new ConvergenceCheck(cluster, Set.of())::findProblems, TIMEOUT);
  }

  /** Starts further cases on {@code target}, and verifies them together with the restored ones. */
  static RandomSimulation.Summary finishOnTarget(
      SimulatedCluster target, Workload workload, List<CaseFactory> caseTypes, boolean isResizing) {
    Scheduler scheduler = target.getScheduler();
    workload.startArrivals(caseTypes, 2);
    target.runFor(Duration.ofSeconds(2));
    workload.finishAndVerify(TIMEOUT);
    waitForConvergence(target);
    LeakCheck.verifyCleanup(target, TIMEOUT);
    return new RandomSimulation.Summary(
        scheduler.getTraceHash(),
        scheduler.getEventCount(),
        scheduler.getNowNanos() / 1_000_000,
        workload.getCaseCount(),
        isResizing);
  }

  /** The faults end after 30 s at the latest, since some combinations permit no progress. */
  static FaultInjector startFaults(
      SimulatedCluster cluster, List<FaultType> faultTypes, RandomGenerator random) {
    FaultInjector faults = new FaultInjector(cluster);
    faults.startFaults(faultTypes, Duration.ofMillis(random.nextLong(100, 2_000)));
    cluster.getScheduler().schedule(Duration.ofSeconds(30), faults::healFaults);
    return faults;
  }
}
