package io.tierflow.engine.element;

import io.tierflow.bpmn.model.IntermediateCatchEvent;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.state.instance.Element;

/** Passes the token to the link's catch event. */
record LinkThrowBehavior(IntermediateCatchEvent target) implements Behavior {
  @Override
  public void leaveElement(FlowContext execution, Element element) {
    execution.getInterpreter().activateElement(element.getParent(), target);
  }
}
