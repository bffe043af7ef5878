package io.tierflow.simulation.invariant;

import io.tierflow.partition.EngineStatus;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Lists what keeps a cluster from its settled state. Broken machines are not consulted. */
public final class ConvergenceCheck {
  private final SimulatedCluster cluster;
  private final Set<Integer> brokenNodeIds;

  public ConvergenceCheck(SimulatedCluster cluster, Set<Integer> brokenNodeIds) {
    this.cluster = cluster;
    this.brokenNodeIds = brokenNodeIds;
  }

  /** Each group has one leader, one engine runs there, and every member's record names it. */
  public List<String> findRecordMismatches() {
    List<String> problems = new ArrayList<>();
    List<RunningNode> nodes = getHealthyMembers();
    Map<Integer, List<String>> leadersByGroup = new HashMap<>();
    Map<Integer, List<String>> enginesByGroup = new HashMap<>();
    for (RunningNode node : nodes) {
      for (ReplicaStatus replica : node.getReplicas()) {
        if (replica.role() == Role.LEADER) {
          leadersByGroup
              .computeIfAbsent(replica.groupId(), _ -> new ArrayList<>())
              .add(formatLeader(node.getNodeId(), replica.term()));
        }
      }
      for (EngineStatus engine : node.getEngineStatuses()) {
        enginesByGroup
            .computeIfAbsent(engine.partitionId(), _ -> new ArrayList<>())
            .add(formatLeader(node.getNodeId(), engine.term()));
      }
    }
    Metadata newest = cluster.getNewestMetadata();
    for (Group group : cluster.getActiveGroups()) {
      int groupId = group.getGroupId();
      List<String> recorded = List.of(formatLeader(group.getLeaderNodeId(), group.getLeaderTerm()));
      if (!recorded.equals(leadersByGroup.get(groupId))
          || (groupId != 0 && !recorded.equals(enginesByGroup.get(groupId)))) {
        problems.add(
            "group %d: record %s, leaders %s, engines %s"
                .formatted(
                    groupId, recorded, leadersByGroup.get(groupId), enginesByGroup.get(groupId)));
      }
    }
    for (RunningNode node : nodes) {
      if (!node.core().getMetadata().getGroupsList().equals(newest.getGroupsList())) {
        problems.add(
            "node %d has metadata %d of %d"
                .formatted(
                    node.getNodeId(), node.core().getMetadata().getIndex(), newest.getIndex()));
      }
    }
    return newest.getIndex() == 0 ? List.of("no node has metadata") : problems;
  }

  /** Also requires that all operations have ended, and that every replica has caught up. */
  public List<String> findProblems() {
    List<String> problems = new ArrayList<>(findRecordMismatches());
    if (!problems.isEmpty()) {
      return problems;
    }
    Metadata metadata = cluster.getNewestMetadata();
    if (metadata.hasResize() || metadata.getMovesCount() > 0) {
      return List.of("resize " + metadata.getResize() + " with moves " + metadata.getMovesList());
    }
    for (Group group : cluster.getActiveGroups()) {
      findReplicaProblems(group, problems);
      if (group.getGroupId() != 0) {
        findSlotProblems(metadata, group, problems);
      }
    }
    if (brokenNodeIds.isEmpty()) {
      metadata.getMembersList().stream()
          .filter(member ->
              member.getIntent() == Member.Intent.REMOVE
                  || (member.getState() != Member.State.UP
                      && member.getState() != Member.State.DRAINED))
          .forEach(member -> problems.add("member " + member));
    }
    return problems;
  }

  private void findReplicaProblems(Group group, List<String> problems) {
    List<ReplicaId> voters = group.getCommitted().getReplicasList();
    if (brokenNodeIds.isEmpty()
        && !Set.copyOf(voters).equals(Set.copyOf(group.getTarget().getReplicasList()))) {
      problems.add("the replicas differ from the target: " + group);
    }
    ReplicaStatus leader =
        cluster.getMachine(group.getLeaderNodeId()).getNode().findReplica(group.getGroupId());
    for (ReplicaId voter : voters) {
      if (brokenNodeIds.contains(voter.getNodeId())) {
        continue;
      }
      RunningNode node = cluster.getMachine(voter.getNodeId()).findNode();
      ReplicaStatus replica = node == null ? null : node.findReplica(group.getGroupId());
      if (replica == null
          || !replica.admitted()
          || (!leader.voters().contains(voter) && brokenNodeIds.isEmpty())
          || replica.appliedIndex() < leader.commitIndex()) {
        problems.add(
            "group %d on node %d has not caught up: %s"
                .formatted(group.getGroupId(), voter.getNodeId(), replica));
      }
    }
  }

  /** The partition owns the slots that the slot map gives it, and stores records of no others. */
  private void findSlotProblems(Metadata metadata, Group group, List<String> problems) {
    int partitionId = group.getGroupId();
    BitSet expectedSlots = new BitSet();
    metadata.getSlotMapList().stream()
        .filter(assignment -> assignment.getPartitionId() == partitionId)
        .forEach(assignment ->
            expectedSlots.set(assignment.getSlots().getStart(), assignment.getSlots().getEnd()));
    SimulatedKeyValueStore store =
        cluster
            .getMachine(group.getLeaderNodeId())
            .getDisk()
            .getState()
            .getStores()
            .get(partitionId);
    if (!SlotOwnershipInvariant.readOwnedSlots(partitionId, store).equals(expectedSlots)) {
      problems.add("partition " + partitionId + " does not own the slots of the slot map");
    }
    store.getRecords().stream()
        .map(record -> StorageKeys.getSlotOrNamespace(record.key()))
        .filter(slot -> slot < Slots.COUNT && !expectedSlots.get(slot))
        .findFirst()
        .ifPresent(slot ->
            problems.add(
                "partition " + partitionId + " stores records of the foreign slot " + slot));
  }

  private List<RunningNode> getHealthyMembers() {
    return cluster.getNewestMetadata().getMembersList().stream()
        .filter(member -> !brokenNodeIds.contains(member.getNodeId()))
        .map(member -> cluster.getMachine(member.getNodeId()).findNode())
        .filter(Objects::nonNull)
        .toList();
  }

  private static String formatLeader(int nodeId, long term) {
    return "node " + nodeId + " in term " + term;
  }
}
