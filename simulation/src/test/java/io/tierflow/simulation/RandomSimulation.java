package io.tierflow.simulation;

import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.fault.FaultInjector;
import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.invariant.ConvergenceCheck;
import io.tierflow.simulation.invariant.LeakCheck;
import io.tierflow.simulation.workload.CaseFactory;
import io.tierflow.simulation.workload.Commands;
import io.tierflow.simulation.workload.WorkerProfile;
import io.tierflow.simulation.workload.Workload;
import io.tierflow.simulation.workload.Workload.CaseType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run, which its seed determines. The seed selects a cluster, a subset of the workload and a
 * subset of the faults, so that rare combinations are not always masked by common ones.
 */
final class RandomSimulation {
  private static final Logger LOG = LoggerFactory.getLogger(RandomSimulation.class);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(120);
  private static final List<FaultType> DISK_LOSSES =
      List.of(
          FaultType.WIPE,
          FaultType.ROLLBACK,
          FaultType.CORRUPTION,
          FaultType.RETURN_TO_TOKEN,
          FaultType.TAKEOVER);

  /** What a passed run did. {@code resized} is whether a resize completed at least one move. */
  record Summary(
      long traceHash, long eventCount, long simulatedMillis, int caseCount, boolean resized) {}

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<FaultType> faultTypes;
  private final List<CaseFactory> caseTypes;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final FaultInjector faults;
  private Runnable finalCheck = () -> {};
  private boolean resized;

  private RandomSimulation(
      long seed,
      List<FaultType> requiredFaultTypes,
      CaseFactory[] candidateCaseTypes,
      UnaryOperator<ClusterSettings> overrideSettings) {
    scheduler = new Scheduler(seed);
    random = scheduler.getRandom().split();
    faultTypes = selectFaultTypes(random, requiredFaultTypes);
    caseTypes = selectSubset(random, candidateCaseTypes, 0.5);
    cluster =
        new SimulatedCluster(
            scheduler, overrideSettings.apply(ClusterSettings.createRandom(random)));
    workload = new Workload(cluster, areClocksCorrect(faultTypes));
    faults = new FaultInjector(cluster);
    cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMetadataChanged(RunningNode node, Metadata metadata) {
            resized |= metadata.getResize().getMovedSlotCount() > 0;
          }
        });
    LOG.info("Seed {}: {}, {}, {}", seed, faultTypes, caseTypes, cluster.getSettings());
  }

  /** Throws if the run violates a property. {@code requiredFaultTypes} add to the seed's own. */
  static Summary runSeed(long seed, List<FaultType> requiredFaultTypes) {
    return runSeed(seed, requiredFaultTypes, CaseType.values(), Workload.PROCESS_IDS);
  }

  /** {@code processIds} names the models that {@code caseTypes} use. */
  static Summary runSeed(
      long seed,
      List<FaultType> requiredFaultTypes,
      CaseFactory[] caseTypes,
      List<String> processIds) {
    return runSeed(seed, requiredFaultTypes, caseTypes, Commands.deployModels(processIds, ""));
  }

  /** {@code deployment} has the models that {@code caseTypes} use. */
  static Summary runSeed(
      long seed,
      List<FaultType> requiredFaultTypes,
      CaseFactory[] caseTypes,
      ControlRequest deployment) {
    return new RandomSimulation(seed, requiredFaultTypes, caseTypes, UnaryOperator.identity())
        .run(deployment);
  }

  /** {@code overrideSettings} changes the settings that {@code seed} selects. */
  static Summary runSeedWithSettings(
      long seed,
      List<FaultType> requiredFaultTypes,
      UnaryOperator<ClusterSettings> overrideSettings) {
    return new RandomSimulation(seed, requiredFaultTypes, CaseType.values(), overrideSettings)
        .run(Commands.deployModels(Workload.PROCESS_IDS, ""));
  }

  /** {@code startCheck} runs first, and its result once the workload has ended. */
  static Summary runSeedWithCheck(
      long seed,
      List<FaultType> requiredFaultTypes,
      BiFunction<SimulatedCluster, Workload, Runnable> startCheck) {
    RandomSimulation simulation =
        new RandomSimulation(seed, requiredFaultTypes, CaseType.values(), UnaryOperator.identity());
    simulation.finalCheck = startCheck.apply(simulation.cluster, simulation.workload);
    return simulation.run(Commands.deployModels(Workload.PROCESS_IDS, ""));
  }

  private Summary run(ControlRequest deployment) {
    cluster
        .getMachines()
        .forEach(machine -> scheduler.schedule(random.nextLong(300_000_000), machine::start));
    workload.startWorkers(random.nextInt(1, 5), WorkerProfile.createUnreliable());
    workload.deployModels(deployment);
    // In the other runs the faults also hit the creation of the cluster.
    if (random.nextInt(5) > 0) {
      workload.waitForDeployment();
      cluster.requireInitCommand();
    }
    faults.startFaults(
        faultTypes, Duration.ofMillis(random.nextLong(60, random.nextBoolean() ? 400 : 2_500)));
    workload.startArrivals(caseTypes, random.nextDouble(1, 8));
    cluster.runFor(Duration.ofSeconds(random.nextInt(5, 30)));

    faults.healFaults();
    Set<Integer> brokenNodeIds = Set.of();
    // Creating a cluster takes all its initial members, and two clocks that agree.
    if (workload.isDeployed() && random.nextInt(3) == 0) {
      brokenNodeIds = Set.of(faults.breakMinority());
    }
    // A single worker may need longer than the timeout for the backlog.
    workload.startWorkers(4, WorkerProfile.createUnreliable());
    cluster.runFor(Duration.ofSeconds(1));
    workload.finishAndVerify(PROGRESS_TIMEOUT);
    cluster.waitUntilEmpty(
        "convergence",
        new ConvergenceCheck(cluster, brokenNodeIds)::findProblems,
        PROGRESS_TIMEOUT);
    finalCheck.run();
    if (brokenNodeIds.isEmpty()) {
      ZoneLossCheck.verifyZoneLoss(cluster, random);
    }
    LeakCheck.verifyCleanup(cluster, PROGRESS_TIMEOUT);
    return new Summary(
        scheduler.getTraceHash(),
        scheduler.getEventCount(),
        scheduler.getNowNanos() / 1_000_000,
        workload.getCaseCount(),
        resized);
  }

  static List<FaultType> selectFaultTypes(
      RandomGenerator random, List<FaultType> requiredFaultTypes) {
    List<FaultType> faultTypes =
        selectSubset(
            random,
            FaultType.getSelectableTypes(),
            random.nextDouble(random.nextBoolean() ? 0.15 : 0.5));
    faultTypes.addAll(requiredFaultTypes);
    if (faultTypes.contains(FaultType.TIME_LEAP)) {
      // A duplicate that arrives after the request retention is beyond every guarantee.
      faultTypes.removeIf(FaultType.DUPLICATION::equals);
      // A step that lasts through a leap is rightly followed.
      faultTypes.removeIf(FaultType.START_AHEAD::equals);
    }
    if (!Collections.disjoint(faultTypes, DISK_LOSSES)) {
      // A voter that the command has bypassed no longer protects against the loss of a disk.
      faultTypes.removeIf(FaultType.FALSE_CONTINUATION::equals);
    }
    return faultTypes;
  }

  static boolean areClocksCorrect(List<FaultType> faultTypes) {
    return Collections.disjoint(faultTypes, List.of(FaultType.CLOCK_SKEW, FaultType.TIME_LEAP));
  }

  private static <T> List<T> selectSubset(RandomGenerator random, T[] values, double probability) {
    List<T> subset = new ArrayList<>(List.of(values[random.nextInt(values.length)]));
    Stream.of(values).filter(_ -> random.nextDouble() < probability).forEach(subset::add);
    return subset;
  }
}
