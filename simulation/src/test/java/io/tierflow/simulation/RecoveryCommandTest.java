package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.Groups;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Outages of a group with the leader A and the followers B and C, and the commands that end them.
 */
@Tag("simulation")
@WithAndWithoutTokens
class RecoveryCommandTest {
  private static final int PARTITION_ID = 1;
  private static final long DEMOTION_MILLIS = 15_000;

  @Parameter boolean keepsTokens;

  private final Scenario scenario = new Scenario(1, 3, 1);
  private final Machine nodeA = scenario.getLeader(PARTITION_ID);
  private final Machine nodeB = scenario.getFollowers(PARTITION_ID).getFirst();
  private final Machine nodeC = scenario.getFollowers(PARTITION_ID).getLast();
  private final long registerKey = scenario.createRegister();

  @BeforeEach
  void configureTokens() {
    scenario.setKeepsTokens(keepsTokens);
  }

  @Test
  void confirmDiskIsRefusedForACopyThatLacksEntriesWhichAPeerHasSeenOnIt() {
    MachineDisk backup = nodeB.getDisk().createCopy();
    scenario.writeRegister(nodeA, registerKey, 1);
    scenario.runForMillis(1_000);
    nodeC.stop(Termination.KILL);
    nodeB.stop(Termination.KILL);
    scenario.runForMillis(2_000);
    nodeB.getDisk().restoreFrom(backup);
    nodeB.start();
    scenario.runForMillis(2_000);

    assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage())
        .contains("has lost entries");
    assertThat(nodeB.getNode().getReplicas()).noneMatch(ReplicaStatus::admitted);
    assertThat(scenario.getStatusProblems(nodeA)).contains("--accept-data-loss");

    nodeB.getNode().confirmDisk(true);
    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(1);
  }

  @Test
  void confirmDiskIsRefusedForACopyThatPredatesARestartAlthoughAllPeersHaveRestarted() {
    nodeB.stop(Termination.KILL);
    MachineDisk backup = nodeB.getDisk().createCopy();
    nodeB.start();
    scenario.runForMillis(5_000);
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.KILL));
    nodeB.getDisk().restoreFrom(backup);
    Stream.of(nodeB, nodeC).forEach(Machine::start);
    scenario.runForMillis(2_000);

    assertThat(scenario.waitForResult(nodeC.getNode().confirmDisk()).getErrorMessage()).isEmpty();
    assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage())
        .contains("is older than the node's last run");
  }

  @Test
  void confirmDiskAcceptsACopyWhoseCatchUpWasNotRecorded() {
    restartAfterUnrecordedCatchUp();

    assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage()).isEmpty();
  }

  @Test
  void acceptingDataLossLosesNothingOnACopyThatHasCaughtUp() {
    restartAfterUnrecordedCatchUp();

    nodeB.getNode().confirmDisk(true);
    nodeC.getNode().confirmDisk();

    assertThat(scenario.readRegister(nodeB, registerKey)).isEqualTo(1);
  }

  private void restartAfterUnrecordedCatchUp() {
    nodeB.stop(Termination.KILL);
    MachineDisk backup = nodeB.getDisk().createCopy();
    nodeB.start();
    scenario.runForMillis(5_000);
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeB.stop(Termination.KILL);
    nodeB.getDisk().restoreFrom(backup);
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(
            envelope -> envelope.getControl().getHeartbeat().getMember().getProcessId() != 0);
    nodeB.start();
    scenario.runForMillis(2_000);
    assertThat(nodeB.getNode().getReplicas()).allMatch(replica -> replica.catchUp().caughtUp());
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.KILL));
    scenario.network.removeFilter(filter);
    Stream.of(nodeB, nodeC).forEach(Machine::start);
    scenario.runForMillis(2_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void confirmDiskIsRefusedForAnAdmittedReplicaThatStillLacksItsEntries(boolean isWiped) {
    interruptCatchUpAfterDemotion(isWiped);

    assertThat(scenario.getStatusProblems(nodeB))
        .doesNotContainPattern("on node " + nodeB.getNodeId() + " awaits[^\"]*cluster confirm");
    assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage())
        .contains("has lost entries");
    nodeC.getNode().confirmDisk();
    scenario.runForMillis(5_000);
    nodeA.start();
    assertThat(scenario.readRegister(nodeC, registerKey)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmDiskIsRefusedForANewDiskThatIsNotRecorded(boolean acceptsDataLoss) {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.KILL));
    nodeB.getDisk().wipe();
    Stream.of(nodeB, nodeC).forEach(Machine::start);
    scenario.runForMillis(10_000);
    assertThat(scenario.getStatusProblems(nodeB)).contains("has lost its disk");

    assertThat(
            scenario.waitForResult(nodeB.getNode().confirmDisk(acceptsDataLoss)).getErrorMessage())
        .contains("would change nothing");
  }

  @Test
  void acceptingDataLossEndsTheWaitOfAnAdmittedReplica() {
    interruptCatchUpAfterDemotion(true);

    assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk(true)).getErrorMessage())
        .isEmpty();

    assertThat(nodeB.getNode().getReplicas())
        .allMatch(replica -> replica.awaitedNodeIds().isEmpty());
  }

  @Test
  void resumedReplicaWithAPartOfItsLogStillLacksEntriesAfterARestart() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    nodeB.stop(Termination.KILL);
    nodeB.getDisk().wipe();
    scenario.dropMessages(this::deliverFirstEntryOnly);
    nodeB.start();
    scenario.runForMillis(10_000);
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.KILL));
    Stream.of(nodeB, nodeC).forEach(Machine::start);
    scenario.runForMillis(3_000);

    assertThat(nodeB.getNode().getReplicas())
        .isNotEmpty()
        .allMatch(replica -> replica.lastIndex() == 1);
    assertThat(scenario.waitForResult(nodeB.getNode().confirmDisk()).getErrorMessage())
        .contains("has lost entries");
  }

  /** Returns whether to drop {@code envelope}, so that B gets no other entry. */
  private boolean deliverFirstEntryOnly(Envelope envelope) {
    RaftMessage.Append append = envelope.getRaft().getAppend();
    if (append.getPreviousIndex() == 0 && append.getEntriesCount() > 1) {
      Envelope.Builder shortened = envelope.toBuilder();
      shortened.getRaftBuilder().getAppendBuilder().clearEntries().addEntries(append.getEntries(0));
      scenario.deliverMessage(nodeA, nodeB, shortened.build());
    }
    return append.getEntriesList().stream().anyMatch(entry -> entry.getIndex() > 1);
  }

  /** B returns without the last write and is admitted. A stops before B has caught up. */
  private void interruptCatchUpAfterDemotion(boolean isWiped) {
    MachineDisk backup = nodeB.getDisk().createCopy();
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    scenario.writeRegister(nodeA, registerKey, 1);
    scenario.runForMillis(1_000);
    nodeB.stop(Termination.KILL);
    if (isWiped) {
      nodeB.getDisk().wipe();
    } else {
      nodeB.getDisk().restoreFrom(backup);
    }
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(
            envelope -> envelope.getRaft().hasAppend() || envelope.getRaft().hasSnapshotChunk());
    nodeB.start();
    scenario.runForMillis(10_000);
    assertThat(nodeB.getNode().getReplicas()).isNotEmpty().allMatch(ReplicaStatus::admitted);
    nodeA.stop(Termination.KILL);
    scenario.network.removeFilter(filter);
    nodeC.start();
    scenario.runForMillis(3_000);
  }

  @Test
  void continueWithoutIsRefusedWhileAnotherNodeHearsTheNamedOne() {
    scenario.disableRelays();
    scenario.isolateMachine(nodeC);
    scenario.runForMillis(DEMOTION_MILLIS);
    scenario.network.setLinkCut(nodeA.getNodeId(), nodeB.getNodeId(), true);
    for (Machine machine : List.of(nodeA, nodeB)) {
      scenario.network.setLinkCut(machine.getNodeId(), nodeC.getNodeId(), false);
      scenario.network.setLinkCut(nodeC.getNodeId(), machine.getNodeId(), false);
    }
    scenario.network.setLinkCut(nodeB.getNodeId(), nodeA.getNodeId(), true);
    scenario.runForMillis(3_000);

    assertThat(
            scenario
                .waitForResult(nodeA.getNode().continueWithout(nodeB.getNodeId()))
                .getErrorMessage())
        .contains("is running, and reaches node " + nodeC.getNodeId());
  }

  @Test
  void continueWithoutOnBothSidesOfACutLeavesOneLeader() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    scenario.isolateMachine(nodeB);
    scenario.runForMillis(5_000);

    nodeA.getNode().continueWithout(nodeB.getNodeId());
    nodeB.getNode().continueWithout(nodeA.getNodeId());
    scenario.runForMillis(5_000);

    assertThat(List.of(nodeA, nodeB))
        .filteredOn(machine -> !machine.getNode().getEngineStatuses().isEmpty())
        .hasSizeLessThan(2);
  }

  @Test
  void runningVoterThatItsPartnerHasExcludedDoesNotContinue() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    nodeC.start();
    scenario.isolateMachine(nodeB);
    scenario.runForMillis(3_000);
    nodeA.getNode().continueWithout(nodeB.getNodeId(), true);
    scenario.runForMillis(5_000);
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeA.stop(Termination.KILL);
    scenario.network.healLinks();
    scenario.runForMillis(3_000);

    nodeB.getNode().continueWithout(nodeA.getNodeId(), true);
    scenario.runForMillis(5_000);

    assertThat(scenario.cluster.findLeader(PARTITION_ID)).isNull();
    nodeC.getNode().continueWithout(nodeA.getNodeId(), true);
    assertThat(scenario.readRegister(nodeB, registerKey)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,0", "1,2"})
  void plannedRestartDirectlyAfterAFailureNeedsNoOperator(int failedIndex, int restartedIndex) {
    List<Machine> machines = List.of(nodeA, nodeB, nodeC);
    Machine restarted = machines.get(restartedIndex);
    machines.get(failedIndex).stop(Termination.KILL);
    scenario.runForMillis(5);

    scenario.stopGracefully(restarted);
    restarted.start();

    scenario.runForMillis(3_000);
    assertThat(restarted.getNode().getReplicas()).allMatch(ReplicaStatus::admitted);
    scenario.writeRegister(restarted, registerKey, 1);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,0", "1,2"})
  void plannedRestartDirectlyAfterASilentFailureNeedsNoOperator(
      int failedIndex, int restartedIndex) {
    List<Machine> machines = List.of(nodeA, nodeB, nodeC);
    Machine restarted = machines.get(restartedIndex);
    scenario.runForMillis(1_000);
    machines.get(failedIndex).getNode().process().setPaused(true);
    scenario.runForMillis(30);

    scenario.stopGracefully(restarted);
    restarted.start();
    scenario.runForMillis(3_000);

    assertThat(restarted.getNode().getReplicas()).allMatch(ReplicaStatus::admitted);
    scenario.writeRegister(restarted, registerKey, 1);
  }

  @Test
  void preferredLeaderDoesNotReturnWhileAPlannedStopAwaitsADemotion() {
    scenario.stopGracefully(nodeA);
    nodeA.start();
    scenario.runForMillis(1_000);
    int failedIndex = scenario.getLeader(PARTITION_ID).equals(nodeB) ? 2 : 1;

    plannedRestartDirectlyAfterAFailureNeedsNoOperator(failedIndex, 3 - failedIndex);
  }

  @Test
  void plannedStopOfAReplacedReplicaDoesNotAffectLaterStops() {
    scenario.stopGracefully(nodeC);
    nodeC.getDisk().wipe();
    nodeC.start();
    scenario.runForMillis(DEMOTION_MILLIS);
    scenario.waitForConvergence();

    plannedRestartDirectlyAfterAFailureNeedsNoOperator(2, 1);
  }

  @Test
  void missedRestartOfAPeerDoesNotAffectLaterStops() {
    restartPeerOfDemotedReplica();
    plannedRestartDirectlyAfterAFailureNeedsNoOperator(0, 2);
  }

  @Test
  void leaderThatMissedTheRestartOfAPeerReportsItsFailure() {
    restartPeerOfDemotedReplica();
    scenario.dropMessages(envelope ->
        envelope.getRaft().hasTimeoutNow()
            || (envelope.getRaft().hasVoteRequest()
                && envelope.getRaft().getSender().getNodeId() != nodeC.getNodeId()));
    for (Machine machine : List.of(nodeA, nodeB)) {
      machine.getNode().process().setPaused(true);
      scenario.runForMillis(2_000);
      machine.getNode().process().setPaused(false);
      scenario.runForMillis(500);
    }
    assertThat(nodeC.getNode().getReplicas()).allMatch(replica -> replica.role() == Role.LEADER);

    plannedRestartDirectlyAfterAFailureNeedsNoOperator(1, 0);
  }

  /** C is demoted, so B is admitted without it, and C sees B's stop but not its restart. */
  private void restartPeerOfDemotedReplica() {
    SimulatedNetwork.Filter filter =
        (_, to, envelope) ->
            to == nodeC.getNodeId() && !envelope.getRaft().hasStopNotice()
                ? SimulatedNetwork.Filter.DROP
                : SimulatedNetwork.Filter.PASS;
    scenario.network.addFilter(filter);
    scenario.runForMillis(DEMOTION_MILLIS);
    scenario.stopGracefully(nodeB);
    nodeB.start();
    scenario.runForMillis(8_000);
    scenario.network.removeFilter(filter);
    scenario.runForMillis(DEMOTION_MILLIS);
    scenario.waitForConvergence();
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,0", "1,2"})
  void shortPauseDuringAPlannedStopLeavesAQuorum(int pausedIndex, int stoppedIndex) {
    List<Machine> machines = List.of(nodeA, nodeB, nodeC);
    RunningNode paused = machines.get(pausedIndex).getNode();
    paused.process().setPaused(true);
    scenario.scheduler.schedule(Duration.ofSeconds(3), () -> paused.process().setPaused(false));
    scenario.runForMillis(1_000);
    scenario.stopGracefully(machines.get(stoppedIndex));
    scenario.runForMillis(5_000);

    scenario.writeRegister(machines.get(pausedIndex), registerKey, 1);
  }

  /** With a demotion, the loss of one of the two other disks would need an operator. */
  @Test
  void plannedStopOfAllNodesDemotesNone() {
    for (Machine machine : List.of(nodeC, nodeB)) {
      scenario.stopGracefully(machine);
      scenario.runForMillis(2_000);
    }

    assertThat(nodeA.getNode().getReplicas()).allMatch(replica -> replica.voters().size() == 3);
  }

  @Test
  void partitionServesAfterAWipeAndARestartIfTheControlGroupConfirmsItsReplicas() {
    Scenario large = new Scenario(1, 8, 8).setKeepsTokens(keepsTokens);
    List<Integer> controlIds = Groups.getNodeIds(large.getGroup(0).getCommitted());
    Group group =
        large.cluster.getActiveGroups().stream()
            .filter(candidate ->
                Groups.getNodeIds(candidate.getCommitted()).stream()
                        .filter(controlIds::contains)
                        .count()
                    < 3)
            .findFirst()
            .orElseThrow();
    List<Machine> machines =
        Groups.getNodeIds(group.getCommitted()).stream().map(large.cluster::getMachine).toList();
    machines.getLast().stop(Termination.KILL);
    large.runForMillis(DEMOTION_MILLIS);
    machines.forEach(machine -> machine.stop(Termination.KILL));
    machines.get(1).getDisk().wipe();

    machines.forEach(Machine::start);

    large.getLeader(group.getGroupId());
    large.finishAndVerify();
  }

  @Test
  @ExpectedFailure(message = "leader of the partition")
  void groupServesAfterARebootThatPrecedesADemotion() {
    scenario.disableTokens();
    Stream.of(nodeC, nodeB).forEach(machine -> machine.stop(Termination.KILL));
    nodeB.start();
    assertLeaderAfterOutage("cluster confirm --disks");
  }

  @Test
  @ExpectedFailure(message = "leader of the partition")
  void threeNodesServeAfterADemotionAWipeAndARestart() {
    wipeAndRestartAfterDemotion();
    assertLeaderAfterOutage("cluster confirm --disks");
  }

  @Test
  @ExpectedFailure(message = "leader of the partition")
  void demotedReplicaRestoresTheQuorum() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    nodeB.stop(Termination.KILL);
    nodeC.start();
    assertLeaderAfterOutage("continue-without --id " + nodeB.getNodeId());
  }

  @Test
  @ExpectedFailure(message = "write beside the stalled voter")
  void demotedReplicaTakesOverFromAVoterWithAStalledDisk() {
    stallVoterAfterDemotion();

    assertThat(scenario.callGateway(nodeA, Commands.setVariable(registerKey, "value", 2)).outcome())
        .as("write beside the stalled voter")
        .isEqualTo(Outcome.OK);
  }

  @Test
  void continueWithoutEndsTheOutageOnceTheStalledVoterIsStopped() {
    stallVoterAfterDemotion();
    nodeB.stop(Termination.KILL);
    scenario.runForMillis(5_000);
    Stream.of(nodeA, nodeC)
        .forEach(machine -> machine.getNode().continueWithout(nodeB.getNodeId()));

    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(1);
    scenario.writeRegister(nodeA, registerKey, 2);
  }

  @Test
  void statusProposesNoExclusionToASurvivorWithAnUnreadableStore() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    nodeB.stop(Termination.KILL);
    nodeA.getDisk().getState().openStore(PARTITION_ID).simulateDamage(true);
    scenario.runForMillis(5_000);

    assertThat(scenario.getStatusProblems(nodeA))
        .contains(
            "Partition %d: the replica on node %d has no quorum without node %d, and the surviving voter's store is unreadable"
                .formatted(PARTITION_ID, nodeA.getNodeId(), nodeB.getNodeId()));
  }

  private void stallVoterAfterDemotion() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeB.getNode().process().setDiskStalled(true);
    nodeC.start();
    scenario.runForMillis(30_000);
  }

  @Test
  void confirmDiskEndsTheOutageAfterADemotionAWipeAndARestart() {
    wipeAndRestartAfterDemotion();
    scenario.runForMillis(5_000);

    assertThat(scenario.waitForResult(nodeA.getNode().confirmDisk()).getErrorMessage()).isEmpty();

    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(1);
    scenario.finishAndVerify();
  }

  private void wipeAndRestartAfterDemotion() {
    nodeC.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
    scenario.writeRegister(nodeA, registerKey, 1);
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.KILL));
    nodeB.getDisk().wipe();
    scenario.cluster.getMachines().forEach(Machine::start);
  }

  private void assertLeaderAfterOutage(String expectedCommand) {
    scenario.runForMillis(30_000);
    if (scenario.cluster.findLeader(PARTITION_ID) == null) {
      assertThat(scenario.getStatusProblems(nodeA)).contains(expectedCommand + "'");
    }
    assertThat(scenario.cluster.findLeader(PARTITION_ID)).as("leader of the partition").isNotNull();
  }
}
