package io.tierflow.node.status;

import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.raft.api.Role;
import java.util.List;
import java.util.stream.Stream;

/** Reads leadership from the nodes' own reports. The record keeps a leader that has failed. */
public final class RunningLeaders {
  private RunningLeaders() {}

  public static boolean hasLeader(ClusterView view, int groupId) {
    return view.getNodesList().stream().anyMatch(status -> isLeader(status, groupId));
  }

  /** Returns the groups without a leader that the exclusion of {@code nodeId} may give a quorum. */
  public static List<Integer> findGroupsAwaitingNode(ClusterView view, int nodeId) {
    return streamReplicas(view)
        .filter(replica ->
            replica.getRequiredNodeIdsList().contains(nodeId)
                || (replica.getVoterNodeIdsList().contains(nodeId)
                    && replica.getVoterNodeIdsCount() % 2 == 0))
        .map(NodeStatus.Replica::getGroupId)
        .distinct()
        .filter(groupId -> !hasLeader(view, groupId) && !hasUnreadableSurvivor(view, groupId))
        .sorted()
        .toList();
  }

  /** Whether one of the group's two voters cannot read its store, and thus needs the other. */
  static boolean hasUnreadableSurvivor(ClusterView view, int groupId) {
    return streamReplicas(view)
        .anyMatch(replica ->
            replica.getGroupId() == groupId
                && replica.getIsStoreUnreadable()
                && replica.getVoterNodeIdsCount() == 2
                && !replica.getRole().equals(Role.LEARNER.name()));
  }

  static boolean isLeader(NodeStatus status, int groupId) {
    return status.getReplicasList().stream()
        .anyMatch(replica ->
            replica.getGroupId() == groupId && replica.getRole().equals(Role.LEADER.name()));
  }

  private static Stream<NodeStatus.Replica> streamReplicas(ClusterView view) {
    return view.getNodesList().stream().flatMap(status -> status.getReplicasList().stream());
  }
}
