package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Configuration;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups of five with the leader A and the voters B and C, after D and E have been demoted. */
@Tag("simulation")
class FiveReplicaDemotionTest {
  private static final int PARTITION_ID = 1;
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(10);

  private final Scenario scenario =
      new Scenario(1, ClusterSettings.createDefault(5, 1).withReplicationFactor(5));
  private final Machine nodeA = scenario.getLeader(PARTITION_ID);
  private final List<Machine> followers = scenario.getFollowers(PARTITION_ID);
  private final Machine nodeB = followers.get(0);
  private final Machine nodeC = followers.get(1);
  private final List<Machine> demoted = followers.subList(2, 4);
  private final long registerKey = scenario.createRegister();
  private final MachineDisk backupB = nodeB.getDisk().createCopy();
  private final MachineDisk backupC = nodeC.getDisk().createCopy();

  enum Restart {
    ONE_VOTER,
    ALL_VOTERS,
    TWO_OLD_COPIES,
    TWO_EMPTY_DISKS
  }

  @BeforeEach
  void demoteTwoVoters() {
    demoted.forEach(machine -> machine.stop(Termination.POWER_LOSS));
    scenario.runForMillis(12_000);
    scenario.writeRegister(nodeA, registerKey, 1);
  }

  @ParameterizedTest
  @EnumSource
  void groupsServeAfterVotersRestart(Restart restart) {
    List<Machine> restarted =
        switch (restart) {
          case ONE_VOTER -> List.of(nodeB);
          case ALL_VOTERS -> List.of(nodeA, nodeB, nodeC);
          case TWO_OLD_COPIES, TWO_EMPTY_DISKS -> List.of(nodeB, nodeC);
        };
    restarted.forEach(machine -> machine.stop(Termination.POWER_LOSS));
    if (restart == Restart.TWO_OLD_COPIES) {
      nodeB.getDisk().restoreFrom(backupB);
      nodeC.getDisk().restoreFrom(backupC);
    } else if (restart == Restart.TWO_EMPTY_DISKS) {
      restarted.forEach(machine -> machine.getDisk().wipe());
    }
    restarted.forEach(Machine::start);
    scenario.runForMillis(1_000);
    waitForLeaders();

    assertThat(scenario.readRegister(nodeA, registerKey)).isEqualTo(1);
    demoted.forEach(Machine::start);
    scenario.finishAndVerify();
  }

  /** A and B may both lose their disks, and C would then continue without the write. */
  @Test
  void twoOfThreeVotersAcknowledgeNoWrite() {
    scenario.isolateMachine(nodeC);

    assertWriteIsUnanswered();
    assertThat(getReplica().voters()).hasSize(3);
  }

  /** The old copies of A and B would ask only C, which does not know of the promotion. */
  @Test
  void twoOfThreeOutgoingVotersAcknowledgeNoWrite() {
    demoted.forEach(Machine::start);
    scenario.scheduler.waitUntil(
        "the joint configuration",
        () -> getReplica().configuration().getOutgoingVotersCount() == 3,
        Scenario.TIMEOUT);
    scenario.isolateMachine(nodeC);

    assertWriteIsUnanswered();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operatorContinuesWithoutTwoOfThreeVoters(boolean acceptsDataLoss) {
    Stream.of(nodeB, nodeC).forEach(machine -> machine.stop(Termination.POWER_LOSS));
    demoted.forEach(Machine::start);
    scenario.runForMillis(5_000);
    assertThat(scenario.getStatusProblems(nodeA)).contains("continue-without --id");

    for (Machine lost : acceptsDataLoss ? List.of(nodeB, nodeC) : List.of(nodeB)) {
      scenario
          .cluster
          .getRunningNodes()
          .forEach(node -> node.continueWithout(lost.getNodeId(), acceptsDataLoss));
    }
    waitForLeaders();

    assertThat(scenario.readRegister(demoted.getFirst(), registerKey)).isEqualTo(1);
    scenario.runForMillis(12_000);
    Configuration configuration = getReplica().configuration();
    assertThat(configuration.getVotersCount()).isEqualTo(3);
    assertThat(configuration.getQuorumSize()).isEqualTo(3);
    Stream.of(nodeB, nodeC).forEach(Machine::start);
    scenario.finishAndVerify();
  }

  private void assertWriteIsUnanswered() {
    List<?> results = scenario.startCall(nodeA, Commands.setVariable(registerKey, "value", 2));
    scenario.runForMillis(4_000);
    assertThat(results).isEmpty();
  }

  private ReplicaStatus getReplica() {
    return nodeA.getNode().findReplica(PARTITION_ID);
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
