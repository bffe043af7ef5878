package io.tierflow.engine.element;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.flow.Events;
import io.tierflow.engine.state.instance.Element;

/**
 * A start event. The event sub-processes of its container begin to wait when it completes, so that
 * their correlation keys can use the variables of the starting message.
 */
record StartEventBehavior(StartEvent event) implements Behavior {
  @Override
  public void leaveElement(FlowContext execution, Element element) throws StepFailure {
    FlowContainer container = (FlowContainer) requireNonNull(event.getFlowScope());
    execution
        .getEvents()
        .subscribeEvents(element.getParent(), Events.getEventSubProcessStarts(container));
    Behavior.super.leaveElement(execution, element);
  }
}
