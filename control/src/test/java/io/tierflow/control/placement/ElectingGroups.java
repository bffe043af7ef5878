package io.tierflow.control.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.NodeHealth;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Groups that follow Raft's rules: any healthy replica can win, and only the first rank returns.
 */
final class ElectingGroups {
  final ClusterStatistics statistics = new ClusterStatistics();
  final ClusterState state;
  private final SplittableRandom random;

  /** The nodes are in three zones. */
  ElectingGroups(long seed, int nodeCount, int partitionCount) {
    random = new SplittableRandom(seed);
    state = createState(nodeCount, partitionCount, true);
    electLeaders();
  }

  /** Returns the number of transfers that the planner has caused until it was stable. */
  int balanceLeaders() {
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
  int electLeaders() {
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
      if (leaderId != group.getLeaderNodeId() || group.getLeaderTerm() == 0) {
        changeCount++;
        state.putGroup(
            group.toBuilder()
                .setLeaderTerm(group.getLeaderTerm() + 1)
                .setLeaderNodeId(leaderId)
                .build());
      }
    }
    return changeCount;
  }

  private boolean isHealthy(int nodeId) {
    return state.isNodeUp(nodeId) && statistics.getHealth(nodeId) == NodeHealth.HEALTHY;
  }

  void setZoneState(int zoneIndex, Member.State memberState) {
    List.copyOf(state.getMembers()).stream()
        .filter(member -> member.getNodeId() % 3 == zoneIndex)
        .forEach(member -> state.putMember(member.toBuilder().setState(memberState).build()));
  }

  List<Integer> listLeaderIds() {
    return state.getLivePartitions().stream().map(Group::getLeaderNodeId).toList();
  }

  long countMaxLeaderships() {
    return Collections.max(
        listLeaderIds().stream().collect(groupingBy(id -> id, counting())).values());
  }

  static ClusterState createState(int nodeCount, int partitionCount, boolean hasZones) {
    List<Member> members =
        IntStream.range(0, nodeCount)
            .mapToObj(id ->
                Member.newBuilder()
                    .setNodeId(id)
                    .setDiskId(id + 1)
                    .setZone(hasZones ? "zone-" + id % 3 : "")
                    .build())
            .toList();
    return new ClusterState(Genesis.createMetadata(members, partitionCount, 3));
  }
}
