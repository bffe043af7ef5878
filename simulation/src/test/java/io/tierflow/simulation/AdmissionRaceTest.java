package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.SimulatedNetwork.Filter;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Of five replicas, A, B and C have a write. B and C are rolled back. After B has told C that it
 * lacks the write, B receives it from A, and A is rolled back. At most two disks are ever behind.
 */
@Tag("simulation")
class AdmissionRaceTest {
  private static final int PARTITION_ID = 1;

  private final Scenario scenario =
      new Scenario(1, ClusterSettings.createDefault(5, 1).withReplicationFactor(5)).disableTokens();
  private final Machine nodeA = scenario.getLeader(PARTITION_ID);
  private final List<Machine> followers = scenario.getFollowers(PARTITION_ID);
  private final Machine nodeB = followers.get(0);
  private final Machine nodeC = followers.get(1);
  private final long registerKey = scenario.createRegister();
  private final Map<Machine, MachineDisk> backups =
      scenario.cluster.getMachines().stream()
          .collect(Collectors.toMap(machine -> machine, machine -> machine.getDisk().createCopy()));

  /** C gets A's second answer before the rollback of A, or only after it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writeSurvivesOnTheReplicaThatHadReportedAnOldLog(boolean isAdmittedFirst) {
    scenario.disableRelays();
    scenario.network.isolateNodes(
        followers.subList(2, 4).stream().map(Machine::getNodeId).toList());
    scenario.writeRegister(nodeA, registerKey, 1);

    Filter noElections = scenario.dropMessages(AdmissionRaceTest::isElectionOrReplication);
    Filter noSecondAnswer =
        scenario.dropMessages(
            envelope -> !isAdmittedFirst && isLaterAnswerOfAToC(envelope.getRaft()));
    restoreBackup(nodeB);
    restoreBackup(nodeC);
    scenario.network.healLinks();
    scenario.runForMillis(2_000);
    assertThat(getReplica(nodeC).admitted()).isEqualTo(isAdmittedFirst);

    scenario.network.removeFilter(noElections);
    Filter onlyToB = replicateOnlyFromAToB();
    scenario.runForMillis(3_000);
    assertThat(getReplica(nodeB).lastIndex()).isEqualTo(getReplica(nodeA).lastIndex());

    scenario.isolateMachine(nodeB);
    restoreBackup(nodeA);
    scenario.network.removeFilter(onlyToB);
    scenario.network.removeFilter(noSecondAnswer);
    scenario.runForMillis(5_000);

    assertThat(scenario.cluster.findLeader(PARTITION_ID)).isNull();
    scenario.network.healLinks();
    assertThat(scenario.readRegister(nodeC, registerKey)).isEqualTo(1);
  }

  /** D and E only vote, and C hears nothing. */
  private Filter replicateOnlyFromAToB() {
    Set<Integer> pair = Set.of(nodeA.getNodeId(), nodeB.getNodeId());
    Filter filter =
        (fromId, toId, envelope) -> {
          boolean isVote =
              envelope.getRaft().hasVoteRequest() || envelope.getRaft().hasVoteResponse();
          boolean passes =
              (pair.contains(fromId) && pair.contains(toId))
                  || !(envelope.hasRaft() || envelope.hasHeartbeat())
                  || (isVote
                      && toId != nodeC.getNodeId()
                      && fromId != nodeC.getNodeId()
                      && (fromId == nodeA.getNodeId() || envelope.getRaft().hasVoteResponse()));
          return passes ? Filter.PASS : Filter.DROP;
        };
    scenario.network.addFilter(filter);
    return filter;
  }

  private boolean isLaterAnswerOfAToC(RaftMessage message) {
    return message.getAdmissionAnswer().getRound() > 1
        && message.getSender().getNodeId() == nodeA.getNodeId()
        && message.getReceiver().getNodeId() == nodeC.getNodeId();
  }

  private static boolean isElectionOrReplication(Envelope envelope) {
    RaftMessage message = envelope.getRaft();
    return envelope.hasHeartbeat()
        || (envelope.hasRaft() && !message.hasAdmissionQuery() && !message.hasAdmissionAnswer());
  }

  private void restoreBackup(Machine machine) {
    machine.stop(Termination.POWER_LOSS);
    machine.getDisk().restoreFrom(backups.get(machine));
    machine.start();
  }

  private static ReplicaStatus getReplica(Machine machine) {
    return machine.getNode().findReplica(PARTITION_ID);
  }
}
