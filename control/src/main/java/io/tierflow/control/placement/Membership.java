package io.tierflow.control.placement;

import static io.tierflow.control.state.Groups.CONTROL_GROUP_ID;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.control.state.Zones;
import io.tierflow.protocol.Histories;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Checks and records an operator's intent for a node. {@link ReplicaPlanner} carries it out. */
public final class Membership {
  private static final Pattern ADDRESS = Pattern.compile("[\\w.:%\\[\\]-]{1,255}:[1-9]\\d{0,4}");
  private static final int MAX_PORT = 65_535;
  private static final int MAX_FORMER_ADDRESS_COUNT = 4;
  private static final int FORMER_ADDRESS_FEATURE_LEVEL = 5;
  private static final int ZONE_SPREAD_FEATURE_LEVEL = 5;

  private Membership() {}

  public static void addNode(ClusterState state, int nodeId, String clusterAddress)
      throws RefusalException {
    if (nodeId < 0) {
      throw new RefusalException("node id (%d) must not be negative".formatted(nodeId));
    }
    checkAddress(state, nodeId, clusterAddress);
    Member member = state.findMember(nodeId);
    if (state.getMembers().stream().anyMatch(Member::getIsStandalone)) {
      throw new RefusalException(
          "the cluster is standalone, so it keeps its one node: an earlier copy of that node's disk would serve alone");
    }
    if (member == null || member.getDiskId() == 0) {
      state.putMember(
          Member.newBuilder()
              .setNodeId(nodeId)
              .setClusterAddress(clusterAddress)
              .setState(Member.State.DOWN)
              .build());
    } else if (member.getClusterAddress().equals(clusterAddress)) {
      setIntent(state, member.toBuilder().clearKeepsZoneSpread().build(), Member.Intent.SERVE);
    } else {
      throw new RefusalException(
          "node %d is already a member, with the cluster address %s; choose another id, or move or remove it"
              .formatted(nodeId, member.getClusterAddress()));
    }
  }

  /** A process at the old address loses its connections. */
  public static void moveNode(ClusterState state, int nodeId, String clusterAddress)
      throws RefusalException {
    Member member = getMember(state, nodeId);
    checkAddress(state, nodeId, clusterAddress);
    if (member.getClusterAddress().equals(clusterAddress)) {
      return;
    }
    // Nothing can be recorded while the only control voter is down.
    boolean isOnlyControlVoter =
        Groups.getNodeIds(state.getGroup(CONTROL_GROUP_ID).getCommitted()).equals(List.of(nodeId));
    if (state.isNodeUp(nodeId) && !isOnlyControlVoter) {
      throw new RefusalException(
          "node %d is up at %s; stop it, and wait until 'tierflow status' shows it DOWN"
              .formatted(nodeId, member.getClusterAddress()));
    }
    List<String> formerAddresses = new ArrayList<>(member.getFormerClusterAddressesList());
    if (state.getHeader().getFeatureLevel() >= FORMER_ADDRESS_FEATURE_LEVEL) {
      formerAddresses.remove(clusterAddress);
      formerAddresses.add(member.getClusterAddress());
    }
    if (formerAddresses.size() > MAX_FORMER_ADDRESS_COUNT) {
      formerAddresses.removeFirst();
    }
    state.putMember(
        member.toBuilder()
            .setClusterAddress(clusterAddress)
            .clearFormerClusterAddresses()
            .addAllFormerClusterAddresses(formerAddresses)
            .build());
  }

  /** {@code intent} is DRAIN or REMOVE. */
  public static void evacuateNode(
      ClusterState state,
      ClusterStatistics statistics,
      int nodeId,
      Member.Intent intent,
      boolean allowsZoneMajority)
      throws RefusalException {
    Member member = getMember(state, nodeId);
    if (member.getIntent() == Member.Intent.SERVE) {
      List<Member> remaining =
          state.getMembers().stream()
              .filter(
                  other -> other.getNodeId() != nodeId && other.getIntent() == Member.Intent.SERVE)
              .toList();
      checkNodeCount(state, nodeId, remaining);
      checkGroups(state, statistics, nodeId, remaining);
      if (!allowsZoneMajority) {
        checkZones(state, nodeId, remaining);
      }
      checkIndexMove(state, nodeId);
    }
    boolean keepsZoneSpread =
        !allowsZoneMajority
            && state.getHeader().getFeatureLevel() >= ZONE_SPREAD_FEATURE_LEVEL
            && (member.getIntent() == Member.Intent.SERVE || member.getKeepsZoneSpread());
    setIntent(state, member.toBuilder().setKeepsZoneSpread(keepsZoneSpread).build(), intent);
  }

  /** Refuses a request that would take the index from {@code nodeId} without its history. */
  public static void checkIndexMove(ClusterState state, int nodeId) throws RefusalException {
    Member member = state.findMember(nodeId);
    String refusal = member == null ? null : Histories.findMoveRefusal(state.getHeader(), member);
    if (refusal != null) {
      throw new RefusalException(refusal);
    }
  }

  /** Returns the state of a member that sends heartbeats. */
  public static Member.State getLiveState(Member member) {
    if (member.getIntent() == Member.Intent.SERVE) {
      return Member.State.UP;
    }
    return member.getState() == Member.State.DRAINED ? Member.State.DRAINED : Member.State.DRAINING;
  }

  public static long countReplicas(ClusterState state, int nodeId) {
    return state.getLiveGroups().stream().filter(group -> Groups.isHostedBy(group, nodeId)).count();
  }

  /** Returns the groups whose replica on {@code nodeId} no other node can take now. */
  public static List<Integer> findUnmovableGroupIds(
      ClusterState state, ClusterStatistics statistics, int nodeId) {
    ReplicaLayout layout = new ReplicaLayout(state, statistics);
    List<Integer> groupIds = new ArrayList<>();
    for (Group group : state.getLiveGroups()) {
      for (ReplicaId replica : group.getTarget().getReplicasList()) {
        if (replica.getNodeId() == nodeId
            && layout.selectNode(
                    group.getGroupId(),
                    ReplicaLayout.getPeers(group, replica),
                    node ->
                        layout.canStoreReplica(node, group.getGroupId())
                            && layout.permitsZone(group, replica, node))
                == null) {
          groupIds.add(group.getGroupId());
        }
      }
    }
    return groupIds;
  }

  private static Member getMember(ClusterState state, int nodeId) throws RefusalException {
    Member member = state.findMember(nodeId);
    if (member == null) {
      throw new RefusalException("node %d is not a member".formatted(nodeId));
    }
    return member;
  }

  private static void checkAddress(ClusterState state, int nodeId, String clusterAddress)
      throws RefusalException {
    if (!ADDRESS.matcher(clusterAddress).matches()
        || Integer.parseInt(clusterAddress.substring(clusterAddress.lastIndexOf(':') + 1))
            > MAX_PORT) {
      throw new RefusalException(
          "the cluster address must have the form HOST:PORT, with a port from 1 to " + MAX_PORT);
    }
    for (Member other : state.getMembers()) {
      if (other.getNodeId() != nodeId && other.getClusterAddress().equals(clusterAddress)) {
        throw new RefusalException(
            "node %d already has the cluster address %s"
                .formatted(other.getNodeId(), clusterAddress));
      }
    }
  }

  private static void setIntent(ClusterState state, Member member, Member.Intent intent) {
    Member.Builder updated = member.toBuilder().setIntent(intent);
    if (member.getState() != Member.State.DOWN) {
      updated.setState(getLiveState(updated.build()));
    }
    state.putMember(updated.build());
  }

  private static void checkNodeCount(ClusterState state, int nodeId, List<Member> remaining)
      throws RefusalException {
    int replicationFactor = state.getHeader().getReplicationFactor();
    if (remaining.size() < replicationFactor) {
      throw new RefusalException(
          "without node %d, %d nodes would remain, fewer than the replication factor (%d); add a node first"
              .formatted(nodeId, remaining.size(), replicationFactor));
    }
    int partitionCount =
        Math.max(
            state.getLivePartitions().size(),
            state.getHeader().getResize().getPartitionCountAfter());
    if (countReplicas(state, nodeId) > 0) {
      ReplicaLimit.checkPartitionCount(partitionCount, replicationFactor, remaining.size());
    }
    long upCount = remaining.stream().filter(Membership::isUpOrJoining).count();
    if (upCount < replicationFactor && state.isNodeUp(nodeId) && countReplicas(state, nodeId) > 0) {
      throw new RefusalException(
          "without node %d, %d nodes would be up, fewer than the replication factor (%d), which endangers the quorum; start the nodes that are down first"
              .formatted(nodeId, upCount, replicationFactor));
    }
  }

  private static void checkGroups(
      ClusterState state, ClusterStatistics statistics, int nodeId, List<Member> remaining)
      throws RefusalException {
    Map<Integer, Long> spareBytesByNode = new TreeMap<>();
    remaining.forEach(member ->
        spareBytesByNode.put(member.getNodeId(), statistics.getSpareBytes(member.getNodeId())));
    for (Group group : state.getLiveGroups()) {
      if (!Groups.isHostedBy(group, nodeId)) {
        continue;
      }
      if (!state.hasQuorum(group)) {
        throw new RefusalException(
            "group %d has no quorum among nodes %s, so its replicas cannot change; start the nodes that are down first"
                .formatted(group.getGroupId(), Groups.getNodeIds(group.getCommitted())));
      }
      List<Integer> nodeIds = Groups.getNodeIds(group.getTarget());
      if (group.getGroupId() == CONTROL_GROUP_ID || !nodeIds.contains(nodeId)) {
        continue;
      }
      long bytes = statistics.getReport(group.getGroupId()).getStateBytes();
      Map.Entry<Integer, Long> emptiest =
          spareBytesByNode.entrySet().stream()
              .filter(entry -> !nodeIds.contains(entry.getKey()))
              .max(Map.Entry.comparingByValue())
              .orElseThrow();
      if (emptiest.getValue() < bytes) {
        throw new RefusalException(
            "the replica of partition %d (%d bytes) would fill the disk of node %d, which has %d bytes to spare; add a node or disk space first"
                .formatted(group.getGroupId(), bytes, emptiest.getKey(), emptiest.getValue()));
      }
      emptiest.setValue(emptiest.getValue() - bytes);
    }
  }

  /** Refuses to let a group that survives the loss of any zone depend on one. */
  private static void checkZones(ClusterState state, int nodeId, List<Member> remaining)
      throws RefusalException {
    List<Integer> groupIds = new ArrayList<>();
    for (Group group : state.getLiveGroups()) {
      List<Integer> hostIds = Groups.getNodeIds(group.getTarget());
      List<Member> hosts =
          state.getMembers().stream()
              .filter(member -> hostIds.contains(member.getNodeId()))
              .toList();
      List<Member> candidates =
          remaining.stream()
              .filter(member -> isUpOrJoining(member) || hostIds.contains(member.getNodeId()))
              .toList();
      // The control group shrinks to three voters if that spreads it.
      int replicaCount =
          group.getGroupId() == CONTROL_GROUP_ID ? Math.min(3, hosts.size()) : hosts.size();
      if (hostIds.contains(nodeId)
          && Zones.isSpread(hosts)
          && !Zones.canSpreadReplicas(candidates, Math.min(replicaCount, candidates.size()))) {
        groupIds.add(group.getGroupId());
      }
    }
    if (!groupIds.isEmpty()) {
      throw new RefusalException(
          "without node %d, the loss of one zone would stop groups %s; add a node to zone '%s' first, or pass --allow-zone-majority"
              .formatted(nodeId, groupIds, getMember(state, nodeId).getZone()));
    }
  }

  private static boolean isUpOrJoining(Member member) {
    return member.getState() != Member.State.DOWN || member.getDiskId() == 0;
  }
}
