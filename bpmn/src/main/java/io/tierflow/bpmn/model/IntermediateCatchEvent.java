package io.tierflow.bpmn.model;

/** A message, timer, signal or link catch event. */
public final class IntermediateCatchEvent extends CatchEvent {
  IntermediateCatchEvent(ElementHeader header, EventDefinition definition) {
    super(header, definition, true);
  }
}
