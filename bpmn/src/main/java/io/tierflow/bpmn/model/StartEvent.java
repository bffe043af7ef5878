package io.tierflow.bpmn.model;

/**
 * A none, message, timer or signal start event; in an event sub-process also error or escalation.
 */
public final class StartEvent extends CatchEvent {
  StartEvent(ElementHeader header, EventDefinition definition, boolean interrupting) {
    super(header, definition, interrupting);
  }
}
