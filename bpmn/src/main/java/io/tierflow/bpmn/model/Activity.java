package io.tierflow.bpmn.model;

import org.jspecify.annotations.Nullable;

/** A task, a container, a call activity or a multi-instance body. */
public abstract sealed class Activity extends FlowNode
    permits JobTask,
        ReceiveTask,
        ScriptTask,
        DecisionTask,
        UserTask,
        PassThroughTask,
        CallActivity,
        MultiInstanceBody,
        FlowContainer {
  @Nullable Activity compensationHandler;
  boolean forCompensation;

  Activity(ElementHeader header) {
    super(header);
  }

  /**
   * Returns the activity that this one's compensation boundary event is associated with. For a
   * multi-instance activity, the body has the handler.
   */
  public final @Nullable Activity getCompensationHandler() {
    return compensationHandler;
  }

  /** Returns whether this is a compensation handler, which has no sequence flows. */
  public final boolean isForCompensation() {
    return forCompensation;
  }
}
