package io.tierflow.simulation;

import static io.tierflow.simulation.BackupCutTest.readValue;
import static io.tierflow.simulation.BackupCutTest.writeValue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.workload.ClusterClient;
import io.tierflow.simulation.workload.Commands;
import io.tierflow.storage.log.LogSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test needs one rule of the log archive. */
@Tag("simulation")
class ArchiveTest {
  private static final ClusterSettings TARGET = ClusterSettings.createDefault(3, 3);
  static final Predicate<String> LOG_OBJECTS = name -> name.contains("/log/");

  /** The log is usually cut to 16 KiB, and at most to 256 KiB. */
  static ClusterSettings createSmallLogSettings(int partitionCount) {
    return ClusterSettings.createDefault(3, partitionCount)
        .withCatchUpLimits(new LogSettings(4 << 10, 16 << 10, 256 << 10, 64), 64 << 20);
  }

  @Test
  void restoreEndsAtTheRequestedTime() {
    Scenario scenario = new Scenario(1, 3, 2);
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    long instanceKey = scenario.createRegister();
    writeValue(archive.backups, instanceKey, 1);
    archive.backups.deployRegister("in the point");
    ArchiveRecord point = archive.waitForPoint();
    writeValue(archive.backups, instanceKey, 2);
    archive.backups.deployRegister("after the point");
    archive.backups.createBackup();
    archive.waitForPoint();

    Restore restore = archive.restoreInto(TARGET, point.getCut().getCutMillis() + 100);

    assertThat(restore.getLastSequence()).isEqualTo(point.getSequence());
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
    assertThat(archive.backups.deployRegister("new").getResources(0).getProcesses(0).getVersion())
        .isEqualTo(3);
  }

  @Test
  void restoreToATimePassesRecordsFromClocksThatWereAhead() {
    Scenario scenario = new Scenario(1, 3, 2);
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    long instanceKey = scenario.createRegister();
    scenario.cluster.expectUnverifiedClocks();
    // The step is too short to make a backup due.
    ArchiveClockTest.restartWithSkew(scenario.cluster.getMachines(), 600_000);
    scenario.runForMillis(15_000);
    ArchiveClockTest.restartWithSkew(scenario.cluster.getMachines(), 0);
    writeValue(archive.backups, instanceKey, 1);

    archive.restoreInto(TARGET, archive.waitForPoint().getCut().getCutMillis());

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void newestPointIsAtMostTwoSecondsOld() {
    Scenario scenario = new Scenario(1, 3, 4).startLoad(4);
    new ArchiveScenario(scenario).startArchive();

    for (int sample = 0; sample < 40; sample++) {
      scenario.runForMillis(130);
      long restorableMillis =
          scenario.cluster.getNewestMetadata().getBackups().getRestorableMillis();
      assertThat(SimulatedClock.getTrueWallClockMillis(scenario.scheduler) - restorableMillis)
          .isBetween(0L, 2_000L);
    }
  }

  @Test
  void newLeadersContinueFromALogThatIsKeptBeyondItsUsualSize() {
    Scenario scenario = new Scenario(1, createSmallLogSettings(1));
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    long instanceKey = scenario.createRegister();
    archive.backups.archive.failCalls(_ -> true);
    writeValues(archive, instanceKey, 1, 200);
    for (int groupId : List.of(1, Scenario.CONTROL_GROUP_ID)) {
      Machine leader = scenario.getLeader(groupId);
      leader.stop(Termination.KILL);
      writeValues(archive, instanceKey, 201, 250);
      leader.start();
      scenario.waitForConvergence();
    }
    archive.backups.archive.failCalls(_ -> false);
    archive.waitForPoint();

    assertThat(archive.getChain().getStartSequence()).isEqualTo(1);
    archive.restoreInto(TARGET, 0);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(250);
  }

  @Test
  void absentStoreLeavesAGapInsteadOfAGrowingLog() {
    Scenario scenario = new Scenario(1, createSmallLogSettings(1));
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    long instanceKey = scenario.createRegister();
    writeValue(archive.backups, instanceKey, 1);
    archive.waitForPoint();
    archive.backups.archive.failCalls(_ -> true);
    scenario.runForMillis(11_000);
    writeValues(archive, instanceKey, 2, 2_000);
    long gapMillis = SimulatedClock.getTrueWallClockMillis(scenario.scheduler);

    assertThat(scenario.getLeader(1).getDisk().getLogFiles().getUsedBytes()).isLessThan(300 << 10);
    assertThat(describeOperations(archive.backups))
        .contains("archive: no record for", "is unavailable");
    archive.backups.archive.failCalls(_ -> false);
    archive.waitForPoint();
    assertThat(archive.getChain().getGapReason()).contains("its log no longer has entry");
    assertThat(archive.verifyAllPoints()).isPositive();
    archive.restoreInto(TARGET, gapMillis);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  /** One record has both owners' logs, and lists the later owner first. */
  @Test
  void slotGetsTheLogsOfItsOwnersInOrderAndAnEmptyPartitionRetiresAfterItsLast() {
    Scenario scenario = new Scenario(1, 3, 2);
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    long instanceKey = scenario.createRegister(scenario.getLeader(0), Slots.COUNT - 1);
    archive.backups.archive.failCalls(_ -> true);
    scenario.runForMillis(2_000);
    writeValue(archive.backups, instanceKey, 1);
    scenario.startResize(1);
    scenario.cluster.waitUntil(
        "the moves",
        () ->
            scenario.cluster.getNewestMetadata().getSlotMapList().stream()
                .allMatch(owner -> owner.getPartitionId() == 1),
        Scenario.TIMEOUT);
    writeValue(archive.backups, instanceKey, 2);
    scenario.runForMillis(3_000);
    archive.backups.archive.failCalls(_ -> false);
    scenario.cluster.waitUntil(
        "the retirement", () -> scenario.getGroup(2).getRetired(), Scenario.TIMEOUT);
    archive.waitForPoint();

    assertThat(archive.getChain().getStartSequence()).isEqualTo(1);
    archive.restoreInto(TARGET, 0);
    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(2);
  }

  /** The writes are so frequent that the entry with the release has some. */
  @Test
  void entryThatReleasesASlotHasItsLastMutations() {
    SlotMoveScenario move = new SlotMoveScenario(1);
    Scenario scenario = move.scenario;
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    List<Envelope> chunks = move.recordMessages(SlotMoveScenario.LAST_CHUNK);
    Machine gateway = scenario.getLeader(SlotMoveScenario.SOURCE_ID);
    scenario.network.addFilter(
        (_, _, envelope) -> envelope.hasRequests() ? SimulatedNetwork.Filter.PASS : 3_000_000L);
    move.resizeUntil(Envelope::hasHandoff);
    while (chunks.isEmpty()) {
      scenario.startCall(
          gateway,
          Commands.publishMessage(
              "unused", move.createId(true), 600_000, Commands.createVariables("")));
      scenario.scheduler.runFor(Duration.ofNanos(300_000));
    }
    move.waitForOwner(SlotMoveScenario.TARGET_ID);
    move.cancelResize();
    archive.waitForPoint();

    assertThat(archive.verifyAllPoints()).isPositive();
    assertThat(archive.getChain().getStartSequence()).isEqualTo(1);
  }

  @Test
  void recordWaitsForAPartitionThatHasAcquiredSlotsBeforeTheSlotMapShowsIt() {
    SlotMoveScenario move = new SlotMoveScenario(1);
    Scenario scenario = move.scenario;
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    long instanceKey = move.createMovingRegister();
    move.resizeUntil(SlotMoveScenario.LAST_CHUNK);
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope ->
            envelope.getControl().getHeartbeat().getReportsList().stream()
                .anyMatch(report -> report.getReport().getGroupId() == SlotMoveScenario.TARGET_ID));
    writeValue(archive.backups, instanceKey, 1);
    scenario.runForMillis(2_500);
    scenario.network.removeFilter(filter);
    archive.waitForPoint();

    assertThat(archive.verifyAllPoints()).isPositive();
  }

  @Test
  void definitionIsNotReclaimedBeforeTheArchiveHasIt() {
    Scenario scenario = new Scenario(1, 3, 2);
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    archive.backups.archive.failCalls(name -> name.contains("/deployments-"));
    Deployment second = archive.backups.deployRegister("second");
    long instanceKey = scenario.createRegister();
    writeValue(archive.backups, instanceKey, 1);
    scenario.runForMillis(2_000);
    long pointMillis = SimulatedClock.getTrueWallClockMillis(scenario.scheduler);
    deleteDefinition(archive, second);
    SlotMoveScenario.requireOk(archive.backups.sendRequest(Commands.cancelInstance(instanceKey)));
    scenario.runForMillis(40_000);
    archive.backups.archive.failCalls(_ -> false);
    archive.waitForPoint();

    archive.restoreInto(TARGET, pointMillis);

    assertThat(readValue(archive.backups, instanceKey)).isEqualTo(1);
  }

  /** The restored log grows past the archived position before the archive reads it again. */
  @Test
  void restoredDiskOfAnOnlyReplicaStartsANewChain() {
    Scenario scenario =
        new Scenario(1, ClusterSettings.createDefault(3, 2).withReplicationFactor(1));
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    Machine owner = scenario.getLeader(2);
    long instanceKey = scenario.createRegister(owner, Slots.COUNT - 1);
    MachineDisk copy = owner.getDisk().createCopy();
    writeValue(archive.backups, instanceKey, 1);
    archive.waitForPoint();

    restoreDisk(scenario, owner, copy);
    archive.waitForPoint();

    assertThat(archive.getChain().getGapReason()).contains("is not the archived one");
    archive.backups.replaceCluster(TARGET);
    archive.backups.waitForPhase(archive.startRestore(0), Restore.Phase.LOADED);
    archive.backups.submitOperation(
        ControlRequest.newBuilder().setFinishRestore(Empty.getDefaultInstance()));
    assertThat(readValue(archive.backups, instanceKey)).isZero();
  }

  @Test
  void restoredDiskThatLacksAMoveAfterTheLastRecordStartsANewChain() {
    Scenario scenario =
        new Scenario(1, ClusterSettings.createDefault(3, 2).withReplicationFactor(1));
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    Machine owner = scenario.getLeader(2);
    archive.backups.archive.failCalls(_ -> true);
    scenario.runForMillis(2_000);
    MachineDisk copy = owner.getDisk().createCopy();
    scenario.startResize(3);
    scenario.runForMillis(1_000);
    scenario.cluster.waitUntil(
        "the resize", () -> !scenario.cluster.getNewestMetadata().hasResize(), Scenario.TIMEOUT);

    restoreDisk(scenario, owner, copy);
    scenario.runForMillis(5_000);
    archive.backups.archive.failCalls(_ -> false);
    archive.waitForPoint();

    assertThat(archive.getChain().getGapReason()).contains("lacked a slot move");
  }

  /** The move is recorded only after the cut, so the source's part has no mark of its loss. */
  @Test
  void restoredDiskThatLacksTheReleaseOfASlotStartsANewChain() {
    Scenario scenario =
        new Scenario(1, ClusterSettings.createDefault(3, 2).withReplicationFactor(1));
    BackupSchedule.Builder schedule = ArchiveScenario.createSchedule();
    schedule.getArchiveBuilder().setIntervalMillis(3_000);
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive(schedule);
    Machine source = scenario.getLeader(2);
    MachineDisk copy = source.getDisk().createCopy();
    long sequence = archive.getChain().getSequence();
    boolean[] hasAcquired = {false};
    SimulatedNetwork.Filter loss =
        scenario.dropMessages(envelope -> {
          boolean reportsAcquisition =
              envelope.getControl().getHeartbeat().getReportsList().stream()
                  .flatMap(report -> report.getReport().getMovesList().stream())
                  .anyMatch(move -> move.getStep() == MoveReport.Step.ACQUIRED);
          hasAcquired[0] |= reportsAcquisition;
          return reportsAcquisition;
        });
    scenario.startResize(1);
    scenario.cluster.waitUntil("an acquisition", () -> hasAcquired[0], Scenario.TIMEOUT);

    restoreDisk(scenario, source, copy);
    scenario.cluster.waitUntil(
        "the cut", () -> archive.getChain().getCutCheckpoint() != 0, Scenario.TIMEOUT);
    scenario.runForMillis(200);
    assertThat(archive.getChain().getSequence()).isEqualTo(sequence);
    scenario.network.removeFilter(loss);
    scenario.runForMillis(2_000);

    assertThat(archive.getChain().getGapReason()).contains("lacks the release of a slot");
  }

  @Test
  void reclamationStartsANewChainOnceAPartitionRetainsDefinitions() {
    Scenario scenario =
        new Scenario(1, ClusterSettings.createDefault(3, 2).withReplicationFactor(1));
    ArchiveScenario archive = new ArchiveScenario(scenario);
    Machine owner = scenario.getLeader(2);
    Deployment second = archive.backups.deployRegister("second");
    MachineDisk copy = owner.getDisk().createCopy();
    deleteDefinition(archive, second);
    scenario.runForMillis(15_000);
    restoreDisk(scenario, owner, copy);
    archive.startArchive();

    deleteDefinition(archive, archive.backups.deployRegister("third"));
    scenario.runForMillis(15_000);

    assertThat(archive.getChain().getGapReason()).contains("retains deleted definitions");
  }

  @Test
  void recordsExpireUpToTheBackupThatTheRetentionNeeds() {
    Scenario scenario = new Scenario(1, 3, 2);
    BackupSchedule.Builder schedule = ArchiveScenario.createSchedule().setIntervalMillis(10_000);
    schedule.getArchiveBuilder().setRetentionMillis(15_000);
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive(schedule);
    long instanceKey = scenario.createRegister();
    long[] millisByValue = new long[60];
    for (int value = 0; value < millisByValue.length; value++) {
      writeValue(archive.backups, instanceKey, value);
      millisByValue[value] = SimulatedClock.getTrueWallClockMillis(scenario.scheduler);
      scenario.runForMillis(1_000);
    }

    List<Long> sequences = archive.callStore(_ -> archive.getFiles().listSequences());
    assertThat(sequences).hasSizeBetween(15, 36);
    assertThat(archive.backups.archive.getContents().keySet().stream().filter(LOG_OBJECTS))
        .hasSizeLessThan(40);
    archive.restoreInto(TARGET, millisByValue[46]);
    assertThat(readValue(archive.backups, instanceKey)).isBetween(44, 45);
  }

  @Test
  @ExpectedFailure(message = "log objects after the retention")
  void logOfAStoppedArchiveExpires() {
    Scenario scenario = new Scenario(1, 3, 1);
    BackupSchedule.Builder schedule = ArchiveScenario.createSchedule().setIntervalMillis(10_000);
    schedule.getArchiveBuilder().setRetentionMillis(15_000);
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive(schedule);
    writeValue(archive.backups, scenario.createRegister(), 1);
    archive.waitForPoint();
    List<String> logNames =
        archive.backups.archive.getContents().keySet().stream().filter(LOG_OBJECTS).toList();
    assertThat(logNames).isNotEmpty();

    assertThat(archive.setSchedule(schedule.clearArchive()).getStatus())
        .isEqualTo(ControlResponse.Status.OK);
    scenario.runForMillis(60_000);

    assertThat(archive.backups.archive.getContents().keySet())
        .as("log objects after the retention")
        .doesNotContainAnyElementsOf(logNames);
  }

  @Test
  void damagedObjectOfTheArchiveRefusesARestoreThatNeedsIt() {
    Scenario scenario = new Scenario(1, 3, 2);
    ArchiveScenario archive = new ArchiveScenario(scenario).startArchive();
    long instanceKey = scenario.createRegister();
    ArchiveRecord intact = archive.waitForPoint();
    writeValue(archive.backups, instanceKey, 1);
    archive.waitForPoint();
    String name =
        archive.backups.archive.getContents().keySet().stream()
            .filter(LOG_OBJECTS)
            .toList()
            .getLast();
    archive.backups.archive.getContents().get(name)[9]++;
    archive.backups.replaceCluster(TARGET);

    Restore refused = archive.backups.waitForPhase(archive.startRestore(0), Restore.Phase.LOADED);

    assertThat(refused.getFailure()).contains(name + " is damaged");
    archive.backups.waitForPhase(
        archive.startRestore(intact.getCut().getCutMillis()), Restore.Phase.LOADED);
    archive.backups.finishRestore(intact.getCut().getCheckpoint());
  }

  static void writeValues(ArchiveScenario archive, long instanceKey, int first, int last) {
    ClusterClient client = new ClusterClient(archive.primary);
    for (int value = first; value <= last; value++) {
      List<CallResult> results = new ArrayList<>();
      String key = "write-" + archive.primary.getScheduler().getNowNanos();
      client.sendUntilAnswered(
          Commands.setVariable(instanceKey, "value", value), key, results::add);
      archive
          .primary
          .getScheduler()
          .waitUntil("a write", () -> !results.isEmpty(), Scenario.TIMEOUT);
      SlotMoveScenario.requireOk(results.getFirst());
    }
  }

  static String describeOperations(BackupScenario backups) {
    return backups
        .submitOperation(
            ControlRequest.newBuilder().setGetStatus(ControlRequest.GetStatus.getDefaultInstance()))
        .getControlStatus()
        .getOperationsList()
        .stream()
        .map(ControlOperation::getDescription)
        .collect(Collectors.joining("\n"));
  }

  private static void deleteDefinition(ArchiveScenario archive, Deployment deployment) {
    archive.backups.submitOperation(
        ControlRequest.newBuilder()
            .setDeleteDefinitionKey(deployment.getResources(0).getProcesses(0).getDefinitionKey()));
  }

  private static void restoreDisk(Scenario scenario, Machine machine, MachineDisk copy) {
    machine.stop(Termination.KILL);
    machine.getDisk().restoreFrom(copy);
    scenario.cluster.forgetHistory();
    machine.start();
  }
}
