package io.tierflow.engine.execution;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.engine.execution.start.StartLockTransitions;
import io.tierflow.engine.execution.timer.TimerSteps;
import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.hold.Holds;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.schema.HeldClose;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Instance;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes a step and the registration of its waits in other slots appear atomic. An instance is
 * <em>settled</em> when it has no deferred steps and each of its message subscriptions is drained:
 * registered, with no buffered message left for it. An ended instance also waits for its
 * {@linkplain StartLockTransitions successor}. Until then it applies only buffered messages, and
 * nothing that shows its state leaves. See journal/held-effects.md.
 *
 * <p>Draining waits only for answers to buffered deliveries, which never wait, so there is no
 * deadlock.
 */
public final class SubscriptionBarrier {
  private final Execution execution;
  private final List<LocalAnswer> localAnswers = new ArrayList<>(0);

  /** The longest start delay of the late timers that this transaction has started. */
  private final Map<Instance, Long> timerDelayMillisByInstance = new LinkedHashMap<>(0);

  /** The due time of the timer that this transaction fires, or 0. */
  private long timerDueMillis;

  /**
   * The answer to a live message that an instance applied in its channel's transaction.
   *
   * @param onSettled runs if the instance settles within this transaction
   * @param onUnsettled runs otherwise, and makes the delivery durable
   */
  public record LocalAnswer(
      Instance instance, long subscriptionKey, Runnable onSettled, Runnable onUnsettled) {}

  SubscriptionBarrier(Execution execution) {
    this.execution = execution;
  }

  /** The result is final for this transaction only after {@link Execution#runUntilIdle}. */
  public boolean isSettled(Instance instance) {
    return instance.getAttributes().getUndrainedSubscriptionCount() == 0
        && !instance.getAttributes().hasSuccession()
        && !execution.getInterpreter().hasDeferredSteps(instance);
  }

  /**
   * Returns whether the instance may take a command, timer or live delivery now. A timer that was
   * due when the input arrived comes first, however long its own task is delayed.
   *
   * @param source as in {@link HeldInputs.Input}, or null for an input that was never held
   */
  public boolean acceptsInput(Instance instance, @Nullable Object source) {
    Holds holds = execution.getServices().holds();
    return isSettled(instance)
        && !execution.getStartLockTransitions().yieldsToPublications(instance)
        && !holds.getInputs().hasEarlierInput(instance.getKey(), source)
        && !holds.getAnswers().isAwaited(new HeldAnswers.InstanceSettled(instance.getKey()))
        && !hasEarlierTimer(instance, source);
  }

  /**
   * Returns whether a timer that precedes the input of {@code source} has not taken effect, in an
   * instance that may catch {@code messageName}.
   */
  public boolean hasUnfinishedTimer(Instance instance, String messageName, Object source) {
    if (!TimerSteps.getCaughtNames(execution, instance, ExecutableProcess::getCaughtMessages)
        .mayContainName(messageName)) {
      return false;
    }
    return (instance.getAttributes().getTimerStepDueMillis() != 0 && !isSettled(instance))
        || hasEarlierTimer(instance, source);
  }

  public boolean hasEarlierTimer(Instance instance, @Nullable Object source) {
    DueTasks dueTasks = execution.getDueTasks();
    long boundMillis = getTimerBoundMillis(instance, source);
    return dueTasks.awaitsScan(instance, source, boundMillis)
        || !dueTasks.listOverdueTimers(instance, source, boundMillis).isEmpty();
  }

  private long getTimerBoundMillis(Instance instance, @Nullable Object source) {
    HeldInputs inputs = execution.getServices().holds().getInputs();
    return inputs.getTimerBoundMillis(instance.getKey(), source, execution.getTimeMillis());
  }

  /** Runs {@code input} after the instance has settled. Returns false if too much is held. */
  public boolean tryHoldInput(Instance instance, HeldInputs.Input input) {
    DueTasks dueTasks = execution.getDueTasks();
    dueTasks.expediteStepQueue(instance);
    long key = instance.getKey();
    long boundMillis = getTimerBoundMillis(instance, input.source());
    if (!dueTasks.awaitsScan(instance, input.source(), boundMillis)) {
      return tryHoldInput(
          key, input, dueTasks.listOverdueTimers(instance, input.source(), boundMillis));
    }
    if (!tryHoldInput(key, input)) {
      return false;
    }
    // The timers behind the input could fill the queue before the scans end. Letting them pass does
    // not count as a yield, since the pages of a scan could use those up.
    List<ByteString> heldKeys =
        dueTasks.streamHeldTimers(instance, input.source(), boundMillis).toList();
    DueIndex index = execution.getServices().dueTasks();
    HeldInputs inputs = execution.getServices().holds().getInputs();
    int slot = execution.getTransaction().getSlot();
    execution
        .getTransaction()
        .runAfterSuccess(() -> {
          inputs.prioritizeTimers(key, heldKeys);
          index.addScanListener(slot, key, () -> inputs.resumeInputs(key));
        });
    return true;
  }

  /** Runs {@code input} after the transition of a start lock. Returns false if too much is held. */
  public boolean tryHoldInput(long transitionKey, HeldInputs.Input input) {
    return tryHoldInput(transitionKey, input, List.of());
  }

  private boolean tryHoldInput(
      long awaitedKey, HeldInputs.Input input, List<HeldInputs.Input> earlierTimers) {
    HeldInputs inputs = execution.getServices().holds().getInputs();
    boolean hasCapacity = inputs.hasCapacity(awaitedKey, input.source());
    if (hasCapacity) {
      long nowMillis = execution.getTimeMillis();
      execution
          .getTransaction()
          .runAfterSuccess(() -> inputs.addInput(awaitedKey, input, earlierTimers, nowMillis));
    }
    return hasCapacity;
  }

  public void setTimerDueMillis(long dueMillis) {
    timerDueMillis = dueMillis;
  }

  public void onTimerStarted(Instance instance, TimerRecord timer) {
    long delayMillis = timer.getStartDelayMillis();
    if (delayMillis > 0) {
      timerDelayMillisByInstance.merge(instance, delayMillis, Math::max);
    }
  }

  public void holdLocalAnswer(LocalAnswer answer) {
    localAnswers.add(answer);
  }

  /**
   * Releases the locks, listed records, local answers and closes of the instances that have
   * settled.
   */
  public void releaseSettledInstances() {
    execution.getStartLockTransitions().releaseSettledStarts();
    for (Instance instance : execution.getState().getLoadedInstances()) {
      if (instance.getAttributes().getHeldChangesCount() > 0 && isSettled(instance)) {
        execution.getListedRecords().releaseChanges(instance);
      }
    }
    for (int index = 0; index < localAnswers.size(); index++) {
      LocalAnswer answer = localAnswers.get(index);
      if (isSettled(answer.instance())) {
        localAnswers.remove(index--).onSettled().run();
      }
    }
    execution.getSubscriptions().releaseCloses();
  }

  /**
   * Releases one local answer, if any, and then the close, although {@code instance} is unsettled.
   */
  public void releaseClose(Instance instance, HeldClose close) {
    for (int index = 0; index < localAnswers.size(); index++) {
      if (localAnswers.get(index).subscriptionKey() == close.getSubscription().getKey()) {
        localAnswers.remove(index--).onSettled().run();
      }
    }
    instance
        .getAttributes()
        .removeHeldCloses(instance.getAttributes().getHeldClosesList().indexOf(close));
    execution.getSubscriptions().sendClose(close, false);
  }

  /** Stores what unsettled instances hold, and wakes what waited for the others. */
  void finishTransaction() {
    localAnswers.forEach(answer -> answer.onUnsettled().run());
    execution.getSubscriptions().storeOpens();
    timerDelayMillisByInstance.forEach(
        (instance, delayMillis) -> TimerSteps.reportLateTimer(execution, instance, delayMillis));
    Holds holds = execution.getServices().holds();
    for (Instance instance : execution.getState().getLoadedInstances()) {
      boolean isSettled = isSettled(instance);
      instance.saveRetiredKeys(isSettled);
      if (!isSettled) {
        execution.getListedRecords().limitHeldChanges(instance);
        TimerSteps.reportUnsettled(execution, instance, timerDueMillis);
        continue;
      }
      TimerSteps.endStep(execution, instance);
      instance.getAttributes().clearDrainingKeys();
      execution.getListedRecords().releaseChanges(instance);
      execution.getPendingStarts().onInstanceSettled(instance);
      execution
          .getTransaction()
          .runAfterSuccess(() -> {
            execution.getServices().timerProgress().onSettled(instance.getKey());
            holds.onInstanceSettled(instance.getKey());
          });
    }
  }
}
