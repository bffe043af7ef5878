package io.tierflow.engine.element;

import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.engine.execution.Behavior;
import io.tierflow.engine.execution.ErrorType;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.state.Element;

/** An error end event. The event that catches the error terminates it with its scope. */
record ErrorThrowBehavior(EventDefinition.ErrorThrow error) implements Behavior {
  @Override
  public void start(Execution execution, Element element) throws StepFailure {
    String code = execution.getEvents().evaluateName(element, "error code", error.errorCode());
    if (!execution.getEvents().throwError(element, code, element.getVariables().collectLocal())) {
      throw new StepFailure(
          ErrorType.UNHANDLED_ERROR_EVENT,
          "Expected to throw an error event with the code '" + code + "', but it was not caught");
    }
  }
}
