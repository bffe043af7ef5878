package io.tierflow.bpmn.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event that waits for its trigger. */
public abstract sealed class CatchEvent extends FlowNode
    permits StartEvent, IntermediateCatchEvent, BoundaryEvent {
  private final EventDefinition definition;
  private final boolean interrupting;

  /** Immutable, because threads may race for it. */
  private @Nullable List<EventDefinition.Message> nextMessages;

  CatchEvent(ElementHeader header, EventDefinition definition, boolean interrupting) {
    super(header);
    this.definition = definition;
    this.interrupting = interrupting;
  }

  public final EventDefinition getDefinition() {
    return definition;
  }

  /** See {@link NextMessageWaits}. */
  public final List<EventDefinition.Message> getNextMessages() {
    List<EventDefinition.Message> messages = nextMessages;
    if (messages == null) {
      messages = NextMessageWaits.findMessages(this);
      nextMessages = messages;
    }
    return messages;
  }

  /** Returns false only for a non-interrupting boundary event or event sub-process start event. */
  public final boolean isInterrupting() {
    return interrupting;
  }
}
