package io.tierflow.simulation;

import static io.tierflow.simulation.BackupCutTest.readValue;
import static io.tierflow.simulation.BackupCutTest.writeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.call.ResultCallback;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.SearchAnswer;
import io.tierflow.protocol.schema.SearchQuery;
import io.tierflow.protocol.schema.Standby;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedArchive;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A standby beside a primary that keeps running. */
@Tag("simulation")
class StandbyTest {
  private static final ClusterSettings STANDBY = ClusterSettings.createDefault(3, 3);

  private Scenario scenario;
  private ArchiveScenario archive;
  private long instanceKey;

  /** The newest value that the primary has acknowledged, and when that call was sent. */
  private int acknowledgedValue;

  private long acknowledgedCallNanos;

  @Test
  void plannedSwitchLosesNothing() {
    startClusters(ClusterSettings.createDefault(3, 2), false);
    startWriter(1);
    scenario.runForMillis(3_000);
    assertThat(
            archive
                .backups
                .sendRequestOnce(Commands.getInstance(instanceKey))
                .response()
                .getErrorMessage())
        .contains("is a standby");
    long startNanos = scenario.scheduler.getNowNanos();

    Restore restore = archive.promoteStandby(Standby.Promotion.PLANNED);

    assertThat(Duration.ofNanos(scenario.scheduler.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
    assertThat(restore.getStandby().getIsSealed()).isTrue();
    scenario.runForMillis(3_000);
    assertThat(readValue(archive.backups, instanceKey))
        .isEqualTo(acknowledgedValue)
        .isGreaterThan(50);
    assertThat(archive.getChain().getIsComplete()).isTrue();
    assertThat(searchPrimary()).contains("standby is promoted");
    assertThat(
            BackupScenario.submitOperation(scenario.cluster, createDeployment().toBuilder())
                .getErrorMessage())
        .contains("standby is promoted");
  }

  @Test
  void plannedSwitchWaitsForAPartitionThatHasNotLearnedOfTheFence() {
    startClusters(ClusterSettings.createDefault(9, 1), false);
    Machine leader = scenario.getLeader(1);
    startWriter(leader, 1);
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope ->
            envelope.getControl().getUpdate().getDeltasList().stream()
                .anyMatch(delta -> delta.getChanged().getBackups().getSuccessorClusterId() != 0));
    archive.startPromotion(Standby.Promotion.PLANNED);
    scenario.runForMillis(5_000);
    scenario.network.removeFilter(filter);

    archive.waitForPromotion();

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(acknowledgedValue);
  }

  @Test
  void callThatIsHeldUntilAfterTheFinalCutGetsNoResponse() {
    startClusters(ClusterSettings.createDefault(3, 2), false);
    scenario.network.addFilter((_, _, envelope) ->
        envelope.hasSlotCommands() ? 3_000_000_000L : SimulatedNetwork.Filter.PASS);
    String key = findKey(false);
    Machine gateway = scenario.getLeader(1);
    List<CallResult> results = new ArrayList<>();
    Request creation = Commands.createCollector(findKey(true), key).setSlot(0).build();
    gateway
        .getNode()
        .loop()
        .execute(() ->
            gateway
                .getNode()
                .core()
                .getGateway()
                .submitRequest(creation, 20_000, null, results::add));
    scenario.runForMillis(100);
    archive.promoteStandby(Standby.Promotion.PLANNED);
    assertThat(results).isEmpty();
    scenario.runForMillis(25_000);

    assertThat(results).singleElement().matches(result -> !result.isOk());
  }

  @Test
  void manualFencingWaitsForTheOperatorAndDoesNotStopACutOffPrimary() {
    startClusters(ClusterSettings.createDefault(3, 2), false);
    startWriter(1);
    scenario.runForMillis(3_000);
    int valueAtCutOff = acknowledgedValue;
    archive.backups.archive.failCalls(_ -> true);
    archive.startPromotion(Standby.Promotion.FENCED);
    scenario.runForMillis(45_000);
    assertThat(ArchiveTest.describeOperations(archive.backups)).contains("add --primary-stopped");

    archive.promoteStandby(Standby.Promotion.PRIMARY_STOPPED);

    // The writer makes 50 calls a second.
    assertThat(readValue(archive.backups, instanceKey))
        .isBetween(valueAtCutOff - 100, valueAtCutOff);
    long primaryKey = scenario.createRegister(scenario.getLeader(1));
    long standbyKey =
        archive
            .backups
            .sendRequest(Commands.createRegister("new"))
            .response()
            .getInstance()
            .getInstanceKey();
    assertThat(Keys.getCounter(standbyKey)).isGreaterThan(Keys.getCounter(primaryKey) + (1L << 40));
    archive.backups.archive.failCalls(_ -> false);
    scenario.runForMillis(3_000);
    assertThat(
            scenario
                .callGateway(scenario.getLeader(1), Commands.getInstance(instanceKey))
                .response()
                .getErrorMessage())
        .contains("standby is promoted");
  }

  @Test
  void leaseStopsACutOffPrimaryBeforeTheStandbyServes() {
    startClusters(ClusterSettings.createDefault(3, 2), true);
    startWriter(1);
    scenario.runForMillis(3_000);
    archive.backups.archive.failCalls(_ -> true);
    long cutOffNanos = scenario.scheduler.getNowNanos();

    archive.promoteStandby(Standby.Promotion.FENCED);

    long promotionNanos = scenario.scheduler.getNowNanos();
    scenario.runForMillis(3_000);
    assertThat(Duration.ofNanos(promotionNanos - cutOffNanos)).isLessThan(Duration.ofSeconds(38));
    assertThat(Duration.ofNanos(acknowledgedCallNanos - cutOffNanos))
        .isBetween(Duration.ofSeconds(24), Duration.ofSeconds(30));
    assertThat(acknowledgedCallNanos).isLessThan(promotionNanos);
    assertThat(searchPrimary()).contains("has no lease");
    assertThat(BackupScenario.submitOperationOnce(scenario.cluster, createDeployment()).getStatus())
        .isNotEqualTo(ControlResponse.Status.OK);
  }

  /** Nothing tells the partitions of the fence but their own reads. */
  @Test
  void leaseStopsAPrimaryThatReadsTheStoreWithoutAControlQuorum() {
    startClusters(ClusterSettings.createDefault(9, 1), true);
    startWriter(scenario.getLeader(1), 1);
    scenario.dropMessages(Envelope::hasControl);

    archive.promoteStandby(Standby.Promotion.FENCED);

    long promotionNanos = scenario.scheduler.getNowNanos();
    scenario.runForMillis(3_000);
    assertThat(acknowledgedCallNanos).isPositive().isLessThan(promotionNanos - 25_000_000_000L);
  }

  @Test
  void newLeaderWhoseMetadataPrecedesTheLeaseDoesNotServeWithoutOne() {
    scenario = new Scenario(1, 9, 1);
    archive = new ArchiveScenario(scenario);
    instanceKey = scenario.createRegister();
    List<Machine> followers = scenario.getFollowers(1);
    scenario.network.addFilter((_, toNodeId, envelope) ->
        envelope.hasControl() && followers.contains(scenario.cluster.getMachine(toNodeId))
            ? SimulatedNetwork.Filter.DROP
            : SimulatedNetwork.Filter.PASS);
    BackupSchedule.Builder schedule = ArchiveScenario.createSchedule();
    schedule.getArchiveBuilder().setUsesLease(true);
    archive.startArchive(schedule);
    assertThat(archive.waitForPoint().getRequiresLease()).isTrue();

    scenario.getLeader(1).stop(Termination.KILL);

    assertThat(
            scenario.callGateway(scenario.getLeader(1), Commands.getInstance(instanceKey)).isOk())
        .isFalse();
  }

  @Test
  void primaryServesAgainWhenTheStoreReturnsOrTheLeaseIsRemoved() {
    startClusters(ClusterSettings.createDefault(3, 2), true);
    archive.backups.archive.failCalls(_ -> true);
    scenario.runForMillis(31_000);
    assertThat(
            scenario.callGateway(scenario.getLeader(1), Commands.getInstance(instanceKey)).isOk())
        .isFalse();
    archive.backups.archive.failCalls(_ -> false);
    scenario.writeRegister(scenario.getLeader(1), instanceKey, 1);

    archive.backups.archive.failCalls(_ -> true);
    scenario.runForMillis(31_000);
    BackupScenario.submitOperation(
        scenario.cluster,
        ControlRequest.newBuilder().setScheduleBackups(ArchiveScenario.createSchedule()));

    scenario.writeRegister(scenario.getLeader(1), instanceKey, 2);
  }

  @Test
  void standbyDoesNotRelyOnTheLeaseOfAStoppedArchive() {
    startClusters(ClusterSettings.createDefault(3, 2), true);
    BackupScenario.submitOperation(
        scenario.cluster,
        ControlRequest.newBuilder().setScheduleBackups(BackupSchedule.getDefaultInstance()));
    scenario.runForMillis(1_000);

    archive.startPromotion(Standby.Promotion.FENCED);
    scenario.runForMillis(45_000);

    assertThat(archive.getRestore().getPhase()).isEqualTo(Restore.Phase.LOADING);
    assertThat(ArchiveTest.describeOperations(archive.backups)).contains("--primary-stopped");
  }

  @Test
  void onlyOneOfTwoStandbysIsPromoted() {
    startClusters(ClusterSettings.createDefault(3, 2), false);
    SimulatedCluster first = archive.backups.getCluster();
    archive.startStandby(ClusterSettings.createDefault(1, 1).withReplicationFactor(1));
    BackupScenario.submitOperation(
        first, ControlRequest.newBuilder().setPromoteStandby(Standby.Promotion.PLANNED));
    scenario.runForMillis(6_000);

    archive.startPromotion(Standby.Promotion.PRIMARY_STOPPED);
    scenario.runForMillis(3_000);

    assertThat(first.getNewestMetadata().getRestore().getPhase()).isEqualTo(Restore.Phase.FINISHED);
    assertThat(archive.getRestore().getStandby().getRefusal()).contains("another standby");
  }

  @Test
  void standbyReplacesItsStateByTheBackupAfterAGap() {
    startClusters(ArchiveTest.createSmallLogSettings(1), false);
    long cancelledKey = scenario.createRegister();
    archive.waitForStandby(archive.waitForPoint());
    archive.backups.archive.failCalls(_ -> true);
    SlotMoveScenario.requireOk(
        scenario.callGateway(scenario.getLeader(1), Commands.cancelInstance(cancelledKey)));
    ArchiveTest.writeValues(archive, instanceKey, 1, 2_000);
    archive.backups.archive.failCalls(_ -> false);
    archive.waitForStandby(archive.waitForPoint());

    Restore restore = archive.promoteStandby(Standby.Promotion.PLANNED);

    assertThat(restore.getBaseNumber()).isEqualTo(1);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2_000);
  }

  @Test
  void standbyKeepsItsPointUntilABackupFollowsTheGap() {
    startClusters(ArchiveTest.createSmallLogSettings(1), false);
    ArchiveTest.writeValues(archive, instanceKey, 1, 1);
    archive.waitForPoint();
    archive.backups.archive.failCalls(_ -> true);
    ArchiveTest.writeValues(archive, instanceKey, 2, 2_000);
    archive.backups.archive.failCalls(name -> name.startsWith("data/"));
    scenario.runForMillis(15_000);
    assertThat(ArchiveTest.describeOperations(archive.backups)).contains("has a gap");
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.POWER_LOSS));

    archive.promoteStandby(Standby.Promotion.PRIMARY_STOPPED);

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void standbyOutlastsItsBackupAndCatchesUpAfterItsRecordsHaveExpired() {
    scenario = new Scenario(1, 3, 2);
    BackupSchedule.Builder schedule = ArchiveScenario.createSchedule().setIntervalMillis(10_000);
    schedule.getSettingsBuilder().setKeepCount(2);
    archive = new ArchiveScenario(scenario).startArchive(schedule);
    instanceKey = scenario.createRegister();
    SimulatedCluster standby = archive.startStandby(STANDBY);
    scenario.runForMillis(25_000);
    BackupScenario.submitOperation(scenario.cluster, createDeployment().toBuilder());
    archive.waitForStandby(archive.waitForPoint());
    assertThat(archive.getRestore().getBaseNumber()).isZero();

    standby.getArchive().failCalls(_ -> true);
    ArchiveTest.writeValues(archive, instanceKey, 1, 1);
    scenario.runForMillis(25_000);
    standby.getArchive().failCalls(_ -> false);
    archive.waitForStandby(archive.waitForPoint());

    assertThat(archive.promoteStandby(Standby.Promotion.PLANNED).getBaseNumber()).isEqualTo(1);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void standbyPassesADamagedObjectWithTheNextBackup() {
    startClusters(ClusterSettings.createDefault(3, 2), false);
    SimulatedArchive store = archive.backups.getCluster().getArchive();
    store.failCalls(_ -> true);
    ArchiveTest.writeValues(archive, instanceKey, 1, 1);
    archive.waitForPoint();
    String name =
        store.getContents().keySet().stream().filter(ArchiveTest.LOG_OBJECTS).toList().getLast();
    store.getContents().get(name)[9]++;
    store.failCalls(_ -> false);
    scenario.runForMillis(4_000);
    assertThat(ArchiveTest.describeOperations(archive.backups)).contains(name + " is damaged");

    BackupScenario.submitOperation(
        scenario.cluster, ControlRequest.newBuilder().setCreateBackup(BackupScenario.SETTINGS));
    archive.waitForStandby(archive.waitForPoint());

    archive.promoteStandby(Standby.Promotion.PLANNED);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void promotedStandbyArchivesAtTheSameLocationForAFailback() {
    startClusters(ClusterSettings.createDefault(3, 2), false);
    archive.backups.submitOperation(
        ControlRequest.newBuilder().setScheduleBackups(ArchiveScenario.createSchedule()));
    archive.promoteStandby(Standby.Promotion.PLANNED);
    SimulatedCluster promoted = archive.backups.getCluster();
    writeValue(archive.backups, instanceKey, 1);
    promoted.waitUntil(
        "a backup",
        () -> promoted.getNewestMetadata().getBackups().getArchive().getHasBase(),
        Scenario.TIMEOUT);
    BackupScenario.submitOperation(
        scenario.cluster, ControlRequest.newBuilder().setCreateBackup(BackupScenario.SETTINGS));
    scenario.runForMillis(3_000);

    archive.startStandby(ClusterSettings.createDefault(3, 2));
    archive.startPromotion(Standby.Promotion.PLANNED);

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  private void startClusters(ClusterSettings primarySettings, boolean usesLease) {
    scenario = new Scenario(1, primarySettings);
    BackupSchedule.Builder schedule = ArchiveScenario.createSchedule();
    schedule.getArchiveBuilder().setUsesLease(usesLease);
    archive = new ArchiveScenario(scenario).startArchive(schedule);
    instanceKey = scenario.createRegister();
    archive.startStandby(STANDBY);
    archive.waitForStandby(archive.waitForPoint());
  }

  private void startWriter(int value) {
    startWriter(scenario.cluster.getMachine(0), value);
  }

  /** Writes ever higher values to the primary, one call at a time. */
  private void startWriter(Machine gateway, int value) {
    long callNanos = scenario.scheduler.getNowNanos();
    RunningNode node = gateway.getNode();
    Request request = Requests.addressToSlot(Commands.setVariable(instanceKey, "value", value));
    ResultCallback onResult =
        result -> {
          if (result.isOk()) {
            acknowledgedValue = value;
            acknowledgedCallNanos = callNanos;
          }
          scenario.scheduler.schedule(Duration.ofMillis(20), () -> startWriter(gateway, value + 1));
        };
    node.loop()
        .execute(() -> node.core().getGateway().submitRequest(request, 1_000, null, onResult));
  }

  private String searchPrimary() {
    List<SearchAnswer> answers = new ArrayList<>();
    RunningNode node = scenario.cluster.getMachine(0).getNode();
    node.loop()
        .execute(() ->
            node.core()
                .getGateway()
                .getSearchCalls()
                .submitQuery(SearchQuery.getDefaultInstance(), 1_000, answers::add));
    return scenario.waitForResult(answers).getBody().toStringUtf8();
  }

  private static ControlRequest createDeployment() {
    return Commands.deployModel("register", Commands.readModel("register") + "<!-- late -->");
  }

  private static String findKey(boolean isInFirstHalf) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(key -> Slots.getSlotOfCorrelationKey(key) < Slots.COUNT / 2 == isInFirstHalf)
        .findFirst()
        .orElseThrow();
  }
}
