package io.tierflow.engine.element;

import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.state.instance.Element;

/** A catch event or receive task, which waits for a message, signal or timer. */
record CatchBehavior(FlowNode node, EventDefinition definition) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    execution.getEvents().subscribeEvent(element, node, definition);
  }
}
