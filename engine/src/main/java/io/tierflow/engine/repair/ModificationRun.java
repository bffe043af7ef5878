package io.tierflow.engine.repair;

import static io.tierflow.engine.repair.AtomicChange.createInvalidArgument;
import static io.tierflow.engine.repair.AtomicChange.createInvalidState;
import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.model.ConditionalGateway;
import io.tierflow.bpmn.model.EventBasedGateway;
import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.Gateway;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.engine.event.OperationEvents;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Events;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.schema.IndexCount;
import io.tierflow.engine.schema.LoopRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import io.tierflow.protocol.event.Operation;
import io.tierflow.protocol.schema.Activation;
import io.tierflow.protocol.schema.ElementMove;
import io.tierflow.protocol.schema.ElementSelector;
import io.tierflow.protocol.schema.Modification;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** One modification of one process instance. It must run within {@link AtomicChange}. */
public final class ModificationRun {
  private record SelectedMove(Element source, ElementMove move) {}

  private final FlowContext execution;
  private final Element process;
  private final Activations activations;
  private final Set<Element> terminatedElements = new LinkedHashSet<>();

  /**
   * These complete when they are empty. Any other scope that loses its last token is terminated.
   */
  private final Set<Element> scopesWithSkip = new HashSet<>();

  public ModificationRun(FlowContext execution, Element process) {
    this.execution = execution;
    this.process = process;
    this.activations = new Activations(execution, process);
  }

  /** Replaces the start event of a new instance, before its first step. */
  public void startAtElements(List<String> elementIds) throws Rejection, StepFailure {
    recordOperation(Operation.newBuilder().addAllActivatedElementIds(elementIds));
    process.setState(ElementState.ACTIVE);
    activations.addStartedScope(process);
    for (String elementId : elementIds) {
      activations.activateElement(
          Activation.newBuilder().setElementId(elementId).build(), process, _ -> true);
    }
    activations.openScopeWaits();
  }

  /** {@code batchKey} is 0 for a request. */
  public void applyModification(Modification modification, long batchKey)
      throws Rejection, StepFailure {
    List<SelectedMove> moves = new ArrayList<>();
    Set<Element> skippedElements = new LinkedHashSet<>();
    for (ElementMove move : modification.getMovesList()) {
      activations.getActivatableNode(move.getTarget().getElementId());
      selectElements(move.getSource()).forEach(source -> moves.add(new SelectedMove(source, move)));
    }
    for (ElementSelector selector : modification.getSkipsList()) {
      skippedElements.addAll(selectElements(selector));
    }
    Set<String> terminatedIds = new LinkedHashSet<>();
    Set<Element> joinScopes = new LinkedHashSet<>();
    for (ElementSelector selector : modification.getTerminationsList()) {
      selectElements(selector);
      if (selector.hasElementId()
          && joinScopes.addAll(removeJoinTokens(activations.getNode(selector.getElementId())))) {
        terminatedIds.add(selector.getElementId());
      }
    }
    terminatedElements.forEach(element -> terminatedIds.add(element.getNode().getId()));
    if (terminatedIds.isEmpty() && modification.getActivationsCount() == 0) {
      throw createInvalidState("none of the selected elements is active");
    }
    recordOperation(
        Operation.newBuilder()
            .setBatchKey(batchKey)
            .addAllActivatedElementIds(listActivatedIds(modification, moves))
            .addAllTerminatedElementIds(terminatedIds));
    for (Activation activation : modification.getActivationsList()) {
      activateAtGivenAncestor(activation);
    }
    for (SelectedMove selected : moves) {
      activateMoveTarget(selected.source(), selected.move());
    }
    for (Element element : skippedElements) {
      takeOutgoingFlows(element);
    }
    terminateElements(joinScopes);
    activations.openScopeWaits();
  }

  private static List<String> listActivatedIds(
      Modification modification, List<SelectedMove> moves) {
    return Stream.concat(
            modification.getActivationsList().stream(),
            moves.stream().map(selected -> selected.move().getTarget()))
        .map(Activation::getElementId)
        .distinct()
        .toList();
  }

  private void recordOperation(Operation.Builder operation) {
    new OperationEvents(execution.getState(), execution.getEventRecorder())
        .recordOperation(process, operation.setType(Operation.Type.MODIFICATION));
  }

  /** Also adds the result to the elements to terminate. */
  private List<Element> selectElements(ElementSelector selector) throws Rejection {
    List<Element> elements =
        selector.hasElementId()
            ? new ElementSearch(process).listInstances(activations.getNode(selector.getElementId()))
            : List.of(getElement(selector.getElementInstanceKey()));
    terminatedElements.addAll(elements);
    return elements;
  }

  private Element getElement(long key) throws Rejection {
    Element indexed = execution.getState().findLiveElement(key);
    // An element outside the instance's record has no key record unless it has a job or the like.
    return (indexed == null ? new ElementSearch(process).listLiveElements() : List.of(indexed))
        .stream()
            .filter(element ->
                element.getKey() == key
                    && element.getPublicElement().equals(element)
                    && element.getProcess().equals(process))
            .findFirst()
            .orElseThrow(() ->
                createInvalidArgument("it has no active element instance with key '" + key + "'"));
  }

  /** Removes the tokens that wait at {@code node}, and returns the scopes that had any. */
  private List<Element> removeJoinTokens(FlowNode node) throws Rejection {
    if (!(node instanceof Gateway)) {
      return List.of();
    }
    List<Element> scopes = new ArrayList<>();
    for (Element scope :
        new ElementSearch(process).listInstances(requireNonNull(node.getFlowScope()))) {
      List<IndexCount> kept =
          scope.getDetails().getJoinTokensList().stream()
              .filter(tokens ->
                  node.getIncoming().stream()
                      .noneMatch(flow -> flow.getIndex() == tokens.getIndex()))
              .toList();
      if (kept.size() < scope.getDetails().getJoinTokensCount()) {
        scope.editDetails().clearJoinTokens().addAllJoinTokens(kept);
        execution.getInterpreter().scheduleElement(scope);
        scopes.add(scope);
      }
    }
    return scopes;
  }

  private void activateAtGivenAncestor(Activation activation) throws Rejection {
    boolean hasAncestor = activation.getAncestorKey() != 0;
    activations.activateElement(
        activation,
        hasAncestor ? getElement(activation.getAncestorKey()) : process,
        _ -> !hasAncestor);
  }

  private void activateMoveTarget(Element source, ElementMove move) throws Rejection {
    if (source.isProcess()) {
      throw createInvalidArgument("the process itself cannot be moved");
    }
    switch (move.getAncestorRule()) {
      case SOURCE_PARENT ->
          activations.activateElement(move.getTarget(), source.getParent(), _ -> false);
      case INFERRED -> {
        List<FlowNode> scopes =
            ElementSearch.listScopes(activations.getNode(move.getTarget().getElementId()));
        Element ancestor = source.getParent();
        while (!scopes.contains(ancestor.getNode())) {
          ancestor = ancestor.getParent();
        }
        activations.activateElement(
            move.getTarget(), ancestor, scope -> !terminatedElements.contains(scope));
      }
      default -> activateAtGivenAncestor(move.getTarget());
    }
  }

  private void takeOutgoingFlows(Element element) throws Rejection {
    FlowNode node = element.getNode();
    if (element.isProcess()
        || node instanceof EventBasedGateway
        || (node instanceof ConditionalGateway && node.getOutgoing().size() > 1)) {
      throw createInvalidArgument(
          node + " has no certain successor, so it cannot be skipped. Move its token instead");
    }
    scopesWithSkip.add(element.getParent());
    execution.getInterpreter().takeFlows(element, node.getOutgoing());
  }

  private void terminateElements(Set<Element> joinScopes) throws Rejection, StepFailure {
    List<Element> scopes = new ArrayList<>(joinScopes);
    for (Element element : terminatedElements) {
      if (element.isLive()) {
        terminateElement(element);
        if (!element.isRoot()) {
          scopes.add(element.getParent());
        }
      }
    }
    activations.checkNoneIsTerminated();
    for (Element scope : scopes) {
      terminateEmptyScopes(scope);
    }
    for (Element element : terminatedElements) {
      // A start event opens these waits when it leaves, which this one did not.
      if (element.getNode() instanceof StartEvent && element.getParent().isLive()) {
        execution
            .getEvents()
            .subscribeEvents(
                element.getParent(),
                Events.getEventSubProcessStarts((FlowContainer) element.getParent().getNode()));
      }
    }
  }

  private void terminateEmptyScopes(Element scope) throws Rejection {
    if (scope.isLive()
        && !scope.hasLiveChildren()
        && scope.getDetails().getJoinTokensCount() == 0
        && !scopesWithSkip.contains(scope)) {
      terminateElement(scope);
      if (!scope.isRoot()) {
        terminateEmptyScopes(scope.getParent());
      }
    }
  }

  private void terminateElement(Element element) throws Rejection {
    if (element.isProcess() && !element.isRoot()) {
      throw createInvalidState(
          "that would terminate it, and a call activity created it. Terminate %s in process instance '%d' instead"
              .formatted(element.getParent(), element.getParent().getProcess().getKey()));
    }
    if (element.getNode().getFlowScope() instanceof MultiInstanceBody) {
      LoopRecord.Builder loop = element.getParent().editDetails().getLoopBuilder();
      loop.setTerminatedCount(loop.getTerminatedCount() + 1);
    }
    execution.getInterpreter().terminateElement(element);
  }
}
