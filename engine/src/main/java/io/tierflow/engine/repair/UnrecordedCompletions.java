package io.tierflow.engine.repair;

import static io.tierflow.engine.repair.AtomicChange.createInvalidState;

import io.tierflow.bpmn.model.Activity;
import io.tierflow.bpmn.model.BoundaryEvent;
import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.EventBasedGateway;
import io.tierflow.bpmn.model.EventSubProcess;
import io.tierflow.bpmn.model.ExclusiveGateway;
import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.InclusiveGateway;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.ParallelGateway;
import io.tierflow.bpmn.model.SequenceFlow;
import io.tierflow.bpmn.model.ThrowEvent;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.flow.Compensations;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Refuses a migration that gives a compensation handler to an activity which may have completed
 * without a record. Only an activity that lies ahead of a token, and not also behind it, has not,
 * if no second token can reach it and no repair has displaced one.
 */
final class UnrecordedCompletions {
  private final Map<FlowNode, Set<FlowNode>> successorsByNode = new HashMap<>();
  private final Map<FlowNode, Set<FlowNode>> completionSuccessorsByNode = new HashMap<>();

  private final Map<FlowContainer, Set<FlowNode>> repeatedNodesByScope = new HashMap<>();

  /** Records that the positions of the tokens of {@code process} no longer imply its past. */
  static void markDisplacedTokens(FlowContext execution, Element process) {
    if (execution.getTransaction().getFeatureLevel() >= 5
        && !Compensations.recordsAllCompletions(process)) {
      process.editDetails().setHasDisplacedTokens(true);
    }
  }

  /** {@code elements} are the live ones of {@code process}, before their migration. */
  void checkNewHandlers(Element process, List<Element> elements, ElementMapping mapping)
      throws Rejection {
    if (Compensations.recordsAllCompletions(process)) {
      return;
    }
    for (BpmnElement node : process.getDefinition().process().getElements()) {
      if (node instanceof Activity activity
          && ElementMapping.addsHandler(activity, mapping.findTarget(activity))
          && !(activity.getFlowScope() instanceof MultiInstanceBody)
          && (process.getDetails().getHasDisplacedTokens()
              || mayHaveCompleted(activity, elements))) {
        throw createInvalidState(
            "%s gets a compensation handler, and the instance has not recorded whether it has completed. Remove its mapping, as --restart does, to migrate without its compensation"
                .formatted(activity));
      }
    }
  }

  private boolean mayHaveCompleted(Activity activity, List<Element> elements) {
    List<FlowNode> path = ElementSearch.listScopes(activity);
    path.add(activity);
    for (Element scope : elements) {
      int depth = path.indexOf(scope.getNode());
      if (depth >= 0 && depth < path.size() - 1 && mayHavePassed(scope, path.get(depth + 1))) {
        return true;
      }
    }
    return false;
  }

  private boolean mayHavePassed(Element scope, FlowNode child) {
    if (!(scope.getNode() instanceof FlowContainer container)) {
      return scope.getDetails().getLoop().getCompletedCount() > 0;
    }
    if (scope.getState() != ElementState.ACTIVE) {
      return Skips.hasResult(scope);
    }
    if (repeatedNodesByScope
        .computeIfAbsent(container, UnrecordedCompletions::findRepeatedNodes)
        .contains(child)) {
      return true;
    }
    return ElementSearch.streamPositions(scope)
        .noneMatch(position ->
            (position.equals(child) || getSuccessors(position).contains(child))
                && !getCompletionSuccessors(child).contains(position));
  }

  /** Returns the children of {@code scope} that several concurrent tokens can pass. */
  private static Set<FlowNode> findRepeatedNodes(FlowContainer scope) {
    List<FlowNode> starts = new ArrayList<>();
    for (FlowNode node : scope.getChildren()) {
      node.getBoundaryEvents().stream()
          .filter(event -> !event.isInterrupting())
          .forEach(starts::add);
      if (node instanceof EventSubProcess subProcess
          && !subProcess.getStartEvent().isInterrupting()) {
        starts.add(node);
      } else if (node.getOutgoing().size() > 1
          && !(node instanceof ExclusiveGateway || node instanceof EventBasedGateway)) {
        starts.addAll(findUnsynchronizedMerges(node));
      }
    }
    return collectReachable(starts.stream());
  }

  /** Returns the nodes at which branches of {@code fork} meet without waiting for each other. */
  private static List<FlowNode> findUnsynchronizedMerges(FlowNode fork) {
    Map<FlowNode, BitSet> branchesByNode = new HashMap<>();
    Map<FlowNode, Set<BitSet>> arrivalsByNode = new HashMap<>();
    for (int index = 0; index < fork.getOutgoing().size(); index++) {
      FlowNode first = fork.getOutgoing().get(index).getTarget();
      BitSet branch = new BitSet();
      branch.set(index);
      arrivalsByNode.computeIfAbsent(first, _ -> new HashSet<>()).add(branch);
      collectReachable(Stream.of(first), node -> !node.equals(fork))
          .forEach(node -> branchesByNode.computeIfAbsent(node, _ -> new BitSet()).or(branch));
    }
    BitSet returningBranches = branchesByNode.remove(fork);
    if (returningBranches != null && returningBranches.cardinality() < fork.getOutgoing().size()) {
      // Each round leaves one more token in the other branches.
      return List.of(fork);
    }
    branchesByNode.forEach((node, branches) ->
        streamNextNodes(node)
            .forEach(
                next -> arrivalsByNode.computeIfAbsent(next, _ -> new HashSet<>()).add(branches)));
    return arrivalsByNode.entrySet().stream()
        .filter(entry -> entry.getValue().size() > 1)
        .map(Map.Entry::getKey)
        .filter(node -> !(node instanceof ParallelGateway || node instanceof InclusiveGateway))
        .toList();
  }

  /** Returns the nodes that a token can reach after it has left {@code start}. */
  private Set<FlowNode> getSuccessors(FlowNode start) {
    return successorsByNode.computeIfAbsent(start, UnrecordedCompletions::collectSuccessors);
  }

  static Set<FlowNode> collectSuccessors(FlowNode start) {
    return collectReachable(streamNextNodes(start));
  }

  /**
   * Omits what only an interruption of {@code start} reaches, which leaves nothing to compensate.
   */
  private Set<FlowNode> getCompletionSuccessors(FlowNode start) {
    return completionSuccessorsByNode.computeIfAbsent(
        start,
        _ ->
            collectReachable(
                streamNextNodes(start)
                    .filter(
                        next -> !(next instanceof BoundaryEvent event && event.isInterrupting()))));
  }

  private static Set<FlowNode> collectReachable(Stream<FlowNode> starts) {
    return collectReachable(starts, _ -> true);
  }

  /** It includes the nodes that fail {@code isPassable}, but does not continue from them. */
  private static Set<FlowNode> collectReachable(
      Stream<FlowNode> starts, Predicate<FlowNode> isPassable) {
    Set<FlowNode> reached = new HashSet<>();
    Deque<FlowNode> pending = new ArrayDeque<>();
    starts.filter(reached::add).forEach(pending::add);
    for (FlowNode node = pending.poll(); node != null; node = pending.poll()) {
      if (isPassable.test(node)) {
        streamNextNodes(node).filter(reached::add).forEach(pending::add);
      }
    }
    return reached;
  }

  private static Stream<FlowNode> streamNextNodes(FlowNode node) {
    return Stream.<Stream<? extends FlowNode>>of(
            node.getOutgoing().stream().map(SequenceFlow::getTarget),
            node.getBoundaryEvents().stream(),
            Stream.ofNullable(node instanceof ThrowEvent event ? event.getLinkTarget() : null))
        .flatMap(nodes -> nodes);
  }
}
