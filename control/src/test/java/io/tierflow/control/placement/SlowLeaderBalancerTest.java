package io.tierflow.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.NodeHealth;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** 48 nodes lead 64 partitions, so 16 of them lead two. */
class SlowLeaderBalancerTest {
  private static final int HIGH_RATE = 5_000;

  private final ElectingGroups groups = new ElectingGroups(1, 48, 64);
  private final SlowLeaderBalancer balancer =
      new SlowLeaderBalancer(groups.state, groups.statistics);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void secondLeadershipsLeaveTheSlowMachinesAndThenStay(long seed) {
    double[] costs = new SplittableRandom(seed).doubles(48, 60, 130).toArray();
    ToDoubleFunction<Group> getCost =
        group -> costs[group.getLeaderNodeId()] * (leadsTwo(group) ? 1.2 : 1);
    double initialMaxCost = findMaxCostOfTwoLeaders(costs);

    assertThat(runSamples(30, HIGH_RATE, getCost)).isBetween(1, 32);

    assertThat(groups.countMaxLeaderships()).isEqualTo(2);
    assertThat(findMaxCostOfTwoLeaders(costs)).isLessThan(Math.min(initialMaxCost, 115));
    assertThat(runSamples(SlowLeaderBalancer.COOLDOWN_SAMPLE_COUNT, HIGH_RATE, getCost)).isZero();
  }

  @Test
  void nothingMovesAtALowLoad() {
    assertThat(runSamples(30, 1_000, group -> leadsTwo(group) ? 200 : 50)).isZero();
  }

  @Test
  void costlyPartitionDoesNotMove() {
    int costlyId =
        groups.state.getLivePartitions().stream()
            .filter(this::leadsTwo)
            .findFirst()
            .orElseThrow()
            .getGroupId();

    assertThat(runSamples(30, HIGH_RATE, group -> group.getGroupId() == costlyId ? 200 : 70))
        .isZero();
  }

  @Test
  void shortSlowdownMovesNothing() {
    runSamples(30, HIGH_RATE, _ -> 70);

    int slowSampleCount = SlowLeaderBalancer.WINDOW_SAMPLE_COUNT / 2;
    assertThat(runSamples(slowSampleCount, HIGH_RATE, group -> leadsTwo(group) ? 200 : 70))
        .isZero();
  }

  @Test
  void unhealthyNodeReceivesNothing() {
    List<Integer> leaderIds = groups.listLeaderIds();
    IntStream.range(0, 48)
        .filter(nodeId -> Collections.frequency(leaderIds, nodeId) == 1)
        .forEach(nodeId -> groups.statistics.putHealth(nodeId, NodeHealth.COLD));
    groups.state.sealChanges();

    for (int index = 0; index < 30; index++) {
      submitReports(HIGH_RATE, group -> leadsTwo(group) ? 200 : 70);
      balancer.sampleLoad();
    }

    assertThat(groups.state.hasChanges()).isFalse();
  }

  @Test
  void noNodeIsRelievedTwiceWithinTheCooldownIfEveryReceiverBecomesSlow() {
    int[] reliefCounts = new int[48];
    for (int index = 0; index < SlowLeaderBalancer.COOLDOWN_SAMPLE_COUNT; index++) {
      List<Integer> before = groups.listLeaderIds();
      runSamples(1, HIGH_RATE, group -> leadsTwo(group) ? 200 : 70);
      List<Integer> after = groups.listLeaderIds();
      IntStream.range(0, 48)
          .filter(id -> Collections.frequency(after, id) < Collections.frequency(before, id))
          .forEach(id -> reliefCounts[id]++);
    }

    assertThat(reliefCounts).containsOnly(0, 1);
  }

  /** Returns the number of transfers. {@code getCost} returns microseconds per command. */
  private int runSamples(int sampleCount, int commandsPerSecond, ToDoubleFunction<Group> getCost) {
    int transferCount = 0;
    for (int index = 0; index < sampleCount; index++) {
      submitReports(commandsPerSecond, getCost);
      balancer.sampleLoad();
      transferCount += groups.electLeaders() + groups.balanceLeaders();
    }
    return transferCount;
  }

  private void submitReports(int commandsPerSecond, ToDoubleFunction<Group> getCost) {
    for (Group group : groups.state.getLivePartitions()) {
      groups.statistics.offerReport(
          GroupReport.newBuilder()
              .setGroupId(group.getGroupId())
              .setTerm(group.getLeaderTerm())
              .setCommandsPerSecond(commandsPerSecond)
              .setBusyMicrosPerSecond((long) (commandsPerSecond * getCost.applyAsDouble(group)))
              .build());
    }
  }

  private boolean leadsTwo(Group group) {
    return Collections.frequency(groups.listLeaderIds(), group.getLeaderNodeId()) == 2;
  }

  private double findMaxCostOfTwoLeaders(double[] costs) {
    return groups.state.getLivePartitions().stream()
        .filter(this::leadsTwo)
        .mapToDouble(group -> costs[group.getLeaderNodeId()])
        .max()
        .orElseThrow();
  }
}
