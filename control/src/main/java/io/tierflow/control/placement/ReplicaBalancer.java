package io.tierflow.control.placement;

import io.tierflow.control.placement.ReplicaLayout.Node;
import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Spreads replicas over zones, then over nodes, then balances the preferred leaders. A replica move
 * lowers either the number of same-zone pairs, or at an equal number the sum of the squared replica
 * counts, so moves cannot cycle. Nodes that are down keep their replicas.
 */
final class ReplicaBalancer {
  private static final int MAX_INCOMING_PER_NODE = 2;

  private final ReplicaLayout layout;
  private final ClusterState state;
  private final int maxChangeCount;
  private long changeCount;

  ReplicaBalancer(ReplicaLayout layout) {
    this.layout = layout;
    state = layout.state;
    maxChangeCount = Math.max(2, layout.getAvailableNodes().size() / 8);
    changeCount = state.getLiveGroups().stream().filter(layout::isChanging).count();
  }

  void balanceCluster() {
    List<String> zones =
        layout.getAvailableNodes().stream().map(node -> node.member.getZone()).distinct().toList();
    for (Group group : state.getLiveGroups()) {
      if (changeCount < maxChangeCount
          && layout.isHealthy(group)
          && spreadOverZones(group, zones)) {
        changeCount++;
      }
    }
    while (changeCount < maxChangeCount && moveFromBusiestNode()) {
      changeCount++;
    }
    // Replica moves change the leader counts, so earlier transfers could be in vain.
    if (changeCount == 0) {
      LeaderBalancer.balanceLeaders(layout, maxChangeCount);
    }
  }

  private boolean spreadOverZones(Group group, List<String> zones) {
    for (ReplicaId replica : group.getTarget().getReplicasList().reversed()) {
      List<ReplicaId> peers = ReplicaLayout.getPeers(group, replica);
      int sameZoneCount = layout.countInZone(peers, layout.getNode(replica).member.getZone());
      if (sameZoneCount == 0
          || zones.stream().allMatch(zone -> layout.countInZone(peers, zone) >= sameZoneCount)) {
        continue;
      }
      Node destination = layout.selectNode(group.getGroupId(), peers);
      if (destination != null
          && layout.countInZone(peers, destination.member.getZone()) < sameZoneCount
          && canReceive(destination, group)) {
        layout.replaceReplica(group, replica, destination);
        return true;
      }
    }
    return false;
  }

  private boolean moveFromBusiestNode() {
    List<Node> nodes = new ArrayList<>(layout.getAvailableNodes());
    nodes.sort(Comparator.comparingInt(Node::getReplicaCount));
    for (Node source : nodes.reversed()) {
      List<Node> destinations =
          nodes.stream()
              .takeWhile(node -> node.getReplicaCount() <= source.getReplicaCount() - 2)
              .toList();
      if (destinations.isEmpty()) {
        return false;
      }
      // Moving a follower needs no leadership transfer.
      List<Integer> partitionIds = new ArrayList<>(source.partitionIds);
      partitionIds.sort(Comparator.comparing(source.ledPartitionIds::contains));
      for (int partitionId : partitionIds) {
        if (moveReplica(state.getGroup(partitionId), source, destinations)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean moveReplica(Group group, Node source, List<Node> destinations) {
    if (!layout.isHealthy(group)) {
      return false;
    }
    List<Integer> nodeIds = Groups.getNodeIds(group.getTarget());
    ReplicaId replica = group.getTarget().getReplicas(nodeIds.indexOf(source.getId()));
    List<ReplicaId> peers = ReplicaLayout.getPeers(group, replica);
    Map<String, Integer> countByZone = new HashMap<>();
    int sameZoneCount = layout.countInZone(peers, source.member.getZone());
    for (Node destination : destinations) {
      int count =
          countByZone.computeIfAbsent(
              destination.member.getZone(), zone -> layout.countInZone(peers, zone));
      if (count <= sameZoneCount
          && !nodeIds.contains(destination.getId())
          && layout.canStoreReplica(destination, group.getGroupId())) {
        // A busier destination would have to pass the replica on later, so the move waits.
        if (!canReceive(destination, group)) {
          return false;
        }
        layout.replaceReplica(group, replica, destination);
        return true;
      }
    }
    return false;
  }

  private boolean canReceive(Node node, Group group) {
    return node.incomingGroupIds.size() < MAX_INCOMING_PER_NODE && state.hasLeader(group);
  }
}
