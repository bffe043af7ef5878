package io.tierflow.engine.repair;

import static io.tierflow.engine.repair.AtomicChange.createInvalidArgument;
import static io.tierflow.engine.repair.AtomicChange.createInvalidState;

import io.tierflow.bpmn.model.BoundaryEvent;
import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.EventBasedGateway;
import io.tierflow.bpmn.model.EventSubProcess;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Events;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import io.tierflow.protocol.schema.Activation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Activates elements of one process instance without a token, and creates their missing scopes. */
final class Activations {
  private final FlowContext execution;
  private final Element process;
  private final List<Element> activatedElements = new ArrayList<>();
  private final List<Element> createdScopes = new ArrayList<>();
  private final List<Element> resumedScopes = new ArrayList<>();

  Activations(FlowContext execution, Element process) {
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
    List<FlowNode> scopeNodes = ElementSearch.listScopes(node);
    int depth = scopeNodes.indexOf(ancestor.getNode());
    if (depth < 0) {
      throw createInvalidArgument("the ancestor, " + ancestor + ", does not contain " + node);
    }
    if (activatedElements.size() == ElementSearch.MAX_ELEMENT_COUNT) {
      throw createInvalidState(
          "it would activate more than " + ElementSearch.MAX_ELEMENT_COUNT + " elements");
    }
    Element scope = requireActive(ancestor, node);
    for (FlowNode scopeNode : scopeNodes.subList(depth + 1, scopeNodes.size())) {
      if (scopeNode instanceof MultiInstanceBody || scope.getNode() instanceof MultiInstanceBody) {
        throw createInvalidState(
            "%s is inside the multi-instance activity '%s'. Give one of its instances as the ancestor, or move a token within it"
                .formatted(node, scopeNode.getId()));
      }
      resumeInterruptedScope(scope, scopeNode);
      scope = requireActive(getOrCreateScope(scope, scopeNode, isReusable), node);
    }
    resumeInterruptedScope(scope, node);
    Element element = execution.getInterpreter().activateElement(scope, node);
    if (node instanceof EventSubProcess subProcess) {
      element.editDetails().setStartEventIndex(subProcess.getStartEvent().getIndex());
    }
    activatedElements.add(element);
    for (Activation.ScopedVariables variables : activation.getVariablesList()) {
      findVariableScope(element, variables.getScopeId())
          .getVariables()
          .setLocal(Records.splitVariables(variables.getVariables()));
    }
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

  /** A token outside its event sub-processes undoes the interruption of {@code scope}. */
  private void resumeInterruptedScope(Element scope, FlowNode child) {
    if (scope.getDetails().getInterrupted() && !(child instanceof EventSubProcess)) {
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
    List<Element> candidates =
        parent.listLiveChildren(ElementSearch.MAX_ELEMENT_COUNT).stream()
            .filter(child -> child.getNode().equals(node) && isReusable.test(child))
            .toList();
    if (candidates.size() > 1) {
      throw createInvalidArgument(
          "%s has %d active instances. Give one of them as the ancestor"
              .formatted(node, candidates.size()));
    }
    if (candidates.size() == 1) {
      return candidates.getFirst();
    }
    Element scope = parent.addChild(node);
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
