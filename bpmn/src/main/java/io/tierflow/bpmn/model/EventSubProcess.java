package io.tierflow.bpmn.model;

/** A sub-process that a message, timer, signal, error or escalation starts. */
public final class EventSubProcess extends FlowContainer {
  EventSubProcess(ElementHeader header) {
    super(header);
  }

  /** Returns the only start event. */
  public StartEvent getStartEvent() {
    return startEvents.getFirst();
  }
}
