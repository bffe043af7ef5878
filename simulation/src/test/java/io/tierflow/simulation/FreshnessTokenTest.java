package io.tierflow.simulation;

import static io.tierflow.simulation.RaftFilters.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.ConfirmDiskRequest;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restarts in a group with the leader A and the followers B, C and, with five replicas, D and E.
 * Most histories with a restored disk are counterexamples of journal/models/freshness-token.cpp.
 */
@Tag("simulation")
class FreshnessTokenTest extends TokenTestBase {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void majorityServesAfterEachOfRepeatedKillsOfAllProcesses(int replicaCount) {
    startCluster(replicaCount);
    List<Machine> machines = scenario.cluster.getMachines();
    for (int round = 0; round < replicaCount; round++) {
      machines.forEach(machine -> machine.stop(Termination.KILL));
      for (int index = 0; index <= replicaCount / 2; index++) {
        machines.get((round + index) % replicaCount).start();
      }
      scenario.runForMillis(3_000);

      assertThat(machines.get(round).getNode().getReplicas()).allMatch(ReplicaStatus::admitted);
      scenario.writeRegister(machines.get(round), registerKey, round);
    }
    machines.forEach(Machine::start);
    scenario.finishAndVerify();
  }

  @Test
  void groupServesAfterACrashThatPrecedesADemotion() {
    startCluster(3);
    nodeC.stop(Termination.KILL);
    restartProcess(nodeB);

    scenario.writeRegister(nodeA, registerKey, 1);
  }

  @Test
  void groupServesAfterACrashThatFollowsADiskStall() {
    startCluster(3);
    nodeC.getNode().process().setDiskStalled(true);
    scenario.writeRegister(nodeA, registerKey, 1);
    scenario.runForMillis(3_000);
    // The transport connects no new process to a node that cannot store its identity.
    scenario.network.setLinkCut(nodeB.getNodeId(), nodeC.getNodeId(), true);
    scenario.network.setLinkCut(nodeC.getNodeId(), nodeB.getNodeId(), true);
    scenario.disableRelays();
    restartProcess(nodeB);

    scenario.writeRegister(nodeA, registerKey, 2);
  }

  @Test
  void rebootedNodeWaitsForAllVotersAndThenHasANewToken() {
    startCluster(3);
    nodeC.stop(Termination.KILL);
    nodeB.stop(Termination.POWER_LOSS);
    nodeB.start();
    scenario.runForMillis(2_000);
    restartProcess(nodeB);
    assertThat(nodeB.getNode().getReplicas()).isNotEmpty().noneMatch(ReplicaStatus::admitted);

    nodeC.start();
    scenario.runForMillis(3_000);
    nodeC.stop(Termination.KILL);
    restartProcess(nodeB);
    scenario.writeRegister(nodeB, registerKey, 1);
  }

  @Test
  void copyOfTheRunningProcessIsNotTrusted() {
    startCluster(3);
    MachineDisk backup = nodeB.getDisk().createCopy();

    verifyWriteSurvives(() -> nodeB.getDisk().restoreFrom(backup));
  }

  /** After a reboot nothing distinguishes that copy from an intact disk: see the fault model. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmDiskIsRefusedForACopyWhoseOnlyWitnessIsDownUnlessItsMachineHasRebooted(
      boolean hasRebooted) {
    startCluster(3);
    scenario.isolateMachine(nodeC);
    MachineDisk backup = nodeB.getDisk().createCopy();
    scenario.writeRegister(nodeA, registerKey, 1);
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.KILL));
    nodeB.getDisk().restoreFrom(backup);
    if (hasRebooted) {
      nodeB.getDisk().discardToken();
    }
    scenario.network.healLinks();
    Stream.of(nodeB, nodeC).forEach(Machine::start);
    scenario.runForMillis(2_000);
    restartProcess(nodeB);

    String refusal = scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage();

    assertThat(refusal.contains("is older than the node's last run")).isEqualTo(!hasRebooted);
  }

  /** The copy has the id of a token that the reboot has ended. Its metadata shows nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmDiskIsRefusedForACopyFromBeforeARebootUntilTheLatestDiskReturns(
      boolean restoresLatestDisk) {
    startCluster(3);
    MachineDisk backup = nodeB.getDisk().createCopy();
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    nodeB.stop(Termination.POWER_LOSS);
    nodeB.start();
    scenario.writeRegister(nodeA, registerKey, 1);
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.KILL));
    MachineDisk latest = nodeB.getDisk().createCopy();
    nodeB.getDisk().restoreFrom(backup);
    Stream.of(nodeB, nodeC).forEach(Machine::start);
    scenario.runForMillis(2_000);
    if (restoresLatestDisk) {
      nodeB.stop(Termination.KILL);
      nodeB.getDisk().restoreFrom(latest);
    }
    restartProcess(nodeB);

    String refusal = scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage();

    assertThat(refusal.contains("is older than the node's last run"))
        .isEqualTo(!restoresLatestDisk);
  }

  @Test
  void evidenceAgainstACopyOutlastsRestoresAWipeAndAReboot() {
    startCluster(3);
    MachineDisk backup = nodeB.getDisk().createCopy();
    scenario.isolateMachine(nodeC);
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeA.stop(Termination.KILL);
    MachineDisk disk = nodeB.getDisk();
    Runnable restore = () -> disk.restoreFrom(backup);

    for (Runnable change :
        List.<Runnable>of(restore, restore, disk::wipe, restore, disk::discardToken)) {
      nodeB.stop(Termination.KILL);
      change.run();
      nodeB.start();
      scenario.runForMillis(2_000);

      assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage())
          .containsAnyOf("is older than the node's last run", "runs on a new disk");
    }
  }

  @Test
  void copyThatHasGrownOnAnotherMachineIsNotTrusted() {
    startCluster(3);
    MachineDisk backup = nodeB.getDisk().createCopy();

    verifyWriteSurvives(() -> {
      MachineDisk snapshot = nodeB.getDisk().moveToOtherMachine();
      nodeB.getDisk().restoreFrom(backup);
      // Each start extends the log. No peer hears of these processes.
      scenario.isolateMachine(nodeB);
      for (int count = 0; count < 100; count++) {
        nodeB.start();
        scenario.runForMillis(10);
        nodeB.stop(Termination.KILL);
      }
      nodeB.getDisk().returnToMachine(snapshot);
    });
  }

  @Test
  void diskThatReturnsToItsOldTokenIsNotTrusted() {
    startCluster(3);
    MachineDisk snapshot = moveNode(nodeB);

    verifyWriteSurvives(() -> returnNode(nodeB, snapshot));
  }

  /** C misses the move, and would vouch for the old token after B had committed with A. */
  @Test
  void confirmationOfAMovedDiskDoesNotLetItsOldTokenLoseAWrite() {
    startCluster(3);
    scenario.isolateMachine(nodeC);
    MachineDisk snapshot = moveNode(nodeB);
    restartProcess(nodeB);
    String refusal = scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage();

    verifyOutcomeOfWrite(() -> returnNode(nodeB, snapshot));

    assertThat(refusal).contains("has moved", "--moved-disks");
  }

  @Test
  void movedDiskIsConfirmedOnceItsOldTokenIsDeleted() {
    startCluster(3);
    scenario.isolateMachine(nodeC);
    MachineDisk snapshot = moveNode(nodeB);
    snapshot.discardToken();
    scenario.waitForResult(
        nodeB
            .getNode()
            .confirmDisk(ConfirmDiskRequest.newBuilder().setPermitsMovedDisk(true).build()));

    verifyWriteSurvives(() -> returnNode(nodeB, snapshot));
  }

  @Test
  void diskThatHasCaughtUpSinceItsMoveIsConfirmedAfterAReboot() {
    startCluster(3);
    moveNode(nodeB);
    Stream.of(nodeB, nodeC).forEach(machine -> machine.stop(Termination.POWER_LOSS));
    nodeB.start();
    scenario.runForMillis(2_000);

    assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage()).isEmpty();
    scenario.writeRegister(nodeA, registerKey, 1);
  }

  @Test
  void voterAnswersANewTokenOnlyOnceItsRevocationIsDurable() {
    startCluster(3);
    nodeC.getNode().process().setDiskStalled(true);
    MachineDisk snapshot = moveNode(nodeB);

    verifyOutcomeOfWrite(() -> {
      nodeC.stop(Termination.KILL);
      nodeC.start();
      returnNode(nodeB, snapshot);
    });
  }

  @Test
  void tokenCountsOnlyAfterTheCatchUp() {
    startCluster(3);
    MachineDisk backup = nodeB.getDisk().createCopy();
    filters.dropMessagesTo(nodeC, RaftMessage::hasAppend);

    verifyWriteSurvives(() -> {
      nodeB.getDisk().restoreFrom(backup);
      filters.dropMessagesTo(nodeB, RaftMessage::hasAppend);
      scenario.network.healLinks();
      Stream.of(nodeA, nodeB).forEach(Machine::start);
      scenario.runForMillis(3_000);
      assertThat(nodeB.getNode().getReplicas()).allMatch(ReplicaStatus::admitted);
      Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.KILL));
    });
  }

  @Test
  void demotedReplicaForgetsTheTokens() {
    startCluster(3);
    scenario.isolateMachine(nodeC);
    scenario.runForMillis(DEMOTION_MILLIS);
    MachineDisk snapshot = moveNode(nodeB);
    filters.dropMessagesTo(nodeC, RaftMessage::hasTokenRequest);
    scenario.network.healLinks();
    scenario.waitForConvergence();

    verifyWriteSurvives(() -> returnNode(nodeB, snapshot));
  }

  @Test
  void voterThatHasMissedItsDemotionDoesNotVouch() {
    startCluster(3);
    filters.dropMessagesTo(nodeC, _ -> true);
    scenario.runForMillis(DEMOTION_MILLIS);
    MachineDisk snapshot = moveNode(nodeB);
    // C responds, and is promoted, but gets no entry.
    filters.removeFilters();
    filters.dropMessagesTo(nodeC, message -> !message.hasHeartbeat() && !isProbe(message));
    scenario.runForMillis(3_000);
    assertThat(nodeB.getNode().findReplica(PARTITION_ID).voters()).hasSize(3);
    nodeB.stop(Termination.KILL);
    returnNode(nodeB, snapshot);
    filters.removeFilters();
    filters.dropMessagesTo(nodeC, message -> message.hasAppend() || message.hasSnapshotChunk());
    filters.dropMessagesTo(
        nodeB, message -> message.hasAdmissionAnswer() && isFrom(nodeA, message));

    nodeB.start();
    scenario.runForMillis(3_000);

    assertThat(nodeB.getNode().findReplica(PARTITION_ID).admitted()).isFalse();
  }

  /** C knows only the joint configuration that replaces it by D, which B's disk does not know. */
  @Test
  void replacedVoterDoesNotFormAQuorumOfVouchers() {
    startClusterWithSpareNode();
    MachineDisk backup = nodeB.getDisk().createCopy();
    filters.dropMessagesTo(
        nodeB, message -> message.getGroupId() == PARTITION_ID && message.hasAppend());
    filters.dropMessagesTo(
        nodeC,
        message ->
            message.getGroupId() == PARTITION_ID
                && !message.hasAdmissionQuery()
                && nodeC.getNode().findReplica(PARTITION_ID).voters().size() == 4);
    replaceReplica(nodeC);
    scenario.isolateMachine(nodeC);
    MachineDisk snapshot = moveNode(nodeB);
    assertThat(nodeB.getNode().findReplica(PARTITION_ID).admitted()).isTrue();
    snapshot.getMetadataFiles().restoreFrom(backup.getMetadataFiles());
    scenario.cluster.getMachines().stream()
        .filter(machine -> machine != nodeC)
        .forEach(machine -> machine.stop(Termination.KILL));
    returnNode(nodeB, snapshot);
    scenario.network.healLinks();

    nodeB.start();
    scenario.runForMillis(3_000);

    assertThat(nodeB.getNode().findReplica(PARTITION_ID).admitted()).isFalse();
  }

  @Test
  void restoredVoterForgetsTheTokens() {
    startCluster(3);
    MachineDisk backup = nodeC.getDisk().createCopy();
    MachineDisk snapshot = moveNode(nodeB);
    nodeC.stop(Termination.KILL);
    nodeC.getDisk().restoreFrom(backup);
    filters.dropMessagesTo(nodeC, RaftMessage::hasTokenRequest);
    nodeC.start();
    scenario.waitForConvergence();

    verifyWriteSurvives(() -> returnNode(nodeB, snapshot));
  }

  /** C's process on the other machine answers B, but is never admitted itself. */
  @Test
  void voterLearnsOfTheRevocationsThatItMadeOnAnotherMachine() {
    startCluster(3);
    filters.dropMessagesTo(nodeA, message -> isFrom(nodeC, message) && hasSendersToken(message));
    MachineDisk snapshotOfC = moveNode(nodeC);
    MachineDisk snapshotOfB = moveNode(nodeB);
    nodeC.stop(Termination.KILL);
    returnNode(nodeC, snapshotOfC);
    filters.removeFilters();
    filters.dropMessagesTo(nodeC, message -> isFrom(nodeB, message));
    nodeC.start();
    scenario.runForMillis(2_000);
    assertThat(nodeC.getNode().getReplicas()).allMatch(ReplicaStatus::admitted);

    verifyWriteSurvives(() -> returnNode(nodeB, snapshotOfB));
  }

  /** Three old disks exceed the fault model, but show this rule in the fewest steps. */
  @Test
  void restoredVotersDoNotVouchForADiskThatReturnsToItsOldToken() {
    startCluster(5);
    Machine nodeD = scenario.getFollowers(PARTITION_ID).get(2);
    Machine nodeE = scenario.getFollowers(PARTITION_ID).get(3);
    MachineDisk backupOfC = nodeC.getDisk().createCopy();
    MachineDisk backupOfD = nodeD.getDisk().createCopy();
    MachineDisk snapshotOfB = moveNode(nodeB);
    scenario.writeRegister(nodeA, registerKey, 1);
    Stream.of(nodeA, nodeB, nodeC, nodeD, nodeE).forEach(machine -> machine.stop(Termination.KILL));
    nodeC.getDisk().restoreFrom(backupOfC);
    nodeD.getDisk().restoreFrom(backupOfD);
    returnNode(nodeB, snapshotOfB);

    Stream.of(nodeB, nodeC, nodeD).forEach(Machine::start);
    scenario.runForMillis(5_000);

    assertThat(nodeB.getNode().getReplicas()).isNotEmpty().noneMatch(ReplicaStatus::admitted);
    Stream.of(nodeA, nodeE).forEach(Machine::start);
    assertThat(scenario.readRegister(nodeB, registerKey)).isEqualTo(1);
  }

  /** A cannot tell this history from that of the next test. */
  @Test
  void partnerOfAWipedVoterServesAfterOneConfirmation() {
    startCluster(3);
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    scenario.writeRegister(nodeA, registerKey, 1);
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.KILL));
    nodeB.getDisk().wipe();
    scenario.cluster.getMachines().forEach(Machine::start);
    scenario.runForMillis(10_000);
    assertThat(scenario.getStatusProblems(nodeA))
        .contains("which run but have lost their disks", "cluster confirm --disks")
        .doesNotContain("Start them");

    ConfirmDiskRequest request =
        ConfirmDiskRequest.newBuilder().setIsOnlyForWaitingReplicas(true).build();
    for (Machine machine : scenario.cluster.getMachines()) {
      assertThat(scenario.waitForResult(machine.getNode().confirmDisk(request)).getErrorMessage())
          .isEmpty();
    }

    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(1);
    scenario.finishAndVerify();
  }

  /** C is demoted and hears nothing, so it still has a record of A's old token. */
  @Test
  void diskThatReturnsToItsOldTokenIsNotTrustedBesideAReplacedAndWipedPartner() {
    startClusterWithSpareNode();
    filters.dropMessagesTo(nodeC, message -> message.getGroupId() == PARTITION_ID);
    scenario.runForMillis(DEMOTION_MILLIS);
    MachineDisk snapshot = moveNode(nodeA);
    replaceReplica(nodeB);
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.KILL));
    nodeB.getDisk().wipe();
    returnNode(nodeA, snapshot);
    filters.removeFilters();

    Stream.of(nodeA, nodeB, nodeC).forEach(Machine::start);
    scenario.runForMillis(10_000);

    assertThat(nodeA.getNode().findReplica(PARTITION_ID).admitted()).isFalse();
  }

  /** C gets no further metadata. */
  private void startClusterWithSpareNode() {
    scenario = new Scenario(1, 4, 1);
    filters = new RaftFilters(scenario.network);
    nodeA = scenario.getLeader(PARTITION_ID);
    nodeB = scenario.getFollowers(PARTITION_ID).getLast();
    nodeC = scenario.getFollowers(PARTITION_ID).getFirst();
    scenario.runForMillis(1_000);
    // C gets no metadata, so it must not lead the control group.
    scenario.dropMessages(envelope ->
        envelope.getRaft().getGroupId() == Scenario.CONTROL_GROUP_ID
            && envelope.getRaft().hasVoteRequest()
            && isFrom(nodeC, envelope.getRaft()));
    assertThat(scenario.getLeader(Scenario.CONTROL_GROUP_ID)).isNotSameAs(nodeC);
    scenario.network.addFilter((_, to, envelope) ->
        to == nodeC.getNodeId() && envelope.hasControl()
            ? SimulatedNetwork.Filter.DROP
            : SimulatedNetwork.Filter.PASS);
  }

  private void replaceReplica(Machine machine) {
    scenario.submitOperation(ControlRequest.newBuilder().setDrainNodeId(machine.getNodeId()));
    scenario.cluster.waitUntil(
        "the replacement",
        () -> !Groups.isHostedBy(scenario.getGroup(PARTITION_ID), machine.getNodeId()),
        Scenario.TIMEOUT);
  }

  private void restartProcess(Machine machine) {
    machine.stop(Termination.KILL);
    machine.start();
    scenario.runForMillis(2_000);
  }

  private static boolean hasSendersToken(RaftMessage message) {
    return message.hasAdmissionQuery() || message.hasTokenRequest();
  }
}
