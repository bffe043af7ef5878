package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.Groups;
import io.tierflow.node.status.StatusDocument;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters in three zones, of which node i is in zone i % 3. */
@Tag("simulation")
class ZoneOutageTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void lostZoneIsReplacedDespiteARebootAndSpreadAgainAfterItsReturn(int replicationFactor) {
    Scenario scenario =
        new Scenario(
            1,
            ClusterSettings.createDefault(9, 3)
                .withZoneCount(3)
                .withReplicationFactor(replicationFactor));
    long registerKey = scenario.createRegister();
    Machine survivor = scenario.cluster.getMachine(1);
    assertThat(getWarnings(scenario, survivor)).isEqualTo("[]");
    List<Machine> lost = scenario.cluster.getZoneMachines("zone0");
    lost.forEach(machine -> machine.stop(Termination.POWER_LOSS));
    scenario.runForMillis(12_000);

    survivor.stop(Termination.POWER_LOSS);
    survivor.start();
    scenario.runForMillis(1_000);
    scenario.writeRegister(survivor, registerKey, 1);
    scenario.runForMillis(310_000);

    assertThat(getWarnings(scenario, survivor))
        .contains("The loss of zone 'zone", "Node 6 is down, and has no replicas left");
    lost.forEach(Machine::start);
    scenario.cluster.waitUntil(
        "no warning", () -> getWarnings(scenario, survivor).equals("[]"), Scenario.TIMEOUT);
    assertThat(scenario.readRegister(lost.getFirst(), registerKey)).isEqualTo(1);
  }

  @Test
  void controlGroupSurvivesTheLossOfTheLargestZone() {
    Scenario scenario = new Scenario(1, ClusterSettings.createDefault(7, 1).withZoneCount(3));
    scenario.submitOperation(ControlRequest.newBuilder().setRemoveNodeId(1));
    scenario.submitOperation(ControlRequest.newBuilder().setRemoveNodeId(2));
    scenario.runForMillis(1_000);
    scenario.waitForConvergence();
    assertThat(Groups.getNodeIds(scenario.getGroup(0).getCommitted())).hasSize(3).contains(4, 5);

    scenario
        .cluster
        .getZoneMachines("zone0")
        .forEach(machine -> machine.stop(Termination.POWER_LOSS));

    assertThat(scenario.getLeader(Scenario.CONTROL_GROUP_ID).getNodeId()).isIn(4, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusProposesTheTimeConfirmationOnlyAfterAPowerLossOfAllNodes(boolean hitsAllNodes) {
    Scenario scenario = new Scenario(1, ClusterSettings.createDefault(6, 3).withZoneCount(3));
    List<Integer> rebootedIds = hitsAllNodes ? List.of(1, 2, 4, 5) : List.of(1);
    Stream.concat(Stream.of(0, 3), rebootedIds.stream())
        .forEach(nodeId -> scenario.cluster.getMachine(nodeId).stop(Termination.POWER_LOSS));
    rebootedIds.forEach(nodeId -> scenario.cluster.getMachine(nodeId).start());
    scenario.runForMillis(5_000);

    String problems = scenario.getStatusProblems(scenario.cluster.getMachine(2));

    assertThat(problems).contains("cluster confirm --disks'").doesNotContain("is catching up");
    assertThat(problems.contains("cluster confirm --disks --time'")).isEqualTo(hitsAllNodes);
  }

  @Test
  void statusNamesOneCommandIfAZoneIsLostDuringAReboot() {
    Scenario scenario = new Scenario(1, ClusterSettings.createDefault(6, 4).withZoneCount(3));
    Machine rebooted = scenario.cluster.getMachine(1);
    rebooted.stop(Termination.POWER_LOSS);
    scenario.runForMillis(15_000);
    scenario
        .cluster
        .getZoneMachines("zone0")
        .forEach(machine -> machine.stop(Termination.POWER_LOSS));
    rebooted.start();
    scenario.runForMillis(5_000);

    assertThat(scenario.getStatusProblems(rebooted))
        .contains("continue-without --id 0,3'")
        .doesNotContain("confirm");
    for (int lostId : List.of(0, 3)) {
      scenario.cluster.getRunningNodes().forEach(node -> node.continueWithout(lostId));
    }

    IntStream.rangeClosed(0, 4).forEach(scenario::getLeader);
  }

  /** Readiness requires a running engine. */
  @Test
  void leaderThatWaitsForAVerifiedTimeIsNoRunningEngine() {
    Scenario scenario = new Scenario(1, 3, 1);
    List<Machine> machines = scenario.cluster.getMachines();
    machines.forEach(machine -> machine.getClock().setSynchronized(false));
    machines.forEach(machine -> machine.stop(Termination.POWER_LOSS));
    machines.forEach(Machine::start);
    Machine leader = scenario.getLeader(1);
    runAndFindLeaderlessIds(scenario, leader, 1_000);
    assertThat(leader.getNode().core().getClusterHealth().hasRunningEngine()).isFalse();

    machines.forEach(machine -> machine.getNode().confirmTime());
    runAndFindLeaderlessIds(scenario, leader, 2_000);

    assertThat(leader.getNode().core().getClusterHealth().hasRunningEngine()).isTrue();
  }

  /** Readiness does not wait for such a group. */
  @Test
  void startingNodeTakesAGroupForLeaderlessOnlyAfterATimeoutWithoutItsLeader() {
    Scenario scenario =
        new Scenario(1, ClusterSettings.createDefault(3, 3).withReplicationFactor(1));
    Machine lost = scenario.getLeader(1);
    Machine restarted = scenario.getLeader(2);
    restarted.stop(Termination.KILL);
    restarted.start();
    assertThat(runAndFindLeaderlessIds(scenario, restarted, 0)).isEmpty();
    assertThat(runAndFindLeaderlessIds(scenario, restarted, 6_000)).isEmpty();

    lost.stop(Termination.POWER_LOSS);

    assertThat(runAndFindLeaderlessIds(scenario, restarted, 2_000)).isEmpty();
    assertThat(runAndFindLeaderlessIds(scenario, restarted, 2_000)).containsExactly(1);
  }

  private static List<Integer> runAndFindLeaderlessIds(
      Scenario scenario, Machine machine, long millis) {
    for (long elapsed = 0; elapsed <= millis; elapsed += 100) {
      scenario.runForMillis(100);
      scenario.cluster.getRunningNodes().forEach(RunningNode::announceEngines);
    }
    return IntStream.rangeClosed(0, 3)
        .filter(machine.getNode().core().getClusterHealth()::isLeaderless)
        .boxed()
        .toList();
  }

  private static String getWarnings(Scenario scenario, Machine machine) {
    return StatusDocument.renderJson(scenario.waitForResult(scenario.startStatusCall(machine)))
        .get("warnings")
        .toString();
  }
}
