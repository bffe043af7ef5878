package io.tierflow.engine.execution.job;

import io.tierflow.engine.execution.EngineServices;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.job.JobConsumer;
import io.tierflow.engine.schema.ElementRef;
import io.tierflow.engine.schema.JobRecord;
import io.tierflow.engine.state.instance.Element;

/**
 * A job that the dispatcher took from the backlog while its instance was unsettled. It is offered
 * again afterwards. Its backlog entry stays, so that a new term finds it.
 *
 * <p>A busy instance is settled only between two inputs, and a backlog leaves no credit unused. A
 * job that was requeued before therefore keeps the credit of {@code consumer}, and precedes the
 * other inputs. A first hold does not, or an outage would let each new job delay the others.
 */
record HeldJob(ElementRef job, JobConsumer consumer) {
  /** The backoff of a job beyond the limit of held inputs. */
  private static final long BACKOFF_MILLIS = 1_000;

  static void holdJob(FlowContext execution, Element element, JobConsumer consumer) {
    EngineServices services = execution.getServices();
    HeldJob task = new HeldJob(element.getRef(), consumer);
    // See Jobs.addToBacklog.
    boolean wasRequeued = element.getDetails().getJob().getSequence() == element.getKey();
    if (task.holdOrDelayJob(execution, element) && wasRequeued) {
      execution
          .getTransaction()
          .runAfterSuccess(() -> {
            consumer.reserveCredit(element.getKey(), services.host().getMonotonicMillis());
            services.holds().getInputs().prioritizeInput(element.getInstance().getKey(), task.job);
          });
    }
  }

  /** Returns whether the job is held. */
  private boolean holdOrDelayJob(FlowContext execution, Element element) {
    HeldInputs.Input input =
        new HeldInputs.Input(job, 0, execution.getExecutor().createTask(this::offerJob));
    boolean isHeld = execution.getSubscriptionBarrier().tryHoldInput(element.getInstance(), input);
    if (!isHeld) {
      execution.getJobs().delayJob(element, BACKOFF_MILLIS);
    }
    return isHeld;
  }

  private void offerJob(FlowContext execution) {
    Element element = execution.getState().findElement(job);
    if (element == null
        || !element.isLive()
        || !element.getDetails().hasJob()
        || element.getDetails().getJob().getState() != JobRecord.State.ACTIVATABLE) {
      releaseCredit(execution);
      return;
    }
    if (!execution.getSubscriptionBarrier().acceptsInput(element.getInstance(), job)) {
      holdOrDelayJob(execution, element);
      return;
    }
    releaseCredit(execution);
    if (!consumer.canTakeHeldJob(element.getKey())
        || !execution.getJobs().leaseJob(element, consumer)) {
      execution.getJobs().revokeLease(element);
    }
  }

  private void releaseCredit(FlowContext execution) {
    execution.getTransaction().runAfterSuccess(() -> consumer.releaseCredit(job.getElementKey()));
  }
}
