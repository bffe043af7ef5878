package io.tierflow.engine.execution;

import static io.tierflow.engine.codec.SlotCommandTimes.TOLERANCE_MILLIS;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.engine.execution.flow.StepQueue;
import io.tierflow.engine.execution.message.KeyOrder;
import io.tierflow.engine.execution.message.SiblingOrder;
import io.tierflow.engine.execution.start.StartLockTransitions;
import io.tierflow.engine.execution.timer.TimerEntries;
import io.tierflow.engine.execution.timer.TimerSteps;
import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.hold.Holds;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.schema.HeldClose;
import io.tierflow.engine.schema.TimerId;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.BufferedBounds;
import io.tierflow.engine.state.instance.HeldCloses;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.Subscription;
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
 * <p>An instance applies its inputs in the order of their event times. A buffered message waits
 * only for earlier inputs, and for the answers of other channels, which never wait for an instance
 * to settle. So draining has no deadlock. {@link Execution} lists what waits for what.
 */
public final class SubscriptionBarrier implements InputBarrier {
  /** The result of {@link #runEarlierInput}. */
  public enum Precedence {
    /** No input precedes the message. */
    MESSAGE_IS_NEXT,
    /** The transaction has run an earlier input, which may have changed the subscription. */
    INPUT_HAS_RUN,
    /** The message stays in its channel, which repeats the delivery. */
    DEFERRED
  }

  private final MessageContext execution;
  private final List<LocalAnswer> localAnswers = new ArrayList<>(0);

  /** The longest start delay of the late timers that this transaction has started. */
  private Map<Instance, Long> timerDelayMillisByInstance = Map.of();

  /** This transaction has deferred a message of these for a scan or a held input. */
  private final List<Instance> blockedInstances = new ArrayList<>(0);

  /** This transaction has deferred the messages of these for the bound of another key. */
  private final List<DeferredHead> deferredHeads = new ArrayList<>(0);

  private record DeferredHead(Instance instance, long subscriptionKey) {}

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

  SubscriptionBarrier(MessageContext execution) {
    this.execution = execution;
  }

  @Override
  public boolean isSettled(Instance instance) {
    return instance.getAttributes().getUndrainedSubscriptionCount() == 0
        && !instance.getAttributes().hasSuccession()
        && !execution.getInterpreter().hasDeferredSteps(instance);
  }

  @Override
  public boolean acceptsInput(Instance instance, @Nullable Object source) {
    Holds holds = execution.getServices().holds();
    if (holds.getInputs().precedesBufferedMessages(instance.getKey(), source)
        && !execution.getInterpreter().hasDeferredSteps(instance)) {
      return true;
    }
    return isSettled(instance)
        && !execution.getStartLockTransitions().yieldsToPublications(instance)
        && !holds.getInputs().hasEarlierInput(instance.getKey(), source)
        && !holds.getAnswers().isAwaited(new HeldAnswers.InstanceSettled(instance.getKey()))
        && !hasEarlierTimer(instance, source);
  }

  /** Returns the event time of the call or live delivery of {@code source}. */
  public long getArrivalMillis(Instance instance, Object source) {
    return getInputs().getArrivalMillis(instance.getKey(), source, execution.getTimeMillis());
  }

  /**
   * Runs the first step or timer that precedes a buffered message of {@code subscription}, or
   * defers that message until no unknown or held input can precede it.
   *
   * @param publishMillis the publication by the channel's clock, or 0 in a delivery of release
   *     0.2.0
   * @param earliestMillis a time of this slot that is not after the publication
   * @param hasCompetitors other subscribers of its channel may wait for the channel's bound
   */
  public Precedence runEarlierInput(
      Instance instance,
      Subscription subscription,
      long publishMillis,
      long earliestMillis,
      boolean hasCompetitors) {
    if (execution.getInterpreter().hasDeferredSteps(instance)) {
      execution.getInterpreter().resumeStepQueue(instance);
      execution.runSteps();
      return Precedence.INPUT_HAS_RUN;
    }
    long leadMillis = getLeadMillis(publishMillis, earliestMillis);
    boolean isLate =
        publishMillis - leadMillis - TOLERANCE_MILLIS > instance.getClock().getStepMillis();
    KeyOrder.loadSiblings(instance, subscription);
    List<Subscription> siblings = SiblingOrder.listUndrained(instance, subscription);
    long timerBoundMillis = earliestMillis;
    if (SiblingOrder.hasOtherUndrained(instance, subscription, siblings.size())) {
      BufferedBounds bounds = instance.getBufferedBounds();
      List<Subscription> rivals = KeyOrder.listRivals(instance, subscription);
      if (rivals == null) {
        siblings.forEach(sibling -> bounds.raiseBound(sibling, publishMillis, leadMillis));
      }
      if (rivals == null
          ? bounds.getFirstMillis() < publishMillis
          : rivals.stream().anyMatch(rival -> bounds.getMillis(rival) < publishMillis)) {
        siblings.forEach(sibling -> bounds.raiseBound(sibling, publishMillis, leadMillis));
        bounds.markDeferredUntilFirst(subscription);
        if (hasCompetitors) {
          deferredHeads.add(new DeferredHead(instance, subscription.getKey()));
        }
        return Precedence.DEFERRED;
      }
      if (isLate) {
        // The channel has chosen the earliest message of all siblings.
        siblings.forEach(sibling -> bounds.raiseBound(sibling, publishMillis, leadMillis));
        if (bounds.getFirstMillis() < publishMillis - TOLERANCE_MILLIS) {
          bounds.markDeferred(subscription);
          return Precedence.DEFERRED;
        }
      }
      timerBoundMillis =
          Math.min(earliestMillis, publishMillis - TOLERANCE_MILLIS - bounds.getLeadMillis());
    }
    Precedence precedence = runEarlierTimer(instance, subscription, timerBoundMillis);
    if (precedence == Precedence.DEFERRED) {
      BufferedBounds bounds = instance.getBufferedBounds();
      siblings.forEach(sibling -> bounds.raiseBound(sibling, publishMillis, leadMillis));
      bounds.markDeferred(subscription);
      blockedInstances.add(instance);
    }
    return precedence;
  }

  /** Notes that no buffered message of {@code subscription} precedes {@code publishMillis}. */
  public void recordBufferedBound(
      Instance instance, Subscription subscription, long publishMillis, long earliestMillis) {
    // Only another subscription's message waits for a bound.
    if (instance.getAttributes().getUndrainedSubscriptionCount() > 1) {
      instance
          .getBufferedBounds()
          .raiseBound(subscription, publishMillis, getLeadMillis(publishMillis, earliestMillis));
    }
  }

  /** Returns by how much the clock of {@code publishMillis} is known to be ahead. */
  private static long getLeadMillis(long publishMillis, long earliestMillis) {
    return Math.max(0, publishMillis - TOLERANCE_MILLIS - earliestMillis);
  }

  /** A held change runs first if it arrived before that timer was due. */
  private Precedence runEarlierTimer(
      Instance instance, Subscription subscription, long boundMillis) {
    OverdueTimers overdueTimers = new OverdueTimers(execution);
    TimerEntries entries = new TimerEntries(execution, instance);
    if (!instance.tryLoadDueElements()) {
      TimerId entry =
          overdueTimers.findScannedTimer(instance, boundMillis, subscription.getElementKey());
      if (entry == null && overdueTimers.awaitsScan(instance, null, boundMillis)) {
        return Precedence.DEFERRED;
      }
      if (entry != null && !entries.isLiveTimer(entry)) {
        execution.getDueTasks().cancelTimer(entry);
        overdueTimers.discardHeldEntry(instance, entry);
        entries.runEntry(entry);
        execution.getState().getBudget().chargeStep();
        return Precedence.INPUT_HAS_RUN;
      }
    }
    TimerEntries.DueTimer timer = entries.findTimerBefore(boundMillis, subscription);
    if (timer == null) {
      return Precedence.MESSAGE_IS_NEXT;
    }
    HeldInputs inputs = getInputs();
    if (inputs.getFirstChangeMillis(instance.getKey()) < timer.readyMillis()) {
      execution.getTransaction().runAfterSuccess(() -> inputs.resumeFirstChange(instance.getKey()));
      return Precedence.DEFERRED;
    }
    timerDueMillis = timer.id().getDueMillis();
    overdueTimers.discardHeldEntry(instance, timer.id());
    entries.fireBeforeEntry(timer.id());
    execution.runSteps();
    return Precedence.INPUT_HAS_RUN;
  }

  /** Saves a deferred message its channel's resend timeout, once no bound precedes it. */
  private void resumeDeferredMessages(Instance instance) {
    if (instance.mayHaveBufferedBounds() && !blockedInstances.contains(instance)) {
      BufferedBounds bounds = instance.getBufferedBounds();
      bounds
          .takeDeferredKeys(TOLERANCE_MILLIS)
          .forEach(execution.getSubscriptions()::resumeDelivery);
    }
  }

  private void reportDeferredHead(DeferredHead head) {
    Subscription subscription = head.instance().findSubscription(head.subscriptionKey());
    if (subscription != null && !subscription.isDrained()) {
      execution.getSubscriptions().requestBoundBroadcast(subscription.getKey());
    }
  }

  private HeldInputs getInputs() {
    return execution.getServices().holds().getInputs();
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
    return (TimerSteps.isInTimerStep(instance) && !isSettled(instance))
        || hasEarlierTimer(instance, source);
  }

  public boolean hasEarlierTimer(Instance instance, @Nullable Object source) {
    OverdueTimers overdueTimers = new OverdueTimers(execution);
    long boundMillis = getTimerBoundMillis(instance, source);
    return overdueTimers.awaitsScan(instance, source, boundMillis)
        || !overdueTimers.listOverdueTimers(instance, source, boundMillis).isEmpty();
  }

  private long getTimerBoundMillis(Instance instance, @Nullable Object source) {
    HeldInputs inputs = getInputs();
    return inputs.getTimerBoundMillis(instance.getKey(), source, execution.getTimeMillis());
  }

  @Override
  public boolean tryHoldInput(Instance instance, HeldInputs.Input input) {
    OverdueTimers overdueTimers = new OverdueTimers(execution);
    if (StepQueue.hasStoredSteps(instance)) {
      execution.getDueTasks().expediteStepQueue(instance);
    }
    long key = instance.getKey();
    long boundMillis = getTimerBoundMillis(instance, input.source());
    if (!overdueTimers.awaitsScan(instance, input.source(), boundMillis)) {
      return tryHoldInput(
          key, input, overdueTimers.listOverdueTimers(instance, input.source(), boundMillis));
    }
    if (!tryHoldInput(key, input)) {
      return false;
    }
    // The timers behind the input could fill the queue before the scans end. Letting them pass does
    // not count as a yield, since the pages of a scan could use those up.
    List<ByteString> heldKeys =
        overdueTimers.streamHeldTimers(instance, input.source(), boundMillis).toList();
    DueIndex index = execution.getServices().dueTasks();
    HeldInputs inputs = getInputs();
    int slot = execution.getTransaction().getSlot();
    execution
        .getTransaction()
        .runAfterSuccess(() -> {
          inputs.prioritizeTimers(key, heldKeys);
          index.addScanListener(slot, key, () -> inputs.resumeInputs(key));
        });
    return true;
  }

  /**
   * Holds {@code input} for a start lock or an announced timer. Returns false if too much is held.
   */
  public boolean tryHoldInput(long holdKey, HeldInputs.Input input) {
    return tryHoldInput(holdKey, input, List.of());
  }

  private boolean tryHoldInput(
      long awaitedKey, HeldInputs.Input input, List<HeldInputs.Input> earlierTimers) {
    HeldInputs inputs = getInputs();
    boolean hasCapacity = inputs.hasCapacity(awaitedKey, input.source());
    if (hasCapacity) {
      long nowMillis = execution.getTimeMillis();
      execution
          .getTransaction()
          .runAfterSuccess(() -> inputs.addInput(awaitedKey, input, earlierTimers, nowMillis));
    }
    return hasCapacity;
  }

  @Override
  public void setTimerDueMillis(long dueMillis) {
    timerDueMillis = dueMillis;
  }

  @Override
  public void onTimerStarted(Instance instance, TimerRecord timer) {
    if (timer.getTokenDelayMillis() > 0) {
      TimerSteps.reportLateToken(execution, instance, timer);
    }
    long delayMillis = timer.getStartDelayMillis();
    if (delayMillis > 0) {
      if (timerDelayMillisByInstance.isEmpty()) {
        timerDelayMillisByInstance = new LinkedHashMap<>(2);
      }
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
    for (int index = 0; index < execution.getState().getLoadedInstanceCount(); index++) {
      Instance instance = execution.getState().getLoadedInstance(index);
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
    HeldCloses.inlineCloses(instance);
    instance
        .editAttributes()
        .removeHeldCloses(instance.getAttributes().getHeldClosesList().indexOf(close));
    execution.getSubscriptions().sendClose(close, false);
  }

  /** Stores what unsettled instances hold, and wakes what waited for the others. */
  void finishTransaction() {
    localAnswers.forEach(answer -> answer.onUnsettled().run());
    execution.getSubscriptions().storeOpens();
    if (!deferredHeads.isEmpty()) {
      deferredHeads.stream().distinct().forEach(this::reportDeferredHead);
    }
    if (!timerDelayMillisByInstance.isEmpty()) {
      timerDelayMillisByInstance.forEach(
          (instance, delayMillis) -> TimerSteps.reportLateTimer(execution, instance, delayMillis));
    }

    for (int index = 0; index < execution.getState().getLoadedInstanceCount(); index++) {
      Instance instance = execution.getState().getLoadedInstance(index);
      boolean isSettled = isSettled(instance);
      instance.saveRetiredKeys(isSettled);
      if (!isSettled) {
        resumeDeferredMessages(instance);
        execution.getListedRecords().limitHeldChanges(instance);
        TimerSteps.reportUnsettled(execution, instance, timerDueMillis);
        continue;
      }
      instance.getClock().endStep();
      TimerSteps.endStep(execution, instance);
      execution.getListedRecords().releaseChanges(instance);
      execution.getPendingStarts().onInstanceSettled(instance);
      execution
          .getTransaction()
          .runAfterSuccess(() -> {
            execution.getServices().timerProgress().onSettled(instance.getKey());
            execution.getServices().holds().onInstanceSettled(instance.getKey());
          });
    }
  }
}
