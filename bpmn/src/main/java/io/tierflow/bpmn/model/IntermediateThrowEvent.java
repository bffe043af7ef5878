package io.tierflow.bpmn.model;

/** A none, message, signal, escalation, link or compensation throw event. */
public final class IntermediateThrowEvent extends ThrowEvent {
  IntermediateThrowEvent(ElementHeader header, EventDefinition definition) {
    super(header, definition);
  }
}
