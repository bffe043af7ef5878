package io.tierflow.bpmn.model;

/** A none, message, signal, error, escalation, terminate or compensation end event. */
public final class EndEvent extends ThrowEvent {
  EndEvent(ElementHeader header, EventDefinition definition) {
    super(header, definition);
  }
}
