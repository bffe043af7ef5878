package io.tierflow.engine.execution.flow;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.InclusiveGateway;
import io.tierflow.bpmn.model.SequenceFlow;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The wait-for graph of a scope's inclusive joins that await only tokens at other joins. A loop
 * that returns into one branch of a join can give it a cycle, and one of those joins must then
 * fire.
 */
final class JoinWaitGraph {
  private final Predicate<SequenceFlow> isEmptyFlow;
  private final Map<InclusiveGateway, List<FlowNode>> awaitedJoinsByGateway = new HashMap<>();

  JoinWaitGraph(Predicate<SequenceFlow> isEmptyFlow) {
    this.isEmptyFlow = isEmptyFlow;
  }

  void addGateway(InclusiveGateway gateway, List<FlowNode> awaitedJoins) {
    awaitedJoinsByGateway.put(gateway, awaitedJoins);
  }

  /**
   * Returns the first gateway of a deadlock, or null. A cycle has no first node, so the paths out
   * of it decide, then the paths into it, and then the id.
   */
  @Nullable InclusiveGateway selectDeadlockedGateway() {
    Map<FlowNode, Set<FlowNode>> closures = new HashMap<>();
    awaitedJoinsByGateway.keySet().forEach(gateway -> closures.put(gateway, findClosure(gateway)));
    List<InclusiveGateway> deadlocked =
        awaitedJoinsByGateway.keySet().stream()
            .filter(gateway -> isDeadlocked(gateway, closures))
            .toList();
    return deadlocked.stream()
        .min(
            Comparator.<InclusiveGateway>comparingLong(
                    gateway -> deadlocked.stream().filter(gateway::postdominatesNode).count())
                .thenComparingLong(gateway ->
                    deadlocked.stream().filter(other -> dependsOn(gateway, other)).count())
                .thenComparing(InclusiveGateway::getId))
        .orElse(null);
  }

  /** Returns {@code gateway} and the joins that it awaits, directly or through others. */
  private Set<FlowNode> findClosure(InclusiveGateway gateway) {
    Set<FlowNode> closure = new HashSet<>();
    Deque<FlowNode> pending = new ArrayDeque<>(List.of(gateway));
    while (!pending.isEmpty()) {
      FlowNode join = pending.pop();
      if (closure.add(join)) {
        pending.addAll(awaitedJoinsByGateway.getOrDefault(join, List.of()));
      }
    }
    return closure;
  }

  /** Returns whether each join that {@code gateway} awaits also waits for it. */
  private boolean isDeadlocked(InclusiveGateway gateway, Map<FlowNode, Set<FlowNode>> closures) {
    return closures.getOrDefault(gateway, Set.of()).stream()
        .allMatch(join ->
            join instanceof InclusiveGateway
                ? closures.getOrDefault(join, Set.of()).contains(gateway)
                : join.getIncoming().stream().filter(gateway::leadsTo).anyMatch(isEmptyFlow));
  }

  /** Returns whether {@code gateway} lacks a token that only {@code other} can supply. */
  private boolean dependsOn(InclusiveGateway gateway, InclusiveGateway other) {
    return !other.equals(gateway)
        && gateway.getIncoming().stream().filter(other::dominatesFlow).anyMatch(isEmptyFlow);
  }
}
