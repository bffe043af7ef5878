package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.workload.Commands;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A leads, C is demoted, and B is declared lost. C is then the second replica of every quorum. */
@Tag("simulation")
class ContinueWithoutTest {
  private static final int PARTITION_ID = 1;
  private static final long DEMOTION_MILLIS = 15_000;

  private final Scenario scenario = new Scenario(1, 3, 1);
  private final Machine nodeA = scenario.getLeader(PARTITION_ID);
  private final Machine nodeB = scenario.getFollowers(PARTITION_ID).getFirst();
  private final Machine nodeC = scenario.getFollowers(PARTITION_ID).getLast();
  private final long registerKey = scenario.createRegister();

  @Test
  void survivorServesOnlyOnceTheDemotedReplicaHasJoined() {
    demoteNodeC();
    scenario.writeRegister(nodeA, registerKey, 1);
    nodeB.stop(Termination.POWER_LOSS);
    scenario.runForMillis(3_000);

    nodeA.getNode().continueWithout(nodeB.getNodeId());
    scenario.runForMillis(10_000);
    assertThat(scenario.cluster.findLeader(PARTITION_ID)).isNull();
    assertThat(scenario.getStatusProblems(nodeA))
        .contains("start nodes [%d]".formatted(nodeC.getNodeId()), "--accept-data-loss");
    nodeC.start();

    assertThat(scenario.readRegister(nodeC, registerKey)).isEqualTo(1);
    nodeC.getNode().process().setDiskStalled(true);
    List<CallResult> results =
        scenario.startCall(nodeA, Commands.setVariable(registerKey, "value", 2));
    scenario.runForMillis(2_000);
    assertThat(results).as("answers with one disk").isEmpty();
    nodeC.getNode().process().setDiskStalled(false);
    nodeB.start();
    scenario.finishAndVerify();
  }

  @Test
  void demotedReplicaJoinsOnlyOneSideOfACut() {
    scenario.disableRelays();
    demoteNodeC();
    scenario.isolateMachine(nodeB);
    scenario.runForMillis(3_000);
    nodeA.getNode().continueWithout(nodeB.getNodeId());
    nodeB.getNode().continueWithout(nodeA.getNodeId());
    scenario.runForMillis(3_000);
    nodeC.start();
    scenario.writeRegister(nodeA, registerKey, 1);

    scenario.network.healLinks();
    scenario.isolateMachine(nodeA);

    assertThat(scenario.readRegister(nodeB, registerKey)).isEqualTo(1);
    scenario.writeRegister(nodeB, registerKey, 2);
    scenario.network.healLinks();
    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(2);
    scenario.finishAndVerify();
  }

  /** Only C receives A's announcement of its promotion, so C cannot vote for B. */
  @Test
  void demotedReplicaWithTheLongerLogLeads() {
    demoteNodeC();
    scenario.writeRegister(nodeA, registerKey, 1);
    SimulatedNetwork.Filter filter =
        (_, to, envelope) ->
            to == nodeB.getNodeId() && hasConfiguration(envelope)
                ? SimulatedNetwork.Filter.DROP
                : SimulatedNetwork.Filter.PASS;
    scenario.network.addFilter(filter);
    nodeC.start();
    waitUntil(() ->
        getReplica(nodeC) != null && getReplica(nodeC).lastIndex() > getReplica(nodeB).lastIndex());
    nodeA.stop(Termination.POWER_LOSS);
    scenario.network.removeFilter(filter);
    scenario.runForMillis(3_000);

    nodeB.getNode().continueWithout(nodeA.getNodeId());

    assertThat(scenario.readRegister(nodeB, registerKey)).isEqualTo(1);
  }

  @Test
  void groupContinuesFromTheJointConfigurationOfAPromotion() {
    demoteNodeC();
    scenario.writeRegister(nodeA, registerKey, 1);
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope ->
            envelope.getRaft().getAppend().getEntriesList().stream()
                .anyMatch(entry -> entry.getConfiguration().getOutgoingVotersCount() == 2));
    nodeC.start();
    waitUntil(() -> getReplica(nodeA).configuration().getOutgoingVotersCount() == 2);
    nodeB.stop(Termination.POWER_LOSS);
    scenario.network.removeFilter(filter);
    scenario.runForMillis(3_000);
    assertThat(scenario.cluster.findLeader(PARTITION_ID)).isNull();

    nodeA.getNode().continueWithout(nodeB.getNodeId());

    assertThat(scenario.readRegister(nodeC, registerKey)).isEqualTo(1);
  }

  /** The demotion reaches no other log, so B and C commit a write that A lacks. */
  @Test
  void oldDiskIsNotAdmittedByAnUncommittedDemotion() {
    scenario.runForMillis(1_000);
    MachineDisk backup = nodeC.getDisk().createCopy();
    SimulatedNetwork.Filter filter = scenario.dropMessages(ContinueWithoutTest::hasConfiguration);
    scenario.isolateMachine(nodeC);
    waitUntil(() -> getReplica(nodeA).configuration().getOutgoingVotersCount() > 0);
    scenario.network.healLinks();
    scenario.isolateMachine(nodeA);
    scenario.network.removeFilter(filter);
    scenario.writeRegister(nodeB, registerKey, 1);
    Stream.of(nodeB, nodeC).forEach(machine -> machine.stop(Termination.POWER_LOSS));
    nodeC.getDisk().restoreFrom(backup);
    scenario.network.healLinks();
    nodeC.start();
    scenario.runForMillis(3_000);

    nodeA.getNode().continueWithout(nodeB.getNodeId());
    scenario.runForMillis(5_000);

    assertThat(scenario.cluster.findLeader(PARTITION_ID)).isNull();
    nodeB.start();
    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(1);
  }

  @Test
  void halvesOfFourVotersDoNotBothServe() {
    Scenario large = new Scenario(1, ClusterSettings.createDefault(5, 1).withReplicationFactor(5));
    long key = large.createRegister();
    List<Machine> machines = large.cluster.getMachines();
    machines.get(4).stop(Termination.POWER_LOSS);
    large.runForMillis(DEMOTION_MILLIS);
    large.network.isolateNodes(List.of(2, 3));
    large.runForMillis(3_000);

    machines.subList(0, 2).forEach(machine -> machine.getNode().continueWithout(3));
    machines.subList(2, 4).forEach(machine -> machine.getNode().continueWithout(0));
    large.runForMillis(5_000);
    assertThat(large.cluster.findLeader(PARTITION_ID)).isNull();
    machines.get(4).start();

    large.writeRegister(machines.getFirst(), key, 1);
    large.network.healLinks();
    assertThat(large.readRegister(machines.get(2), key)).isEqualTo(1);
    large.finishAndVerify();
  }

  private void demoteNodeC() {
    nodeC.stop(Termination.POWER_LOSS);
    scenario.runForMillis(DEMOTION_MILLIS);
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(scenario.scheduler.runUntil(condition, Scenario.TIMEOUT)).isTrue();
  }

  private static ReplicaStatus getReplica(Machine machine) {
    return machine.findNode() == null ? null : machine.getNode().findReplica(PARTITION_ID);
  }

  private static boolean hasConfiguration(Envelope envelope) {
    return envelope.getRaft().getAppend().getEntriesList().stream()
        .anyMatch(LogEntry::hasConfiguration);
  }
}
