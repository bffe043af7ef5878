package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test puts the cut at a moment that needs one of its rules. */
@Tag("simulation")
class BackupCutTest {
  private static final ClusterSettings TARGET = ClusterSettings.createDefault(3, 3);
  private static final Predicate<String> SECOND_PART = name -> name.contains("partition-2/cut-");

  @Test
  void slotComesFromItsSourceWhileItsTargetStagesIt() {
    SlotMoveScenario move = new SlotMoveScenario(1);
    BackupScenario backups = new BackupScenario(move.scenario);
    long instanceKey = move.createMovingRegister();
    move.resizeUntil(envelope -> envelope.getHandoff().getChunk().hasMutations());
    move.scenario.dropMessages(envelope -> envelope.getHandoff().hasAck());
    move.scenario.runForMillis(100);
    move.scenario.dropMessages(Envelope::hasHandoff);
    writeValue(backups, instanceKey, 1);

    backups.restoreInto(TARGET, backups.createBackup());

    assertThat(readValue(backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void slotBetweenTwoOwnersComesFromItsReleasedCopy() {
    SlotMoveScenario move = new SlotMoveScenario(1);
    BackupScenario backups = new BackupScenario(move.scenario);
    long instanceKey = move.createMovingRegister();
    writeValue(backups, instanceKey, 1);
    move.scenario.dropMessages(SlotMoveScenario.LAST_CHUNK);
    move.resizeUntil(SlotMoveScenario.LAST_CHUNK);

    backups.restoreInto(TARGET, backups.createBackup());

    assertThat(readValue(backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void newOwnerOutranksTheReleasedCopy() {
    SlotMoveScenario move = new SlotMoveScenario(1);
    Scenario scenario = move.scenario;
    BackupScenario backups = new BackupScenario(scenario);
    long instanceKey = move.createMovingRegister();
    // The control leader never hears of the acquisition, so the source keeps its copy.
    scenario.network.addFilter((fromNodeId, toNodeId, envelope) -> {
      if (!hasAcquiredReport(envelope)) {
        return SimulatedNetwork.Filter.PASS;
      }
      Envelope.Builder copy = envelope.toBuilder();
      copy.getControlBuilder()
          .getHeartbeatBuilder()
          .getReportsBuilderList()
          .forEach(report -> report.getReportBuilder().clearMoves());
      scenario.deliverMessage(
          scenario.cluster.getMachine(fromNodeId),
          scenario.cluster.getMachine(toNodeId),
          copy.build());
      return SimulatedNetwork.Filter.DROP;
    });
    move.resizeUntil(BackupCutTest::hasAcquiredReport);
    writeValue(backups, instanceKey, 1);

    Backup backup = backups.createBackup();
    assertThat(scenario.cluster.getNewestMetadata().getMoves(0).getPhase())
        .isEqualTo(SlotMove.Phase.MOVING);
    backups.restoreInto(TARGET, backup);

    assertThat(readValue(backups, instanceKey)).isEqualTo(1);
  }

  /** The logs hold staged records, and the deletions of slots that come from other partitions. */
  @ParameterizedTest
  @CsvSource({"2, 3, 1", "3, 2, 1", "3, 1, 5"})
  void logsCoverAWholeResize(int countBefore, int countAfter, int restoredCount) {
    Scenario scenario = new Scenario(1, 3, countBefore).startLoad(20);
    BackupScenario backups = new BackupScenario(scenario);
    backups.archive.failCalls(name -> name.contains("partition-1/") && name.endsWith("base"));
    backups.silenceClientsAtCut();
    String backupId = backups.startBackup(BackupScenario.SETTINGS);
    scenario.runForMillis(500);
    scenario.startResize(countAfter);
    scenario.runForMillis(1_000);
    scenario.cluster.waitUntil(
        "the resize", () -> !scenario.cluster.getNewestMetadata().hasResize(), Scenario.TIMEOUT);
    backups.archive.failCalls(_ -> false);

    backups.restoreInto(
        ClusterSettings.createDefault(3, restoredCount), backups.waitForCompletion(backupId));

    scenario.workload.finishAndVerify(Scenario.TIMEOUT);
  }

  /** The writes are so frequent that the first entry of the next checkpoint has some. */
  @Test
  void entryThatEndsTheCutIsNotInIt() {
    Scenario scenario = new Scenario(1, 3, 1);
    BackupScenario backups = new BackupScenario(scenario);
    Machine gateway = scenario.getLeader(1);
    long instanceKey = scenario.createRegister(gateway);
    String backupId = backups.startBackup(BackupScenario.SETTINGS);
    int writeCount = 0;
    while (scenario.cluster.getNewestMetadata().getBackups().getEndedCount() == 0) {
      scenario.startCall(gateway, Commands.setVariable(instanceKey, "value", ++writeCount));
      scenario.scheduler.runUntil(() -> false, Duration.ofNanos(200_000));
    }

    backups.restoreInto(TARGET, backups.waitForCompletion(backupId));

    assertThat(readValue(backups, instanceKey)).isBetween(1, writeCount - 1);
  }

  @Test
  void slotComesFromItsOwnerAtTheCutAndNotAtTheSnapshot() {
    SlotMoveScenario move = new SlotMoveScenario(1);
    BackupScenario backups = new BackupScenario(move.scenario);
    long instanceKey = move.createMovingRegister();
    backups.archive.failCalls(name -> name.endsWith("base"));
    String backupId = backups.startBackup(BackupScenario.SETTINGS);
    move.scenario.runForMillis(500);
    move.resizeUntil(SlotMoveScenario.LAST_CHUNK);
    move.waitForOwner(SlotMoveScenario.TARGET_ID);
    move.cancelResize();
    writeValue(backups, instanceKey, 1);
    backups.archive.failCalls(_ -> false);

    backups.restoreInto(TARGET, backups.waitForCompletion(backupId));

    assertThat(readValue(backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void cutIsReplacedIfANewLeaderHasALaterBase() {
    verifyLaterBaseReplacesTheCut(new Scenario(1, 9, 2));
  }

  /** An announced cut is also replaced because the new leader cannot confirm its pause. */
  @Test
  void unannouncedCutIsReplacedIfANewLeaderHasALaterBase() {
    verifyLaterBaseReplacesTheCut(
        new Scenario(
            1,
            ClusterSettings.createDefault(9, 2),
            VersionRange.newBuilder().setMin(4).setMax(4).build()));
  }

  private static void verifyLaterBaseReplacesTheCut(Scenario scenario) {
    BackupScenario backups = new BackupScenario(scenario);
    long instanceKey = scenario.createRegister(scenario.getLeader(0), Slots.COUNT - 1);
    backups.archive.failCalls(SECOND_PART);
    String backupId = backups.startBackup(BackupScenario.SETTINGS);
    long firstCut = backups.waitForCut();
    scenario.runForMillis(100);
    writeValue(backups, instanceKey, 1);
    scenario.getLeader(2).stop(Termination.KILL);
    backups.archive.failCalls(_ -> false);

    Backup backup = backups.waitForCompletion(backupId);
    backups.restoreInto(TARGET, backup);

    assertThat(backup.getCutCheckpoint()).isGreaterThan(firstCut);
    assertThat(readValue(backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void cutIsReplacedIfOneOfItsPartitionsRetires() {
    Scenario scenario = new Scenario(1, 3, 2);
    BackupScenario backups = new BackupScenario(scenario);
    long instanceKey = scenario.createRegister(scenario.getLeader(0), Slots.COUNT - 1);
    writeValue(backups, instanceKey, 1);
    backups.archive.failCalls(SECOND_PART);
    String backupId = backups.startBackup(BackupScenario.SETTINGS);
    backups.waitForCut();
    scenario.startResize(1);

    Backup backup = backups.waitForCompletion(backupId);
    assertThat(scenario.getGroup(2).getRetired()).isTrue();
    backups.restoreInto(TARGET, backup);

    assertThat(readValue(backups, instanceKey)).isEqualTo(1);
  }

  @Test
  void deletedDefinitionOfAnInstanceInTheCutIsNotReclaimed() {
    Scenario scenario = new Scenario(1, 3, 2);
    BackupScenario backups = new BackupScenario(scenario);
    Deployment second = backups.deployRegister("second");
    long instanceKey = scenario.createRegister();
    writeValue(backups, instanceKey, 1);
    backups.submitOperation(
        ControlRequest.newBuilder()
            .setDeleteDefinitionKey(second.getResources(0).getProcesses(0).getDefinitionKey()));
    backups.archive.failCalls(SECOND_PART);
    String backupId = backups.startBackup(BackupScenario.SETTINGS);
    backups.waitForCut();
    scenario.runForMillis(100);
    SlotMoveScenario.requireOk(backups.sendRequest(Commands.cancelInstance(instanceKey)));
    scenario.runForMillis(40_000);
    backups.archive.failCalls(_ -> false);

    backups.restoreInto(TARGET, backups.waitForCompletion(backupId));

    assertThat(readValue(backups, instanceKey)).isEqualTo(1);
  }

  private static boolean hasAcquiredReport(Envelope envelope) {
    return envelope.getControl().getHeartbeat().getReportsList().stream()
        .flatMap(report -> report.getReport().getMovesList().stream())
        .anyMatch(move -> move.getStep() == MoveReport.Step.ACQUIRED);
  }

  static void writeValue(BackupScenario backups, long instanceKey, int value) {
    SlotMoveScenario.requireOk(
        backups.sendRequest(Commands.setVariable(instanceKey, "value", value)));
  }

  static int readValue(BackupScenario backups, long instanceKey) {
    CallResult result = backups.sendRequest(Commands.getInstance(instanceKey));
    SlotMoveScenario.requireOk(result);
    return Commands.getVariable(result, "value");
  }
}
