package io.tierflow.engine.element;

import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.ScriptTask;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.state.instance.Element;
import java.util.List;

/** A task that completes with the value of a FEEL expression. */
record ScriptTaskBehavior(ScriptTask task) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    byte[] value =
        StepFailure.evaluateOrFail(() ->
            task.getExpression()
                .evaluateJson(element.getVariables(), execution.getCalendarMillis()));
    execution
        .getInterpreter()
        .completeElement(element, List.of(new JsonVariable(task.getResultVariable(), value)));
  }
}
