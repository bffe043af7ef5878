package io.tierflow.control.placement;

import io.tierflow.control.placement.ReplicaLayout.Node;
import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.Histories;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.protocol.schema.ResizeState;
import io.tierflow.raft.host.ReplicaHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Takes the next few steps from the current targets toward the right ones. It keeps no state, so a
 * new control leader continues where the last one stopped.
 */
public final class ReplicaPlanner {
  private static final int MAX_REPAIRS_PER_NODE = 4;

  private final ClusterState state;
  private final ClusterStatistics statistics;
  private final ReplicaLayout layout;
  private final IntPredicate isNodeDead;

  private ReplicaPlanner(
      ClusterState state, ClusterStatistics statistics, IntPredicate isNodeDead) {
    this.state = state;
    this.statistics = statistics;
    this.layout = new ReplicaLayout(state, statistics);
    this.isNodeDead = isNodeDead;
  }

  /** {@code isNodeDead} returns whether a node has been down for the replacement delay. */
  public static void planReplicas(
      ClusterState state, ClusterStatistics statistics, IntPredicate isNodeDead) {
    ReplicaPlanner planner = new ReplicaPlanner(state, statistics, isNodeDead);
    state.getLiveGroups().forEach(planner::renewIdentities);
    state.getLivePartitions().forEach(planner::releaseDeployments);
    state.getLiveGroups().forEach(planner::demoteDrainingLeader);
    ControlGroupPlanner.resizeGroup(
        planner.layout,
        state.getMembers().stream().filter(member -> !planner.mustLeave(member)).toList());
    state.getLiveGroups().forEach(planner::evacuateReplica);
    if (!planner.isResizeActive()) {
      new ReplicaBalancer(planner.layout).balanceCluster();
    }
    planner.advanceDrains();
  }

  /** An active resize changes the sizes of the partitions, and uses the same disks. */
  private boolean isResizeActive() {
    return state.getHeader().hasResize()
        && (state.getHeader().getResize().getPhase() != ResizeState.Phase.PAUSED
            || !state.getActiveMoves().isEmpty());
  }

  /**
   * Replaces the replicas of lost disks, and restored voters that their group had removed. A disk
   * that returns keeps the replica that it has.
   */
  private void renewIdentities(Group group) {
    List<ReplicaId> kept = new ArrayList<>();
    List<ReplicaId> renewed = new ArrayList<>();
    for (ReplicaId replica : group.getTarget().getReplicasList()) {
      Node node = layout.getNode(replica);
      ReplicaId expected = selectIdentity(group, node);
      if (expected.equals(replica)) {
        kept.add(replica);
      } else {
        renewed.add(expected);
      }
    }
    if (!renewed.isEmpty()) {
      kept.addAll(renewed);
      layout.setReplicas(group, kept);
    }
  }

  /**
   * Returns the replica that the node's disk may already have, or else a new one. A disk holds one
   * replica of a group, so a second identity would make the group run with one voter less first.
   */
  private ReplicaId selectIdentity(Group group, Node node) {
    // Only the report shows a removal by an intermediate step, which keeps the epoch.
    Assignment reported = statistics.getReport(group.getGroupId()).getCommitted();
    return Groups.streamPossibleVoters(group)
        .filter(replica ->
            replica.getNodeId() == node.getId()
                && replica.getDiskId() == node.member.getDiskId()
                && !isRemovedFrom(group.getCommitted(), replica)
                && !isRemovedFrom(reported, replica))
        .findFirst()
        .orElseGet(() -> ReplicaLayout.createNextReplica(group, node));
  }

  private static boolean isRemovedFrom(Assignment committed, ReplicaId replica) {
    return replica.getEpoch() <= committed.getEpoch()
        && !committed.getReplicasList().contains(replica);
  }

  /**
   * A partition whose only replica is on a lost disk serves nothing, so no deployment waits for it.
   * If that disk returns, the replica installs the recorded sequence before it serves.
   */
  private void releaseDeployments(Group group) {
    Member member = layout.getNode(group.getTarget().getReplicas(0)).member;
    if (ReplicaHost.hasLostOnlyReplica(group, member.getNodeId(), member.getDiskId())
        && Groups.streamPossibleVoters(group)
            .allMatch(replica -> replica.getNodeId() == member.getNodeId())) {
      state.putGroup(
          group.toBuilder().setDeploymentSequence(state.getHeader().getDeploymentCount()).build());
    }
  }

  private void demoteDrainingLeader(Group group) {
    List<ReplicaId> replicas = group.getTarget().getReplicasList();
    if (layout.getNode(replicas.getFirst()).member.getIntent() != Member.Intent.SERVE) {
      replicas.stream()
          .filter(replica -> layout.getNode(replica).isAvailable())
          .min(Comparator.comparingInt(replica -> layout.getNode(replica).getLeaderCount()))
          .ifPresent(replica -> layout.setPreferredLeader(group, replica));
    }
  }

  private void evacuateReplica(Group group) {
    for (ReplicaId replica : group.getTarget().getReplicasList()) {
      Member source = layout.getNode(replica).member;
      // A change that depends on a dead node may never finish, so it is superseded.
      boolean mayChange =
          Groups.isSettled(group)
              || !group.getCommitted().getReplicasList().contains(replica)
              || !state.isNodeUp(replica.getNodeId());
      if (!mustLeave(source) || !mayChange || !state.hasQuorum(group)) {
        continue;
      }
      Node destination =
          layout.selectNode(
              group.getGroupId(),
              ReplicaLayout.getPeers(group, replica),
              node ->
                  canReplace(source, node, group.getGroupId())
                      && (layout.permitsZone(group, replica, node)
                          || isNodeDead.test(source.getNodeId())));
      if (destination == null || destination.incomingGroupIds.size() >= MAX_REPAIRS_PER_NODE) {
        continue;
      }
      layout.replaceReplica(group, replica, selectIdentity(group, destination));
      return;
    }
  }

  /**
   * The loss of one of three zones would add half to every survivor's replicas, and no operator has
   * asked for that. A group without the replica still serves, but a node that is full does not.
   */
  private boolean canReplace(Member source, Node destination, int groupId) {
    return layout.canStoreReplica(destination, groupId)
        && (source.getIntent() != Member.Intent.SERVE
            || source.getZone().equals(destination.member.getZone())
            || layout.keepsHeadroom(destination, groupId));
  }

  private boolean mustLeave(Member member) {
    return member.getIntent() != Member.Intent.SERVE || isNodeDead.test(member.getNodeId());
  }

  private void advanceDrains() {
    for (Member member : List.copyOf(state.getMembers())) {
      if (member.getIntent() == Member.Intent.SERVE
          || Membership.countReplicas(state, member.getNodeId()) > 0
          || Histories.holdsIndex(state.getHeader(), member)) {
        continue;
      }
      if (member.getIntent() == Member.Intent.REMOVE) {
        state.removeMember(member.getNodeId());
      } else if (member.getState() == Member.State.DRAINING) {
        state.putMember(member.toBuilder().setState(Member.State.DRAINED).build());
      }
    }
  }
}
