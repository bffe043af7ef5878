package io.tierflow.control.placement;

import io.tierflow.control.placement.ReplicaLayout.Node;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Chooses the second rank of each partition, which leads while the preferred leader is down, cold
 * or degraded. The busiest leader limits the whole cluster, so this evens out the leaderships after
 * the loss of a zone, or of a node without one. It transfers no leadership.
 *
 * <p>Each change lowers the sum of the squared counts after that loss, or at an equal sum moves a
 * rank to a node that prefers fewer partitions. So changes cannot cycle.
 */
final class SuccessorBalancer {
  /** {@code lostDomain} is a zone's name or a node's id. */
  private record Succession(Object lostDomain, int nodeId) {}

  private final ReplicaLayout layout;
  private final Map<Succession, Integer> counts = new HashMap<>();

  private SuccessorBalancer(ReplicaLayout layout) {
    this.layout = layout;
  }

  static void balanceSuccessors(ReplicaLayout layout, Predicate<Group> isMovable) {
    SuccessorBalancer balancer = new SuccessorBalancer(layout);
    listGroups(layout).forEach(group -> balancer.countSuccessor(group, getSuccessor(group), 1));
    boolean hasChanged = true;
    while (hasChanged) {
      hasChanged = false;
      for (Group group : listGroups(layout)) {
        hasChanged |= isMovable.test(group) && balancer.improveSuccessor(group);
      }
    }
  }

  private static List<Group> listGroups(ReplicaLayout layout) {
    return layout.state.getLivePartitions().stream()
        .filter(group -> group.getTarget().getReplicasCount() > 2)
        .toList();
  }

  private static ReplicaId getSuccessor(Group group) {
    return group.getTarget().getReplicas(1);
  }

  private boolean improveSuccessor(Group group) {
    countSuccessor(group, getSuccessor(group), -1);
    // Among equal replicas, min returns the first, which is the current successor.
    ReplicaId best =
        group.getTarget().getReplicasList().stream()
            .skip(1)
            .min(
                Comparator.<ReplicaId>comparingInt(replica -> countAfterLoss(group, replica))
                    .thenComparingInt(replica -> layout.getNode(replica).getLeaderCount()))
            .orElseThrow();
    countSuccessor(group, best, 1);
    if (best.equals(getSuccessor(group))) {
      return false;
    }
    layout.setRank(group, best, 1);
    return true;
  }

  private int countAfterLoss(Group group, ReplicaId replica) {
    return layout.getNode(replica).getLeaderCount()
        + counts.getOrDefault(createSuccession(group, replica), 0);
  }

  private void countSuccessor(Group group, ReplicaId replica, int change) {
    counts.merge(createSuccession(group, replica), change, Integer::sum);
  }

  private Succession createSuccession(Group group, ReplicaId replica) {
    Node leader = layout.getNode(group.getTarget().getReplicas(0));
    String zone = leader.member.getZone();
    return new Succession(zone.isEmpty() ? leader.getId() : zone, replica.getNodeId());
  }
}
