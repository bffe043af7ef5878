package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups whose voters differ from the replicas that the control group has recorded. */
@Tag("simulation")
@WithAndWithoutTokens
class VoterSetTest {
  private static final int PARTITION_ID = 1;
  private static final long DEMOTION_MILLIS = 15_000;

  @Parameter boolean keepsTokens;

  @Test
  void fiveReplicasSurviveADemotionAndTwoErasedDisks() {
    Scenario scenario = createScenario(5, 1, 5);
    long registerKey = scenario.createRegister();
    List<Machine> machines = scenario.cluster.getMachines();
    stopUntilDemoted(scenario, machines.get(2));
    scenario.writeRegister(machines.getFirst(), registerKey, 1);

    machines.subList(3, 5).forEach(VoterSetTest::eraseDisk);
    machines.forEach(Machine::start);

    scenario.finishAndVerify();
    assertThat(scenario.readRegister(machines.getLast(), registerKey)).isEqualTo(1);
  }

  @Test
  void operatorContinuesWithHalfOfFourVoters() {
    Scenario scenario = createScenario(5, 1, 5);
    long registerKey = scenario.createRegister();
    List<Machine> machines = scenario.cluster.getMachines();
    stopUntilDemoted(scenario, machines.get(2));
    scenario.writeRegister(machines.getFirst(), registerKey, 1);
    machines.subList(3, 5).forEach(machine -> machine.stop(Termination.KILL));
    machines.get(2).start();
    scenario.runForMillis(5_000);
    assertThat(scenario.getStatusProblems(machines.getFirst())).contains("continue-without --id");

    scenario.cluster.getRunningNodes().forEach(node -> node.continueWithout(3));

    scenario.getLeader(PARTITION_ID);
    assertThat(scenario.readRegister(machines.get(2), registerKey)).isEqualTo(1);
    machines.forEach(Machine::start);
    scenario.finishAndVerify();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nodeWhosePromotionIsNotRecordedStaysAMemberUntilItsReplicaHasLeft(int replicationFactor) {
    Scenario scenario = createScenario(5, 1, replicationFactor);
    long registerKey = scenario.createRegister();
    Machine source = scenario.getLeader(PARTITION_ID);
    SimulatedNetwork.Filter reportFilter =
        scenario.dropMessages(envelope ->
            envelope.getControl().getHeartbeat().getReportsList().stream()
                .anyMatch(tagged -> tagged.getReport().getCommitted().getEpoch() > 1));
    scenario.submitOperation(ControlRequest.newBuilder().setDrainNodeId(source.getNodeId()));
    scenario.runForMillis(2_000);
    int destinationId = Groups.getNodeIds(scenario.getGroup(PARTITION_ID).getTarget()).getLast();
    Machine destination = scenario.cluster.getMachine(destinationId);
    assertThat(destination.getNode().findReplica(PARTITION_ID).voters())
        .extracting(ReplicaId::getNodeId)
        .contains(destinationId);
    destination.stop(Termination.KILL);

    scenario.submitOperation(ControlRequest.newBuilder().setRemoveNodeId(destinationId));
    scenario.runForMillis(30_000);

    assertThat(getMemberIds(scenario)).contains(destinationId);
    scenario.network.removeFilter(reportFilter);
    destination.start();
    scenario.cluster.waitUntil(
        "the removal", () -> !getMemberIds(scenario).contains(destinationId), Scenario.TIMEOUT);
    destination.stop(Termination.KILL);
    scenario.writeRegister(source, registerKey, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadNodesAreRemovedAfterASecondReplicaWasWipedOrExcluded(boolean isExcluded) {
    Scenario scenario = createScenario(3, 1, 3);
    long registerKey = scenario.createRegister();
    List<Machine> machines = scenario.cluster.getMachines();
    stopUntilDemoted(scenario, machines.get(2));
    scenario.writeRegister(machines.getFirst(), registerKey, 1);
    eraseDisk(machines.get(1));
    scenario.runForMillis(3_000);
    if (isExcluded) {
      machines.getFirst().getNode().continueWithout(1, true);
    } else {
      machines.get(1).start();
    }
    scenario.addNewNode();
    scenario.addNewNode();
    scenario.runForMillis(5_000);
    List<Machine> deadMachines = machines.subList(isExcluded ? 1 : 2, 3);

    for (Machine dead : deadMachines) {
      ControlResponse response =
          scenario.submitOperation(ControlRequest.newBuilder().setRemoveNodeId(dead.getNodeId()));
      assertThat(response.getErrorMessage()).isEmpty();
    }

    scenario.cluster.waitUntil(
        "the removal",
        () -> getMemberIds(scenario).size() == 5 - deadMachines.size(),
        Scenario.TIMEOUT);
    scenario.finishAndVerify(deadMachines.toArray(Machine[]::new));
    assertThat(scenario.getLeader(PARTITION_ID).getNode().findReplica(PARTITION_ID).voters())
        .hasSize(3);
    assertThat(scenario.readRegister(machines.getFirst(), registerKey)).isEqualTo(1);
  }

  @Test
  void wipedVoterDoesNotAwaitAReplicaThatWasDemotedBeforeTheLastChange() {
    Scenario scenario = createScenario(5, 1, 3);
    long registerKey = scenario.createRegister();
    Machine wiped = scenario.getLeader(PARTITION_ID);
    List<Machine> followers = scenario.getFollowers(PARTITION_ID);
    stopUntilDemoted(scenario, followers.getLast());
    scenario.submitOperation(
        ControlRequest.newBuilder().setDrainNodeId(followers.getFirst().getNodeId()));
    scenario.runForMillis(10_000);
    scenario.writeRegister(wiped, registerKey, 1);

    eraseDisk(wiped);
    wiped.start();

    scenario.getLeader(PARTITION_ID);
    assertThat(scenario.readRegister(wiped, registerKey)).isEqualTo(1);
  }

  @Test
  void onlyReplicaKeepsItsIdentityWhenItsDiskReturns() {
    Scenario scenario = createScenario(3, 3, 1);
    Machine machine = scenario.getLeader(PARTITION_ID);
    List<ReplicaId> replicas = scenario.getGroup(PARTITION_ID).getTarget().getReplicasList();
    machine.stop(Termination.KILL);
    MachineDisk volume = machine.getDisk().createCopy();
    eraseDisk(machine);
    machine.start();
    scenario.runForMillis(10_000);
    assertThat(scenario.getGroup(PARTITION_ID).getTarget().getReplicasList())
        .isNotEqualTo(replicas);

    machine.stop(Termination.KILL);
    machine.getDisk().restoreFrom(volume);
    machine.start();

    scenario.runForMillis(10_000);
    scenario.finishAndVerify();
    assertThat(scenario.getGroup(PARTITION_ID).getCommitted().getReplicasList())
        .isEqualTo(replicas);
  }

  private Scenario createScenario(int nodeCount, int partitionCount, int replicationFactor) {
    return new Scenario(
            1,
            ClusterSettings.createDefault(nodeCount, partitionCount)
                .withReplicationFactor(replicationFactor))
        .setKeepsTokens(keepsTokens);
  }

  private static void stopUntilDemoted(Scenario scenario, Machine machine) {
    machine.stop(Termination.KILL);
    scenario.runForMillis(DEMOTION_MILLIS);
  }

  private static void eraseDisk(Machine machine) {
    machine.stop(Termination.KILL);
    machine.getDisk().wipe();
  }

  private static List<Integer> getMemberIds(Scenario scenario) {
    return scenario.cluster.getNewestMetadata().getMembersList().stream()
        .map(Member::getNodeId)
        .toList();
  }
}
