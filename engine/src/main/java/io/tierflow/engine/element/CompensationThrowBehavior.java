package io.tierflow.engine.element;

import io.tierflow.bpmn.model.Activity;
import io.tierflow.bpmn.model.ThrowEvent;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.flow.Compensations;
import io.tierflow.engine.state.instance.Element;

/**
 * Runs one handler for each completion of a compensated activity, concurrently and as its own
 * children, and completes when they have.
 */
record CompensationThrowBehavior(ThrowEvent event) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) {
    Compensations.claimRecords(element, event.getCompensatedActivity());
    execution.getInterpreter().scheduleElement(element);
  }

  @Override
  public void resumeElement(FlowContext execution, Element element) {
    Activity handler = Compensations.takeNextHandler(element);
    if (handler != null) {
      execution.getInterpreter().activateElement(element, handler);
      execution.getInterpreter().scheduleElement(element);
    } else if (!element.hasLiveChildren()) {
      execution.getInterpreter().completeElement(element);
    }
  }
}
