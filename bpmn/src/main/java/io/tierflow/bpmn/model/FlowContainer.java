package io.tierflow.bpmn.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A process, a sub-process or an event sub-process. */
public abstract sealed class FlowContainer extends Activity
    permits ExecutableProcess, SubProcess, EventSubProcess {
  List<FlowNode> children = List.of();
  List<StartEvent> startEvents = List.of();
  List<EventSubProcess> eventSubProcesses = List.of();
  List<InclusiveGateway> inclusiveJoins = List.of();
  @Nullable StartEvent noneStartEvent;

  FlowContainer(ElementHeader header) {
    super(header);
  }

  /** Returns the nodes whose flow scope is this container. */
  public final List<FlowNode> getChildren() {
    return children;
  }

  public final List<StartEvent> getStartEvents() {
    return startEvents;
  }

  /** Returns the start event without a trigger. A {@link SubProcess} always has one. */
  public final @Nullable StartEvent getNoneStartEvent() {
    return noneStartEvent;
  }

  /** Returns the inclusive gateways among the children that have several incoming flows. */
  public final List<InclusiveGateway> getInclusiveJoins() {
    return inclusiveJoins;
  }

  /** Returns the event sub-processes whose start events wait while this container is active. */
  public final List<EventSubProcess> getEventSubProcesses() {
    return eventSubProcesses;
  }
}
