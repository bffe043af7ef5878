package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.fault.Slowness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Leaderships leave a node that is slower than its peers, and return after a backoff. */
@Tag("simulation")
class SlowNodeTest {
  private static final Duration HANDOVER_LIMIT = Duration.ofSeconds(5);

  private Scenario scenario = new Scenario(1, 3, 6);

  @ParameterizedTest
  @EnumSource
  void slowNodeLeadsNothingUntilItHasRecovered(Slowness slowness) {
    scenario.startLoad(20);
    RunningNode node = getNode(0);
    long leadershipCount = countLeaderships(node);

    Runnable undo = slowness.slowDown(scenario.cluster, node);
    long deadlineNanos = scenario.scheduler.getNowNanos() + HANDOVER_LIMIT.toNanos();
    scenario.cluster.waitUntil(
        "the handovers",
        () -> countLeaderships(node) == 0 && streamPeerLeaders().count() == 7,
        HANDOVER_LIMIT);
    // Each partition beyond a peer's half permits one further election.
    long termSum =
        streamPeerLeaders().mapToLong(ReplicaStatus::term).sum()
            + Math.abs(countLedPartitions(1) - 3);
    scenario.cluster.waitUntil(
        "the balance",
        () -> countLedPartitions(1) == 3 && countLedPartitions(2) == 3,
        Duration.ofNanos(deadlineNanos - scenario.scheduler.getNowNanos()));
    scenario.runForMillis(1_000);
    assertThat(countLeaderships(node)).isZero();
    scenario.runForMillis(25_000);

    assertThat(sumTerms()).isEqualTo(termSum);
    assertThat(getHealths())
        .containsExactly(NodeHealth.DEGRADED, NodeHealth.HEALTHY, NodeHealth.HEALTHY);
    undo.run();
    scenario.runForMillis(9_000);
    assertThat(countLeaderships(node)).isZero();
    assertThat(getHealths()).startsWith(NodeHealth.RECOVERING);
    scenario.cluster.waitUntil(
        "the return", () -> countLeaderships(node) >= leadershipCount, Duration.ofSeconds(15));
    scenario.finishAndVerify();
  }

  @ParameterizedTest
  @EnumSource
  void nothingMovesWhenAllNodesAreSlow(Slowness slowness) {
    scenario.startLoad(20).runForMillis(6_000);
    long termSum = sumTerms();

    scenario.cluster.getRunningNodes().forEach(node -> slowness.slowDown(scenario.cluster, node));
    for (int step = 0; step < 200; step++) {
      scenario.runForMillis(100);
      assertThat(getHealths()).containsOnly(NodeHealth.HEALTHY);
    }

    assertThat(sumTerms()).isEqualTo(termSum);
  }

  /** The index's writer takes the cores in this way during a bulk creation. */
  @Test
  @ExpectedFailure(message = "sum of the terms after the shortage")
  void shortageOfCpuForTwoSecondsMovesNoLeadership() {
    scenario.runForMillis(8_000);
    long termSum = sumTerms();

    Runnable undo = Slowness.CPU.slowDown(scenario.cluster, getNode(0));
    scenario.runForMillis(2_000);
    undo.run();
    scenario.runForMillis(5_000);

    assertThat(sumTerms()).as("sum of the terms after the shortage").isEqualTo(termSum);
  }

  @Test
  void pauseOfAllNodesDegradesNone() {
    scenario.cluster.getRunningNodes().forEach(node -> node.process().setPaused(true));
    scenario.runForMillis(10_000);
    for (RunningNode node : scenario.cluster.getRunningNodes()) {
      node.process().setPaused(false);
      scenario.runForMillis(30);
    }

    for (int step = 0; step < 100; step++) {
      scenario.runForMillis(100);
      assertThat(getHealths()).containsOnly(NodeHealth.HEALTHY);
    }
  }

  @Test
  void restartsDegradeNeitherTheRestartedNodesNorTheirPeer() {
    List<Machine> machines = scenario.cluster.getMachines().subList(0, 2);
    for (int count = 1; count <= 2; count++) {
      machines.subList(0, count).forEach(machine -> machine.stop(Termination.POWER_LOSS));
      scenario.runForMillis(5_000);
      machines.forEach(Machine::start);
      for (int step = 0; step < 50; step++) {
        scenario.runForMillis(100);
        assertThat(getHealths()).containsOnly(NodeHealth.HEALTHY);
      }
    }
  }

  @Test
  void backoffGrowsWithEachLostLeadership() {
    RunningNode node = getNode(0);
    List<Long> returnSeconds = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      node.process().setPaused(true);
      scenario.runForMillis(700);
      node.process().setPaused(false);
      waitUntilLeadsNothing(node);
      long startNanos = scenario.scheduler.getNowNanos();
      scenario.cluster.waitUntil("the return", () -> countLeaderships(node) > 0, Scenario.TIMEOUT);
      returnSeconds.add(
          Duration.ofNanos(scenario.scheduler.getNowNanos() - startNanos).toSeconds());
      scenario.runForMillis(2_000);
    }

    assertThat(returnSeconds.getFirst()).isBetween(10L, 20L);
    assertThat(returnSeconds.getLast()).isBetween(40L, 50L);
  }

  @Test
  void secondSlowNodeEndsTheBackoffOfTheFirst() {
    Runnable undo = Slowness.DELAY.slowDown(scenario.cluster, getNode(0));
    waitUntilLeadsNothing(getNode(0));
    undo.run();
    scenario.cluster.waitUntil(
        "the recovery", () -> getHealths().contains(NodeHealth.RECOVERING), Scenario.TIMEOUT);

    Slowness.DELAY.slowDown(scenario.cluster, getNode(1));
    waitUntilLeadsNothing(getNode(1));
    scenario.runForMillis(500);

    assertThat(getHealths())
        .containsExactly(NodeHealth.HEALTHY, NodeHealth.DEGRADED, NodeHealth.HEALTHY);
  }

  @Test
  void twoSlowDisksOfThreeLeaveTwoNodesUndemoted() {
    scenario.startLoad(20);
    Slowness.DISK.slowDown(scenario.cluster, getNode(0));
    waitUntilLeadsNothing(getNode(0));
    Slowness.DISK.slowDown(scenario.cluster, getNode(1));
    scenario.runForMillis(15_000);

    assertThat(getHealths()).filteredOn(NodeHealth.HEALTHY::equals).hasSize(2);
  }

  @Test
  void twoSlowNodesOfTwelveLeadNothing() {
    scenario = new Scenario(1, 12, 16);
    List<RunningNode> nodes = List.of(getNode(0), getNode(7));
    nodes.forEach(node -> Slowness.DELAY.slowDown(scenario.cluster, node));

    nodes.forEach(this::waitUntilLeadsNothing);
    scenario.runForMillis(5_000);

    assertThat(getHealths()).filteredOn(NodeHealth.HEALTHY::equals).hasSize(10);
  }

  private RunningNode getNode(int nodeId) {
    return scenario.cluster.getMachine(nodeId).getNode();
  }

  private void waitUntilLeadsNothing(RunningNode node) {
    scenario.cluster.waitUntil("the handovers", () -> countLeaderships(node) == 0, HANDOVER_LIMIT);
  }

  private Stream<ReplicaStatus> streamPeerLeaders() {
    return Stream.of(1, 2).map(this::getNode).flatMap(SlowNodeTest::streamLeaders);
  }

  private long countLedPartitions(int nodeId) {
    return streamLeaders(getNode(nodeId))
        .filter(replica -> replica.groupId() != Scenario.CONTROL_GROUP_ID)
        .count();
  }

  private static Stream<ReplicaStatus> streamLeaders(RunningNode node) {
    return node.getReplicas().stream().filter(replica -> replica.role() == Role.LEADER);
  }

  private static long countLeaderships(RunningNode node) {
    return streamLeaders(node).count();
  }

  private long sumTerms() {
    return getNode(2).getReplicas().stream().mapToLong(ReplicaStatus::term).sum();
  }

  private List<NodeHealth> getHealths() {
    return scenario.cluster.getRunningNodes().stream()
        .map(node -> node.core().getHealthMonitor().getHealth())
        .toList();
  }
}
