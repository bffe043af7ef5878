package io.tierflow.bpmn.model;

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

/**
 * Finds the messages for which the step of a catch event may begin to wait in its own process. It
 * follows every flow, whatever its condition, up to the elements that need time or another input.
 */
final class NextMessageWaits {
  /** By the texts of their name and key. */
  private final Map<List<String>, EventDefinition.Message> messagesByText = new LinkedHashMap<>();

  private final Set<FlowNode> reachedNodes = new HashSet<>();
  private final Deque<FlowNode> pendingNodes = new ArrayDeque<>();

  private NextMessageWaits() {}

  /** Omits the messages for which the event's own element waits already. */
  static List<EventDefinition.Message> findMessages(CatchEvent event) {
    NextMessageWaits search = new NextMessageWaits();
    search.leaveNode(event);
    while (!search.pendingNodes.isEmpty()) {
      search.enterNode(search.pendingNodes.remove());
    }
    NextMessageWaits present = new NextMessageWaits();
    listConcurrentNodes(event).forEach(present::addMessage);
    search.messagesByText.keySet().removeAll(present.messagesByText.keySet());
    return List.copyOf(search.messagesByText.values());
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
      for (FlowNode scope = event.getFlowScope(); scope != null; scope = scope.getFlowScope()) {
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
    while (last.getOutgoing().isEmpty() && last.getFlowScope() != null) {
      if (last.getFlowScope() instanceof MultiInstanceBody) {
        reachNode(last);
      }
      last = last.getFlowScope();
    }
    last.getOutgoing().forEach(flow -> reachNode(flow.getTarget()));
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
