package io.tierflow.control.placement;

import io.tierflow.control.placement.ReplicaLayout.Node;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Evens out the preferred leaders. Each step takes one leadership from a node and gives one to a
 * node that has at least two fewer, if necessary along a chain of partitions. The sum of the
 * squared counts falls with each step, so the steps cannot cycle.
 */
final class LeaderBalancer {
  private record Transfer(Node from, int partitionId, ReplicaId to) {}

  private LeaderBalancer() {}

  /** Balances fully, by reordering only the partitions from {@code firstId} on, before they run. */
  static void balanceNewPartitions(ReplicaLayout layout, int firstId) {
    balanceLeaders(layout, group -> group.getGroupId() >= firstId, Integer.MAX_VALUE);
    for (Group group : layout.state.getLivePartitions()) {
      if (group.getGroupId() >= firstId) {
        layout.state.putGroup(
            group.toBuilder()
                .setInitial(group.getTarget())
                .setCommitted(group.getTarget())
                .build());
      }
    }
  }

  static void balanceLeaders(ReplicaLayout layout, Predicate<Group> isMovable, int maxStepCount) {
    for (int step = 0; step < maxStepCount; step++) {
      List<Transfer> chain = findChain(layout, isMovable);
      if (chain.isEmpty()) {
        SuccessorBalancer.balanceSuccessors(layout, isMovable);
        return;
      }
      for (Transfer transfer : chain) {
        layout.setPreferredLeader(layout.state.getGroup(transfer.partitionId()), transfer.to());
      }
    }
  }

  /**
   * Searches breadth-first from each node, busiest first. A node that an earlier search reached
   * leads to no node that is idle enough for a later one, so no node is visited twice.
   */
  private static List<Transfer> findChain(ReplicaLayout layout, Predicate<Group> isMovable) {
    List<Node> nodes = new ArrayList<>(layout.getAvailableNodes());
    nodes.sort(Comparator.comparingInt(Node::getLeaderCount).reversed());
    Set<Integer> visitedIds = new HashSet<>();
    for (Node start : nodes) {
      if (start.getLeaderCount() - nodes.getLast().getLeaderCount() < 2) {
        break;
      }
      if (visitedIds.add(start.getId())) {
        List<Transfer> chain = searchFrom(start, layout, isMovable, visitedIds);
        if (!chain.isEmpty()) {
          return chain;
        }
      }
    }
    return List.of();
  }

  private static List<Transfer> searchFrom(
      Node start, ReplicaLayout layout, Predicate<Group> isMovable, Set<Integer> visitedIds) {
    Map<Integer, Transfer> transferByReceiver = new HashMap<>();
    Deque<Node> queue = new ArrayDeque<>(List.of(start));
    while (!queue.isEmpty()) {
      Node from = queue.remove();
      for (Transfer transfer : listTransfers(from, layout, isMovable)) {
        Node to = layout.getNode(transfer.to());
        if (!to.isAvailable() || !visitedIds.add(to.getId())) {
          continue;
        }
        transferByReceiver.put(to.getId(), transfer);
        if (to.getLeaderCount() <= start.getLeaderCount() - 2) {
          List<Transfer> chain = new ArrayList<>();
          for (Transfer link = transfer;
              link != null;
              link = transferByReceiver.get(link.from().getId())) {
            chain.add(link);
          }
          return chain;
        }
        queue.add(to);
      }
    }
    return List.of();
  }

  private static List<Transfer> listTransfers(
      Node from, ReplicaLayout layout, Predicate<Group> isMovable) {
    return from.ledPartitionIds.stream()
        .map(layout.state::getGroup)
        .filter(isMovable)
        .flatMap(group ->
            group.getTarget().getReplicasList().stream()
                .map(replica -> new Transfer(from, group.getGroupId(), replica)))
        .toList();
  }
}
