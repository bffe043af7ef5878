package io.tierflow.engine.element;

import io.tierflow.bpmn.model.EventBasedGateway;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.state.instance.Element;

/** Waits for all following events. The first that occurs replaces the gateway's token. */
record EventBasedGatewayBehavior(EventBasedGateway gateway) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    execution.getEvents().subscribeEvents(element, gateway.getEvents());
  }
}
