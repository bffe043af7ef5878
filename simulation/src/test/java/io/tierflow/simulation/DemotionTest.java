package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.invariant.Violation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group with the leader A and the followers B and C, of which C falls silent. */
@Tag("simulation")
@WithAndWithoutTokens
class DemotionTest {
  private static final int PARTITION_ID = 1;
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(10);

  @Parameter boolean keepsTokens;

  private final Scenario scenario = new Scenario(1, 3, 1);
  private final Machine nodeA = scenario.getLeader(PARTITION_ID);
  private final Machine nodeB = scenario.getFollowers(PARTITION_ID).getFirst();
  private final Machine nodeC = scenario.getFollowers(PARTITION_ID).getLast();
  private final long registerKey = scenario.createRegister();

  enum Restart {
    INTACT_DISK,
    OLD_COPY,
    EMPTY_DISK,
    BOTH_VOTERS
  }

  @BeforeEach
  void configureTokens() {
    scenario.setKeepsTokens(keepsTokens);
  }

  @ParameterizedTest
  @EnumSource
  void groupServesAfterASecondVoterRestarts(Restart restart) {
    MachineDisk backup = nodeB.getDisk().createCopy();
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(60_000);
    scenario.writeRegister(nodeA, registerKey, 1);

    nodeB.stop(Termination.POWER_LOSS);
    switch (restart) {
      case INTACT_DISK -> {}
      case OLD_COPY -> nodeB.getDisk().restoreFrom(backup);
      case EMPTY_DISK -> nodeB.getDisk().wipe();
      case BOTH_VOTERS -> restartMachine(nodeA);
    }
    nodeB.start();
    scenario.runForMillis(1_000);
    waitForLeaders();

    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(1);
    for (int step = 0; step < 1_000; step++) {
      scenario.runForMillis(20);
      assertThat(getVoterIds()).containsExactlyInAnyOrder(nodeA.getNodeId(), nodeB.getNodeId());
    }
    nodeC.start();
    scenario.finishAndVerify();
    assertThat(getVoterIds()).hasSize(3);
  }

  @Test
  void votersRestartDirectlyAfterTheDemotionHasCommitted() {
    nodeC.stop(Termination.KILL);
    waitForVoterCount(2);
    scenario.runForMillis(10);
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.POWER_LOSS));
    Stream.of(nodeA, nodeB).forEach(Machine::start);

    scenario.cluster.waitUntil(
        "a leader", () -> scenario.cluster.findLeader(PARTITION_ID) != null, RECOVERY_LIMIT);
  }

  /** With many groups and returns, some leader reports while the promotion is in progress. */
  @Test
  void returningVoterKeepsItsReplicas() {
    Scenario large = new Scenario(2, 3, 24).setKeepsTokens(keepsTokens);
    for (int absence = 0; absence < 6; absence++) {
      Machine machine = large.cluster.getMachine(absence % 3);
      machine.stop(Termination.KILL);
      large.runForMillis(12_000 + 170 * absence);
      machine.start();
      large.waitForConvergence();
      large.runForMillis(2_000);
    }

    assertThat(large.cluster.getActiveGroups())
        .extracting(group -> group.getTarget().getEpoch())
        .containsOnly(1L);
  }

  @Test
  void voterWithAStalledDiskIsDemotedUntilItWritesAgain() {
    nodeC.getNode().process().setDiskStalled(true);
    scenario.writeRegister(nodeA, registerKey, 1);
    scenario.runForMillis(12_000);
    for (int second = 0; second < 5; second++) {
      assertThat(nodeA.getNode().getReplicas()).allMatch(replica -> replica.voters().size() == 2);
      scenario.runForMillis(1_000);
    }

    // The transport connects no new process to a node that cannot store its identity.
    scenario.isolateMachine(nodeC);
    nodeB.stop(Termination.KILL);
    nodeB.start();
    scenario.writeRegister(nodeA, registerKey, 2);

    nodeC.getNode().process().setDiskStalled(false);
    scenario.network.healLinks();
    scenario.finishAndVerify();
  }

  @Test
  void shortageOfCpuDoesNotDelayTheDemotion() {
    nodeC.stop(Termination.POWER_LOSS);
    for (int period = 0; period < 110; period++) {
      pauseMachines(60, nodeA, nodeB);
      scenario.runForMillis(40);
    }

    assertThat(getVoterIds()).containsExactlyInAnyOrder(nodeA.getNodeId(), nodeB.getNodeId());
  }

  /** Both followers have been silent for the whole pause, but only C stays so. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40})
  void pauseOfAllNodesDemotesNoRunningVoter(int delayMillis) {
    scenario.runForMillis(delayMillis);
    pauseMachines(60, nodeB, nodeC);
    nodeC.stop(Termination.POWER_LOSS);
    nodeB.getNode().process().setPaused(true);
    pauseMachines(20_000, nodeA);
    scenario.runForMillis(100);
    nodeB.getNode().process().setPaused(false);
    scenario.runForMillis(12_000);

    assertThat(getVoterIds()).containsExactlyInAnyOrder(nodeA.getNodeId(), nodeB.getNodeId());
  }

  private void pauseMachines(long millis, Machine... machines) {
    Stream.of(machines).forEach(machine -> machine.getNode().process().setPaused(true));
    scenario.runForMillis(millis);
    Stream.of(machines).forEach(machine -> machine.getNode().process().setPaused(false));
  }

  @Test
  void secondSilentVoterIsNotDemoted() {
    nodeC.stop(Termination.KILL);
    waitForVoterCount(2);
    scenario.runForMillis(1_000);
    nodeB.stop(Termination.KILL);
    scenario.runForMillis(60_000);

    assertThat(scenario.cluster.findLeader(PARTITION_ID)).isNull();
    assertThat(getReplica(nodeA).voters()).hasSize(2);
  }

  @Test
  void oldDiskLearnsFromTheReplicaThatItBelievesToBeDemoted() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(15_000);
    MachineDisk backup = nodeB.getDisk().createCopy();
    nodeC.start();
    scenario.waitForConvergence();
    nodeA.stop(Termination.KILL);
    scenario.runForMillis(15_000);
    scenario.writeRegister(nodeC, registerKey, 1);

    nodeB.stop(Termination.POWER_LOSS);
    nodeB.getDisk().restoreFrom(backup);
    // Without a vote request or an entry of C, only B's own query can reach it.
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(
            envelope -> envelope.getRaft().hasVoteRequest() || envelope.getRaft().hasAppend());
    nodeB.start();
    scenario.runForMillis(2_000);

    assertThat(getReplica(nodeB).admitted()).isTrue();
    scenario.network.removeFilter(filter);
    assertThat(scenario.readRegister(nodeC, registerKey)).isEqualTo(1);
    scenario.finishAndVerify(nodeA);
  }

  @Test
  void oldDiskAndAWipedFormerPartnerFormNoSecondGroup() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(15_000);
    MachineDisk backup = nodeA.getDisk().createCopy();
    nodeC.start();
    scenario.waitForConvergence();
    Machine nodeD = scenario.cluster.addMachine();
    nodeD.start();
    scenario.addNode(nodeD);
    scenario.submitOperation(ControlRequest.newBuilder().setDrainNodeId(nodeB.getNodeId()));
    scenario.runForMillis(1_000);
    scenario.waitForConvergence();
    scenario.writeRegister(nodeC, registerKey, 1);

    scenario.network.isolateNodes(List.of(nodeA.getNodeId(), nodeB.getNodeId()));
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.POWER_LOSS));
    nodeA.getDisk().restoreFrom(backup);
    nodeB.getDisk().wipe();
    Stream.of(nodeA, nodeB).forEach(Machine::start);
    scenario.runForMillis(10_000);

    assertThat(getReplica(nodeA).admitted()).isFalse();
    scenario.network.healLinks();
    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(1);
    scenario.finishAndVerify();
  }

  @Test
  void oldDiskAWipedFormerPartnerAndTheDemotedReplicaFormNoSecondGroup() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(15_000);
    MachineDisk backup = nodeA.getDisk().createCopy();
    List<Machine> later = List.of(scenario.addNewNode(), scenario.addNewNode());
    scenario.submitOperation(ControlRequest.newBuilder().setDrainNodeId(nodeB.getNodeId()));
    scenario.cluster.waitUntil(
        "the drain", () -> nodeB.getNode().getReplicas().isEmpty(), Scenario.TIMEOUT);
    scenario.writeRegister(nodeA, registerKey, 1);

    scenario.network.isolateNodes(later.stream().map(Machine::getNodeId).toList());
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.POWER_LOSS));
    nodeA.getDisk().restoreFrom(backup);
    nodeB.getDisk().wipe();
    Stream.of(nodeA, nodeB, nodeC).forEach(Machine::start);
    scenario.runForMillis(10_000);

    assertThat(getReplica(nodeA).admitted()).isFalse();
    scenario.network.healLinks();
    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(1);
  }

  @Test
  void isolatedVoterInItsPromotionFormsNoSecondGroupWithTwoWipedNodes() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(15_000);
    nodeC.start();
    scenario.scheduler.waitUntil(
        "the joint configuration reaches C",
        () ->
            nodeC.findNode() != null
                && getReplica(nodeC) != null
                && getReplica(nodeC).requiredNodeIds().size() == 2
                && getReplica(nodeC).voters().size() == 3,
        Scenario.TIMEOUT);

    verifyWipedPartnersDoNotElect(nodeC, nodeA, nodeB);
  }

  @Test
  void isolatedLeaderWithAnUncommittedDemotionFormsNoSecondGroupWithTwoWipedNodes() {
    scenario.disableRelays();
    scenario.network.setLinkCut(nodeC.getNodeId(), nodeA.getNodeId(), true);
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope ->
            envelope.getRaft().getAppend().getEntriesList().stream()
                .anyMatch(LogEntry::hasConfiguration));
    scenario.runForMillis(15_000);
    assertThat(getReplica(nodeA).requiredNodeIds()).containsExactly(nodeB.getNodeId());
    scenario.network.removeFilter(filter);
    scenario.network.healLinks();

    verifyWipedPartnersDoNotElect(nodeA, nodeB, nodeC);
  }

  /** Isolates {@code stale}, moves the group to three new nodes, and wipes {@code partners}. */
  private void verifyWipedPartnersDoNotElect(Machine stale, Machine... partners) {
    List<Machine> successors = Stream.generate(scenario.cluster::addMachine).limit(3).toList();
    successors.forEach(Machine::start);
    scenario.isolateMachine(stale);
    successors.forEach(scenario::addNode);
    scenario.submitOperation(ControlRequest.newBuilder().setRemoveNodeId(stale.getNodeId()));
    for (Machine partner : partners) {
      scenario.submitOperation(ControlRequest.newBuilder().setDrainNodeId(partner.getNodeId()));
    }
    scenario.cluster.waitUntil(
        "the partners have no replica",
        () -> Stream.of(partners).allMatch(partner -> partner.getNode().getReplicas().isEmpty()),
        Scenario.TIMEOUT);
    scenario.writeRegister(successors.getFirst(), registerKey, 1);

    for (Machine partner : partners) {
      partner.stop(Termination.POWER_LOSS);
      partner.getDisk().wipe();
      partner.start();
    }
    scenario.network.healLinks();
    scenario.network.isolateNodes(successors.stream().map(Machine::getNodeId).toList());
    scenario.runForMillis(10_000);

    assertThat(getReplica(stale).leaderNodeId()).isEqualTo(ReplicaStatus.NO_LEADER);
    scenario.network.healLinks();
    assertThat(scenario.readRegister(successors.getFirst(), registerKey)).isEqualTo(1);
    scenario.finishAndVerify(stale);
  }

  /** This is why the limit of damaged disks counts demoted replicas too. */
  @Test
  void oldDisksOfAVoterAndADemotedReplicaFormASecondGroup() {
    nodeA.stop(Termination.KILL);
    scenario.runForMillis(15_000);
    MachineDisk backupB = nodeB.getDisk().createCopy();
    MachineDisk backupC = nodeC.getDisk().createCopy();
    nodeA.start();
    scenario.waitForConvergence();
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(15_000);
    scenario.writeRegister(nodeA, registerKey, 1);

    scenario.isolateMachine(nodeA);
    nodeB.stop(Termination.POWER_LOSS);
    nodeB.getDisk().restoreFrom(backupB);
    nodeC.getDisk().restoreFrom(backupC);
    Stream.of(nodeB, nodeC).forEach(Machine::start);

    assertThatThrownBy(
            () -> {
              scenario.writeRegister(nodeB, registerKey, 2);
              scenario.runForMillis(5_000);
            })
        .isInstanceOf(Violation.class);
  }

  @Test
  void operatorContinuesFromTheSurvivorOfTwoVoters() {
    scenario.isolateMachine(nodeC);
    scenario.runForMillis(15_000);
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeB.stop(Termination.KILL);
    scenario.network.healLinks();
    scenario.runForMillis(10_000);
    assertThat(scenario.cluster.findLeader(PARTITION_ID)).isNull();

    scenario.cluster.getRunningNodes().forEach(node -> node.continueWithout(nodeB.getNodeId()));
    waitForLeaders();

    assertThat(scenario.readRegister(nodeC, registerKey)).isEqualTo(1);
    scenario.runForMillis(2_000);
    assertThat(getVoterIds()).containsExactlyInAnyOrder(nodeA.getNodeId(), nodeC.getNodeId());
    nodeB.start();
    scenario.finishAndVerify();
  }

  @Test
  void oldDiskOfASoleVoterFormsNoSecondGroup() {
    continueWithSoleVoterA();
    MachineDisk backup = nodeA.getDisk().createCopy();
    Stream.of(nodeB, nodeC).forEach(Machine::start);
    scenario.waitForConvergence();
    scenario.writeRegister(nodeA, registerKey, 1);

    nodeA.stop(Termination.POWER_LOSS);
    nodeA.getDisk().restoreFrom(backup);
    nodeA.start();

    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(1);
    scenario.finishAndVerify();
  }

  @Test
  void soleVoterServesAfterARestartOnceItsDiskIsConfirmed() {
    continueWithSoleVoterA();
    scenario.writeRegister(nodeA, registerKey, 1);
    restartMachine(nodeA);
    scenario.runForMillis(5_000);
    assertThat(getReplica(nodeA).awaitedNodeIds())
        .containsExactlyInAnyOrder(nodeB.getNodeId(), nodeC.getNodeId());

    nodeA.getNode().confirmDisk();

    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(1);
  }

  @Test
  void excludedVoterDoesNotContinueFromItsOutdatedConfiguration() {
    continueWithSoleVoterA();
    nodeC.start();
    scenario.runForMillis(15_000);
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeA.stop(Termination.KILL);
    nodeB.start();
    scenario.runForMillis(5_000);

    nodeB.getNode().confirmDisk();
    scenario
        .cluster
        .getRunningNodes()
        .forEach(node -> node.continueWithout(nodeA.getNodeId(), true));
    scenario.runForMillis(5_000);

    assertThat(scenario.readRegister(nodeB, registerKey)).isEqualTo(1);
    nodeA.start();
    scenario.finishAndVerify();
  }

  /** The command cannot ask C, so only C's earlier answer to B's admission query stops B. */
  @Test
  void excludedVoterRemembersTheNewerConfigurationOfANodeThatIsCutOff() {
    continueWithSoleVoterA();
    nodeC.start();
    scenario.runForMillis(15_000);
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeA.stop(Termination.KILL);
    nodeB.start();
    scenario.runForMillis(5_000);
    scenario.isolateMachine(nodeC);

    nodeB.getNode().confirmDisk(true);
    scenario.runForMillis(2_000);
    nodeB.getNode().continueWithout(nodeA.getNodeId(), true);
    scenario.runForMillis(5_000);

    assertThat(nodeB.getNode().getEngineStatuses()).isEmpty();
  }

  private void continueWithSoleVoterA() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(15_000);
    nodeB.stop(Termination.KILL);
    scenario.runForMillis(5_000);
    nodeA.getNode().continueWithout(nodeB.getNodeId(), true);
    waitForLeaders();
    scenario.runForMillis(2_000);
  }

  private static void restartMachine(Machine machine) {
    machine.stop(Termination.POWER_LOSS);
    machine.start();
  }

  private static ReplicaStatus getReplica(Machine machine) {
    return machine.getNode().findReplica(PARTITION_ID);
  }

  private List<Integer> getVoterIds() {
    return getReplica(scenario.getLeader(PARTITION_ID)).voters().stream()
        .map(ReplicaId::getNodeId)
        .toList();
  }

  private void waitForVoterCount(int voterCount) {
    scenario.scheduler.waitUntil(
        voterCount + " voters",
        () -> getReplica(nodeA).voters().size() == voterCount,
        Scenario.TIMEOUT);
  }

  private void waitForLeaders() {
    scenario.cluster.waitUntil(
        "both groups have a leader",
        () ->
            scenario.cluster.findLeader(Scenario.CONTROL_GROUP_ID) != null
                && scenario.cluster.findLeader(PARTITION_ID) != null,
        RECOVERY_LIMIT);
  }
}
