package io.tierflow.engine.element;

import io.tierflow.bpmn.decision.Decision;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.DecisionTask;
import io.tierflow.engine.execution.ErrorType;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.Bindings;
import io.tierflow.protocol.schema.BindingSelector;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.List;

/**
 * A task that completes with the result of a decision. It stores no reference to the decision, so
 * the resolution of an incident selects the version again.
 */
record DecisionTaskBehavior(DecisionTask task) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    BindingSelector selector =
        CalledDefinitions.evaluateSelector(
            execution, element, Kind.DECISION, task.getCalledDecision());
    Decision decision = execution.getState().getDefinitions().findDecision(selector);
    if (decision == null) {
      throw new StepFailure(
          ErrorType.CALLED_DECISION_ERROR,
          "Expected the decision with id '%s' to be deployed%s, but it is not"
              .formatted(selector.getId(), Bindings.describeCondition(selector)));
    }
    byte[] value =
        StepFailure.evaluateOrFail(
            ErrorType.DECISION_EVALUATION_ERROR,
            () -> decision.evaluateJson(element.getVariables(), execution.getCalendarMillis()));
    execution
        .getInterpreter()
        .completeElement(element, List.of(new JsonVariable(task.getResultVariable(), value)));
  }
}
