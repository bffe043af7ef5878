package io.tierflow.bpmn.model;

/** An event that waits for its trigger. */
public abstract sealed class CatchEvent extends FlowNode
    permits StartEvent, IntermediateCatchEvent, BoundaryEvent {
  private final EventDefinition definition;
  private final boolean interrupting;

  CatchEvent(ElementHeader header, EventDefinition definition, boolean interrupting) {
    super(header);
    this.definition = definition;
    this.interrupting = interrupting;
  }

  public final EventDefinition getDefinition() {
    return definition;
  }

  /** Returns false only for a non-interrupting boundary event or event sub-process start event. */
  public final boolean isInterrupting() {
    return interrupting;
  }
}
