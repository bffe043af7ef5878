package io.tierflow.simulation;

import static io.tierflow.simulation.BackupCutTest.readValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.archive.ArchiveAccess;
import io.tierflow.archive.ArchiveLease;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.store.ObjectStore;
import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.HistoryOperation;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.Standby;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.SimulatedArchive;
import io.tierflow.simulation.workload.Commands;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary with a lease serves only while no standby can, wherever its archive is. */
@Tag("simulation")
class LeaseTest {
  private static final ClusterSettings ONE_NODE =
      ClusterSettings.createDefault(1, 1).withReplicationFactor(1);
  private static final String FIRST = BackupScenario.SETTINGS.getLocation();
  private static final String SECOND = "/second";

  private Scenario scenario;
  private ArchiveScenario archive;
  private SimulatedArchive store;
  private long instanceKey;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void primaryThatLeavesAFailedStoreStopsBeforeItsStandbyServes(boolean hasNewLocation) {
    startClusters(new Scenario(1, 3, 2));
    store.failCalls(_ -> true);
    archive.setSchedule(
        hasNewLocation
            ? ArchiveScenario.createSchedule(SECOND, true)
            : BackupSchedule.newBuilder());
    Machine controlLeader = scenario.getLeader(0);
    controlLeader.stop(Termination.KILL);
    controlLeader.start();

    archive.promoteStandby(Standby.Promotion.FENCED);

    assertThat(isPrimaryServing()).isFalse();
    store.failCalls(_ -> false);
    scenario.runForMillis(5_000);
    assertThat(isPrimaryServing()).isFalse();
    assertThat(getBackups().getSuccessorClusterId()).isNotZero();
  }

  @Test
  void leaseOfAFormerStoreEndsOnceThatStoreHasItsWithdrawal() {
    startClusters(new Scenario(1, ONE_NODE));
    store.failCalls(_ -> true);
    archive.setSchedule(ArchiveScenario.createSchedule(SECOND, true));
    scenario.runForMillis(3_000);
    store.failCalls(_ -> false);
    scenario.runForMillis(3_000);
    store.failCalls(_ -> true);

    archive.startPromotion(Standby.Promotion.FENCED);
    scenario.runForMillis(45_000);

    assertThat(archive.getRestore().getPhase()).isEqualTo(Restore.Phase.LOADING);
    assertThat(isPrimaryServing()).isTrue();
  }

  @Test
  void withdrawalOutlastsTheLossOfTheNewestRecord() {
    startClusters(new Scenario(1, ONE_NODE));
    archive.setSchedule(BackupSchedule.newBuilder());
    scenario.runForMillis(2_000);
    archive.callStore(_ -> {
      archive.getFiles().deleteRecord(archive.getFiles().findLastSequence());
      return true;
    });

    archive.startPromotion(Standby.Promotion.FENCED);
    scenario.runForMillis(45_000);

    assertThat(archive.getRestore().getPhase()).isEqualTo(Restore.Phase.LOADING);
  }

  @Test
  void scheduleWithoutTheLeaseGivesUpThatOfAFormerStore() {
    startClusters(new Scenario(1, ONE_NODE));
    store.failCalls(_ -> true);
    archive.setSchedule(ArchiveScenario.createSchedule(SECOND, true));
    scenario.runForMillis(31_000);
    assertThat(isPrimaryServing()).isFalse();

    archive.setSchedule(ArchiveScenario.createSchedule(SECOND, false));
    archive.setSchedule(ArchiveScenario.createSchedule(SECOND, true));
    scenario.runForMillis(3_000);

    assertThat(isPrimaryServing()).isTrue();
  }

  /** Its follower has not learned of the move, and the former store still renews a lease. */
  @Test
  void newLeaderWhoseMetadataPrecedesAMoveDoesNotServe() {
    startClusters(new Scenario(1, 9, 1));
    List<Machine> followers = scenario.getFollowers(1);
    scenario.network.addFilter((_, toNodeId, envelope) ->
        envelope.hasControl() && followers.contains(scenario.cluster.getMachine(toNodeId))
            ? SimulatedNetwork.Filter.DROP
            : SimulatedNetwork.Filter.PASS);
    archive.setSchedule(ArchiveScenario.createSchedule(SECOND, true));
    scenario.runForMillis(5_000);

    scenario.getLeader(1).stop(Termination.KILL);

    assertThat(isPrimaryServing()).isFalse();
  }

  /** The archive begins again after 30 minutes without a record, or with a new schedule. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyMountPointRenewsNoLease(boolean setsScheduleAgain) {
    startClusters(new Scenario(1, ONE_NODE));
    store.setMounted(false);
    archive.promoteStandby(Standby.Promotion.FENCED);
    archive.backups.getCluster().getMachine(0).stop(Termination.KILL);

    if (setsScheduleAgain) {
      archive.setSchedule(BackupSchedule.newBuilder());
      archive.setSchedule(ArchiveScenario.createSchedule(FIRST, true));
    }
    scenario.runForMillis(setsScheduleAgain ? 20_000 : 1_800_000);

    assertThat(isPrimaryServing()).isFalse();
  }

  @Test
  void promotionWithoutOptionsWaitsForAPrimaryThatReachesTheStore() {
    startClusters(new Scenario(1, ClusterSettings.createDefault(3, 3).withReplicationFactor(1)));
    Machine gateway = scenario.getLeader(1);
    long writtenKey = scenario.createRegister(gateway, 0);
    Machine stopped = scenario.getLeader(3);
    stopped.stop(Termination.KILL);
    scenario.runForMillis(5_000);
    scenario.writeRegister(gateway, writtenKey, 1);

    archive.startPromotion(Standby.Promotion.FENCED);
    scenario.runForMillis(50_000);

    assertThat(ArchiveTest.describeOperations(archive.backups)).contains("has read the fence");
    stopped.start();
    assertThat(archive.waitForPromotion().getStandby().getIsSealed()).isTrue();
    assertThat(readValue(archive.backups, writtenKey)).isEqualTo(1);
  }

  @Test
  void promotionWithoutOptionsEndsOnceAFencedPrimaryIsSilent() {
    startClusters(new Scenario(1, ONE_NODE));
    store.failCalls(name -> name.contains("/records/"));
    archive.startPromotion(Standby.Promotion.FENCED);
    scenario.runForMillis(10_000);

    archive.stopPrimary();

    assertThat(archive.waitForPromotion().getStandby().getIsSealed()).isFalse();
  }

  @Test
  void backupToAStoreThatHangsDelaysNeitherTheLeaseNorTheArchive() {
    startClusters(new Scenario(1, ClusterSettings.createDefault(1, 20).withReplicationFactor(1)));
    BackupScenario.submitOperation(
        scenario.cluster,
        ControlRequest.newBuilder()
            .setCreateBackup(BackupScenario.SETTINGS.toBuilder().setLocation(SECOND)));
    scenario.scheduler.waitUntil(
        "the marker", () -> !store.addStore(SECOND).getContents().isEmpty(), Scenario.TIMEOUT);
    store.addStore(SECOND).setLatency(Latency.ofMillis(90_000, 91_000));
    long sequence = archive.getChain().getSequence();

    scenario.runForMillis(35_000);

    assertThat(getBackups().hasRunning()).isTrue();
    assertThat(archive.getChain().getSequence()).isGreaterThan(sequence + 25);
    assertThat(isPrimaryServing()).isTrue();
  }

  /**
   * Each read takes its time from the clock, so a renewal ends 24 s after its fence's read began.
   */
  @Test
  void leaseCountsFromTheReadOfTheFence() {
    startClusters(new Scenario(1, ONE_NODE));
    SimulatedProcess process = new SimulatedProcess(scenario.scheduler, 9);
    SimulatedArchive directory = store.createView();
    directory.failCalls(_ -> {
      process.getClock().stepClockSource(12_000);
      return false;
    });

    ArchiveLease lease = startLease(process, directory, Runnable::run);
    scenario.runForMillis(100);

    assertThat(lease.isValid()).isTrue();
  }

  @Test
  void renewalsKeepTheirIntervalWhileEarlierOnesArePending() {
    startClusters(new Scenario(1, ONE_NODE));
    List<Runnable> pendingCalls = new ArrayList<>();
    startLease(new SimulatedProcess(scenario.scheduler, 9), store, pendingCalls::add);

    scenario.runForMillis(27_000);
    assertThat(pendingCalls).hasSize(6);
    scenario.runForMillis(30_000);
    assertThat(pendingCalls).hasSizeLessThan(ArchiveAccess.Purpose.FENCING.getThreadCount());
  }

  @Test
  void firstRecordAfterAGapStatesTheLease() {
    startClusters(new Scenario(1, ONE_NODE));
    long sequence = archive.getChain().getSequence();
    store.failCalls(_ -> true);
    scenario.runForMillis(2_000);
    archive.damageObject(name -> name.contains("/records/"));
    scenario.cluster.getMachine(0).stop(Termination.KILL);
    scenario.cluster.getMachine(0).start();
    store.failCalls(_ -> false);
    scenario.cluster.waitUntil(
        "a new chain", () -> archive.getChain().getStartSequence() > sequence, Scenario.TIMEOUT);

    ArchiveRecord first =
        archive.callStore(
            _ -> archive.getFiles().readRecord(archive.getChain().getStartSequence()));

    assertThat(first.getRequiresLease()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerPrimaryRefusesHistorySettings(boolean isCutOff) {
    startClusters(new Scenario(1, ONE_NODE));
    store.failCalls(_ -> isCutOff);
    archive.promoteStandby(Standby.Promotion.FENCED);

    ControlResponse response =
        BackupScenario.submitOperation(
            scenario.cluster,
            ControlRequest.newBuilder()
                .setHistory(
                    HistoryOperation.newBuilder()
                        .setConfigure(HistorySettings.newBuilder().setEventMaxBytes(1 << 30))));

    assertThat(response.getErrorMessage())
        .contains(isCutOff ? "has no lease" : "standby is promoted");
  }

  @Test
  void levelFourStoresNoStoreIdAndRefusesToLeaveALeasedStore() {
    startClusters(new Scenario(1, ONE_NODE, VersionRange.newBuilder().setMin(4).setMax(4).build()));
    assertThat(archive.getChain().getStoreId()).isZero();
    assertThat(archive.setSchedule(ArchiveScenario.createSchedule(SECOND, true)).getErrorMessage())
        .contains("finalize the upgrade");

    archive.setSchedule(ArchiveScenario.createSchedule(FIRST, false));
    store.failCalls(_ -> true);
    archive.setSchedule(ArchiveScenario.createSchedule(SECOND, true));
    scenario.runForMillis(3_000);

    assertThat(getBackups().getSchedule().getSettings().getLocation()).isEqualTo(SECOND);
    assertThat(getBackups().getFormerArchivesList()).isEmpty();
    assertThat(isPrimaryServing()).isTrue();
  }

  private void startClusters(Scenario primary) {
    scenario = primary;
    archive = new ArchiveScenario(scenario);
    store = archive.backups.archive;
    store.addStore(SECOND);
    archive.startArchive(ArchiveScenario.createSchedule(FIRST, true));
    instanceKey = scenario.createRegister();
    archive.startStandby(ONE_NODE);
    archive.waitForStandby(archive.waitForPoint());
  }

  private ArchiveLease startLease(SimulatedProcess process, ObjectStore target, Executor pool) {
    ArchiveLease lease =
        new ArchiveLease(process.createEventLoop(), new ArchiveAccess(_ -> target, (_, _) -> pool));
    lease.onMetadata(scenario.cluster.getNewestMetadata());
    return lease;
  }

  private boolean isPrimaryServing() {
    return scenario.callGateway(scenario.getLeader(1), Commands.getInstance(instanceKey)).isOk();
  }

  private BackupState getBackups() {
    return scenario.cluster.getNewestMetadata().getBackups();
  }
}
