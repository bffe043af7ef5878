package io.tierflow.engine.element;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.model.ConditionalGateway;
import io.tierflow.bpmn.model.ExclusiveGateway;
import io.tierflow.bpmn.model.SequenceFlow;
import io.tierflow.engine.execution.ErrorType;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.flow.Joins;
import io.tierflow.engine.state.instance.Element;
import java.util.ArrayList;
import java.util.List;

/** An exclusive gateway takes the first eligible flow, an inclusive gateway all of them. */
record ConditionalGatewayBehavior(ConditionalGateway gateway) implements Behavior {
  /** A gateway is active only as the owner of a deadlock's incident, which a user has resolved. */
  @Override
  public void resumeElement(FlowContext execution, Element element) {
    Joins.fireGateway(execution, element.getParent(), gateway);
  }

  @Override
  public void leaveElement(FlowContext execution, Element element) throws StepFailure {
    SequenceFlow defaultFlow = gateway.getDefaultFlow();
    List<SequenceFlow> selected = new ArrayList<>(1);
    for (int index = 0; index < gateway.getOutgoing().size(); index++) {
      SequenceFlow flow = gateway.getOutgoing().get(index);
      if (!flow.equals(defaultFlow) && isEligible(execution, element, flow)) {
        selected.add(flow);
        if (gateway instanceof ExclusiveGateway) {
          break;
        }
      }
    }
    if (selected.isEmpty() && defaultFlow != null) {
      selected.add(defaultFlow);
    }
    if (selected.isEmpty() && !gateway.getOutgoing().isEmpty()) {
      throw new StepFailure(
          ErrorType.CONDITION_ERROR,
          "Expected at least one condition of "
              + gateway
              + " to evaluate to true, or to have a default flow");
    }
    execution.getInterpreter().takeFlows(element, selected);
  }

  private static boolean isEligible(FlowContext execution, Element element, SequenceFlow flow)
      throws StepFailure {
    Expression condition = flow.getCondition();
    try {
      return condition == null
          || condition.evaluateBoolean(
              element.getVisibleVariables(), execution.getCalendarMillis());
    } catch (EvaluationException e) {
      throw new StepFailure(e);
    }
  }
}
