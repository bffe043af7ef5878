package io.tierflow.bpmn.model;

/** Waits for a token on every incoming flow, then takes all outgoing flows. */
public final class ParallelGateway extends Gateway {
  ParallelGateway(ElementHeader header) {
    super(header);
  }
}
