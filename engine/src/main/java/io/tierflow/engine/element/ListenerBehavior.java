package io.tierflow.engine.element;

import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.flow.Interpreter;
import io.tierflow.engine.execution.flow.ListenerVariables;
import io.tierflow.engine.schema.JobRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.schema.ListenerJob;
import java.util.List;

/** A job that its owner waits for. It passes its result to the owner, and starts the next one. */
record ListenerBehavior(Listener listener) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    Element owner = element.getParent();
    ListenerJob.Builder description = ListenerJob.newBuilder();
    if (listener.getEvent().isTaskEvent()) {
      TaskTransitions.describeTransition(owner, description);
    }
    element.getVariables().setLocal(ListenerVariables.listPending(owner));
    description.setEvent(ListenerJob.Event.valueOf(listener.getEvent().name()));
    owner.indexKey();
    execution
        .getJobs()
        .createJob(element, listener.getJob(), JobRecord.newBuilder().setListener(description));
  }

  @Override
  public void leaveElement(FlowContext execution, Element element) {
    Element owner = element.getParent();
    List<JsonVariable> variables =
        Records.splitVariables(element.getDetails().getListenerVariables());
    if (listener.getEvent() == Listener.Event.END
        && owner.isProcess()
        && !owner.isRoot()
        && execution.getTransaction().getFeatureLevel() >= 5) {
      ListenerVariables.recordEarlierValues(owner, variables);
    }
    if (listener.getEvent() == Listener.Event.START || owner.isProcess()) {
      owner.getVariables().setLocal(variables);
    } else {
      Interpreter.mergeOutputs(owner, variables);
    }
    Listener next = listener.getNext();
    if (next != null && !owner.getDetails().getTaskTransition().hasDenialReason()) {
      execution.getInterpreter().activateElement(owner, next);
    }
  }
}
