package io.tierflow.bpmn.model;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.expression.Expression;
import org.jspecify.annotations.Nullable;

/** A directed edge between two nodes of one flow scope. */
public final class SequenceFlow extends BpmnElement {
  private final @Nullable Expression condition;
  @Nullable FlowNode source;
  @Nullable FlowNode target;

  SequenceFlow(ElementHeader header, @Nullable Expression condition) {
    super(header);
    this.condition = condition;
  }

  public FlowNode getSource() {
    return requireNonNull(source);
  }

  public FlowNode getTarget() {
    return requireNonNull(target);
  }

  /** Returns the condition. Only the non-default flows of a {@link ConditionalGateway} have one. */
  public @Nullable Expression getCondition() {
    return condition;
  }
}
