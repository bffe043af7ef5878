package io.tierflow.control.placement;

import static io.tierflow.control.placement.ElectingGroups.createState;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuccessorBalancerTest {
  @ParameterizedTest
  @CsvSource({"3, 16, 8", "48, 16, 1", "48, 64, 3"})
  void lossOfAZoneSpreadsItsLeadershipsEvenly(int nodeCount, int partitionCount, long maxCount) {
    ClusterState state = createState(nodeCount, partitionCount, true);

    assertThat(IntStream.range(0, 3))
        .allSatisfy(zone ->
            assertThat(countMaxLeaderships(state, id -> id % 3 == zone)).isEqualTo(maxCount));
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void fewLossesOfANodeGiveAnotherAThirdLeadership(boolean hasZones) {
    assertThat(countLossesThatOverloadANode(createState(48, 64, hasZones))).isLessThanOrEqualTo(6);
  }

  @Test
  void plannerRepairsTheSuccessorsOfRunningPartitionsAndKeepsTheirLeaders() {
    ClusterState state = createState(48, 64, true);
    ReplicaLayout layout = new ReplicaLayout(state, new ClusterStatistics());
    for (Group group : state.getLivePartitions()) {
      layout.setRank(group, group.getTarget().getReplicas(2), 1);
    }
    List<Integer> leaderIds = findLeaderIds(state, _ -> false);
    assertThat(countLossesThatOverloadANode(state)).isGreaterThan(12);

    ReplicaPlanner.planReplicas(state, new ClusterStatistics(), _ -> false);

    assertThat(countLossesThatOverloadANode(state)).isLessThanOrEqualTo(6);
    assertThat(findLeaderIds(state, _ -> false)).isEqualTo(leaderIds);
  }

  private static long countLossesThatOverloadANode(ClusterState state) {
    return IntStream.range(0, state.getMembers().size())
        .filter(lostId -> countMaxLeaderships(state, id -> id == lostId) > 2)
        .count();
  }

  private static long countMaxLeaderships(ClusterState state, IntPredicate isLost) {
    return Collections.max(
        findLeaderIds(state, isLost).stream().collect(groupingBy(id -> id, counting())).values());
  }

  private static List<Integer> findLeaderIds(ClusterState state, IntPredicate isLost) {
    return state.getLivePartitions().stream()
        .map(group ->
            Groups.getNodeIds(group.getTarget()).stream()
                .filter(id -> !isLost.test(id))
                .findFirst()
                .orElseThrow())
        .toList();
  }
}
