package io.tierflow.control.placement;

import static io.tierflow.control.state.Groups.CONTROL_GROUP_ID;

import io.tierflow.control.placement.ReplicaLayout.Node;
import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.Groups;
import io.tierflow.control.state.Zones;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Fits the size of the control group to the nodes and their zones. */
final class ControlGroupPlanner {
  private ControlGroupPlanner() {}

  /**
   * Five voters tolerate more failed nodes, but three are better if only they survive the loss of a
   * zone. A member's zone is unknown until it has joined.
   */
  static int getVoterCount(Collection<Member> members) {
    if (members.size() < 5) {
      return members.size() >= 3 ? 3 : 1;
    }
    List<Member> joined = members.stream().filter(member -> member.getDiskId() != 0).toList();
    return joined.size() >= 5
            && !Zones.canSpreadReplicas(joined, 5)
            && Zones.canSpreadReplicas(joined, 3)
        ? 3
        : 5;
  }

  /**
   * A dead voter delays the admission of every voter that restarts, so five voters shrink to three
   * if it has no replacement. Three shrink to one only by an operator's removal.
   *
   * @param staying the members that are neither dead nor drained
   */
  static void resizeGroup(ReplicaLayout layout, List<Member> staying) {
    ClusterState state = layout.state;
    Group group = state.getGroup(CONTROL_GROUP_ID);
    List<Member> serving =
        state.getMembers().stream()
            .filter(member -> member.getIntent() == Member.Intent.SERVE)
            .toList();
    int voterCount = Math.max(getVoterCount(staying), Math.min(3, getVoterCount(serving)));
    List<ReplicaId> current = group.getTarget().getReplicasList();
    if (current.size() == voterCount || !state.hasQuorum(group)) {
      return;
    }
    List<ReplicaId> replicas = new ArrayList<>(current);
    while (replicas.size() < voterCount) {
      Node node = layout.selectNode(CONTROL_GROUP_ID, replicas);
      if (node == null || !Groups.isSettled(group)) {
        return;
      }
      replicas.add(ReplicaLayout.createNextReplica(group, node));
    }
    // The nodes that would spread the larger group are down.
    if (voterCount > current.size() && layout.isSpread(current) && !layout.isSpread(replicas)) {
      return;
    }
    Comparator<ReplicaId> removalOrder =
        Comparator.comparing(
                (ReplicaId replica) -> !staying.contains(layout.getNode(replica).member))
            .thenComparing(replica -> !state.isReplicaUp(replica))
            .thenComparingInt(
                replica -> layout.countInZone(replicas, layout.getNode(replica).member.getZone()))
            .thenComparingInt(replicas::indexOf);
    while (replicas.size() > voterCount) {
      replicas.remove(Collections.max(replicas, removalOrder));
    }
    boolean mustStaySpread =
        current.stream()
            .anyMatch(replica ->
                layout.getNode(replica).member.getKeepsZoneSpread() && state.isReplicaUp(replica));
    if (!mustStaySpread || !layout.isSpread(current) || layout.isSpread(replicas)) {
      layout.setReplicas(group, replicas);
    }
  }
}
