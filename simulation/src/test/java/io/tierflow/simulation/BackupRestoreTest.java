package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Empty;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.invariant.ConvergenceCheck;
import io.tierflow.simulation.workload.ClusterClient;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore refuses, what interrupts it, and what time and keys follow it. */
@Tag("simulation")
class BackupRestoreTest {
  private static final ClusterSettings TARGET = ClusterSettings.createDefault(3, 3);

  private final Scenario scenario = new Scenario(1, 3, 2);
  private final BackupScenario backups = new BackupScenario(scenario);

  @Test
  void refusesEachDamagedOrMissingFileByItsName() {
    scenario.startLoad(10);
    backups.archive.setLatency(Latency.ofMillis(100, 200));
    backups.silenceClientsAtCut();
    Backup backup = backups.createBackup();
    SimulatedCluster target = backups.replaceCluster(TARGET);
    Map<String, byte[]> contents = backups.archive.getContents();
    assertThat(contents.keySet()).anyMatch(name -> name.endsWith("log"));

    for (Map.Entry<String, byte[]> file : new TreeMap<>(contents).entrySet()) {
      byte[] flipped = file.getValue().clone();
      flipped[flipped.length / 2] ^= 1;
      contents.put(file.getKey(), flipped);
      assertThat(awaitRefusal(backup.getId())).contains(file.getKey() + " is damaged");
      contents.remove(file.getKey());
      assertThat(awaitRefusal(backup.getId())).contains(file.getKey() + " is missing");
      contents.put(file.getKey(), file.getValue());
    }

    assertThat(target.getNewestMetadata().getDeploymentCount()).isZero();
    backups.waitForPhase(backups.startRestore(""), Restore.Phase.LOADED);
    backups.finishRestore(backup);
    scenario.workload.finishAndVerify(Scenario.TIMEOUT);
  }

  @Test
  void refusesAClusterWithADeployment() {
    assertThat(backups.startRestore(backups.createBackup().getId()).getErrorMessage())
        .contains("the cluster holds data");
  }

  @Test
  void refusesAClusterWithAMessageAndServesItAfterwards() {
    backups.createBackup();
    backups.replaceCluster(TARGET);
    Request.Builder publication =
        Commands.publishMessage("event", "key", 600_000, Commands.createVariables(""));
    publication.getPublishMessageBuilder().setMessageId("id");
    SlotMoveScenario.requireOk(backups.sendRequest(publication));

    assertThat(awaitRefusal("")).contains("the cluster holds data");

    assertThat(backups.sendRequest(publication).outcome()).isEqualTo(Outcome.ALREADY_EXISTS);
  }

  @Test
  void refusesABackupThatWouldFillADisk() {
    backups.sendRequest(
        Commands.createInstance(
            "register",
            Commands.createVariables("").put("padding", Padding.createText(1, 1 << 20))));
    backups.createBackup();
    SimulatedCluster target = backups.replaceCluster(TARGET);
    target.getMachine(1).getDisk().getState().setCapacityBytes(1 << 20);
    target.runFor(Duration.ofSeconds(3));

    assertThat(awaitRefusal("")).contains("would fill the disk of node 1");
  }

  @Test
  void restoreResumesWhereAllNodesHaveLostPower() {
    scenario.startLoad(20);
    backups.archive.setLatency(Latency.ofMillis(500, 600));
    backups.silenceClientsAtCut();
    Backup backup = backups.createBackup();
    SimulatedCluster target = backups.replaceCluster(TARGET);
    ControlResponse start = backups.startRestore("");
    backups.waitForPhase(start, Restore.Phase.CHECKING);
    restartMachines(target);
    backups.waitForPhase(start, Restore.Phase.LOADING);
    backups.archive.failCalls(name -> name.endsWith("log"));
    target.runFor(Duration.ofSeconds(10));
    assertThat(backups.submitOperation(createFinish()).getErrorMessage())
        .contains("has not loaded yet", "is unavailable");
    restartMachines(target);

    backups.archive.failCalls(name -> name.contains("partition-1/") && name.endsWith("base"));
    assertThat(backups.startRestore("").getStatus()).isEqualTo(ControlResponse.Status.OK);
    backups.waitForPhase(start, Restore.Phase.LOADED);
    backups.archive.failCalls(_ -> true);
    restartMachines(target);
    backups.finishRestore(backup);
    scenario.workload.finishAndVerify(Scenario.TIMEOUT);
  }

  @Test
  void loadedClusterRunsNothingAndThenCountsTheDowntime() {
    long shortTimerKey = createTimer("PT1M");
    long longTimerKey = createTimer("PT10M");
    Backup backup = backups.createBackup();
    SimulatedCluster target = backups.replaceCluster(TARGET);
    backups.waitForPhase(backups.startRestore(""), Restore.Phase.LOADED);
    List<CallResult> results = new ArrayList<>();
    new ClusterClient(target).sendOnce(Commands.publishValue("key", "value"), null, results::add);
    target.runFor(Duration.ofMinutes(2));

    assertThat(results).extracting(CallResult::outcome).containsExactly(Outcome.UNAVAILABLE);
    for (ControlRequest.Builder request :
        List.of(
            Commands.deployModels(List.of("register"), "second").toBuilder(),
            ControlRequest.newBuilder().setCreateBackup(BackupScenario.SETTINGS),
            ControlRequest.newBuilder()
                .setResize(ControlRequest.Resize.newBuilder().setPartitionCount(2)))) {
      assertThat(backups.submitOperation(request).getErrorMessage()).contains("being restored");
    }
    backups.finishRestore(backup);
    assertThat(readElementId(shortTimerKey)).isEqualTo("due");
    assertThat(readElementId(longTimerKey)).isEqualTo("delay");
  }

  @Test
  void durationsContinueIfTheOldClocksWereAhead() {
    Duration error = Duration.ofHours(2);
    scenario.cluster.tolerateClockError(error);
    scenario.cluster.getMachines().forEach(each -> each.getClock().setSkewMillis(error.toMillis()));
    restartMachines(scenario.cluster);
    long timerKey = createTimer("PT1M");

    backups.restoreInto(TARGET, backups.createBackup());

    assertThat(readElementId(timerKey)).isEqualTo("delay");
    backups.getCluster().runFor(Duration.ofSeconds(65));
    assertThat(readElementId(timerKey)).isEqualTo("due");
  }

  /** Each cluster goes on after the backup, and the second is restored from the same one. */
  @Test
  void laterKeysExceedThoseOfEveryEarlierCluster() {
    Backup backup = backups.createBackup();
    scenario.runForMillis(60_000);
    List<Long> instanceCounters = new ArrayList<>();
    List<Long> definitionKeys = new ArrayList<>();
    for (int generation = 0; generation < 3; generation++) {
      if (generation > 0) {
        backups.restoreInto(ClusterSettings.createDefault(3, 1), backup);
        restartMachines(backups.getCluster());
      }
      for (int index = 0; index < 3; index++) {
        Deployment deployment = backups.deployRegister(generation + "-" + index);
        definitionKeys.add(deployment.getDeploymentKey());
        definitionKeys.add(deployment.getResources(0).getProcesses(0).getDefinitionKey());
        InstanceView instance =
            SlotMoveScenario.requireOk(backups.sendRequest(Commands.createRegister("id")))
                .getInstance();
        assertThat(instance.getDefinition().getDefinitionKey()).isEqualTo(definitionKeys.getLast());
        instanceCounters.add(Keys.getCounter(instance.getInstanceKey()));
      }
    }

    assertThat(definitionKeys).isSorted().doesNotHaveDuplicates();
    assertThat(instanceCounters).isSorted().doesNotHaveDuplicates();
  }

  /**
   * An instance reserves the keys of its jobs at its start. A resize moves it to a new partition.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredInstanceReusesNoKeyOfALostJob(boolean isMoved) {
    Request.Builder creation = Commands.createCollector("id", "key");
    long instanceKey =
        scenario.createInSlot(scenario.getLeader(0), creation, Slots.COUNT - 1).getInstanceKey();
    Backup backup = backups.createBackup();
    long lostJobKey = createReportJob(instanceKey);
    backups.restoreInto(ClusterSettings.createDefault(3, 1), backup);
    if (isMoved) {
      backups.submitOperation(
          ControlRequest.newBuilder()
              .setResize(ControlRequest.Resize.newBuilder().setPartitionCount(2)));
      SimulatedCluster target = backups.getCluster();
      target.waitUntil(
          "the move",
          () -> target.getNewestMetadata().getSlotMapList().getLast().getPartitionId() == 2,
          Scenario.TIMEOUT);
    }
    restartMachines(backups.getCluster());

    long jobKey = createReportJob(instanceKey);

    assertThat(backups.sendRequest(Commands.completeJob(lostJobKey, 1)).outcome())
        .isEqualTo(Outcome.NOT_FOUND);
    SlotMoveScenario.requireOk(backups.sendRequest(Commands.completeJob(jobKey, 2)));
    assertThat(backups.sendRequest(Commands.getInstance(instanceKey)).outcome())
        .isEqualTo(Outcome.NOT_FOUND);
  }

  @Test
  void restoredClusterWritesTheNewestBackupOfTheSameLocation() {
    long instanceKey = scenario.createRegister();
    backups.restoreInto(TARGET, backups.createBackup());
    BackupCutTest.writeValue(backups, instanceKey, 1);
    BackupScenario next = new BackupScenario(backups.getCluster(), scenario.workload);
    Backup second = next.createBackup();
    next.replaceCluster(ClusterSettings.createDefault(4, 2));

    Restore restore = next.waitForPhase(next.startRestore(""), Restore.Phase.LOADED);

    assertThat(restore.getBackupId()).isEqualTo(second.getId());
    next.finishRestore(second);
    assertThat(BackupCutTest.readValue(next, instanceKey)).isEqualTo(1);
  }

  private long createReportJob(long instanceKey) {
    ObjectNode variables = Commands.createVariables("id").put("value", 1).put("last", true);
    SlotMoveScenario.requireOk(
        backups.sendRequest(Commands.publishMessage("event", "key", 0, variables)));
    assertThat(readElementId(instanceKey)).isEqualTo("report");
    return SlotMoveScenario.requireOk(backups.sendRequest(Commands.getInstance(instanceKey)))
        .getInstance()
        .getActiveElementsList()
        .getLast()
        .getJobKey();
  }

  private String awaitRefusal(String backupId) {
    Restore restore = backups.waitForPhase(backups.startRestore(backupId), Restore.Phase.LOADING);
    assertThat(restore.getPhase()).isEqualTo(Restore.Phase.REFUSED);
    return restore.getFailure();
  }

  private long createTimer(String delay) {
    ObjectNode variables =
        Commands.createVariables("").put("delay", delay).put("due", "2040-01-01T00:00:00Z");
    return SlotMoveScenario.requireOk(
            backups.sendRequest(Commands.createInstance("timers", variables)))
        .getInstance()
        .getInstanceKey();
  }

  private String readElementId(long instanceKey) {
    backups.getCluster().runFor(Duration.ofSeconds(1));
    return SlotMoveScenario.requireOk(backups.sendRequest(Commands.getInstance(instanceKey)))
        .getInstance()
        .getActiveElementsList()
        .getLast()
        .getElementId();
  }

  private static ControlRequest.Builder createFinish() {
    return ControlRequest.newBuilder().setFinishRestore(Empty.getDefaultInstance());
  }

  private static void restartMachines(SimulatedCluster cluster) {
    cluster.getMachines().forEach(machine -> machine.stop(Termination.POWER_LOSS));
    cluster.getMachines().forEach(Machine::start);
    cluster.waitUntilEmpty(
        "the restart", new ConvergenceCheck(cluster, Set.of())::findProblems, Scenario.TIMEOUT);
  }
}
