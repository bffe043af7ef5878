package io.tierflow.engine.execution;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.StateMiss;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.execution.flow.Events;
import io.tierflow.engine.execution.flow.Incidents;
import io.tierflow.engine.execution.flow.Interpreter;
import io.tierflow.engine.execution.flow.Lifecycle;
import io.tierflow.engine.execution.flow.ListedRecords;
import io.tierflow.engine.execution.job.Jobs;
import io.tierflow.engine.execution.message.Correlator;
import io.tierflow.engine.execution.message.PendingCorrelations;
import io.tierflow.engine.execution.message.PendingSignals;
import io.tierflow.engine.execution.message.Retention;
import io.tierflow.engine.execution.message.SiblingBacklogs;
import io.tierflow.engine.execution.message.Subscriptions;
import io.tierflow.engine.execution.start.EventStarts;
import io.tierflow.engine.execution.start.PendingStarts;
import io.tierflow.engine.execution.start.StartLockTransitions;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.message.Channel;
import java.util.function.Consumer;

/**
 * The context of one run of a transaction. A caller changes state through its parts, which queue
 * the consequences, and then calls {@link #finishExecution}.
 */
public final class Execution {
  private final EngineServices services;
  private final WorkflowState state;
  private final StepGuard stepGuard;
  private final Interpreter interpreter = new Interpreter(this);
  private final Events events = new Events(this);
  private final Subscriptions subscriptions = new Subscriptions(this);
  private final Correlator correlator = new Correlator(this);
  private final Jobs jobs = new Jobs(this);
  private final SubscriptionBarrier subscriptionBarrier = new SubscriptionBarrier(this);
  private final PendingStarts pendingStarts = new PendingStarts(this);
  private final EventStarts eventStarts = new EventStarts(this);
  private final SiblingBacklogs siblingBacklogs = new SiblingBacklogs(this);
  private final StartLockTransitions startLockTransitions = new StartLockTransitions(this);

  private Execution(EngineServices services, Transaction transaction, StepGuard stepGuard) {
    this.stepGuard = stepGuard;
    this.services = services;
    this.state = new WorkflowState(transaction, services.definitions());
  }

  /**
   * Runs {@code body}, which ends with {@link #finishExecution}. A step that throws raises an
   * incident; see {@link StepGuard}. Any other failure reaches the host. The actions that the
   * caller has registered survive each rerun.
   */
  public static void runTransaction(
      EngineServices services, Transaction transaction, Consumer<Execution> body) {
    StepGuard guard = new StepGuard();
    int callerActionCount = transaction.getSuccessActionCount();
    while (true) {
      try {
        body.accept(new Execution(services, transaction, guard));
        return;
      } catch (RuntimeException | StackOverflowError failure) {
        StepGuard next = failure instanceof StateMiss ? null : guard.planNextRun(failure);
        if (next == null) {
          throw failure;
        }
        transaction.discardChanges(callerActionCount);
        transaction.getWorkMeter().replayClockReads();
        guard = next;
      }
    }
  }

  public StepGuard getStepGuard() {
    return stepGuard;
  }

  public EngineServices getServices() {
    return services;
  }

  public WorkflowState getState() {
    return state;
  }

  public Transaction getTransaction() {
    return state.getTransaction();
  }

  public long getTimeMillis() {
    return getTransaction().getTimeMillis();
  }

  public long getCalendarMillis() {
    return getTransaction().getCalendarMillis();
  }

  /** Converts a calendar time to the slot's time. */
  public long toSlotTime(long calendarMillis) {
    return SlotCommandTimes.shiftTime(calendarMillis, getTransaction().getTimeOffset().getMillis());
  }

  public Interpreter getInterpreter() {
    return interpreter;
  }

  public Events getEvents() {
    return events;
  }

  public Subscriptions getSubscriptions() {
    return subscriptions;
  }

  public Correlator getCorrelator() {
    return correlator;
  }

  public Jobs getJobs() {
    return jobs;
  }

  public SubscriptionBarrier getSubscriptionBarrier() {
    return subscriptionBarrier;
  }

  public PendingStarts getPendingStarts() {
    return pendingStarts;
  }

  public EventStarts getEventStarts() {
    return eventStarts;
  }

  public SiblingBacklogs getSiblingBacklogs() {
    return siblingBacklogs;
  }

  public StartLockTransitions getStartLockTransitions() {
    return startLockTransitions;
  }

  public Incidents getIncidents() {
    return new Incidents(this);
  }

  public ListedRecords getListedRecords() {
    return new ListedRecords(this);
  }

  public Lifecycle getLifecycle() {
    return new Lifecycle(this);
  }

  public DueTasks getDueTasks() {
    return new DueTasks(this);
  }

  /** Runs steps and correlates messages until everything waits or the budget is spent. */
  public void runUntilIdle() {
    do {
      runSteps();
    } while (correlator.matchNext() || startLockTransitions.advanceNext());
  }

  /** Runs what is queued, leases or enqueues the new jobs, and writes all changes. */
  public void finishExecution() {
    runUntilIdle();
    pendingStarts.countLocalStarts();
    eventStarts.storeDeferredStarts();
    subscriptions.storeDetached();
    interpreter.saveRemainingWork();
    jobs.dispatchActivatableJobs();
    subscriptionBarrier.finishTransaction();
    correlator.resolveLiveMessages();
    siblingBacklogs.saveHeads();
    Retention retention = new Retention(this);
    for (Channel channel : state.getLoadedChannels()) {
      PendingCorrelations.settleRequests(this, channel);
      PendingSignals.settleSignals(this, channel);
      retention.prepareForSave(channel);
    }
    state.saveChanges();
  }

  /** Runs {@code action} and all that it causes in {@code transaction}. */
  public static void executeAction(
      EngineServices services, Transaction transaction, Consumer<Execution> action) {
    runTransaction(
        services,
        transaction,
        execution -> {
          action.accept(execution);
          execution.finishExecution();
        });
  }

  /** Runs the queued steps without correlating messages. */
  public void runSteps() {
    interpreter.runStepQueues();

    subscriptions.closeDetached();
    subscriptionBarrier.releaseSettledInstances();
  }

  public void sendSlotCommand(int slot, SlotCommand.Builder command) {
    ByteString payload =
        SlotCommandTimes.shiftTimes(command.build(), -getTransaction().getTimeOffset().getMillis())
            .toByteString();
    getTransaction().runAfterSuccess(() -> services.host().sendSlotCommand(slot, payload));
  }
}
