package io.tierflow.engine.element;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.message.SignalSender;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.VariableSelection;
import io.tierflow.protocol.Limits;

/**
 * Broadcasts a signal with the variables of the event's input mappings, and waits for its
 * acknowledgement.
 */
record SignalThrowBehavior(EventDefinition.Signal signal) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    String name = execution.getEvents().evaluateName(element, "signal name", signal.name());
    // One transaction copies the variables to all started instances. It has no element for an
    // incident.
    int startCount =
        execution
            .getState()
            .getDefinitions()
            .readStartSubscriptions(RecordKind.SIGNAL_START, name)
            .size();
    int maxBytes =
        Math.min(
            Limits.MAX_PAYLOAD_BYTES, VariableSelection.MAX_PASSED_BYTES / Math.max(1, startCount));
    ByteString variables =
        Records.joinVariables(element.getVariables().selectLocal().loadAll(maxBytes));
    new SignalSender(execution).throwSignal(element, name, variables);
  }
}
