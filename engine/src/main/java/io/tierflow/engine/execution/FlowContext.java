package io.tierflow.engine.execution;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.flow.Events;
import io.tierflow.engine.execution.flow.Incidents;
import io.tierflow.engine.execution.flow.Interpreter;
import io.tierflow.engine.execution.flow.Lifecycle;
import io.tierflow.engine.execution.job.Jobs;
import io.tierflow.engine.state.instance.Instance;

/**
 * The layer of an {@link Execution} that runs BPMN steps. Its parts call each other, because steps
 * start and end other elements. They reach the layer above only through the last three methods.
 */
public interface FlowContext extends TransactionContext {
  ActionExecutor<? extends FlowContext> getExecutor();

  Behavior getBehavior(FlowNode node);

  StepGuard getStepGuard();

  Interpreter getInterpreter();

  Events getEvents();

  Jobs getJobs();

  default Incidents getIncidents() {
    return new Incidents(this);
  }

  default Lifecycle getLifecycle() {
    return new Lifecycle(this);
  }

  EventSubscriptions getSubscriptions();

  InputBarrier getSubscriptionBarrier();

  /** Lets the next buffered message of the ended instance's key start an instance. */
  void releaseStartLock(Instance instance, String processId);
}
