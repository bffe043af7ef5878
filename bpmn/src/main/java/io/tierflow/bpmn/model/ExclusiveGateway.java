package io.tierflow.bpmn.model;

/** Takes the first eligible outgoing flow. */
public final class ExclusiveGateway extends ConditionalGateway {
  ExclusiveGateway(ElementHeader header) {
    super(header);
  }
}
