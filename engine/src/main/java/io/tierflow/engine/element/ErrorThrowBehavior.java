package io.tierflow.engine.element;

import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.engine.execution.ErrorType;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.VariableSelection;
import java.util.List;

/** An error end event. The event that catches the error terminates it with its scope. */
record ErrorThrowBehavior(EventDefinition.ErrorThrow error) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    String code = execution.getEvents().evaluateName(element, "error code", error.errorCode());
    List<JsonVariable> variables =
        element.getVariables().selectLocal().loadAll(VariableSelection.MAX_PASSED_BYTES);
    if (!execution.getEvents().throwError(element, code, variables)) {
      throw new StepFailure(
          ErrorType.UNHANDLED_ERROR_EVENT,
          "Expected to throw an error event with the code '" + code + "', but it was not caught");
    }
  }
}
