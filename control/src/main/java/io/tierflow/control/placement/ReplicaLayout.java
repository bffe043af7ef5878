package io.tierflow.control.placement;

import static io.tierflow.control.state.Groups.CONTROL_GROUP_ID;
import static java.util.Objects.requireNonNull;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.control.state.Zones;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.protocol.schema.SlotRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An index of the target replicas by node. All changes of targets go through it. */
final class ReplicaLayout {
  /** Counts the partition replicas of all nodes that name the same zone. */
  private static final class Zone {
    int replicaCount;
  }

  /** One member and the partition replicas that it is meant to have. */
  static final class Node {
    final Member member;
    private final Zone zone;
    final Set<Integer> partitionIds = new TreeSet<>();

    /** The partitions whose preferred leader this node is. */
    final Set<Integer> ledPartitionIds = new TreeSet<>();

    /** The groups that are copying their state to this node. */
    final Set<Integer> incomingGroupIds = new TreeSet<>();

    private Node(Member member, Zone zone) {
      this.zone = zone;
      this.member = member;
    }

    int getId() {
      return member.getNodeId();
    }

    int getReplicaCount() {
      return partitionIds.size();
    }

    int getLeaderCount() {
      return ledPartitionIds.size();
    }

    /** Returns whether the node can receive replicas and leaderships. */
    boolean isAvailable() {
      return member.getState() == Member.State.UP;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLayout.class);

  final ClusterState state;
  private final ClusterStatistics statistics;
  private final Map<Integer, Node> nodeById = new TreeMap<>();
  private final List<Node> availableNodes = new ArrayList<>();

  ReplicaLayout(ClusterState state, ClusterStatistics statistics) {
    this.state = state;
    this.statistics = statistics;
    Map<String, Zone> zoneByName = new HashMap<>();
    for (Member member : state.getMembers()) {
      nodeById.put(
          member.getNodeId(),
          new Node(member, zoneByName.computeIfAbsent(member.getZone(), _ -> new Zone())));
    }
    nodeById.values().stream().filter(Node::isAvailable).forEach(availableNodes::add);
    state.getLiveGroups().forEach(this::indexGroup);
  }

  List<Node> getAvailableNodes() {
    return availableNodes;
  }

  /** Returns whether a leader would hand over to {@code node} if it were the preferred leader. */
  boolean canLead(Node node) {
    return node.isAvailable() && statistics.getHealth(node.getId()) == NodeHealth.HEALTHY;
  }

  boolean hasSuspectedNode() {
    return availableNodes.stream().anyMatch(node -> statistics.isSuspected(node.getId()));
  }

  /** Lets running nodes that drain take new groups, as far as {@code nodeCount} requires them. */
  void addDrainingNodes(int nodeCount) {
    nodeById.values().stream()
        .filter(node -> node.member.getState() == Member.State.DRAINING)
        .limit(Math.max(0, nodeCount - availableNodes.size()))
        .forEach(availableNodes::add);
  }

  /** A member is deleted only when no target names it. */
  Node getNode(ReplicaId replica) {
    return getNode(replica.getNodeId());
  }

  Node getNode(int nodeId) {
    return requireNonNull(nodeById.get(nodeId));
  }

  /** Returns whether no change of the group is in progress and all its replicas are up. */
  boolean isHealthy(Group group) {
    return Groups.isSettled(group) && isTargetUp(group);
  }

  /** Returns whether a change of the group is in progress and can finish. */
  boolean isChanging(Group group) {
    return !Groups.isSettled(group) && isTargetUp(group) && state.hasQuorum(group);
  }

  /** Returns how many of {@code replicas} are in {@code zone}. The empty zone matches nothing. */
  int countInZone(List<ReplicaId> replicas, String zone) {
    int count = 0;
    if (!zone.isEmpty()) {
      for (ReplicaId replica : replicas) {
        count += getNode(replica).member.getZone().equals(zone) ? 1 : 0;
      }
    }
    return count;
  }

  /** Returns whether the node is known to be alive and to have disk space for the group. */
  boolean canStoreReplica(Node node, int groupId) {
    if (node.member.getDiskNearlyFull() || statistics.isSuspected(node.getId())) {
      return false;
    }
    return getSpareBytesAfter(node, groupId) >= 0;
  }

  /**
   * Returns whether the node, with a replica of the group, stays within {@link ReplicaLimit} and
   * has space for its state to grow by a quarter.
   */
  boolean keepsHeadroom(Node node, int groupId) {
    long stateBytes = sumStateBytes(node.partitionIds) + sumStateBytes(Set.of(groupId));
    return groupId == CONTROL_GROUP_ID
        || (node.getReplicaCount() < ReplicaLimit.MAX_REPLICAS_PER_NODE
            && getSpareBytesAfter(node, groupId) >= stateBytes / 4);
  }

  private long getSpareBytesAfter(Node node, int groupId) {
    return statistics.getSpareBytes(node.getId())
        - sumStateBytes(node.incomingGroupIds)
        - statistics.getReport(groupId).getStateBytes();
  }

  private long sumStateBytes(Set<Integer> groupIds) {
    long bytes = 0;
    for (int groupId : groupIds) {
      bytes += statistics.getReport(groupId).getStateBytes();
    }
    return bytes;
  }

  boolean isSpread(List<ReplicaId> replicas) {
    return Zones.isSpread(replicas.stream().map(replica -> getNode(replica).member).toList());
  }

  /** Returns false if {@code replica} must not move to the zone of {@code destination}. */
  boolean permitsZone(Group group, ReplicaId replica, Node destination) {
    if (!getNode(replica).member.getKeepsZoneSpread()
        || !isSpread(group.getTarget().getReplicasList())) {
      return true;
    }
    List<ReplicaId> replicas = getPeers(group, replica);
    replicas.add(createNextReplica(group, destination));
    return isSpread(replicas);
  }

  /**
   * Returns the best node to join {@code peers}: by zone first, then by replica count. Among equal
   * nodes the emptiest zone wins, so that the last idle nodes are not all in one zone.
   */
  @Nullable Node selectNode(int groupId, List<ReplicaId> peers) {
    return selectNode(groupId, peers, node -> canStoreReplica(node, groupId));
  }

  @Nullable Node selectNode(int groupId, List<ReplicaId> peers, Predicate<Node> isEligible) {
    Node[] peerNodes = peers.stream().map(this::getNode).toArray(Node[]::new);
    Node best = null;
    long[] bestRank = {Long.MAX_VALUE};
    long[] rank = new long[4];
    // A resize runs this loop for each new replica and each node, on the control leader's thread.
    for (Node node : availableNodes) {
      boolean isPeer = false;
      int sameZoneCount = 0;
      for (Node peer : peerNodes) {
        isPeer |= peer.getId() == node.getId();
        sameZoneCount += peer.zone.equals(node.zone) ? 1 : 0;
      }
      rank[0] = node.member.getZone().isEmpty() ? 0 : sameZoneCount;
      rank[1] = node.getReplicaCount();
      rank[2] = node.zone.replicaCount;
      rank[3] = computeTieBreak(groupId, node.getId());
      if (!isPeer && Arrays.compare(rank, bestRank) < 0 && isEligible.test(node)) {
        best = node;
        bestRank = rank.clone();
      }
    }
    return best;
  }

  /** Creates the group with the next id. Requires {@code replicaCount} available nodes. */
  int createGroup(int replicaCount, List<SlotRange> initialSlots) {
    int groupId = state.getNextGroupId();
    List<ReplicaId> replicas = new ArrayList<>();
    while (replicas.size() < replicaCount) {
      Node node = selectNode(groupId, replicas);
      // An empty replica fits anywhere, so a nearly full node serves if no other is left.
      node = node != null ? node : requireNonNull(selectNode(groupId, replicas, _ -> true));
      replicas.add(createReplica(node.member, 1));
    }
    replicas.sort(Comparator.comparingInt(replica -> getNode(replica).getLeaderCount()));
    Assignment assignment = Assignment.newBuilder().setEpoch(1).addAllReplicas(replicas).build();
    Group group =
        Group.newBuilder()
            .setGroupId(groupId)
            .setInitial(assignment)
            .setTarget(assignment)
            .setCommitted(assignment)
            .addAllInitialSlots(initialSlots)
            .build();
    state.putGroup(group);
    indexGroup(group);
    return groupId;
  }

  /** Returns a new identity for the group's next epoch. */
  static ReplicaId createNextReplica(Group group, Node node) {
    return createReplica(node.member, group.getTarget().getEpoch() + 1);
  }

  /** The new replica gets the last rank, because it has no state yet. */
  void replaceReplica(Group group, ReplicaId removed, Node destination) {
    replaceReplica(group, removed, createNextReplica(group, destination));
  }

  /**
   * {@code added} may be an outgoing voter. If the group has removed that voter by now, its leader
   * ignores the target, and the planner replaces the voter when the report arrives.
   */
  void replaceReplica(Group group, ReplicaId removed, ReplicaId added) {
    List<ReplicaId> replicas = getPeers(group, removed);
    replicas.add(added);
    setReplicas(group, replicas);
  }

  /** If the preferred leader leaves, the recorded leader succeeds it, which saves a transfer. */
  void setReplicas(Group group, List<ReplicaId> replicas) {
    List<ReplicaId> ranked = new ArrayList<>(replicas);
    List<ReplicaId> previous = group.getTarget().getReplicasList();
    if (!ranked.contains(previous.getFirst())) {
      ranked.sort(
          Comparator.comparing(replica ->
              replica.getNodeId() != group.getLeaderNodeId() || !previous.contains(replica)));
    }
    LOG.info(
        "Group {}: changing the replicas from nodes {} to {}",
        group.getGroupId(),
        Groups.getNodeIds(group.getTarget()),
        ranked.stream().map(ReplicaId::getNodeId).toList());
    setTarget(group, group.getTarget().getEpoch() + 1, ranked);
  }

  void setPreferredLeader(Group group, ReplicaId leader) {
    setRank(group, leader, 0);
  }

  /** The other replicas keep their order. */
  void setRank(Group group, ReplicaId replica, int rank) {
    List<ReplicaId> replicas = getPeers(group, replica);
    replicas.add(rank, replica);
    setTarget(group, group.getTarget().getEpoch(), replicas);
  }

  /** Returns a mutable list of the target replicas other than {@code replica}. */
  static List<ReplicaId> getPeers(Group group, ReplicaId replica) {
    List<ReplicaId> peers = new ArrayList<>(group.getTarget().getReplicasList());
    peers.remove(replica);
    return peers;
  }

  private void setTarget(Group group, long epoch, List<ReplicaId> replicas) {
    Integer groupId = group.getGroupId();
    for (ReplicaId replica : group.getTarget().getReplicasList()) {
      Node node = getNode(replica);
      node.zone.replicaCount -= node.partitionIds.remove(groupId) ? 1 : 0;
      node.ledPartitionIds.remove(groupId);
      node.incomingGroupIds.remove(groupId);
    }
    List<ReplicaId> superseded =
        Groups.streamPossibleVoters(group)
            .filter(replica ->
                !replicas.contains(replica)
                    && !group.getCommitted().getReplicasList().contains(replica))
            .distinct()
            .toList();
    Group updated =
        group.toBuilder()
            .clearSuperseded()
            .addAllSuperseded(superseded)
            .setTarget(Assignment.newBuilder().setEpoch(epoch).addAllReplicas(replicas))
            .build();
    state.putGroup(updated);
    indexGroup(updated);
  }

  private void indexGroup(Group group) {
    int groupId = group.getGroupId();
    // A learner receives its copy even while another replica of the target is down.
    boolean changing = !Groups.isSettled(group) && state.hasQuorum(group);
    for (ReplicaId replica : group.getTarget().getReplicasList()) {
      if (groupId != CONTROL_GROUP_ID) {
        getNode(replica).partitionIds.add(groupId);
        getNode(replica).zone.replicaCount++;
      }
      if (changing && !group.getCommitted().getReplicasList().contains(replica)) {
        getNode(replica).incomingGroupIds.add(groupId);
      }
    }
    if (groupId != CONTROL_GROUP_ID) {
      getNode(group.getTarget().getReplicas(0)).ledPartitionIds.add(groupId);
    }
  }

  private boolean isTargetUp(Group group) {
    return group.getTarget().getReplicasList().stream().allMatch(state::isReplicaUp);
  }

  private static ReplicaId createReplica(Member member, long epoch) {
    return ReplicaId.newBuilder()
        .setNodeId(member.getNodeId())
        .setDiskId(member.getDiskId())
        .setEpoch(epoch)
        .build();
  }

  /** Varies the replica sets, so that a failed node's leaderships pass to many nodes. */
  private static long computeTieBreak(int groupId, int nodeId) {
    return groupId == CONTROL_GROUP_ID
        ? nodeId
        : new SplittableRandom((long) groupId << 32 | nodeId).nextLong();
  }
}
