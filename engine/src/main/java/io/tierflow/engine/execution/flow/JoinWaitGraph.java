package io.tierflow.engine.execution.flow;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.InclusiveGateway;
import io.tierflow.bpmn.model.ParallelGateway;
import io.tierflow.bpmn.model.SequenceFlow;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The wait-for graph of a scope's joins that have tokens. A loop that returns into one branch of an
 * inclusive join can give it a cycle.
 */
final class JoinWaitGraph {
  private final Set<FlowNode> joins;
  private final Predicate<SequenceFlow> isEmptyFlow;
  private final Map<FlowNode, List<FlowNode>> awaitedJoinsByJoin = new LinkedHashMap<>();

  JoinWaitGraph(Set<FlowNode> joins, Predicate<SequenceFlow> isEmptyFlow) {
    this.joins = joins;
    this.isEmptyFlow = isEmptyFlow;
  }

  /** Adds an inclusive gateway that awaits only the tokens at {@code awaitedJoins}. */
  void addGateway(InclusiveGateway gateway, List<FlowNode> awaitedJoins) {
    awaitedJoinsByJoin.put(gateway, awaitedJoins);
    for (FlowNode join : awaitedJoins) {
      if (join instanceof ParallelGateway) {
        awaitedJoinsByJoin.computeIfAbsent(join, this::listSuppliers);
      }
    }
  }

  /**
   * Returns each inclusive gateway for which all joins that it awaits also wait, with the joins
   * that it awaits directly.
   */
  Map<FlowNode, List<FlowNode>> findDeadlockedGateways() {
    Map<FlowNode, Set<FlowNode>> closures = new HashMap<>();
    awaitedJoinsByJoin.keySet().forEach(join -> closures.put(join, findClosure(join)));
    Map<FlowNode, List<FlowNode>> deadlocked = new LinkedHashMap<>();
    awaitedJoinsByJoin.forEach((join, awaitedJoins) -> {
      if (join instanceof InclusiveGateway
          && requireNonNull(closures.get(join)).stream()
              .allMatch(other -> closures.getOrDefault(other, Set.of()).contains(join))) {
        deadlocked.put(join, awaitedJoins);
      }
    });
    return deadlocked;
  }

  /** Returns the waiting inclusive gateways that lead to an empty flow of {@code parallelJoin}. */
  private List<FlowNode> listSuppliers(FlowNode parallelJoin) {
    List<SequenceFlow> emptyFlows =
        parallelJoin.getIncoming().stream().filter(isEmptyFlow).toList();
    return joins.stream()
        .filter(join ->
            join instanceof InclusiveGateway gateway
                && emptyFlows.stream().anyMatch(gateway::leadsTo))
        .toList();
  }

  /** Returns {@code start} and the joins that it awaits, directly or through others. */
  private Set<FlowNode> findClosure(FlowNode start) {
    Set<FlowNode> closure = new HashSet<>();
    Deque<FlowNode> pending = new ArrayDeque<>(List.of(start));
    while (!pending.isEmpty()) {
      FlowNode join = pending.pop();
      if (closure.add(join)) {
        pending.addAll(awaitedJoinsByJoin.getOrDefault(join, List.of()));
      }
    }
    return closure;
  }
}
