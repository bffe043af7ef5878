package io.tierflow.engine.execution;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.event.EventRecorder;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.flow.Events;
import io.tierflow.engine.execution.flow.Interpreter;
import io.tierflow.engine.execution.flow.UserTasks;
import io.tierflow.engine.execution.job.Jobs;
import io.tierflow.engine.execution.message.AnnouncedWaits;
import io.tierflow.engine.execution.message.Correlator;
import io.tierflow.engine.execution.message.PendingCorrelations;
import io.tierflow.engine.execution.message.PendingSignals;
import io.tierflow.engine.execution.message.Retention;
import io.tierflow.engine.execution.message.SiblingBacklogs;
import io.tierflow.engine.execution.message.Subscriptions;
import io.tierflow.engine.execution.start.EventStarts;
import io.tierflow.engine.execution.start.PendingStarts;
import io.tierflow.engine.execution.start.StartLockTransitions;
import io.tierflow.engine.execution.start.SuspendedStarts;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.message.Channel;
import java.util.List;

/**
 * The context of one run of a transaction. A caller changes state through its parts, which queue
 * the consequences, and then calls {@link #finishExecution}, which has the order of the phases.
 * Each part sees only its own layer and those below: {@link TransactionContext}, {@link
 * FlowContext} or {@link MessageContext}.
 *
 * <p>This is everything that delays an input or an answer. {@link SubscriptionBarrier} defines
 * <em>settled</em>. A held call ends at its deadline, and {@code HeldCalls} bounds their number.
 *
 * <table>
 * <caption>What waits for what</caption>
 * <tr><th>What waits<th>For<th>Decided by<th>Kept in
 * <tr><td>A call, timer, live delivery, signal acknowledgement or job lease
 *     <td>Its instance to settle, and each input with an earlier event time
 *     <td>{@code SubscriptionBarrier}, {@code HeldJob}<td>{@code HeldInputs}
 * <tr><td>A buffered message
 *     <td>Remaining steps, earlier timers, and earlier messages of the instance's other keys
 *     <td>{@code SubscriptionBarrier}<td>Its channel
 * <tr><td>A buffered message
 *     <td>Earlier messages of its key's other names
 *     <td>{@code SiblingBacklogs}, {@code SiblingOrder}<td>Its channel
 * <tr><td>A publication without a TTL
 *     <td>The overdue timers of its key's instances, and their steps
 *     <td>{@code PublicationGate}, {@code TimerProgress}<td>{@code HeldInputs}
 * <tr><td>A publication without a TTL
 *     <td>The overdue timers that have announced a wait for it, and their steps
 *     <td>{@code PublicationGate}, {@code AnnouncedWaits}<td>{@code HeldInputs}
 * <tr><td>A start message
 *     <td>The transition of its key's start lock
 *     <td>{@code RequestGate}, {@code StartLockTransitions}<td>{@code HeldInputs}
 * <tr><td>A signal
 *     <td>Its thrower to settle, then each partition's overdue timers and signal subscriptions
 *     <td>{@code SignalBarrier}, {@code TimerProgress}<td>{@code SignalBarrier}
 * <tr><td>A close, a changed incident or user task, or the answer to a live delivery
 *     <td>Its instance to settle
 *     <td>{@code SubscriptionBarrier}<td>The instance's record, or the outbox
 * <tr><td>Any response
 *     <td>Its target, and each instance that it has started, to settle
 *     <td>{@code RequestGate}, {@code PendingStarts}<td>{@code HeldAnswers}
 * <tr><td>The response to a publication, correlation or broadcast
 *     <td>Each receiver to apply the message and settle
 *     <td>{@code LiveMessages}, {@code PendingCorrelations}, {@code PendingSignals}
 *     <td>{@code HeldAnswers}
 * <tr><td>A list of messages
 *     <td>The instances that have consumed them to settle
 *     <td>{@code UnconfirmedConsumers}<td>{@code HeldInputs}
 * <tr><td>A call for a result<td>Its instance to end<td>{@code Lifecycle}<td>{@code HeldAnswers}
 * </table>
 */
public final class Execution implements MessageContext {
  private final TransactionExecutor executor;
  private final WorkflowState state;
  private final StepGuard stepGuard;
  private final EventRecorder eventRecorder;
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

  Execution(TransactionExecutor executor, Transaction transaction, StepGuard stepGuard) {
    this.stepGuard = stepGuard;
    this.executor = executor;
    this.state = new WorkflowState(transaction, executor.services().definitions());
    this.eventRecorder =
        new EventRecorder(state, executor.services().host(), UserTasks::restoreProperties);
    state.setVariableListener(eventRecorder);
  }

  @Override
  public TransactionExecutor getExecutor() {
    return executor;
  }

  @Override
  public Behavior getBehavior(FlowNode node) {
    return executor.behaviors().apply(node);
  }

  @Override
  public SuspendedStarts getSuspendedStarts() {
    return executor.suspendedStarts();
  }

  @Override
  public void releaseStartLock(Instance instance, String processId) {
    startLockTransitions.releaseLock(instance, processId);
  }

  @Override
  public StepGuard getStepGuard() {
    return stepGuard;
  }

  @Override
  public EngineServices getServices() {
    return executor.services();
  }

  @Override
  public WorkflowState getState() {
    return state;
  }

  @Override
  public EventRecorder getEventRecorder() {
    return eventRecorder;
  }

  @Override
  public Interpreter getInterpreter() {
    return interpreter;
  }

  @Override
  public Events getEvents() {
    return events;
  }

  @Override
  public Subscriptions getSubscriptions() {
    return subscriptions;
  }

  @Override
  public Correlator getCorrelator() {
    return correlator;
  }

  @Override
  public Jobs getJobs() {
    return jobs;
  }

  @Override
  public SubscriptionBarrier getSubscriptionBarrier() {
    return subscriptionBarrier;
  }

  @Override
  public PendingStarts getPendingStarts() {
    return pendingStarts;
  }

  @Override
  public EventStarts getEventStarts() {
    return eventStarts;
  }

  @Override
  public SiblingBacklogs getSiblingBacklogs() {
    return siblingBacklogs;
  }

  @Override
  public StartLockTransitions getStartLockTransitions() {
    return startLockTransitions;
  }

  @Override
  public void runUntilIdle() {
    do {
      runSteps();
    } while (correlator.matchNext() || startLockTransitions.advanceNext());
  }

  /**
   * Runs the phases of a transaction that follow its input. Each reads the results of the earlier.
   */
  public void finishExecution() {
    // 1. Only this phase runs steps and matches messages. It decides which instances are settled.
    runUntilIdle();
    if (new AnnouncedWaits(this).tryUpdateAnnouncements()) {
      runUntilIdle();
    }
    subscriptions.scheduleTrials();

    // 2. Stores what the budget has left. Answers wait for the starts, so those are counted first.
    // The detached subscriptions are a part of the step queue's record, which is saved next.
    pendingStarts.countLocalStarts();
    eventStarts.storeDeferredStarts();
    subscriptions.storeDetached();
    interpreter.saveRemainingWork();

    // 3. Releases or holds the effects of each instance. Jobs come first: their dispatch can raise
    // an incident, whose record the barrier writes. The barrier ends the starts that have settled.
    jobs.dispatchActivatableJobs();
    subscriptionBarrier.finishTransaction();

    // 4. Decides the answers of each channel, which depend on its live messages and pending starts.
    // Retention comes last, because a failed correlation removes its message.
    correlator.resolveLiveMessages();
    siblingBacklogs.saveHeads();
    Retention retention = new Retention(this);
    List<Channel> channels = state.getLoadedChannels();
    for (int index = 0; index < channels.size(); index++) {
      Channel channel = channels.get(index);
      PendingCorrelations.settleRequests(this, channel);
      PendingSignals.settleSignals(this, channel);
      retention.prepareForSave(channel);
    }

    // 5. Writes each changed record once.
    eventRecorder.writePages();
    state.saveChanges();
  }

  @Override
  public void runSteps() {
    interpreter.runStepQueues();

    subscriptions.closeDetached();
    subscriptionBarrier.releaseSettledInstances();
  }
}
