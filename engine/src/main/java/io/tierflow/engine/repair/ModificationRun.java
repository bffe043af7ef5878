package io.tierflow.engine.repair;

import static io.tierflow.engine.repair.AtomicChange.createInvalidArgument;
import static io.tierflow.engine.repair.AtomicChange.createInvalidState;

import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.engine.event.OperationEvents;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Compensations;
import io.tierflow.engine.execution.flow.Events;
import io.tierflow.engine.execution.flow.JoinIncidents;
import io.tierflow.engine.execution.flow.Joins;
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
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One modification of one process instance. It must run within {@link AtomicChange}. */
public final class ModificationRun {
  private record SelectedMove(Element source, ElementMove move) {
    boolean isRestart() {
      return source.getNode().getId().equals(move.getTarget().getElementId());
    }
  }

  private final FlowContext execution;
  private final Element process;
  private final Activations activations;
  private final Set<Element> terminatedElements = new LinkedHashSet<>();

  private final Skips skips;
  private final Map<Long, Element> elementsByKey = new HashMap<>();

  public ModificationRun(FlowContext execution, Element process) {
    this.execution = execution;
    this.process = process;
    RepairBudget budget = new RepairBudget(execution.getTransaction());
    this.activations = new Activations(execution, process, budget);
    this.skips = new Skips(execution, budget);
  }

  /** Replaces the start event of a new instance, before its first step. */
  public void startAtElements(List<String> elementIds) throws Rejection, StepFailure {
    recordOperation(Operation.newBuilder().addAllActivatedElementIds(elementIds));
    process.setState(ElementState.ACTIVE);
    activations.addStartedScope(process);
    if (elementIds.size() > 1) {
      UnrecordedCompletions.markDisplacedTokens(execution, process);
    }
    for (String elementId : elementIds) {
      activations.activateElement(
          Activation.newBuilder().setElementId(elementId).build(), process, _ -> true);
    }
    activations.checkJoins(Set.of());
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
      Activations.checkCount(moves.size());
    }
    for (ElementSelector selector : modification.getSkipsList()) {
      skippedElements.addAll(selectElements(selector));
    }
    Set<String> terminatedIds = new LinkedHashSet<>();
    Set<Element> joinScopes = new LinkedHashSet<>();
    for (ElementSelector selector : modification.getTerminationsList()) {
      selectElements(selector);
      if (selector.hasElementId()
          && tryRemoveJoinTokens(activations.getNode(selector.getElementId()), joinScopes)) {
        terminatedIds.add(selector.getElementId());
      }
    }
    terminatedElements.forEach(element -> terminatedIds.add(element.getNode().getId()));
    if (terminatedIds.isEmpty() && modification.getActivationsCount() == 0) {
      throw createInvalidState("none of the selected elements is active");
    }
    new ElementSearch(process).prefetchRecords(terminatedElements, _ -> false);
    recordOperation(
        Operation.newBuilder()
            .setBatchKey(batchKey)
            .addAllActivatedElementIds(listActivatedIds(modification, moves))
            .addAllTerminatedElementIds(terminatedIds));
    if (modification.getActivationsCount() > 0
        || !moves.stream().allMatch(SelectedMove::isRestart)) {
      UnrecordedCompletions.markDisplacedTokens(execution, process);
    }
    consumeDeadlockedTokens(joinScopes);
    for (Activation activation : modification.getActivationsList()) {
      activateAtGivenAncestor(activation);
    }
    for (SelectedMove selected : moves) {
      activateMoveTarget(selected.source(), selected.move());
    }
    for (Element element : skippedElements) {
      skips.skipElement(element);
    }
    terminateElements(joinScopes);
    activations.checkJoins(
        moves.stream()
            .filter(SelectedMove::isRestart)
            .map(selected -> selected.source().getNode())
            .collect(Collectors.toSet()));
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
    Element element = elementsByKey.get(key);
    element = element == null ? execution.getState().findLiveElement(key) : element;
    if (element == null && elementsByKey.isEmpty()) {
      // An element outside the instance's record has no key record unless it has a job or the like.
      new ElementSearch(process)
          .listLiveElements()
          .forEach(live -> elementsByKey.put(live.getKey(), live));
      element = elementsByKey.get(key);
    }
    boolean isCalledInstance =
        element != null && element.isProcess() && !element.isRoot() && !element.equals(process);
    if (element == null
        || !(isCalledInstance ? element.getParent() : element).getProcess().equals(process)) {
      throw createInvalidArgument("it has no active element instance with key '" + key + "'");
    }
    if (isCalledInstance || element.getNode() instanceof Listener) {
      throw createInvalidArgument(
          "the key '%d' is that of a %s of %s. Select that element instead"
              .formatted(
                  key, isCalledInstance ? "called instance" : "listener", element.getParent()));
    }
    return element;
  }

  /** Returns false if no token waits at {@code node}. Adds the scopes that had any. */
  private boolean tryRemoveJoinTokens(FlowNode node, Set<Element> joinScopes) throws Rejection {
    List<Element> scopes = new ElementSearch(process).listScopesWithTokensAt(node);
    for (Element scope : scopes) {
      List<IndexCount> kept =
          scope.getDetails().getJoinTokensList().stream()
              .filter(tokens -> !ElementSearch.waitsAt(tokens, node))
              .toList();
      scope.editDetails().clearJoinTokens().addAllJoinTokens(kept);
      execution.getInterpreter().scheduleElement(scope);
    }
    joinScopes.addAll(scopes);
    return !scopes.isEmpty();
  }

  /** The element of a deadlocked join stands for the tokens that its firing would take. */
  private void consumeDeadlockedTokens(Set<Element> joinScopes) {
    for (Element element : terminatedElements) {
      if (JoinIncidents.isIncidentOwner(element)) {
        Joins.consumeTokens(execution, element.getParent(), element.getNode());
        joinScopes.add(element.getParent());
      }
    }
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
    String targetId = move.getTarget().getElementId();
    if (source.getNode().getFlowScope() instanceof MultiInstanceBody body
        && body.getId().equals(targetId)) {
      throw createInvalidArgument(
          "%s is one item of a multi-instance activity, and cannot be repeated alone. Select '%s' by its id to repeat all items"
              .formatted(source, targetId));
    }
    if (Compensations.isThrowEvent(source.getNode())
        && source.getState() == ElementState.ACTIVE
        && Compensations.isThrowEvent(activations.getNode(targetId))) {
      throw createInvalidArgument(
          "%s has started its handlers, which cannot be started again by '%s'. Move the handlers instead"
              .formatted(source, targetId));
    }
    if (Compensations.isThrowEvent(source.getNode())
        && activations.entersHandler(source, targetId)) {
      throw createInvalidArgument(
          "'%s' belongs to a compensation handler, which has no successor without %s. Move the running handler, or activate '%s' beside it"
              .formatted(targetId, source, targetId));
    }
    switch (move.getAncestorRule()) {
      case SOURCE_PARENT ->
          activations.activateElement(move.getTarget(), source.getParent(), _ -> false);
      case INFERRED ->
          activations.activateElement(
              move.getTarget(),
              activations.inferAncestor(source, targetId),
              scope -> !terminatedElements.contains(scope));
      default -> activateAtGivenAncestor(move.getTarget());
    }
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
        && !skips.hasSkippedChild(scope)) {
      LoopRecord loop = scope.getDetails().getLoop();
      if (!loop.getStopped() && loop.getStartedCount() < loop.getItemCount()) {
        throw createInvalidState(
            "that would end %s before %d of its items have started. Skip the running item to continue with them, or also terminate '%s'"
                .formatted(
                    scope, loop.getItemCount() - loop.getStartedCount(), scope.getNode().getId()));
      }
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
    if (element.getNode().getFlowScope() instanceof MultiInstanceBody
        && !skips.isCompletedItem(element)) {
      LoopRecord.Builder loop = element.getParent().editDetails().getLoopBuilder();
      loop.setTerminatedCount(loop.getTerminatedCount() + 1);
    }
    execution.getInterpreter().terminateElement(element);
  }
}
