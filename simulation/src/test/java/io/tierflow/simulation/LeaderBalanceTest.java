package io.tierflow.simulation;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.Groups;
import io.tierflow.partition.EngineStatus;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.VersionRange;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.fault.Slowness;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The leaderships of nodes that are slow or down do not stay crowded on one of their peers. */
@Tag("simulation")
class LeaderBalanceTest {
  private static final Duration BALANCE_TIMEOUT = Duration.ofSeconds(20);

  private final ClusterSettings settings = ClusterSettings.createDefault(12, 16).withZoneCount(3);

  @Test
  void tenHealthyNodesLeadAtMostTwoOfSixteenPartitions() {
    Scenario scenario = new Scenario(1, settings).startLoad(5);
    List<Runnable> undoActions =
        countLeaderships(scenario).entrySet().stream()
            .filter(entry -> entry.getValue() == 2)
            .limit(2)
            .map(entry -> scenario.cluster.getMachine(entry.getKey()).getNode())
            .map(node -> Slowness.DISK.slowDown(scenario.cluster, node))
            .toList();

    assertBalanced(scenario, 10);
    undoActions.forEach(Runnable::run);

    scenario.finishAndVerify();
  }

  @Test
  void twoZonesLeadEquallyManyPartitionsUntilTheThirdReturns() {
    Scenario scenario = new Scenario(1, settings).startLoad(5);
    List<Machine> machines = scenario.cluster.getZoneMachines(settings.getZone(0));

    machines.forEach(machine -> machine.stop(Termination.KILL));
    assertBalanced(scenario, 8);
    machines.forEach(Machine::start);
    assertBalanced(scenario, 12);

    scenario.finishAndVerify();
  }

  /** One node leads two partitions, which are as large as the others. */
  @Test
  @ExpectedFailure(message = "slots that the busiest node leads")
  void threeNodesLeadEqualSharesOfTheSlotsOfFourPartitions() {
    Scenario scenario = new Scenario(1, 3, 4);
    scenario.runForMillis(BALANCE_TIMEOUT.toMillis());

    IntSummaryStatistics slotCounts =
        scenario.cluster.getRunningNodes().stream()
            .mapToInt(
                node -> node.getEngineStatuses().stream().mapToInt(EngineStatus::slotCount).sum())
            .summaryStatistics();

    assertThat(slotCounts.getSum()).isEqualTo(Slots.COUNT);
    assertThat(slotCounts.getMax())
        .as("slots that the busiest node leads")
        .isLessThan(Slots.COUNT * 2 / 5);
  }

  @Test
  void heartbeatsHaveNoHealthAtFeatureLevel4() {
    Scenario scenario =
        new Scenario(
            1,
            ClusterSettings.createDefault(3, 1),
            VersionRange.newBuilder().setMin(4).setMax(4).build());
    Set<NodeHealth> healths = EnumSet.noneOf(NodeHealth.class);
    scenario.dropMessages(envelope -> {
      if (envelope.getControl().hasHeartbeat()) {
        healths.add(envelope.getControl().getHeartbeat().getHealth());
      }
      return false;
    });

    scenario
        .cluster
        .getRunningNodes()
        .forEach(node -> node.core().getHealthMonitor().setCold(true));
    scenario.runForMillis(3_000);

    assertThat(healths).containsExactly(NodeHealth.HEALTHY);
  }

  /** Also requires that no leadership moves in the next 10 s. */
  private static void assertBalanced(Scenario scenario, int leaderNodeCount) {
    scenario.runForMillis(BALANCE_TIMEOUT.toMillis());
    List<Long> terms = listTerms(scenario);
    scenario.runForMillis(10_000);

    assertThat(listTerms(scenario)).isEqualTo(terms);
    assertThat(countLeaderships(scenario)).hasSize(leaderNodeCount);
    assertThat(Collections.max(countLeaderships(scenario).values())).isEqualTo(2);
  }

  private static List<Long> listTerms(Scenario scenario) {
    return listPartitions(scenario).stream().map(Group::getLeaderTerm).toList();
  }

  private static Map<Integer, Long> countLeaderships(Scenario scenario) {
    return listPartitions(scenario).stream()
        .collect(groupingBy(Group::getLeaderNodeId, counting()));
  }

  private static List<Group> listPartitions(Scenario scenario) {
    return scenario.cluster.getActiveGroups().stream().filter(Groups::isLivePartition).toList();
  }
}
