package io.tierflow.control.placement;

import io.tierflow.control.placement.ReplicaLayout.Node;
import io.tierflow.control.state.Groups;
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
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Evens out the leaderships of the nodes that can lead. A node's count includes the partitions that
 * it has inherited from a preferred leader that is down, cold or slow, because the busiest leader
 * limits the whole cluster.
 *
 * <p>Each step takes one leadership from a node and gives one to a node that has at least two
 * fewer, if necessary along a chain of partitions. The sum of the squared counts falls with each
 * step, so the steps end until a node's state or health changes. See journal/leader-balance.md.
 */
final class LeaderBalancer {
  /**
   * Inherited leaderships return by themselves, which undoes a step that they have caused. Such a
   * step is taken only if the receiver's count stays within this share of the sender's.
   */
  private static final double MAX_TEMPORARY_COUNT_RATIO = 0.75;

  private record Transfer(Node from, int partitionId, ReplicaId to) {}

  private final ReplicaLayout layout;
  private final Predicate<Node> canLead;
  private final Predicate<Group> isMovable;
  private final Map<Integer, Set<Integer>> inheritedIdsByNodeId = new HashMap<>();

  private LeaderBalancer(
      ReplicaLayout layout, Predicate<Node> canLead, Predicate<Group> isMovable) {
    this.layout = layout;
    this.canLead = canLead;
    this.isMovable = isMovable;
    findInheritedPartitions();
  }

  /** Balances fully, by reordering only the partitions from {@code firstId} on, before they run. */
  static void balanceNewPartitions(ReplicaLayout layout, int firstId) {
    Predicate<Group> isNew = group -> group.getGroupId() >= firstId;
    new LeaderBalancer(layout, Node::isAvailable, isNew).runSteps(Integer.MAX_VALUE);
    SuccessorBalancer.balanceSuccessors(layout, isNew);
    for (Group group : layout.state.getLivePartitions()) {
      if (isNew.test(group)) {
        layout.state.putGroup(
            group.toBuilder()
                .setInitial(group.getTarget())
                .setCommitted(group.getTarget())
                .build());
      }
    }
  }

  /** Takes no step while a node may have failed, or has not reported its health. */
  static void balanceLeaders(ReplicaLayout layout, int maxStepCount) {
    if (!layout.hasSuspectedNode() && createForRunningPartitions(layout).runSteps(maxStepCount)) {
      SuccessorBalancer.balanceSuccessors(layout, layout::isHealthy);
    }
  }

  /**
   * Moves a leadership from node {@code senderId}, if that has {@code senderCount}, to a node with
   * one fewer whose id satisfies {@code isReceiver}. Returns whether it has found one.
   */
  static boolean exchangeCounts(
      ReplicaLayout layout, int senderId, int senderCount, IntPredicate isReceiver) {
    LeaderBalancer balancer = createForRunningPartitions(layout);
    Node sender = layout.getNode(senderId);
    if (layout.hasSuspectedNode()
        || !layout.canLead(sender)
        || balancer.countLeaderships(sender) != senderCount) {
      return false;
    }
    return balancer.applyChain(
        balancer.searchFrom(
            sender,
            node ->
                balancer.countLeaderships(node) == senderCount - 1 && isReceiver.test(node.getId()),
            new HashSet<>(Set.of(senderId))));
  }

  private static LeaderBalancer createForRunningPartitions(ReplicaLayout layout) {
    return new LeaderBalancer(
        layout,
        layout::canLead,
        group ->
            layout.isHealthy(group) || (Groups.isSettled(group) && layout.state.hasLeader(group)));
  }

  /** Returns whether no step remains. */
  private boolean runSteps(int maxStepCount) {
    for (int step = 0; step < maxStepCount; step++) {
      if (!applyChain(findChain())) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if {@code chain} is empty. */
  private boolean applyChain(List<Transfer> chain) {
    for (Transfer transfer : chain) {
      layout.setPreferredLeader(layout.state.getGroup(transfer.partitionId()), transfer.to());
      getInheritedIds(transfer.from()).remove(transfer.partitionId());
    }
    return !chain.isEmpty();
  }

  private void findInheritedPartitions() {
    for (Group group : layout.state.getLivePartitions()) {
      if (!canLead.test(layout.getNode(group.getTarget().getReplicas(0)))
          && layout.state.hasLeader(group)) {
        inheritedIdsByNodeId
            .computeIfAbsent(group.getLeaderNodeId(), _ -> new TreeSet<>())
            .add(group.getGroupId());
      }
    }
  }

  private Set<Integer> getInheritedIds(Node node) {
    return inheritedIdsByNodeId.computeIfAbsent(node.getId(), _ -> new TreeSet<>());
  }

  private int countLeaderships(Node node) {
    return node.getLeaderCount() + getInheritedIds(node).size();
  }

  /** Returns the highest count that a node may have to receive a leadership from {@code sender}. */
  private int getMaxReceiverCount(Node sender) {
    int count = countLeaderships(sender);
    return getInheritedIds(sender).isEmpty()
        ? count - 2
        : (int) (MAX_TEMPORARY_COUNT_RATIO * count) - 1;
  }

  /**
   * Searches breadth-first from each node, in the order of their limits. A node that an earlier
   * search reached leads to no node that is idle enough for a later one, so none is visited twice.
   */
  private List<Transfer> findChain() {
    List<Node> nodes =
        layout.getAvailableNodes().stream()
            .filter(canLead)
            .sorted(Comparator.comparingInt(this::getMaxReceiverCount).reversed())
            .toList();
    int minCount = nodes.stream().mapToInt(this::countLeaderships).min().orElse(0);
    Set<Integer> visitedIds = new HashSet<>();
    for (Node start : nodes) {
      if (getMaxReceiverCount(start) < minCount) {
        break;
      }
      if (visitedIds.add(start.getId())) {
        List<Transfer> chain =
            searchFrom(
                start, node -> countLeaderships(node) <= getMaxReceiverCount(start), visitedIds);
        if (!chain.isEmpty()) {
          return chain;
        }
      }
    }
    return List.of();
  }

  private List<Transfer> searchFrom(
      Node start, Predicate<Node> isReceiver, Set<Integer> visitedIds) {
    Map<Integer, Transfer> transferByReceiver = new HashMap<>();
    Deque<Node> queue = new ArrayDeque<>(List.of(start));
    while (!queue.isEmpty()) {
      Node from = queue.remove();
      for (Transfer transfer : listTransfers(from)) {
        Node to = layout.getNode(transfer.to());
        if (!canLead.test(to) || !visitedIds.add(to.getId())) {
          continue;
        }
        transferByReceiver.put(to.getId(), transfer);
        if (isReceiver.test(to)) {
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

  /** Inherited partitions come last, so that an absent node usually keeps its first ranks. */
  private List<Transfer> listTransfers(Node from) {
    return Stream.concat(from.ledPartitionIds.stream(), getInheritedIds(from).stream())
        .map(layout.state::getGroup)
        .filter(isMovable)
        .flatMap(group ->
            group.getTarget().getReplicasList().stream()
                .map(replica -> new Transfer(from, group.getGroupId(), replica)))
        .toList();
  }
}
