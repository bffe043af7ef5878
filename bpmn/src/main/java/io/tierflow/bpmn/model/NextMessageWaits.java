package io.tierflow.bpmn.model;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.tierflow.bpmn.timer.TimerDefinition;
import io.tierflow.bpmn.timer.TimerSchedule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the messages for which the step of a catch event may begin to wait in its own process. It
 * follows every flow, whatever its condition, up to the elements that need time or another input.
 */
final class NextMessageWaits {
  /** By the texts of their name and key. */
  private final Map<List<String>, EventDefinition.Message> messagesByText = new LinkedHashMap<>();

  private final Set<FlowNode> reachedNodes = new HashSet<>();
  private final Deque<FlowNode> pendingNodes = new ArrayDeque<>();

  /** The nodes that the step may enter or leave. */
  private final Set<FlowNode> passedNodes = new HashSet<>();

  private boolean mayEndProcess;

  private NextMessageWaits() {}

  static NextWaits findWaits(CatchEvent event) {
    NextMessageWaits search = new NextMessageWaits();
    search.leaveNode(event);
    if (event instanceof StartEvent) {
      search.passedNodes.add(requireNonNull(event.getFlowScope()));
    }
    while (!search.pendingNodes.isEmpty()) {
      search.enterNode(search.pendingNodes.remove());
    }
    NextMessageWaits present = new NextMessageWaits();
    listConcurrentNodes(event).forEach(present::addMessage);
    List<EventDefinition.Message> messages = List.copyOf(search.messagesByText.values());
    search.messagesByText.keySet().removeAll(present.messagesByText.keySet());
    Set<String> variableNames =
        messages.stream()
            .flatMap(message -> Stream.of(message.name(), requireNonNull(message.correlationKey())))
            .flatMap(expression -> expression.getVariableNames().stream())
            .collect(toUnmodifiableSet());
    boolean isComputed =
        search.passedNodes.stream()
            .anyMatch(node ->
                node instanceof CallActivity
                    || (node instanceof ThrowEvent thrown
                        && thrown.getDefinition() instanceof EventDefinition.Compensation)
                    || variableNames.stream().anyMatch(name -> assignsVariable(node, name)));
    return new NextWaits(
        messages,
        List.copyOf(search.messagesByText.values()),
        variableNames,
        isComputed,
        search.mayEndProcess);
  }

  private static boolean assignsVariable(FlowNode node, String name) {
    return node.getInputMappings().assignsVariable(name)
        || node.getOutputMappings().assignsVariable(name)
        || switch (node) {
          case ScriptTask task -> name.equals(task.getResultVariable());
          case DecisionTask task -> name.equals(task.getResultVariable());
          case MultiInstanceBody body ->
              name.equals("loopCounter")
                  || name.equals(body.getLoop().inputElement())
                  || name.equals(body.getLoop().outputCollection());
          default -> false;
        };
  }

  private static List<FlowNode> listConcurrentNodes(CatchEvent event) {
    List<FlowNode> nodes = new ArrayList<>();
    if (event instanceof BoundaryEvent boundary) {
      nodes.add(boundary.getAttachedTo());
      nodes.addAll(boundary.getAttachedTo().getBoundaryEvents());
    } else if (event.getIncoming().size() == 1
        && event.getIncoming().getFirst().getSource() instanceof EventBasedGateway gateway) {
      nodes.addAll(gateway.getEvents());
    }
    return nodes;
  }

  private void enterNode(FlowNode node) {
    passedNodes.add(node);
    addMessage(node);
    node.getBoundaryEvents().forEach(this::reachNode);
    switch (node) {
      case MultiInstanceBody body -> {
        reachNode(body.getInnerActivity());
        leaveNode(body);
      }
      case FlowContainer container -> {
        container.getStartEvents().forEach(this::reachNode);
        container.getEventSubProcesses().forEach(child -> reachNode(child.getStartEvent()));
      }
      case CatchEvent event -> {
        if (canOccurAtOnce(event.getDefinition())) {
          leaveNode(event);
        }
      }
      case ThrowEvent event -> throwEvent(event);
      case ReceiveTask _, JobTask _, UserTask _, CallActivity _ -> {}
      default -> leaveNode(node);
    }
  }

  private void throwEvent(ThrowEvent event) {
    if (event.getLinkTarget() != null) {
      reachNode(event.getLinkTarget());
    }
    EventDefinition definition = event.getDefinition();
    if (definition instanceof EventDefinition.ErrorThrow
        || definition instanceof EventDefinition.EscalationThrow) {
      mayEndProcess = true;
      for (FlowNode scope = event.getFlowScope(); scope != null; scope = scope.getFlowScope()) {
        passedNodes.add(scope);
        List<CatchEvent> catchers = new ArrayList<>(scope.getBoundaryEvents());
        if (scope instanceof FlowContainer container) {
          container.getEventSubProcesses().forEach(child -> catchers.add(child.getStartEvent()));
        }
        catchers.stream().filter(NextMessageWaits::catchesThrows).forEach(this::leaveNode);
      }
    }
    if (!(definition instanceof EventDefinition.MessageJob)) {
      leaveNode(event);
    }
  }

  /** A node without a flow may end its scope, and with that begin the next item of a loop. */
  private void leaveNode(FlowNode node) {
    FlowNode last = node;
    passNode(last);
    while (last.getOutgoing().isEmpty() && last.getFlowScope() != null) {
      if (last.getFlowScope() instanceof MultiInstanceBody) {
        reachNode(last);
      }
      last = last.getFlowScope();
      passNode(last);
    }
    mayEndProcess |= last.getFlowScope() == null;
    last.getOutgoing().forEach(flow -> reachNode(flow.getTarget()));
  }

  /** A token that moves, or that an event removes, can release any inclusive join of its scope. */
  private void passNode(FlowNode node) {
    passedNodes.add(node);
    if (node.getFlowScope() instanceof FlowContainer container) {
      container.getInclusiveJoins().forEach(this::reachNode);
    }
  }

  private void reachNode(FlowNode node) {
    if (reachedNodes.add(node)) {
      pendingNodes.add(node);
    }
  }

  private void addMessage(FlowNode node) {
    EventDefinition definition =
        switch (node) {
          case ReceiveTask task -> task.getMessage();
          case CatchEvent event -> event.getDefinition();
          default -> new EventDefinition.None();
        };
    if (definition instanceof EventDefinition.Message message && message.correlationKey() != null) {
      messagesByText.putIfAbsent(
          List.of(message.name().getText(), message.correlationKey().getText()), message);
    }
  }

  private static boolean catchesThrows(CatchEvent event) {
    return event.getDefinition() instanceof EventDefinition.ErrorCatch
        || event.getDefinition() instanceof EventDefinition.EscalationCatch;
  }

  private static boolean canOccurAtOnce(EventDefinition definition) {
    return switch (definition) {
      case EventDefinition.None _, EventDefinition.Link _ -> true;
      case EventDefinition.Timer(TimerDefinition timer) -> {
        TimerSchedule schedule = timer.constantSchedule();
        yield schedule == null || schedule.hasDates() || schedule.getFirstDueMillis(0) == 0;
      }
      default -> false;
    };
  }
}
