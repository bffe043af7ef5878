package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.MachineDisk;
import io.tierflow.simulation.workload.Commands;
import java.util.List;
import java.util.stream.Stream;

/** A group with the leader A and the followers B and C, whose disks can move and return. */
abstract class TokenTestBase {
  static final int PARTITION_ID = 1;
  static final long DEMOTION_MILLIS = 15_000;

  Scenario scenario;
  RaftFilters filters;
  Machine nodeA;
  Machine nodeB;
  Machine nodeC;
  long registerKey;

  void startCluster(int replicaCount) {
    startCluster(
        ClusterSettings.createDefault(replicaCount, 1).withReplicationFactor(replicaCount));
  }

  void startCluster(ClusterSettings settings) {
    scenario = new Scenario(1, settings);
    filters = new RaftFilters(scenario.network);
    nodeA = scenario.getLeader(PARTITION_ID);
    nodeB = scenario.getFollowers(PARTITION_ID).get(0);
    nodeC = scenario.getFollowers(PARTITION_ID).get(1);
    registerKey = scenario.createRegister();
    scenario.runForMillis(1_000);
  }

  /** Commits a write without C, and then starts B, which {@code fault} prepares, beside C alone. */
  void verifyWriteSurvives(Runnable fault) {
    assertThat(verifyOutcomeOfWrite(fault)).as("acknowledgement of the write").isTrue();
  }

  /** As {@link #verifyWriteSurvives}. Returns whether the write was acknowledged. */
  boolean verifyOutcomeOfWrite(Runnable fault) {
    scenario.isolateMachine(nodeC);
    List<CallResult> results =
        scenario.startCall(nodeA, Commands.setVariable(registerKey, "value", 1));
    scenario.runForMillis(2_000);
    boolean isAcknowledged = results.stream().anyMatch(result -> result.outcome() == Outcome.OK);
    Stream.of(nodeA, nodeB).forEach(machine -> machine.stop(Termination.KILL));
    fault.run();
    filters.removeFilters();
    scenario.network.healLinks();
    nodeB.start();
    scenario.runForMillis(5_000);

    if (isAcknowledged) {
      assertThat(nodeB.getNode().findReplica(PARTITION_ID).admitted()).isFalse();
    }
    nodeA.start();
    if (isAcknowledged) {
      assertThat(scenario.readRegister(nodeB, registerKey)).isEqualTo(1);
    }
    scenario.finishAndVerify();
    return isAcknowledged;
  }

  MachineDisk moveNode(Machine machine) {
    machine.stop(Termination.KILL);
    MachineDisk snapshot = machine.getDisk().moveToOtherMachine();
    machine.start();
    scenario.runForMillis(2_000);
    return snapshot;
  }

  static void returnNode(Machine machine, MachineDisk snapshot) {
    machine.getDisk().restoreFrom(snapshot);
    machine.getDisk().returnToMachine(snapshot);
  }

  static boolean isProbe(RaftMessage message) {
    return message.hasAppend() && message.getAppend().getEntriesCount() == 0;
  }
}
