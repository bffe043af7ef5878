package io.tierflow.bpmn.model;

import org.jspecify.annotations.Nullable;

/** An event that produces its result when a token reaches it. */
public abstract sealed class ThrowEvent extends FlowNode permits IntermediateThrowEvent, EndEvent {
  private final EventDefinition definition;
  @Nullable IntermediateCatchEvent linkTarget;
  @Nullable Activity compensatedActivity;

  ThrowEvent(ElementHeader header, EventDefinition definition) {
    super(header);
    this.definition = definition;
  }

  public final EventDefinition getDefinition() {
    return definition;
  }

  /** Returns the catch event of a link throw event, in the same flow scope; otherwise null. */
  public final @Nullable IntermediateCatchEvent getLinkTarget() {
    return linkTarget;
  }

  /**
   * Returns the only activity that a compensation event compensates, or null for the whole scope.
   */
  public final @Nullable Activity getCompensatedActivity() {
    return compensatedActivity;
  }
}
