package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.HandoffAck;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores that no other voter can correct: of an only replica, and of a whole cluster. */
@Tag("simulation")
class RestoreTest {
  private static final int PARTITION_ID = 1;

  @Test
  void copyOfAOneNodeClusterServesNothingAfterTheClusterHasGrown() {
    Scenario scenario = createScenario(1, 1, 1);
    Machine first = scenario.cluster.getMachine(0);
    long registerKey = scenario.createRegister();
    MachineDisk backup = first.getDisk().createCopy();
    List<Machine> later = List.of(scenario.addNewNode(), scenario.addNewNode());
    drainNode(scenario, first);
    scenario.addNode(first);
    scenario.runForMillis(10_000);
    scenario.writeRegister(first, registerKey, 1);
    later.forEach(machine -> machine.stop(Termination.KILL));

    restoreDisk(first, backup);
    first.start();
    scenario.runForMillis(20_000);

    assertThat(first.getNode().getReplicas()).hasSize(2).noneMatch(ReplicaStatus::admitted);
    later.forEach(Machine::start);
    assertThat(scenario.readRegister(first, registerKey)).isEqualTo(1);
    scenario.finishAndVerify();
  }

  @Test
  void volumeSnapshotOfAOneNodeClusterServesNothingAfterTheClusterHasGrown() {
    Scenario scenario = createScenario(1, 1, 1);
    Machine first = scenario.cluster.getMachine(0);
    MachineDisk backup = first.getDisk().createCopy();
    List<Machine> later = List.of(scenario.addNewNode(), scenario.addNewNode());
    drainNode(scenario, first);
    later.forEach(machine -> machine.stop(Termination.KILL));

    restoreDisk(first, backup);
    scenario.cluster.forgetHistory();
    first.start();
    scenario.runForMillis(5_000);

    assertThat(first.getNode().getEngineStatuses()).as("engines of the restored node").isEmpty();
  }

  @Test
  void copyOfAOneNodeClusterServesOnceItIsConfirmed() {
    Scenario scenario = createScenario(1, 1, 1);
    Machine machine = scenario.cluster.getMachine(0);
    long registerKey = scenario.createRegister();
    scenario.writeRegister(machine, registerKey, 1);
    machine.stop(Termination.KILL);
    machine.getDisk().discardToken();
    // A process that has only waited leaves a token too, which must not end the wait.
    for (int count = 0; count < 2; count++) {
      machine.stop(Termination.KILL);
      machine.start();
      scenario.runForMillis(5_000);
      assertThat(machine.getNode().getEngineStatuses()).isEmpty();
    }
    assertThat(scenario.getStatusProblems(machine)).contains("cluster confirm --disks'");

    machine.getNode().confirmDisk();

    assertThat(scenario.readRegister(machine, registerKey)).isEqualTo(1);
    scenario.runForMillis(2_000);
    machine.stop(Termination.KILL);
    machine.start();
    scenario.finishAndVerify();
  }

  @Test
  void restoredOnlyReplicaServesNothingAfterItsPartitionHasMoved() {
    Scenario scenario = createScenario(4, 1, 1);
    Machine source = scenario.getLeader(PARTITION_ID);
    long registerKey = scenario.createRegister();
    MachineDisk backup = source.getDisk().createCopy();
    drainNode(scenario, source);
    scenario.writeRegister(source, registerKey, 1);

    restoreDisk(source, backup);
    scenario.isolateMachine(source);
    source.start();
    scenario.runForMillis(10_000);

    assertThat(source.getNode().getEngineStatuses()).isEmpty();
    scenario.network.healLinks();
    assertThat(scenario.readRegister(source, registerKey)).isEqualTo(1);
    scenario.finishAndVerify();
  }

  /** With two nodes, node 0 has the only replica of the control group too. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void restoredOnlyReplicaTakesItsTermSlotsAndDeploymentsFromTheRecord(int nodeCount) {
    Scenario scenario = createScenario(nodeCount, 1, 1);
    List<Machine> machines = scenario.cluster.getMachines();
    List<MachineDisk> backups =
        machines.stream().map(machine -> machine.getDisk().createCopy()).toList();
    scenario.startResize(nodeCount);
    scenario.runForMillis(30_000);
    assertThat(deployProcess(scenario, "before").getStatus()).isEqualTo(ControlResponse.Status.OK);
    int deploymentCount = scenario.cluster.getNewestMetadata().getDeploymentCount();

    for (Machine machine : machines) {
      for (int restart = 0; restart < 3; restart++) {
        machine.stop(Termination.KILL);
        machine.start();
        scenario.runForMillis(3_000);
      }
      restoreDisk(machine, backups.get(machine.getNodeId()));
      scenario.cluster.forgetHistory();
      machine.start();
      scenario.runForMillis(3_000);

      assertThat(machine.getNode().getEngineStatuses())
          .singleElement()
          .satisfies(engine ->
              assertThat(engine.slotCount()).isCloseTo(Slots.COUNT / nodeCount, within(1)));
      assertThat(deployProcess(scenario, "after" + machine.getNodeId()).getStatus())
          .isEqualTo(ControlResponse.Status.OK);
      scenario.waitForConvergence();
    }
    assertThat(scenario.cluster.getNewestMetadata().getDeploymentCount())
        .isEqualTo(deploymentCount + nodeCount);
  }

  @Test
  void partitionWithoutItsOnlyReplicaBlocksNoDeploymentAndStartsAgainOnCommand() {
    Scenario scenario = createScenario(3, 3, 1);
    Machine machine = scenario.getLeader(PARTITION_ID);
    machine.stop(Termination.KILL);
    machine.getDisk().wipe();
    machine.start();
    scenario.runForMillis(5_000);

    assertThat(deployProcess(scenario, "later").getStatus()).isEqualTo(ControlResponse.Status.OK);
    assertThat(scenario.waitForResult(machine.getNode().confirmDisk()).getErrorMessage())
        .contains("has lost entries of groups [1]");
    assertThat(scenario.getStatusProblems(machine)).contains("--accept-data-loss");

    scenario.cluster.forgetHistory();
    machine.getNode().confirmDisk(true);

    scenario.runForMillis(5_000);
    scenario.waitForConvergence();
    scenario.writeRegister(machine, scenario.createRegister(machine), 1);
  }

  @Test
  void partitionThatARestoredDiskHadNotYetReceivedStartsAgainOnCommand() {
    Scenario scenario = createScenario(4, 1, 1);
    List<MachineDisk> backups =
        scenario.cluster.getMachines().stream()
            .map(machine -> machine.getDisk().createCopy())
            .toList();
    drainNode(scenario, scenario.getLeader(PARTITION_ID));
    Machine target = scenario.getLeader(PARTITION_ID);
    restoreDisk(target, backups.get(target.getNodeId()));
    target.start();
    scenario.runForMillis(5_000);

    assertThat(scenario.getStatusProblems(target)).contains("--accept-data-loss");
    assertThat(scenario.waitForResult(target.getNode().confirmDisk()).getErrorMessage())
        .contains("has lost entries of groups [1]");

    scenario.cluster.forgetHistory();
    target.getNode().confirmDisk(true);
    assertThat(deployProcess(scenario, "later").getStatus()).isEqualTo(ControlResponse.Status.OK);
    scenario.waitForConvergence();
    scenario.writeRegister(target, scenario.createRegister(target), 1);
  }

  /** The target loses the first chunks of a move, or all of them before it reports the move. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveStartsAgainAfterItsTargetIsRestored(boolean hasAcquiredSlots) {
    Scenario scenario = createScenario(3, 2, 1);
    Machine source = scenario.getLeader(2);
    Machine target = scenario.getLeader(PARTITION_ID);
    long registerKey = scenario.createRegister(source, Slots.COUNT - 1);
    scenario.writeRegister(source, registerKey, 1);
    MachineDisk backup = target.getDisk().createCopy();
    List<HandoffAck> acks = new ArrayList<>();
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope -> {
          if (envelope.getHandoff().hasAck()) {
            acks.add(envelope.getHandoff().getAck());
          }
          return !hasAcquiredSlots && envelope.getHandoff().getChunk().hasSourceHeader();
        });
    Machine control = scenario.getLeader(Scenario.CONTROL_GROUP_ID);
    SimulatedNetwork.Filter reportFilter =
        scenario.dropMessages(envelope ->
            envelope.getControl().getHeartbeat().getReportsList().stream()
                .flatMap(report -> report.getReport().getMovesList().stream())
                .anyMatch(move -> move.getStep() == MoveReport.Step.ACQUIRED));
    assertThat(target).isNotSameAs(control);
    scenario.startResize(1);
    scenario.runForMillis(1_500);
    assertThat(acks.getLast().getFinished()).isEqualTo(hasAcquiredSlots);

    restoreDisk(target, backup);
    scenario.network.removeFilter(filter);
    scenario.network.removeFilter(reportFilter);
    scenario.cluster.forgetHistory();
    target.start();

    scenario.runForMillis(3_000);
    scenario.waitForConvergence();
    assertThat(scenario.readRegister(source, registerKey)).isEqualTo(1);
  }

  @Test
  @ExpectedFailure(message = "leader beside the abandoned disk")
  void clusterRestartsWithOneDiskOfAnAbandonedHistory() {
    Scenario scenario = createScenario(3, 1, 3);
    restartWithAbandonedDisk(scenario, scenario.createRegister());

    assertThat(scenario.cluster.findLeader(PARTITION_ID))
        .as("leader beside the abandoned disk")
        .isNotNull();
  }

  @Test
  void statusNamesTheDiskOfAnAbandonedHistoryAndItsRemedy() {
    Scenario scenario = createScenario(3, 1, 3);
    long registerKey = scenario.createRegister();
    Machine abandoned = restartWithAbandonedDisk(scenario, registerKey);

    for (Machine machine : scenario.cluster.getMachines()) {
      assertThat(scenario.getStatusProblems(machine)).contains("another history");
    }
    assertThat(scenario.waitForResult(abandoned.getNode().confirmDisk()).getErrorMessage())
        .contains("node 2 belongs to another history of the cluster than those of nodes [0, 1]");

    abandoned.stop(Termination.KILL);
    abandoned.getDisk().wipe();
    abandoned.start();
    scenario.runForMillis(10_000);
    assertThat(scenario.readRegister(abandoned, registerKey)).isEqualTo(2);
    assertThat(scenario.getStatusProblems(abandoned)).doesNotContain("another history");
  }

  /** The register has the value 1 in the abandoned history, and 2 in the current one. */
  private static Machine restartWithAbandonedDisk(Scenario scenario, long registerKey) {
    scenario.disableTokens();
    List<Machine> machines = scenario.cluster.getMachines();
    Machine abandoned = machines.getLast();
    machines.forEach(machine -> machine.stop(Termination.KILL));
    List<MachineDisk> backups =
        machines.stream().map(machine -> machine.getDisk().createCopy()).toList();
    List<MachineDisk> laterBackups = new ArrayList<>();
    for (int value = 1; value <= 2; value++) {
      machines.forEach(machine -> restoreDisk(machine, backups.get(machine.getNodeId())));
      scenario.runForMillis(1_000);
      scenario.cluster.forgetHistory();
      machines.forEach(Machine::start);
      scenario.runForMillis(5_000);
      scenario.writeRegister(abandoned, registerKey, value);
      machines.forEach(machine -> machine.stop(Termination.KILL));
      laterBackups.add(abandoned.getDisk().createCopy());
    }
    restoreDisk(abandoned, laterBackups.getFirst());
    scenario.cluster.forgetHistory();
    scenario.cluster.ignoreMetadataOf(abandoned);
    // It replays its own log first, which the invariants must not compare with the others.
    abandoned.start();
    scenario.runForMillis(1_000);
    scenario.cluster.forgetHistory();
    machines.subList(0, 2).forEach(Machine::start);
    scenario.runForMillis(15_000);
    return abandoned;
  }

  @Test
  void onlyControlReplicaStartsAgainFromAnotherMembersCopy() {
    Scenario scenario = createScenario(2, 2, 1);
    Machine machine = scenario.getLeader(Scenario.CONTROL_GROUP_ID);
    machine.stop(Termination.KILL);
    machine.getDisk().wipe();
    machine.start();
    scenario.runForMillis(5_000);

    scenario.cluster.forgetHistory();
    machine.getNode().confirmDisk(true);

    scenario.runForMillis(5_000);
    scenario.waitForConvergence();
    scenario.writeRegister(machine, scenario.createRegister(machine), 1);
  }

  @Test
  void restoredClusterEndsANodeWithALaterDisk() {
    verifyLaterDiskEndsItsNode(false);
  }

  @Test
  @ExpectedFailure(message = "Expecting code to raise a throwable")
  void restoredClusterEndsANodeWhoseLaterDiskLacksTheControlLeader() {
    verifyLaterDiskEndsItsNode(true);
  }

  private static void verifyLaterDiskEndsItsNode(boolean removesControlLeader) {
    Scenario scenario = createScenario(3, 3, 3);
    long registerKey = scenario.createRegister();
    List<Machine> restored = scenario.cluster.getMachines();
    restored.forEach(machine -> machine.stop(Termination.KILL));
    List<MachineDisk> backups =
        restored.stream().map(machine -> machine.getDisk().createCopy()).toList();
    restored.forEach(Machine::start);
    Machine later = scenario.addNewNode();
    scenario.startResize(6);
    scenario.runForMillis(30_000);
    if (removesControlLeader) {
      scenario.submitOperation(ControlRequest.newBuilder().setRemoveNodeId(0));
      scenario.runForMillis(30_000);
    }
    Map<Integer, Long> lastIndexByGroupId =
        later.getNode().getReplicas().stream()
            .collect(Collectors.toMap(ReplicaStatus::groupId, ReplicaStatus::lastIndex));
    later.stop(Termination.KILL);
    restored.forEach(machine -> restoreDisk(machine, backups.get(machine.getNodeId())));
    scenario.runForMillis(1_000);
    scenario.cluster.forgetHistory();
    restored.forEach(Machine::start);
    scenario.runForMillis(3_000);
    scenario.writeRegister(restored.getFirst(), registerKey, 1);
    scenario.addNode(later);

    scenario.cluster.forgetHistory();
    scenario.cluster.ignoreMetadataOf(later);
    later.ignoreStoreWritesUpTo(lastIndexByGroupId);
    later.start();

    assertThatThrownBy(() -> scenario.runForMillis(10_000))
        .hasMessageContaining("The data directory of node 3 does not belong to the history");
    later.stop(Termination.KILL);
    later.getDisk().wipe();
    later.ignoreStoreWritesUpTo(Map.of());
    later.start();
    scenario.runForMillis(10_000);
    scenario.waitForConvergence();
    assertThat(scenario.cluster.getActiveGroups()).hasSize(4);
    assertThat(scenario.readRegister(later, registerKey)).isEqualTo(1);
  }

  @Test
  void membersWithQuarantinedDisksCreateNoCluster() {
    Scenario scenario = createScenario(3, 1, 3);
    List<Machine> machines = scenario.cluster.getMachines();
    for (Machine machine : machines) {
      machine.stop(Termination.KILL);
      machine.getDisk().wipe();
    }
    machines.getLast().getDisk().markAsQuarantined();
    scenario.cluster.forgetHistory();

    machines.forEach(Machine::start);
    for (int second = 0; second < 20; second++) {
      scenario.cluster.getRunningNodes().forEach(RunningNode::initCluster);
      scenario.runForMillis(1_000);
    }

    assertThat(scenario.cluster.getNewestMetadata().getClusterId()).isZero();
  }

  @Test
  void erasedInitialMemberThatIsCutOffCreatesNoSecondCluster() {
    Scenario scenario = createScenario(1, 1, 1);
    Machine first = scenario.cluster.getMachine(0);
    scenario.addNewNode();
    drainNode(scenario, first);
    scenario.cluster.ignoreMetadataOf(first);
    first.stop(Termination.KILL);
    first.getDisk().wipe();
    scenario.isolateMachine(first);
    scenario.cluster.forgetHistory();

    first.start();
    scenario.scheduler.runUntil(
        () -> first.findNode() != null && first.getNode().core().getMetadata().getClusterId() != 0,
        Duration.ofSeconds(5));

    assertThat(first.getNode().core().getMetadata().getClusterId())
        .as("cluster id of the erased member")
        .isZero();
  }

  private static Scenario createScenario(int nodeCount, int partitionCount, int replicationFactor) {
    return new Scenario(
        1,
        ClusterSettings.createDefault(nodeCount, partitionCount)
            .withReplicationFactor(replicationFactor));
  }

  private static void drainNode(Scenario scenario, Machine machine) {
    scenario.runForMillis(3_000);
    scenario.submitOperation(ControlRequest.newBuilder().setDrainNodeId(machine.getNodeId()));
    scenario.cluster.waitUntil(
        "the drain", () -> machine.getNode().getReplicas().isEmpty(), Scenario.TIMEOUT);
  }

  private static void restoreDisk(Machine machine, MachineDisk backup) {
    machine.stop(Termination.KILL);
    machine.getDisk().restoreFrom(backup);
  }

  private static ControlResponse deployProcess(Scenario scenario, String revision) {
    return scenario.submitOperation(
        Commands.deployModels(List.of("versioned"), revision).toBuilder());
  }
}
