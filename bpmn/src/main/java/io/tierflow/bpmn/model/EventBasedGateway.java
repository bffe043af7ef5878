package io.tierflow.bpmn.model;

import java.util.List;

/** Waits for the first of the events that its outgoing flows lead to. */
public final class EventBasedGateway extends Gateway {
  List<IntermediateCatchEvent> events = List.of();

  EventBasedGateway(ElementHeader header) {
    super(header);
  }

  /** Returns the targets of the outgoing flows, in the same order. */
  public List<IntermediateCatchEvent> getEvents() {
    return events;
  }
}
