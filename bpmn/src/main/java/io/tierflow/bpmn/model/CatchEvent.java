package io.tierflow.bpmn.model;

import org.jspecify.annotations.Nullable;

/** An event that waits for its trigger. */
public abstract sealed class CatchEvent extends FlowNode
    permits StartEvent, IntermediateCatchEvent, BoundaryEvent {
  private final EventDefinition definition;
  private final boolean interrupting;

  /** Immutable, because threads may race for it. */
  private @Nullable NextWaits nextWaits;

  CatchEvent(ElementHeader header, EventDefinition definition, boolean interrupting) {
    super(header);
    this.definition = definition;
    this.interrupting = interrupting;
  }

  public final EventDefinition getDefinition() {
    return definition;
  }

  /** See {@link NextMessageWaits}. */
  public final NextWaits getNextWaits() {
    NextWaits waits = nextWaits;
    if (waits == null) {
      waits = NextMessageWaits.findWaits(this);
      nextWaits = waits;
    }
    return waits;
  }

  /** Returns false only for a non-interrupting boundary event or event sub-process start event. */
  public final boolean isInterrupting() {
    return interrupting;
  }
}
