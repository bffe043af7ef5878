package io.tierflow.node.status;

import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.raft.core.Configurations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether every group keeps its quorum while some nodes are stopped. It counts only what
 * the nodes have just reported, so a missing answer never permits a stop.
 */
public final class StopCheck {
  private final ClusterView view;
  private final Map<Integer, NodeStatus> remainingById = new HashMap<>();

  private StopCheck(ClusterView view, Set<Integer> nodeIds) {
    this.view = view;
    view.getNodesList().stream()
        .filter(status -> !nodeIds.contains(status.getNodeId()) && !status.getStopping())
        .forEach(status -> remainingById.put(status.getNodeId(), status));
  }

  /** Returns the reasons against a stop of all {@code nodeIds} together; none if they can stop. */
  public static List<String> findObstacles(ClusterView view, Set<Integer> nodeIds) {
    if (!view.hasControlStatus()) {
      return List.of("The control group did not answer");
    }
    StopCheck check = new StopCheck(view, nodeIds);
    List<Integer> leaderlessIds = new ArrayList<>();
    List<Integer> dependentIds = new ArrayList<>();
    for (Group group : view.getMetadata().getGroupsList()) {
      if (group.getRetired()) {
        continue;
      }
      Optional<NodeStatus.Replica> leader = check.findLeader(group.getGroupId());
      if (leader.isEmpty()) {
        leaderlessIds.add(group.getGroupId());
      } else if (!check.keepsQuorum(leader.get())) {
        dependentIds.add(group.getGroupId());
      }
    }
    List<String> obstacles = new ArrayList<>();
    if (!leaderlessIds.isEmpty()) {
      obstacles.add("Groups %s have no leader".formatted(leaderlessIds));
    }
    if (!dependentIds.isEmpty()) {
      obstacles.add(
          "Without nodes %s, groups %s have no quorum of voters that are up, connected and caught up"
              .formatted(new TreeSet<>(nodeIds), dependentIds));
    }
    return obstacles;
  }

  private Optional<NodeStatus.Replica> findLeader(int groupId) {
    return view.getNodesList().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .filter(replica ->
            replica.getGroupId() == groupId && replica.getRole().equals(Role.LEADER.name()))
        .max(Comparator.comparingLong(NodeStatus.Replica::getTerm));
  }

  /** Whether some remaining voter could lead a quorum of the configuration of {@code leader}. */
  private boolean keepsQuorum(NodeStatus.Replica leader) {
    Set<Integer> supporterIds =
        leader.getVoterNodeIdsList().stream()
            .filter(nodeId -> isSupporter(remainingById.get(nodeId), leader))
            .collect(Collectors.toSet());
    return supporterIds.stream()
        .anyMatch(successorId ->
            Configurations.hasQuorum(
                leader.getConfiguration(),
                voter ->
                    supporterIds.contains(voter.getNodeId())
                        && hasRoute(successorId, voter.getNodeId())));
  }

  /** A node with a stalled disk is degraded, even while its idle replicas are caught up. */
  private static boolean isSupporter(@Nullable NodeStatus status, NodeStatus.Replica leader) {
    return status != null
        && status.getHealth() != NodeHealth.DEGRADED
        && status.getReplicasList().stream()
            .anyMatch(replica ->
                replica.getGroupId() == leader.getGroupId()
                    && replica.getTerm() == leader.getTerm()
                    && replica.getAdmitted()
                    && replica.getCaughtUp()
                    && !replica.getIsStoreUnreadable());
  }

  /** A stopped node no longer relays for a cut link. */
  private boolean hasRoute(int firstId, int secondId) {
    return isLinked(firstId, secondId)
        || remainingById.keySet().stream()
            .anyMatch(relayId -> isLinked(firstId, relayId) && isLinked(relayId, secondId));
  }

  private boolean isLinked(int firstId, int secondId) {
    return !reportsCut(firstId, secondId) && !reportsCut(secondId, firstId);
  }

  private boolean reportsCut(int nodeId, int peerId) {
    return remainingById
        .getOrDefault(nodeId, NodeStatus.getDefaultInstance())
        .getUnlinkedNodeIdsList()
        .contains(peerId);
  }
}
