package io.tierflow.engine.repair;

import static io.tierflow.engine.repair.AtomicChange.createInvalidArgument;
import static io.tierflow.engine.repair.AtomicChange.createInvalidState;

import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.BoundaryEvent;
import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.EventBasedGateway;
import io.tierflow.bpmn.model.EventSubProcess;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.ParallelGateway;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Compensations;
import io.tierflow.engine.execution.flow.Events;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import io.tierflow.protocol.schema.Activation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Activates elements of one process instance without a token, and creates their missing scopes. */
final class Activations {
  private record ScopeId(Element parent, FlowNode node) {}

  /** The variables of one instruction. All copies share the values, and a scope gets one. */
  private record VariableCopies(List<JsonVariable> variables, Set<Element> scopes) {}

  private final FlowContext execution;
  private final Element process;
  private final RepairBudget budget;
  private final Map<ScopeId, List<Element>> scopesById = new HashMap<>();
  private final IdentityHashMap<Activation.ScopedVariables, VariableCopies> copiesByInstruction =
      new IdentityHashMap<>();
  private @Nullable List<Element> throwEvents;
  private final List<Element> activatedElements = new ArrayList<>();
  private final List<Element> createdScopes = new ArrayList<>();
  private final List<Element> resumedScopes = new ArrayList<>();

  Activations(FlowContext execution, Element process, RepairBudget budget) {
    this.budget = budget;
    this.execution = execution;
    this.process = process;
  }

  /** Returns the node {@code elementId} of the process, if an instruction can activate it. */
  FlowNode getActivatableNode(String elementId) throws Rejection {
    FlowNode node = getNode(elementId);
    if (node instanceof StartEvent
        || node instanceof BoundaryEvent
        || node instanceof ExecutableProcess) {
      throw createInvalidArgument(
          node + " cannot be activated. Activate the element that follows it");
    }
    if (node.getIncoming().stream()
        .anyMatch(flow -> flow.getSource() instanceof EventBasedGateway)) {
      throw createInvalidArgument(
          node + " belongs to an event-based gateway, and cannot be activated");
    }
    return node;
  }

  FlowNode getNode(String elementId) throws Rejection {
    BpmnElement element = process.getDefinition().process().findElement(elementId);
    if (element instanceof FlowNode node) {
      return node;
    }
    throw createInvalidArgument(
        element == null
            ? ElementMapping.describeMissingElement(process.getDefinition(), elementId)
            : "'" + elementId + "' is a sequence flow");
  }

  /**
   * Adds an instance of the element below {@code ancestor}. Its first step follows later.
   *
   * @param isReusable selects the existing scopes below {@code ancestor} that can contain it
   */
  void activateElement(Activation activation, Element ancestor, Predicate<Element> isReusable)
      throws Rejection {
    FlowNode node = getActivatableNode(activation.getElementId());
    List<FlowNode> path = listPath(node);
    int handlerDepth = findHandlerDepth(path);
    int depth = path.subList(0, path.size() - 1).indexOf(ancestor.getNode());
    boolean isThrowEvent = handlerDepth >= 0 && Compensations.isThrowEvent(ancestor.getNode());
    if (depth < 0 && !isThrowEvent) {
      throw createInvalidArgument("the ancestor, " + ancestor + ", does not contain " + node);
    }
    checkCount(activatedElements.size() + 1);
    Element throwEvent =
        isThrowEvent || depth >= handlerDepth
            ? null
            : findThrowEvent(ancestor, path.get(handlerDepth), isReusable);
    Element scope = requireActive(throwEvent == null ? ancestor : throwEvent, node);
    int startDepth = isThrowEvent || throwEvent != null ? handlerDepth : depth + 1;
    for (FlowNode scopeNode : path.subList(startDepth, path.size() - 1)) {
      if (scopeNode instanceof MultiInstanceBody || scope.getNode() instanceof MultiInstanceBody) {
        throw createInvalidState(
            "%s is inside the multi-instance activity '%s'. Give one of its instances as the ancestor, or move a token within it"
                .formatted(node, scopeNode.getId()));
      }
      resumeInterruptedScope(scope, scopeNode);
      scope = requireActive(getOrCreateScope(scope, scopeNode, isReusable), node);
    }
    resumeInterruptedScope(scope, node);
    budget.chargeEntries(1);
    Element element = execution.getInterpreter().activateElement(scope, node);
    if (element.getNode() instanceof FlowContainer) {
      // A later instruction for one of its elements finds it, and is refused.
      scopesById.remove(new ScopeId(scope, node));
    }
    if (node instanceof EventSubProcess subProcess) {
      element.editDetails().setStartEventIndex(subProcess.getStartEvent().getIndex());
    }
    activatedElements.add(element);
    for (Activation.ScopedVariables instruction : activation.getVariablesList()) {
      setVariables(findVariableScope(element, instruction.getScopeId()), instruction);
    }
  }

  /**
   * An activated parallel join fires at once, so any other token for it would wait for good. Call
   * it after the terminations.
   *
   * @param restartedNodes those that have been moved to themselves, and so had fired already
   */
  void checkJoins(Set<FlowNode> restartedNodes) throws Rejection {
    Map<FlowNode, Set<FlowNode>> successorsByNode = new HashMap<>();
    Set<ScopeId> checkedJoins = new HashSet<>();
    for (Element join : activatedElements) {
      FlowNode node = join.getNode();
      Element scope = join.getParent();
      if (!(node instanceof ParallelGateway)
          || node.getIncoming().size() < 2
          || restartedNodes.contains(node)) {
        continue;
      }
      if (!checkedJoins.add(new ScopeId(scope, node))) {
        throw createInvalidState(
            "%s would fire once for each token that is put on it. Skip the elements before it, or move one token and terminate the others"
                .formatted(node));
      }
      Stream<FlowNode> positions =
          ElementSearch.streamPositions(scope).filter(position -> !position.equals(node));
      if (scope.getDetails().getJoinTokensList().stream()
              .anyMatch(tokens -> ElementSearch.waitsAt(tokens, node))
          || positions.anyMatch(position ->
              successorsByNode
                  .computeIfAbsent(position, UnrecordedCompletions::collectSuccessors)
                  .contains(node))) {
        throw createInvalidState(
            "%s would fire without another token that waits at it or can reach it. Skip the element before it, or also terminate that token"
                .formatted(node));
      }
    }
  }

  static void checkCount(int activationCount) throws Rejection {
    if (activationCount > ElementSearch.MAX_ELEMENT_COUNT) {
      throw createInvalidState(
          "it would activate more than " + ElementSearch.MAX_ELEMENT_COUNT + " elements");
    }
  }

  /** Returns the innermost element around {@code source} that can contain {@code elementId}. */
  Element inferAncestor(Element source, String elementId) throws Rejection {
    List<FlowNode> path = listPath(getNode(elementId));
    List<FlowNode> scopeNodes = path.subList(0, path.size() - 1);
    Element throwEvent = null;
    Element ancestor = source.getParent();
    for (; !scopeNodes.contains(ancestor.getNode()); ancestor = ancestor.getParent()) {
      if (throwEvent == null && Compensations.isThrowEvent(ancestor.getNode())) {
        throwEvent = ancestor;
      }
    }
    return throwEvent != null && path.indexOf(ancestor.getNode()) < findHandlerDepth(path)
        ? throwEvent
        : ancestor;
  }

  /**
   * Returns whether {@code elementId} is or lies in a handler that does not contain {@code source}.
   */
  boolean entersHandler(Element source, String elementId) throws Rejection {
    List<FlowNode> path = listPath(getNode(elementId));
    int handlerDepth = findHandlerDepth(path);
    return handlerDepth >= 0 && !listPath(source.getNode()).contains(path.get(handlerDepth));
  }

  private static List<FlowNode> listPath(FlowNode node) {
    List<FlowNode> path = ElementSearch.listScopes(node);
    path.add(node);
    return path;
  }

  /** Returns the index of the innermost compensation handler in {@code path}, or -1. */
  private static int findHandlerDepth(List<FlowNode> path) {
    int depth = path.size() - 1;
    while (depth >= 0 && !ElementSearch.isHandler(path.get(depth))) {
      depth--;
    }
    return depth;
  }

  /**
   * Returns the compensation throw event that is to wait for {@code handler}, or null. A handler
   * beside that event would leave it without a child, and so end its token.
   */
  private @Nullable Element findThrowEvent(
      Element ancestor, FlowNode handler, Predicate<Element> isReusable) throws Rejection {
    if (throwEvents == null) {
      throwEvents =
          new ElementSearch(process)
              .listLiveElements().stream()
                  .filter(element ->
                      Compensations.isThrowEvent(element.getNode())
                          && element.getState() == ElementState.ACTIVE)
                  .toList();
    }
    List<Element> candidates =
        throwEvents.stream()
            .filter(event -> isReusable.test(event) && isWithin(event, ancestor))
            .toList();
    List<Element> owners =
        candidates.stream().filter(event -> !listChildren(event, handler).isEmpty()).toList();
    candidates = owners.isEmpty() ? candidates : owners;
    if (candidates.size() > 1) {
      throw createInvalidArgument(
          "%d compensation throw events are active. Give one of them as the ancestor for %s"
              .formatted(candidates.size(), handler));
    }
    return candidates.isEmpty() ? null : candidates.getFirst();
  }

  private static boolean isWithin(Element element, Element ancestor) {
    return element.equals(ancestor)
        || (!element.isProcess() && isWithin(element.getParent(), ancestor));
  }

  private void setVariables(Element scope, Activation.ScopedVariables instruction)
      throws Rejection {
    VariableCopies copies =
        copiesByInstruction.computeIfAbsent(
            instruction,
            _ ->
                new VariableCopies(
                    Records.splitVariables(instruction.getVariables()), new HashSet<>()));
    if (copies.scopes().add(scope)) {
      budget.chargeVariables(copies.variables());
      scope.getVariables().setLocal(copies.variables());
    }
  }

  /** Returns the instances of {@code node} in {@code parent}, with the created scopes. */
  private List<Element> listChildren(Element parent, FlowNode node) {
    return scopesById.computeIfAbsent(
        new ScopeId(parent, node),
        _ ->
            parent.listLiveChildren(ElementSearch.MAX_ELEMENT_COUNT).stream()
                .filter(child -> child.getNode().equals(node))
                .collect(Collectors.toCollection(ArrayList::new)));
  }

  /**
   * Notes a scope whose start event does not run, so that its event sub-processes do not wait yet.
   */
  void addStartedScope(Element scope) {
    createdScopes.add(scope);
  }

  /**
   * Opens the waits of the created and resumed scopes. It follows the terminations, so that such a
   * wait can take over a subscription, and all variables.
   */
  void openScopeWaits() throws StepFailure {
    for (Element scope : resumedScopes) {
      List<StartEvent> starts = Events.getEventSubProcessStarts((FlowContainer) scope.getNode());
      execution
          .getEvents()
          .subscribeEvents(
              scope, starts.stream().filter(start -> !Events.isSuspended(scope, start)).toList());
    }
    for (Element scope : createdScopes) {
      execution.getEvents().subscribeEvents(scope, scope.getNode().getBoundaryEvents());
      execution
          .getEvents()
          .subscribeEvents(scope, Events.getEventSubProcessStarts((FlowContainer) scope.getNode()));
    }
  }

  void checkNoneIsTerminated() throws Rejection {
    for (Element element : activatedElements) {
      if (!element.isLive()) {
        throw createInvalidArgument(
            "it would activate %s inside %s, which it also terminates. To start a new instance of that scope, give an ancestor outside of it"
                .formatted(element.getNode(), findTerminatedScope(element)));
      }
    }
  }

  /** A token outside the running event sub-process undoes the interruption of {@code scope}. */
  private void resumeInterruptedScope(Element scope, FlowNode child) throws Rejection {
    if (scope.getDetails().getInterrupted()
        && !(child instanceof EventSubProcess && !listChildren(scope, child).isEmpty())) {
      budget.chargeEntries(ElementMapping.listEvents(scope.getNode()).size());
      scope.editDetails().clearInterrupted();
      resumedScopes.add(scope);
    }
  }

  private static Element findTerminatedScope(Element element) {
    return element.isRoot() || element.getParent().isLive()
        ? element
        : findTerminatedScope(element.getParent());
  }

  private Element getOrCreateScope(Element parent, FlowNode node, Predicate<Element> isReusable)
      throws Rejection {
    List<Element> candidates = listChildren(parent, node).stream().filter(isReusable).toList();
    if (candidates.size() > 1) {
      throw createInvalidArgument(
          "%s has %d active instances. Give one of them as the ancestor"
              .formatted(node, candidates.size()));
    }
    if (candidates.size() == 1) {
      return candidates.getFirst();
    }
    budget.chargeEntries(1 + ElementMapping.listEvents(node).size());
    Element scope = parent.addChild(node);
    listChildren(parent, node).add(scope);
    execution.getEventRecorder().recordActivation(scope);
    scope.setState(ElementState.ACTIVE);
    createdScopes.add(scope);
    return scope;
  }

  private static Element requireActive(Element scope, FlowNode node) throws Rejection {
    if (scope.getState() != ElementState.ACTIVE) {
      throw createInvalidState(
          "%s, which would contain %s, has not started or is completing. It waits for a listener or an incident"
              .formatted(scope, node));
    }
    return scope;
  }

  private Element findVariableScope(Element element, String scopeId) throws Rejection {
    for (Element scope = element;
        !scopeId.isEmpty() && !scope.isProcess();
        scope = scope.getParent()) {
      if (scope.getNode().getId().equals(scopeId)) {
        return scope;
      }
    }
    if (!scopeId.isEmpty() && !scopeId.equals(process.getNode().getId())) {
      throw createInvalidArgument(
          "the variable scope '%s' is neither %s nor one of its flow scopes"
              .formatted(scopeId, element.getNode()));
    }
    return process;
  }
}
