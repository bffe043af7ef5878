package io.tierflow.engine.element;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.flow.Compensations;
import io.tierflow.engine.execution.flow.Interpreter;
import io.tierflow.engine.execution.flow.Joins;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.state.instance.Element;

/** A process, sub-process or event sub-process: it completes when no token is left in it. */
record ContainerBehavior(FlowContainer container, boolean throwsCompensation) implements Behavior {
  ContainerBehavior(FlowContainer container) {
    this(container, Compensations.hasThrowEvent(container));
  }

  @Override
  public void start(FlowContext execution, Element element) {
    ElementDetails.Builder record = element.editDetails();
    if (throwsCompensation && execution.getTransaction().getFeatureLevel() >= 5) {
      record.setRecordsAllCompletions(true);
    }
    FlowNode startEvent =
        record.getStartEventIndex() == 0
            ? requireNonNull(container.getNoneStartEvent())
            : element.getDefinition().getNode(record.getStartEventIndex());
    Interpreter interpreter = execution.getInterpreter();
    interpreter.completeElement(
        interpreter.activateElement(element, startEvent),
        Records.splitVariables(record.getStartVariables()));
    record.clearStartEventIndex().clearStartVariables();
  }

  @Override
  public void resumeElement(FlowContext execution, Element element) {
    if (element.getDetails(ElementDetails.JOIN_TOKENS_FIELD_NUMBER).getJoinTokensCount() > 0) {
      Joins.resumeJoins(execution, element);
    } else if (!element.hasLiveChildren()) {
      execution.getInterpreter().completeElement(element);
    }
  }
}
