package io.tierflow.simulation;

import static io.tierflow.simulation.RaftFilters.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.core.Configurations;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Takeovers in a partition with the leader A and the followers B, C and, with five replicas, D and
 * E. The histories with an old disk follow the counterexamples of journal/arbiter.md.
 */
@Tag("simulation")
class ArbiterTest {
  private static final int PARTITION_ID = 1;
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(5);

  private Scenario scenario;
  private RaftFilters filters;
  private Machine nodeA;
  private Machine nodeB;
  private Machine nodeC;
  private List<Machine> followers;
  private long registerKey;

  private void startCluster(int nodeCount, int replicaCount) {
    scenario =
        new Scenario(
            1, ClusterSettings.createDefault(nodeCount, 1).withReplicationFactor(replicaCount));
    filters = new RaftFilters(scenario.network);
    nodeA = scenario.getLeader(PARTITION_ID);
    followers = scenario.getFollowers(PARTITION_ID);
    nodeB = followers.get(0);
    nodeC = followers.get(1);
    registerKey = scenario.createRegister();
    scenario.runForMillis(1_000);
  }

  private void startWithDemotedC() {
    startCluster(5, 3);
    demoteReplicas(List.of(nodeC));
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void demotedReplicaTakesThePlaceOfALostVoter(boolean losesLeader, boolean hasRebooted) {
    startCluster(5, 3);
    if (hasRebooted) {
      nodeC.stop(Termination.POWER_LOSS);
    } else {
      scenario.isolateMachine(nodeC);
    }
    scenario.runForMillis(15_000);
    scenario.writeRegister(nodeA, registerKey, 1);
    Machine lost = losesLeader ? nodeA : nodeB;

    lost.stop(Termination.POWER_LOSS);
    scenario.network.healLinks();
    nodeC.start();

    verifyTakeover(nodeC);
    lost.start();
    scenario.finishAndVerify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaThatWasDemotedForAStalledDiskReplacesALostVoter(boolean stallsLeader) {
    startCluster(5, 3);
    Machine stalled = stallsLeader ? nodeA : nodeC;
    Machine survivor = stallsLeader ? nodeC : nodeA;
    stalled.getNode().process().setDiskStalled(true);
    scenario.writeRegister(survivor, registerKey, 1);
    scenario.runForMillis(20_000);
    assertThat(getReplica(survivor).voters()).hasSize(2);

    nodeB.stop(Termination.POWER_LOSS);
    stalled.getNode().process().setDiskStalled(false);

    verifyTakeover(survivor);
  }

  @Test
  void twoDemotedReplicasOfFiveTakeThePlaceOfAThird() {
    startCluster(5, 5);
    demoteReplicas(followers.subList(2, 4));
    scenario.writeRegister(nodeA, registerKey, 1);
    // Only the partition loses B, as in a cluster whose control replicas are elsewhere.
    silenceReplica(nodeB);

    followers.forEach(Machine::start);

    verifyTakeover(nodeA);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void demotedReplicaTakesThePlaceOfAVoterWithAStalledDisk(boolean stallsLeader) {
    startWithDemotedC();
    scenario.writeRegister(nodeA, registerKey, 1);
    (stallsLeader ? nodeA : nodeB).getNode().process().setDiskStalled(true);
    scenario.startCall(nodeA, Commands.setVariable(registerKey, "other", 1));
    scenario.runForMillis(2_000);

    nodeC.start();

    verifyTakeover(nodeC);
  }

  @Test
  void demotedReplicaRepairsASurvivorWithAnUnreadableStore() {
    startCluster(5, 3);
    scenario.writeRegister(nodeA, registerKey, 1);
    demoteReplicas(List.of(nodeC));
    nodeB.stop(Termination.POWER_LOSS);
    nodeA.getDisk().getState().openStore(PARTITION_ID).simulateDamage(true);

    nodeC.start();

    verifyTakeover(nodeC);
  }

  @Test
  void demotedReplicaWithTheLongestLogTakesOver() {
    startWithDemotedC();
    scenario.writeRegister(nodeA, registerKey, 1);
    filters.dropMessagesTo(nodeB, message -> isOfPartition(message) && message.hasAppend());
    nodeC.start();
    waitUntil(() -> hasReplica(nodeC) && getReplica(nodeC).admitted());
    scenario.startCall(nodeA, Commands.setVariable(registerKey, "other", 1));
    waitUntil(() -> getReplica(nodeC).lastIndex() > getReplica(nodeB).lastIndex());

    nodeA.stop(Termination.POWER_LOSS);
    filters.removeFilters();

    verifyTakeover(nodeB);
  }

  /** With {@code reachesControl}, the record shows the takeover. Without, A cannot read it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorThatForgetsItsTakeoverWaitsForTheDemotedReplica(boolean reachesControl) {
    startWithDemotedC();
    MachineDisk backup = nodeA.getDisk().createCopy();
    silenceReplica(nodeB);
    nodeC.start();
    scenario.writeRegister(nodeA, registerKey, 1);

    filters.removeFilters();
    silenceReplica(nodeC);
    SimulatedNetwork.Filter controlFilter =
        (_, to, envelope) ->
            !reachesControl && to == nodeA.getNodeId() && envelope.hasControl()
                ? SimulatedNetwork.Filter.DROP
                : SimulatedNetwork.Filter.PASS;
    scenario.network.addFilter(controlFilter);
    restoreDisk(nodeA, backup);

    assertIsNotAdmitted(nodeA);
    scenario.network.removeFilter(controlFilter);
    verifyWriteSurvives();
  }

  @Test
  void demotedReplicaThatForgetsItsTakeoverWaitsForAllVoters() {
    startWithDemotedC();
    MachineDisk backup = nodeC.getDisk().createCopy();
    silenceReplica(nodeB);
    nodeC.start();
    scenario.writeRegister(nodeA, registerKey, 1);

    filters.removeFilters();
    silenceReplica(nodeA);
    restoreDisk(nodeC, backup);

    assertIsNotAdmitted(nodeC);
    verifyWriteSurvives();
  }

  /** C could hold the first entry of the granted term, and overwrite that of the later one. */
  @Test
  void uncommittedEntryOfALaterTermDoesNotExcludeATakeover() {
    startWithDemotedC();
    filters.dropMessages(message -> isOfPartition(message) && message.hasAppend());
    long term = grantTakeover(1);
    waitUntil(() -> getReplica(nodeA).term() > term && hasLeader());
    Machine leader = scenario.getLeader(PARTITION_ID);
    Machine follower = leader == nodeA ? nodeB : nodeA;

    rebootMachine(follower);

    assertIsNotAdmitted(follower);
  }

  /** A and C commit the final configuration and a write, while B has only the joint one. */
  @Test
  void witnessOfAnUnfinishedPromotionAdmitsNoReplica() {
    startWithDemotedC();
    MachineDisk backup = nodeC.getDisk().createCopy();
    filters.dropMessagesTo(
        nodeB,
        message ->
            isOfPartition(message)
                && message.hasAppend()
                && getConfiguration(nodeB).getOutgoingVotersCount() > 0);
    nodeC.start();
    waitUntil(() -> getConfiguration(nodeA).getVotersCount() == 3);
    scenario.runForMillis(500);
    scenario.writeRegister(nodeA, registerKey, 1);

    silenceReplica(nodeA);
    restoreDisk(nodeC, backup);

    assertIsNotAdmitted(nodeC);
    verifyWriteSurvives();
  }

  /** B never hears of C's process on the second machine, which only A has admitted. */
  @Test
  void votersForgetTheTokenOfADemotedReplica() {
    startCluster(5, 3);
    nodeC.stop(Termination.KILL);
    waitForDemotion(2);
    MachineDisk snapshot = nodeC.getDisk().moveToOtherMachine();
    filters.dropMessagesTo(nodeB, message -> isOfPartition(message) && isFrom(nodeC, message));
    nodeC.start();
    waitUntil(() -> getConfiguration(nodeB).getVotersCount() == 3);
    scenario.runForMillis(1_000);
    silenceReplica(nodeB);
    scenario.writeRegister(nodeA, registerKey, 1);

    nodeC.stop(Termination.KILL);
    nodeC.getDisk().restoreFrom(snapshot);
    nodeC.getDisk().returnToMachine(snapshot);
    filters.removeFilters();
    silenceReplica(nodeA);
    nodeC.start();

    assertIsNotAdmitted(nodeC);
    verifyWriteSurvives();
  }

  /** B may be an old copy from before a promotion of E. */
  @Test
  void voterThatIsNotAdmittedIsNoWitness() {
    startCluster(5, 5);
    demoteReplicas(followers.subList(2, 4));
    Stream.of(nodeA, nodeC, followers.get(2)).forEach(this::silenceReplica);
    followers.forEach(Machine::start);
    filters.dropMessagesTo(followers.getLast(), ArbiterTest::isOfPartition);
    scenario.runForMillis(2_000);
    rebootMachine(nodeB);
    filters.removeFilters();
    Stream.of(nodeA, nodeC).forEach(this::silenceReplica);

    assertIsNotAdmitted(followers.getLast());
  }

  /** The other three of four voters may have promoted E. */
  @Test
  void witnessesMustIntersectEveryQuorum() {
    startCluster(5, 5);
    Machine nodeE = followers.getLast();
    demoteReplicas(List.of(nodeE));
    filters.dropMessagesTo(nodeE, message -> isOfPartition(message) && !isFrom(nodeB, message));

    nodeE.start();

    assertIsNotAdmitted(nodeE);
  }

  /** The demotion of D is not arbitrated, because the control group has not recorded its cause. */
  @Test
  void secondDemotionIsArbitratedOnlyIfTheFirstIs() {
    startCluster(5, 5);
    silenceReplica(followers.get(2));
    scenario.runForMillis(12_000);

    followers.get(3).stop(Termination.POWER_LOSS);
    scenario.runForMillis(12_000);

    assertThat(getConfiguration(nodeA).getVotersCount()).isEqualTo(3);
    assertThat(Configurations.isArbitrated(getConfiguration(nodeA))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterRebootsBesideADemotedReplicaThatStaysDown(boolean hasUnusedGrant) {
    startWithDemotedC();
    if (hasUnusedGrant) {
      grantTakeover(1_000);
      scenario.runForMillis(10_000);
    }
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeB.stop(Termination.POWER_LOSS);
    scenario.runForMillis(2_000);

    nodeB.start();

    waitUntil(this::hasLeader);
    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(1);
  }

  @Test
  void voterRebootsWithoutTheControlGroupOnceTheDemotedReplicaAnswers() {
    rebootWithoutControlGroup(true);
  }

  /** Only the control group or the demoted replica can rule out a takeover. */
  @Test
  @ExpectedFailure(message = "admission without the control group")
  void voterRebootsWithoutTheControlGroupBesideADemotedReplicaThatStaysDown() {
    rebootWithoutControlGroup(false);
  }

  private void rebootWithoutControlGroup(boolean startsDemotedReplica) {
    startWithDemotedC();
    filters.dropMessages(message -> message.getGroupId() == Scenario.CONTROL_GROUP_ID);
    scenario.runForMillis(3_000);

    rebootMachine(nodeB);
    if (startsDemotedReplica) {
      nodeC.start();
    }
    scenario.runForMillis(3 * RECOVERY_LIMIT.toMillis());

    assertThat(getReplica(nodeB).admitted()).as("admission without the control group").isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4,false,3", "5,false,2", "5,true,3"})
  void onlyAFailureThatTheArbiterCoversIsDemotedEarly(
      int nodeCount, boolean isPlanned, int expectedVoterCount) {
    startCluster(nodeCount, 3);
    if (isPlanned) {
      scenario.stopGracefully(nodeC);
    } else {
      nodeC.stop(Termination.POWER_LOSS);
    }

    scenario.runForMillis(6_000);

    assertThat(getReplica(nodeA).voters()).hasSize(expectedVoterCount);
    ReplicaStatus control =
        scenario
            .getLeader(Scenario.CONTROL_GROUP_ID)
            .getNode()
            .findReplica(Scenario.CONTROL_GROUP_ID);
    assertThat(control.configuration().getMembersList())
        .as("demotion in the control group")
        .isEmpty();
  }

  @Test
  void zoneThatReturnsWithinNineSecondsTakesThePlaceOfALostOne() {
    verifyZoneLossAfterCut(7_000);
  }

  /** The control group has demoted that zone too, and has no arbiter. */
  @Test
  @ExpectedFailure(message = "the leaders after the loss of a zone")
  void zoneThatReturnsLaterTakesThePlaceOfALostOne() {
    verifyZoneLossAfterCut(15_000);
  }

  private static void verifyZoneLossAfterCut(long cutMillis) {
    Scenario zones = new Scenario(1, ClusterSettings.createDefault(6, 3).withZoneCount(3));
    zones.network.isolateNodes(List.of(0, 3));
    zones.runForMillis(cutMillis);

    zones.cluster.getZoneMachines("zone1").forEach(machine -> machine.stop(Termination.POWER_LOSS));
    zones.network.healLinks();
    zones.runForMillis(RECOVERY_LIMIT.toMillis());

    assertThat(zones.cluster.getActiveGroups())
        .as("the leaders after the loss of a zone")
        .allMatch(group -> zones.cluster.findLeader(group.getGroupId()) != null);
    assertThat(zones.getGroup(PARTITION_ID).getTakeoverTerm()).isPositive();
  }

  private void demoteReplicas(List<Machine> machines) {
    machines.forEach(machine -> machine.stop(Termination.POWER_LOSS));
    waitForDemotion(followers.size() + 1 - machines.size());
  }

  /** Also waits for the control group's own demotions, so that its replicas can reboot. */
  private void waitForDemotion(int expectedVoterCount) {
    scenario.runForMillis(12_000);
    assertThat(getReplica(nodeA).voters()).hasSize(expectedVoterCount);
    assertThat(Configurations.isArbitrated(getConfiguration(nodeA))).isTrue();
  }

  /** Returns the granted term, which exceeds the partition's by {@code termOffset}. */
  private long grantTakeover(long termOffset) {
    long term = getReplica(nodeA).term() + termOffset;
    scenario.submitOperation(
        ControlRequest.newBuilder()
            .setGrantTakeover(
                ControlRequest.GrantTakeover.newBuilder().setGroupId(PARTITION_ID).setTerm(term)));
    return term;
  }

  /** Requires that the register has the value 1. */
  private void verifyTakeover(Machine gateway) {
    waitUntil(() -> scenario.getGroup(PARTITION_ID).getTakeoverTerm() > 0 && hasLeader());
    assertThat(scenario.readRegister(gateway, registerKey)).isEqualTo(1);
    scenario.writeRegister(gateway, registerKey, 2);
  }

  private void verifyWriteSurvives() {
    filters.removeFilters();
    assertThat(scenario.readRegister(nodeB, registerKey)).isEqualTo(1);
    scenario.finishAndVerify();
  }

  private void assertIsNotAdmitted(Machine machine) {
    scenario.runForMillis(RECOVERY_LIMIT.toMillis());
    assertThat(getReplica(machine).admitted()).isFalse();
  }

  /** Cuts off the partition's replica on {@code machine}, whose control replica keeps working. */
  private void silenceReplica(Machine machine) {
    Predicate<RaftMessage> isOfMachine =
        message ->
            isFrom(machine, message) || message.getReceiver().getNodeId() == machine.getNodeId();
    filters.dropMessages(isOfMachine.and(ArbiterTest::isOfPartition));
  }

  private static void restoreDisk(Machine machine, MachineDisk backup) {
    machine.stop(Termination.POWER_LOSS);
    machine.getDisk().restoreFrom(backup);
    machine.start();
  }

  private static void rebootMachine(Machine machine) {
    machine.stop(Termination.POWER_LOSS);
    machine.start();
  }

  private void waitUntil(BooleanSupplier condition) {
    scenario.cluster.waitUntil("a step of the scenario", condition, RECOVERY_LIMIT);
  }

  private boolean hasLeader() {
    return scenario.cluster.findLeader(PARTITION_ID) != null;
  }

  private static boolean hasReplica(Machine machine) {
    return machine.getNode().findReplica(PARTITION_ID) != null;
  }

  private static ReplicaStatus getReplica(Machine machine) {
    return machine.getNode().findReplica(PARTITION_ID);
  }

  private static Configuration getConfiguration(Machine machine) {
    return getReplica(machine).configuration();
  }

  private static boolean isOfPartition(RaftMessage message) {
    return message.getGroupId() == PARTITION_ID;
  }
}
