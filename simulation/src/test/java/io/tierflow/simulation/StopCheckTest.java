package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.node.status.StopCheck;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the answers of {@code node can-stop} with the effect of the stop. */
@Tag("simulation")
class StopCheckTest {
  enum Impairment {
    DOWN,
    DEMOTED,
    STALLED_DISK,
    STOPPING,
    CUT_LINK
  }

  /** Each node is killed as soon as the check permits it, with no wait for the previous one. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void everyGroupKeepsALeaderAfterEachPermittedStop(int replicationFactor) {
    Scenario scenario =
        new Scenario(
            1, ClusterSettings.createDefault(6, 3).withReplicationFactor(replicationFactor));
    SplittableRandom random = new SplittableRandom(replicationFactor);
    int permittedCount = 0;
    for (int step = 0; step < 150; step++) {
      Machine machine = scenario.cluster.getMachine(random.nextInt(6));
      if (machine.findNode() == null) {
        machine.start();
      } else if (findObstacles(scenario, machine, Set.of(machine.getNodeId())).isEmpty()) {
        permittedCount++;
        machine.stop(Termination.POWER_LOSS);
        scenario.runForMillis(600);
        scenario.cluster.waitUntil(
            "a leader of each group",
            () ->
                IntStream.rangeClosed(0, 3).allMatch(id -> scenario.cluster.findLeader(id) != null),
            Duration.ofSeconds(2));
      }
      scenario.runForMillis(random.nextInt(10) == 0 ? 5_000 : random.nextInt(100));
    }
    assertThat(permittedCount).isBetween(10, 60);
  }

  @ParameterizedTest
  @EnumSource
  void nodeCannotStopBesideAnImpairedVoter(Impairment impairment) {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine checked = scenario.cluster.getMachine(0);
    Machine impaired = scenario.cluster.getMachine(2);
    RunningNode node = impaired.getNode();
    assertThat(findObstacles(scenario, checked, Set.of(0))).isEmpty();

    switch (impairment) {
      case DOWN, DEMOTED -> impaired.stop(Termination.POWER_LOSS);
      case STALLED_DISK -> node.process().setDiskStalled(true);
      case STOPPING -> node.loop().execute(node.core().getGateway()::stopJobDelivery);
      case CUT_LINK -> scenario.network.setLinkCut(1, 2, true);
    }
    scenario.runForMillis(impairment == Impairment.DEMOTED ? 15_000 : 4_000);

    assertThat(findObstacles(scenario, checked, Set.of(0)))
        .singleElement()
        .asString()
        .startsWith("Without nodes [0], groups [0, 1] have no quorum");
    assertThat(findObstacles(scenario, checked, Set.of(2))).isEmpty();
  }

  @Test
  void oneZoneCanStopButNotTwo() {
    Scenario scenario = new Scenario(1, ClusterSettings.createDefault(6, 4).withZoneCount(3));
    Machine machine = scenario.cluster.getMachine(0);

    assertThat(findObstacles(scenario, machine, Set.of(0, 3))).isEmpty();
    assertThat(findObstacles(scenario, machine, Set.of(0, 1, 3, 4))).isNotEmpty();
  }

  private static List<String> findObstacles(
      Scenario scenario, Machine machine, Set<Integer> nodeIds) {
    return StopCheck.findObstacles(
        scenario.waitForResult(scenario.startStatusCall(machine)), nodeIds);
  }
}
