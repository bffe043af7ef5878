package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.VariableMappings;
import java.util.List;

/** An element that can be activated. */
public abstract sealed class FlowNode extends BpmnElement
    permits Activity, CatchEvent, ThrowEvent, Gateway {
  List<SequenceFlow> incoming = List.of();
  List<SequenceFlow> outgoing = List.of();
  List<BoundaryEvent> boundaryEvents = List.of();

  FlowNode(ElementHeader header) {
    super(header);
  }

  public final List<SequenceFlow> getIncoming() {
    return incoming;
  }

  public final List<SequenceFlow> getOutgoing() {
    return outgoing;
  }

  public final VariableMappings getInputMappings() {
    return header.inputMappings();
  }

  public final VariableMappings getOutputMappings() {
    return header.outputMappings();
  }

  /** Returns the attached events other than compensation; only an {@link Activity} has any. */
  public final List<BoundaryEvent> getBoundaryEvents() {
    return boundaryEvents;
  }
}
