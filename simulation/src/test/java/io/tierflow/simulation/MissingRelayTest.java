package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.Outcome;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.workload.Commands;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The links that work form a path from a gateway over both followers to the partition's leader. */
@Tag("simulation")
class MissingRelayTest {
  private static final int PARTITION_ID = 1;

  private final Scenario scenario = new Scenario(1, 4, 1);

  @Test
  void gatewayReachesTheLeaderThroughTwoRelays() {
    long registerKey = scenario.createRegister();
    Machine leader = scenario.getLeader(PARTITION_ID);
    List<Machine> followers = scenario.getFollowers(PARTITION_ID);
    Machine gateway =
        scenario.cluster.getMachines().stream()
            .filter(machine -> machine.getNode().findReplica(PARTITION_ID) == null)
            .findFirst()
            .orElseThrow();
    cutLink(gateway, leader);
    cutLink(gateway, followers.getFirst());
    scenario.writeRegister(gateway, registerKey, 1);

    cutLink(leader, followers.getLast());
    scenario.runForMillis(10_000);

    scenario.writeRegister(leader, registerKey, 2);
    assertThat(
            scenario.callGateway(gateway, Commands.setVariable(registerKey, "value", 3)).outcome())
        .as("write that needs two relays")
        .isEqualTo(Outcome.OK);
  }

  /** Each new process must be verified by peers that no member links to it. */
  @Test
  void nodesServeAndRestartWhileTheirLinksFormOnePath() {
    Scenario path = new Scenario(1, 5, 1);
    long registerKey = path.createRegister();
    List<Machine> machines = path.cluster.getMachines();
    for (int first = 0; first < machines.size(); first++) {
      for (int second = 0; second < machines.size(); second++) {
        path.network.setLinkCut(first, second, Math.abs(first - second) > 1);
      }
    }

    for (Machine machine : machines) {
      machine.stop(Termination.POWER_LOSS);
      machine.start();
      path.runForMillis(10_000);

      assertThat(machine.getNode().getReplicas()).isNotEmpty().allMatch(ReplicaStatus::admitted);
      path.writeRegister(machines.getFirst(), registerKey, machine.getNodeId());
      assertThat(path.readRegister(machines.getLast(), registerKey)).isEqualTo(machine.getNodeId());
    }
  }

  private void cutLink(Machine first, Machine second) {
    scenario.network.setLinkCut(first.getNodeId(), second.getNodeId(), true);
    scenario.network.setLinkCut(second.getNodeId(), first.getNodeId(), true);
  }
}
