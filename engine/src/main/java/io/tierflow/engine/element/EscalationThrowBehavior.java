package io.tierflow.engine.element;

import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.state.instance.Element;

/** Throws an escalation, and continues unless an interrupting event catches it. */
record EscalationThrowBehavior(EventDefinition.EscalationThrow escalation) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    String code =
        execution.getEvents().evaluateName(element, "escalation code", escalation.escalationCode());
    execution.getEvents().throwEscalation(element, code);
    if (element.isLive()) {
      execution.getInterpreter().completeElement(element);
    }
  }
}
