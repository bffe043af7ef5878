package io.tierflow.engine.repair;

import static io.tierflow.engine.repair.AtomicChange.createInvalidState;

import io.tierflow.bpmn.model.Activity;
import io.tierflow.bpmn.model.BoundaryEvent;
import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.SequenceFlow;
import io.tierflow.bpmn.model.ThrowEvent;
import io.tierflow.engine.execution.flow.Compensations;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses a migration that gives a compensation handler to an activity which may have completed
 * without a record. Only an activity that lies ahead of a token, and not also behind it, has not.
 */
final class UnrecordedCompletions {
  private final Map<FlowNode, Set<FlowNode>> successorsByNode = new HashMap<>();
  private final Map<FlowNode, Set<FlowNode>> completionSuccessorsByNode = new HashMap<>();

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
          && mayHaveCompleted(activity, elements)) {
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
    if (!(scope.getNode() instanceof FlowContainer)) {
      return scope.getDetails().getLoop().getCompletedCount() > 0;
    }
    if (scope.getState() != ElementState.ACTIVE) {
      return Skips.hasResult(scope);
    }
    Stream<FlowNode> positions =
        Stream.concat(
            scope.listLiveChildren(ElementSearch.MAX_ELEMENT_COUNT).stream().map(Element::getNode),
            scope.getDetails().getJoinTokensList().stream()
                .map(tokens -> scope.getDefinition().process().getElement(tokens.getIndex()))
                .map(flow -> ((SequenceFlow) flow).getTarget()));
    return positions.noneMatch(position ->
        (position.equals(child) || getSuccessors(position).contains(child))
            && !getCompletionSuccessors(child).contains(position));
  }

  /** Returns the nodes that a token can reach after it has left {@code start}. */
  private Set<FlowNode> getSuccessors(FlowNode start) {
    return successorsByNode.computeIfAbsent(start, _ -> collectReachable(streamNextNodes(start)));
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
    Set<FlowNode> reached = new HashSet<>();
    Deque<FlowNode> pending = new ArrayDeque<>();
    starts.filter(reached::add).forEach(pending::add);
    for (FlowNode node = pending.poll(); node != null; node = pending.poll()) {
      streamNextNodes(node).filter(reached::add).forEach(pending::add);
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
