package io.tierflow.engine.execution;

import io.tierflow.engine.EngineHost;
import io.tierflow.engine.Transaction;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.schema.ElementRef;
import io.tierflow.engine.schema.JobRecord;
import io.tierflow.engine.state.Element;

/**
 * A job that the dispatcher took from the backlog while its instance was unsettled. It is offered
 * again afterwards. Its backlog entry stays, so that a new term finds it.
 */
record HeldJob(EngineServices services, ElementRef job) implements EngineHost.Task {
  /** The backoff of a job beyond the limit of held inputs. */
  private static final long BACKOFF_MILLIS = 1_000;

  static void holdJob(Execution execution, Element element) {
    HeldJob task = new HeldJob(execution.getServices(), element.getRef());
    HeldInputs.Input input = new HeldInputs.Input(task.job, 0, task);
    if (!execution.getSettlement().tryHoldInput(element.getInstance(), input)) {
      execution.getJobs().delayJob(element, BACKOFF_MILLIS);
    }
  }

  @Override
  public void executeTransaction(Transaction transaction) {
    Execution.executeAction(services, transaction, this::offerJob);
  }

  private void offerJob(Execution execution) {
    Element element = execution.getState().findElement(job);
    if (element == null
        || !element.isLive()
        || !element.getDetails().hasJob()
        || element.getDetails().getJob().getState() != JobRecord.State.ACTIVATABLE) {
      return;
    }
    if (!execution.getSettlement().acceptsInput(element.getInstance(), job)) {
      holdJob(execution, element);
    } else {
      execution.getJobs().revokeLease(element);
    }
  }
}
