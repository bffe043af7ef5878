package io.tierflow.bpmn.model;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** A message, timer, error, signal, escalation or compensation event attached to an activity. */
public final class BoundaryEvent extends CatchEvent {
  @Nullable Activity attachedTo;

  BoundaryEvent(ElementHeader header, EventDefinition definition, boolean interrupting) {
    super(header, definition, interrupting);
  }

  /** Returns the activity, or its body if it is multi-instance. */
  public Activity getAttachedTo() {
    return requireNonNull(attachedTo);
  }
}
