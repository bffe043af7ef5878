package io.tierflow.simulation;

import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.Standby;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.SimulatedArchive;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.fault.FaultInjector;
import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.invariant.Violation;
import io.tierflow.simulation.workload.CaseFactory;
import io.tierflow.simulation.workload.Commands;
import io.tierflow.simulation.workload.Workload;
import io.tierflow.storage.log.LogSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Archives a run with faults, and compares every restorable point with the source. The clients then
 * move to a cluster of another shape, which has faults too: a restored one, or a promoted standby.
 */
@Tag("simulation")
class RandomArchiveTest {
  private enum Ending {
    RESTORE,
    PLANNED_SWITCH,
    PRIMARY_DESTROYED,
    PRIMARY_CUT_OFF
  }

  /** Reads the system properties simulation.seeds and simulation.threads. */
  @Test
  void passesSeeds() {
    new SeedRunner(seed ->
        runSeed(
            seed,
            Workload.CaseType.values(),
            Commands.deployModels(Workload.PROCESS_IDS, ""),
            256 << 10))
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-4")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }

  /**
   * The seed modulo 4 selects the {@link Ending}.
   *
   * @param minLogBytes must hold a node's writes of one interval, or else no chain lasts
   */
  static RandomSimulation.Summary runSeed(
      long seed, CaseFactory[] caseTypes, ControlRequest deployment, long minLogBytes) {
    return new Run(seed, minLogBytes).runToEnd(List.of(caseTypes), deployment);
  }

  private static ClusterSettings createPrimarySettings(RandomGenerator random, long minLogBytes) {
    ClusterSettings settings = ClusterSettings.createRandom(random);
    LogSettings log = settings.tuning().log();
    return settings.withCatchUpLimits(
        new LogSettings(
            log.segmentBytes(),
            log.retentionBytes(),
            Math.max(log.maxBytes(), minLogBytes),
            log.blockBytes()),
        settings.tuning().raft().snapshotBytesPerSecond());
  }

  private static final class Run {
    final Scheduler scheduler;
    final RandomGenerator random;
    final Ending ending;
    final List<FaultType> faultTypes;
    final SimulatedCluster primary;
    final Workload workload;
    final ArchiveScenario scenario;

    Run(long seed, long minLogBytes) {
      scheduler = new Scheduler(seed);
      random = scheduler.getRandom().split();
      ending = Ending.values()[Math.floorMod(seed, Ending.values().length)];
      faultTypes =
          RandomSimulation.selectFaultTypes(random, List.of(FaultType.RESIZE, FaultType.RESIZE));
      // Two clusters share the time, and a standby needs its primary's feature level.
      faultTypes.removeAll(List.of(FaultType.TIME_LEAP, FaultType.ROLLING_UPGRADE));
      primary = new SimulatedCluster(scheduler, createPrimarySettings(random, minLogBytes));
      workload = new Workload(primary, RandomSimulation.areClocksCorrect(faultTypes));
      scenario = new ArchiveScenario(new BackupScenario(primary, workload));
    }

    RandomSimulation.Summary runToEnd(List<CaseFactory> caseTypes, ControlRequest deployment) {
      SimulatedArchive store = scenario.backups.archive;
      store.setLatency(Latency.ofMillis(1, random.nextBoolean() ? 20 : 200));
      RandomBackupTest.startSource(primary, workload, deployment);
      workload.startArrivals(caseTypes, random.nextDouble(1, 5));
      BackupSchedule.Builder schedule =
          ArchiveScenario.createSchedule().setIntervalMillis(random.nextLong(10_000, 30_000));
      schedule
          .getArchiveBuilder()
          .setUsesLease(ending == Ending.PRIMARY_CUT_OFF)
          .setIntervalMillis(random.nextLong(250, 2_000));
      scenario.startArchive(schedule);

      List<FaultInjector> faults =
          new ArrayList<>(List.of(RandomBackupTest.startFaults(primary, faultTypes, random)));
      if (ending != Ending.RESTORE) {
        faults.add(startTargetFaults(scenario.startStandby(ClusterSettings.createRandom(random))));
      }
      double failureProbability = random.nextBoolean() ? 0 : 0.03;
      store.failCalls(
          name -> name.startsWith("archives") && random.nextDouble() < failureProbability);
      runFor(Duration.ofMillis(random.nextInt(8_000, 25_000)));
      workload.stopArrivals();
      boolean isResizing = primary.getNewestMetadata().hasResize();
      faults.forEach(FaultInjector::healFaults);
      store.failCalls(_ -> false);

      moveClients();
      Violation.require(
          scenario.verifyAllPoints() > 0, "the archive has points", scenario::getChain);
      primary.getMachines().forEach(machine -> machine.stop(Termination.POWER_LOSS));
      return RandomBackupTest.finishOnTarget(
          scenario.backups.getCluster(), workload, caseTypes, isResizing);
    }

    /**
     * Only a planned switch keeps all that the clients know. Otherwise they learn nothing after a
     * point.
     */
    private void moveClients() {
      if (ending == Ending.PLANNED_SWITCH) {
        scenario.waitForStandby(scenario.waitForPoint());
        Restore restore = scenario.promoteStandby(Standby.Promotion.PLANNED);
        Violation.require(
            restore.getStandby().getIsSealed(), "a planned switch loses nothing", () -> restore);
        return;
      }
      workload.getClient().withholdResultsWhile(() -> true);
      ArchiveRecord point = scenario.waitForPoint();
      runFor(Duration.ofMillis(random.nextInt(3_000)));
      scenario.backups.archive.failCalls(_ -> true);
      // The oracle sees an entry when it is applied, which can follow its upload.
      runFor(Duration.ofSeconds(1));
      switch (ending) {
        case RESTORE -> restorePoint(point);
        case PRIMARY_DESTROYED -> {
          primary.getMachines().forEach(machine -> machine.stop(Termination.POWER_LOSS));
          scenario.promoteStandby(Standby.Promotion.PRIMARY_STOPPED);
        }
        default -> {
          scenario.waitForStandby(point);
          scenario.promoteStandby(Standby.Promotion.FENCED);
        }
      }
      Violation.require(
          scenario.getRestore().getCheckpoint() >= point.getCut().getCheckpoint(),
          "nothing restorable is lost",
          scenario::getRestore);
    }

    private void restorePoint(ArchiveRecord point) {
      SimulatedCluster target =
          scenario.backups.replaceCluster(ClusterSettings.createRandom(random));
      scenario.backups.archive.failCalls(_ -> false);
      boolean hasTime = random.nextBoolean() && RandomSimulation.areClocksCorrect(faultTypes);
      ControlResponse start = scenario.startRestore(hasTime ? point.getCut().getCutMillis() : 0);
      scenario.backups.waitForPhase(start, Restore.Phase.LOADING, Restore.Phase.LOADED);
      FaultInjector faults = startTargetFaults(target);
      target.runFor(Duration.ofMillis(random.nextInt(6_000)));
      faults.healFaults();
      Restore restore = scenario.backups.waitForPhase(start, Restore.Phase.LOADED);
      Violation.require(
          !hasTime || restore.getCutMillis() <= point.getCut().getCutMillis(),
          "a restore ends at its time",
          () -> restore);
      RandomBackupTest.waitForConvergence(target);
      scenario.backups.finishRestore(restore.getCheckpoint());
    }

    private FaultInjector startTargetFaults(SimulatedCluster target) {
      return RandomBackupTest.startFaults(target, faultTypes, random);
    }

    private void runFor(Duration duration) {
      scenario.backups.getCluster().runFor(duration);
    }
  }
}
