package io.tierflow.node.replica;

import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Metadata;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Assigns groups to loops so that the loops lead equally many, also after any one peer has failed.
 * The loop with the most leaders is the last to work off a failover's backlog. A hash of the id
 * would not do: placement gives a node ids with a common stride.
 */
final class LoopAssignment {
  /** {@code rank} is this node's index in the group's target. */
  private record Position(int preferredLeaderId, int rank) {
    /** Whether this node leads this group whenever it has to lead {@code other}. */
    boolean isLedWith(Position other) {
      return rank == 0 || (preferredLeaderId == other.preferredLeaderId && rank <= other.rank);
    }
  }

  private static final Position NO_REPLICA = new Position(-1, Integer.MAX_VALUE);

  private final Map<Integer, Position> positionByGroupId = new HashMap<>();

  LoopAssignment(int nodeId, Metadata metadata) {
    for (Group group : metadata.getGroupsList()) {
      List<Integer> nodeIds =
          group.getTarget().getReplicasList().stream().map(replica -> replica.getNodeId()).toList();
      if (nodeIds.contains(nodeId)) {
        positionByGroupId.put(
            group.getGroupId(), new Position(nodeIds.getFirst(), nodeIds.indexOf(nodeId)));
      }
    }
  }

  /** Adds each of {@code groupIds} that {@code loopByGroupId} lacks. */
  <L> void assignGroups(
      Collection<Integer> groupIds, List<L> loops, Map<Integer, L> loopByGroupId) {
    groupIds.stream()
        .sorted(Comparator.comparingInt(groupId -> getPosition(groupId).rank()))
        .forEach(groupId -> {
          if (!loopByGroupId.containsKey(groupId)) {
            loopByGroupId.put(groupId, selectLoop(getPosition(groupId), loops, loopByGroupId));
          }
        });
  }

  private <L> L selectLoop(Position position, List<L> loops, Map<Integer, L> loopByGroupId) {
    Map<L, Integer> leaderCounts = new HashMap<>();
    Map<L, Integer> replicaCounts = new HashMap<>();
    positionByGroupId.forEach((groupId, other) -> {
      L loop = loopByGroupId.get(groupId);
      if (loop != null) {
        leaderCounts.merge(loop, other.isLedWith(position) ? 1 : 0, Integer::sum);
        replicaCounts.merge(loop, 1, Integer::sum);
      }
    });
    return loops.stream()
        .min(
            Comparator.<L>comparingInt(loop -> leaderCounts.getOrDefault(loop, 0))
                .thenComparingInt(loop -> replicaCounts.getOrDefault(loop, 0)))
        .orElseThrow();
  }

  private Position getPosition(int groupId) {
    return positionByGroupId.getOrDefault(groupId, NO_REPLICA);
  }
}
