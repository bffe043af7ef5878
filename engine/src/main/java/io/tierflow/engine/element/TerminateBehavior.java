package io.tierflow.engine.element;

import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.state.instance.Element;

/** Terminates everything else in its flow scope, which completes and catches no further event. */
record TerminateBehavior() implements Behavior {
  @Override
  public void leaveElement(FlowContext execution, Element element) {
    execution.getInterpreter().terminateChildren(element.getParent());
    execution.getInterpreter().completeElement(element.getParent());
  }
}
