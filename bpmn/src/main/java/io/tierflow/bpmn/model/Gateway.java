package io.tierflow.bpmn.model;

/** A node that splits or joins sequence flows. */
public abstract sealed class Gateway extends FlowNode
    permits ConditionalGateway, ParallelGateway, EventBasedGateway {
  Gateway(ElementHeader header) {
    super(header);
  }
}
