package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Member;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.fault.Slowness;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition's only replica moves between machines without a time service. */
@Tag("simulation")
class OnlyReplicaMoveTest {
  /** The slow disk lets the successor drop the former replica before its engine starts. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void drainNeedsNoConfirmationOfTheTime(int delayMillis) {
    Scenario scenario =
        new Scenario(1, ClusterSettings.createDefault(2, 1).withReplicationFactor(1));
    long registerKey = scenario.createRegister();
    Machine source = scenario.getLeader(1);
    Machine successor = scenario.cluster.getMachine(1 - source.getNodeId());
    scenario.cluster.getMachines().forEach(machine -> machine.getClock().setSynchronized(false));
    scenario.writeRegister(source, registerKey, 1);
    Slowness.DISK.slowDown(scenario.cluster, successor.getNode());
    scenario.runForMillis(delayMillis);

    scenario.submitOperation(ControlRequest.newBuilder().setDrainNodeId(source.getNodeId()));

    scenario.cluster.waitUntil(
        "the drain",
        () ->
            scenario.cluster.getNewestMetadata().getMembers(source.getNodeId()).getState()
                == Member.State.DRAINED,
        Duration.ofSeconds(30));
    assertThat(scenario.readRegister(successor, registerKey)).isEqualTo(1);
  }
}
