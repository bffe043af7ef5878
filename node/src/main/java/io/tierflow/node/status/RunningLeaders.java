package io.tierflow.node.status;

import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.raft.core.Configurations;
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
        .filter(groupId -> !hasLeader(view, groupId))
        .sorted()
        .toList();
  }

  /** Whether the group's running replicas, demoted ones included, are enough to elect a leader. */
  public static boolean hasRunningMajority(ClusterView view, int groupId) {
    return Configurations.hasQuorum(
        getElectionConfiguration(view, groupId),
        member ->
            view.getNodesList().stream()
                .filter(status -> status.getNodeId() == member.getNodeId())
                .flatMap(status -> status.getReplicasList().stream())
                .anyMatch(replica -> replica.getGroupId() == groupId));
  }

  /** Returns the nodes other than {@code lostNodeId} that have a replica and do not answer. */
  public static List<Integer> findStoppedReplicaNodes(
      ClusterView view, int groupId, int lostNodeId) {
    List<Integer> runningIds = view.getNodesList().stream().map(NodeStatus::getNodeId).toList();
    return Configurations.getNodeIds(
            Configurations.getAllVoters(getElectionConfiguration(view, groupId)))
        .stream()
        .filter(nodeId -> nodeId != lostNodeId && !runningIds.contains(nodeId))
        .sorted()
        .toList();
  }

  private static Configuration getElectionConfiguration(ClusterView view, int groupId) {
    return Configurations.includeDemoted(getNewestConfiguration(view, groupId));
  }

  static Configuration getNewestConfiguration(ClusterView view, int groupId) {
    return streamReplicas(view)
        .filter(replica -> replica.getGroupId() == groupId)
        .map(NodeStatus.Replica::getConfiguration)
        .reduce(Configuration.getDefaultInstance(), Configurations::selectNewer);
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
