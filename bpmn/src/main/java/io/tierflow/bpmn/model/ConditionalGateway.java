package io.tierflow.bpmn.model;

import org.jspecify.annotations.Nullable;

/**
 * A gateway that selects outgoing flows by their conditions. A flow that has no condition and is
 * not the default flow is always eligible.
 */
public abstract sealed class ConditionalGateway extends Gateway
    permits ExclusiveGateway, InclusiveGateway {
  @Nullable SequenceFlow defaultFlow;

  ConditionalGateway(ElementHeader header) {
    super(header);
  }

  /** Returns the outgoing flow to take when no other is eligible. */
  public final @Nullable SequenceFlow getDefaultFlow() {
    return defaultFlow;
  }
}
