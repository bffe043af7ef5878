package io.tierflow.control.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.NodeHealth;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The groups follow Raft's rules: any healthy replica can win, and only the first rank returns. */
class LeaderBalancerTest {
  private final ClusterStatistics statistics = new ClusterStatistics();
  private final SplittableRandom random = new SplittableRandom(1);
  private ClusterState state = createState(48, 64);

  @ParameterizedTest
  @EnumSource(names = {"COLD", "DEGRADED", "RECOVERING"})
  void noUnhealthyNodeLeavesAnotherWithAThirdLeadership(NodeHealth health) {
    for (int nodeId = 0; nodeId < 48; nodeId++) {
      statistics.putHealth(nodeId, health);
      assertThat(balanceLeaders()).as("transfers").isLessThanOrEqualTo(2);
      assertThat(countMaxLeaderships()).isEqualTo(2);

      statistics.putHealth(nodeId, NodeHealth.HEALTHY);
      assertThat(balanceLeaders()).as("transfers").isLessThanOrEqualTo(2);
      assertThat(countMaxLeaderships()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoZonesShareTheLeadershipsEquallyUntilTheThirdReturns(int zoneIndex) {
    setZoneState(zoneIndex, Member.State.DOWN);
    electLeaders();
    assertThat(countMaxLeaderships()).isGreaterThan(2);

    balanceLeaders();
    assertThat(countMaxLeaderships()).isEqualTo(2);

    setZoneState(zoneIndex, Member.State.UP);
    balanceLeaders();
    assertThat(countMaxLeaderships()).isEqualTo(2);
    assertThat(Set.copyOf(listLeaderIds())).hasSize(48);
  }

  @Test
  void changingSetOfSixSlowNodesCausesFewTransfers() {
    int transferCount = 0;
    List<Integer> slowIds = random.ints(200, 0, 48).boxed().toList();
    for (int index = 0; index < slowIds.size(); index++) {
      statistics.putHealth(slowIds.get(Math.max(0, index - 6)), NodeHealth.HEALTHY);
      statistics.putHealth(slowIds.get(index), NodeHealth.DEGRADED);
      transferCount += balanceLeaders();
    }

    assertThat(transferCount).isLessThan(2 * slowIds.size());
  }

  @Test
  void nearlyEqualSurvivorsOfThreeNodesKeepTheirLeaderships() {
    state = createState(3, 16);
    statistics.putHealth(0, NodeHealth.COLD);
    while (countMaxLeaderships() != 9) {
      state = createState(3, 16);
      electLeaders();
    }

    assertThat(balanceLeaders()).isZero();
  }

  @Test
  void nothingMovesUntilEveryNodeHasReportedToANewControlLeader() {
    setZoneState(0, Member.State.DOWN);
    statistics.setSuspectedNodeIds(Set.of(1));

    assertThat(balanceLeaders()).isZero();
  }

  /** Returns the number of transfers that the planner has caused until it was stable. */
  private int balanceLeaders() {
    int transferCount = 0;
    electLeaders();
    for (int round = 0; round < 50; round++) {
      state.sealChanges();
      ReplicaPlanner.planReplicas(state, statistics, _ -> false);
      if (!state.hasChanges()) {
        return transferCount;
      }
      transferCount += electLeaders();
    }
    throw new AssertionError("The planner did not converge in 50 rounds");
  }

  /** Returns the number of partitions whose leader has changed. */
  private int electLeaders() {
    int changeCount = 0;
    for (Group group : state.getLivePartitions()) {
      List<Integer> nodeIds = Groups.getNodeIds(group.getTarget());
      List<Integer> healthyIds = nodeIds.stream().filter(this::isHealthy).toList();
      int leaderId = group.getLeaderNodeId();
      if (isHealthy(nodeIds.getFirst())) {
        leaderId = nodeIds.getFirst();
      } else if (!healthyIds.isEmpty() && !healthyIds.contains(leaderId)) {
        leaderId = healthyIds.get(random.nextInt(healthyIds.size()));
      }
      changeCount += leaderId == group.getLeaderNodeId() ? 0 : 1;
      state.putGroup(group.toBuilder().setLeaderTerm(1).setLeaderNodeId(leaderId).build());
    }
    return changeCount;
  }

  private boolean isHealthy(int nodeId) {
    return state.isNodeUp(nodeId) && statistics.getHealth(nodeId) == NodeHealth.HEALTHY;
  }

  private void setZoneState(int zoneIndex, Member.State memberState) {
    List.copyOf(state.getMembers()).stream()
        .filter(member -> member.getNodeId() % 3 == zoneIndex)
        .forEach(member -> state.putMember(member.toBuilder().setState(memberState).build()));
  }

  private List<Integer> listLeaderIds() {
    return state.getLivePartitions().stream().map(Group::getLeaderNodeId).toList();
  }

  private long countMaxLeaderships() {
    return Collections.max(
        listLeaderIds().stream().collect(groupingBy(id -> id, counting())).values());
  }

  private static ClusterState createState(int nodeCount, int partitionCount) {
    List<Member> members =
        IntStream.range(0, nodeCount)
            .mapToObj(id ->
                Member.newBuilder()
                    .setNodeId(id)
                    .setDiskId(id + 1)
                    .setZone("zone-" + id % 3)
                    .build())
            .toList();
    return new ClusterState(Genesis.createMetadata(members, partitionCount, 3));
  }
}
