package io.tierflow.control.placement;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import java.util.Set;

/** Groups that carry out each order of the planner at once. */
final class InstantGroups {
  private InstantGroups() {}

  /** Returns the number of planning rounds that changed something. */
  static int runUntilStable(
      ClusterState state,
      ClusterStatistics statistics,
      Set<Integer> deadIds,
      Runnable beforeRound) {
    for (int round = 0; round < 500; round++) {
      commitTargets(state);
      state.sealChanges();
      beforeRound.run();
      ReplicaPlanner.planReplicas(state, statistics, deadIds::contains);
      if (!state.hasChanges()) {
        return round;
      }
    }
    throw new AssertionError("The planner did not converge in 500 rounds");
  }

  static void commitTargets(ClusterState state) {
    for (Group group : state.getLiveGroups()) {
      int leaderId =
          Groups.getNodeIds(group.getTarget()).stream()
              .filter(state::isNodeUp)
              .findFirst()
              .orElseThrow();
      state.putGroup(
          group.toBuilder()
              .setCommitted(group.getTarget())
              .setLeaderTerm(1)
              .setLeaderNodeId(leaderId)
              .build());
    }
  }
}
