package io.tierflow.engine.execution.message;

import static java.util.Objects.requireNonNull;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.execution.SlotCommands;
import io.tierflow.engine.execution.SubscriptionBarrier;
import io.tierflow.engine.execution.SubscriptionBarrier.Precedence;
import io.tierflow.engine.hold.DeferredDeliveries;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.outbox.Outbox;
import io.tierflow.engine.schema.DeliveredMessage;
import io.tierflow.engine.schema.DrainingKey;
import io.tierflow.engine.schema.HeldClose;
import io.tierflow.engine.schema.OpenSubscription;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.Subscription;
import io.tierflow.engine.state.message.Channel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes a command that a channel has sent to one of this slot's subscriptions. */
public final class SubscriptionCommands {
  /** An open that fails is repeated for this long, during which its wait misses no message. */
  private static final long MAX_FAILING_OPEN_MILLIS = 30_000;

  private final MessageContext execution;
  private final SlotCommand command;
  private final SubscriptionAddress address;
  private final Outbox outbox;

  /** A cached copy keeps this time, which bounds the lead of the channel's clock. */
  private final long receivedAtMillis;

  /** Equal for the repeats of one delivery. */
  private record DeliverySource(long subscriptionKey, long firstMessageKey) {}

  public SubscriptionCommands(MessageContext execution, SlotCommand command) {
    this(execution, command, execution.getTimeMillis());
  }

  private SubscriptionCommands(
      MessageContext execution, SlotCommand command, long receivedAtMillis) {
    this.execution = execution;
    this.command = command;
    this.receivedAtMillis = receivedAtMillis;
    address = command.getSubscription();
    outbox = execution.getServices().outbox();
  }

  /**
   * Marks the subscription as drained, or removes the subscriber that a late open has recreated.
   */
  public void confirmOpen() {
    Instance instance = execution.getState().findInstance(address.getInstance());
    Subscription subscription = findSubscription(instance);
    if (instance == null || subscription == null) {
      answerUnknown(instance);
      return;
    }
    markDrained(instance, subscription);
    sendAnswer(
        SlotCommand.newBuilder()
            .setConfirmed(true)
            .setIsUnsettled(!execution.getSubscriptionBarrier().isSettled(instance))
            .setHasConsumed(subscription.getLastAppliedMessageKey() != 0)
            .setRegistrationKey(command.getRegistrationKey()));
  }

  /** Ends the open of a set, and returns the delivery that has waited for it. */
  public void confirmSet() {
    outbox.removeEntry(execution.getTransaction(), address.getKey());
    Instance instance = execution.getState().findInstance(address.getInstance());
    if (instance == null) {
      return;
    }
    DrainingKey.Builder draining = getDrainingKey(instance);
    if (!SiblingOrder.confirmOpen(draining, address.getKey(), command.getRegisteredKey())
        || draining.getPendingOpenIdsCount() > 0
        || !draining.hasBlockedSubscription()) {
      return;
    }
    SubscriptionAddress blocked = draining.getBlockedSubscription();
    Subscription subscription = instance.findSubscription(blocked.getKey());
    if (subscription != null) {
      returnDelivery(blocked, subscription, draining.getBlockedSelectionKey());
    }
    draining.clearBlockedSubscription().clearBlockedSelectionKey();
  }

  /** Answers a probe with a new copy of the open. */
  public void refreshOpen(long queueMillis) {
    OutboxRecord entry = findOpenEntry();
    if (entry != null) {
      SlotCommand.Builder open = entry.getCommand().toBuilder();
      open.setSentAtMillis(execution.getTimeMillis())
          .setProbeMillis(SlotCommandTimes.shiftTime(command.getProbeMillis(), queueMillis));
      open.getOpenBuilder().setIsRefreshed(true);
      sendAnswer(open);
    }
  }

  /**
   * Replaces the waits of an open that keeps failing by incidents. The instance can then settle, so
   * that users can see it, and cancel it or resolve the incidents.
   */
  public void failOpen() {
    OutboxRecord entry = findOpenEntry();
    Instance instance = execution.getState().findInstance(address.getInstance());
    if (entry == null
        || instance == null
        || getAgeMillis(entry.getCommand().getOpen()) < MAX_FAILING_OPEN_MILLIS
        || execution.getInterpreter().hasDeferredSteps(instance)) {
      return;
    }
    if (entry.getCommand().getOpen().getIsSet()) {
      confirmSet();
    }
    for (SubscriptionAddress failed : SiblingOrder.listWaitStarts(entry.getCommand()).keySet()) {
      Subscription subscription = instance.findSubscription(failed.getKey());
      String description = subscription == null ? null : describeFailingWait(subscription);
      if (subscription != null && description != null) {
        if (subscription.getName().equals(Channel.MAIN_KEY_NAME)) {
          // An instance from feature level 4 has the key only in this subscription.
          instance.editAttributes().setMainKey(subscription.getCorrelationKey());
        }
        execution
            .getEvents()
            .failSubscription(
                requireNonNull(instance.findElement(subscription.getElementKey())),
                subscription.getEventIndex(),
                "%s cannot be registered: %s".formatted(description, command.getOpenFailure()));
      }
    }
  }

  /** The open for a signal has no time. */
  private long getAgeMillis(OpenSubscription open) {
    return address.getName().equals(Channel.SIGNAL_NAME)
        ? outbox.getWaitMillis(execution.getTransaction(), address.getKey())
        : execution.getTimeMillis() - open.getWaitStartMillis();
  }

  /** Returns null if nothing waits for the registration of {@code subscription}. */
  private @Nullable String describeFailingWait(Subscription subscription) {
    String key = subscription.getCorrelationKey();
    if (subscription.getName().equals(Channel.SIGNAL_NAME)) {
      return "The wait for the signal '%s'".formatted(key);
    }
    if (subscription.isDrained()) {
      return null;
    }
    if (subscription.isForMessages()) {
      return "The wait for the message '%s' with the correlation key '%s'"
          .formatted(subscription.getName(), key);
    }
    // Release 0.4.0 could not resolve this incident.
    return execution.getTransaction().getFeatureLevel() >= 5
        ? "The main correlation key '%s'".formatted(key)
        : null;
  }

  public void recordBufferedFrom() {
    Instance instance = execution.getState().findInstance(address.getInstance());
    Subscription subscription = findSubscription(instance);
    if (instance != null && subscription != null) {
      long publishMillis = command.getBufferedFromMillis();
      execution
          .getSubscriptionBarrier()
          .recordBufferedBound(
              instance, subscription, publishMillis, estimateEarliestMillis(publishMillis));
    }
  }

  /** Returns true if it has asked for a new copy of the delivery, which replaces this one. */
  public boolean tryProbeClock(long queueMillis) {
    if (!SlotCommandTimes.needsProbe(
        command,
        SlotCommandTimes.MAX_ERROR_MILLIS,
        queueMillis,
        execution.getServices().host(),
        execution.getTransaction())) {
      return false;
    }
    Subscription subscription =
        findSubscription(execution.getState().findInstance(address.getInstance()));
    if (subscription == null || hasAppliedAny(subscription)) {
      return false;
    }
    sendAnswer(
        SlotCommand.newBuilder()
            .setRefreshDelivery(true)
            .setProbeMillis(execution.getTimeMillis()));
    return true;
  }

  public void applyDelivery() {
    Instance instance = execution.getState().findInstance(address.getInstance());
    Subscription subscription = findSubscription(instance);
    if (instance == null || subscription == null) {
      answerEnded(instance);
    } else if (command.getDelivery().getIsLive()) {
      applyLive(instance, subscription);
    } else {
      applyBuffered(instance, subscription);
    }
  }

  /**
   * Applies a trial, whose effects the caller must discard. Returns whether it has passed. See
   * {@link ParallelDeliveries}.
   */
  public boolean runTrial() {
    Instance instance = execution.getState().findInstance(address.getInstance());
    Subscription subscription = findSubscription(instance);
    if (instance == null
        || subscription == null
        || subscription.isDrained()
        || hasAppliedAny(subscription)
        || instance.getAttributes().getUndrainedSubscriptionCount() > 1
        || execution.getInterpreter().hasDeferredSteps(instance)) {
      return false;
    }
    applyBuffered(instance, subscription);
    return hasAppliedAny(subscription)
        && findSubscription(instance) == null
        && !instance.isNondeterministic();
  }

  public void answerPassedTrial() {
    sendAnswer(SlotCommand.newBuilder().setPassedTrialKey(command.getDelivery().getSelectionKey()));
  }

  /**
   * Applies and answers buffered messages although the instance is unsettled, because settling
   * waits for that answer. They wait only for earlier inputs, and for the registration of a new
   * sibling.
   */
  private void applyBuffered(Instance instance, Subscription subscription) {
    instance.getDrainingKeys().countVersion3Subscription(subscription);
    long selectionKey = command.getDelivery().getSelectionKey();
    Deque<DeliveredMessage> messages = new ArrayDeque<>(listUnapplied(subscription));
    while (!messages.isEmpty() && !isOutdated(instance, subscription)) {
      long publishMillis = messages.getFirst().getPublishTimeMillis();
      Precedence precedence =
          execution
              .getSubscriptionBarrier()
              .runEarlierInput(
                  instance,
                  subscription,
                  publishMillis,
                  estimateEarliestMillis(publishMillis),
                  command.getDelivery().getHasCompetitors());
      if (precedence == Precedence.DEFERRED) {
        if (hasAppliedAny(subscription)) {
          answerAccepted(subscription);
        }
        cacheDelivery();
        return;
      }
      if ((precedence == Precedence.MESSAGE_IS_NEXT
              && !applyMessage(instance, subscription, messages.removeFirst(), receivedAtMillis))
          || findSubscription(instance) == null
          || !execution.getState().getBudget().allowsDelivery()) {
        break;
      }
    }
    if (findSubscription(instance) == null) {
      execution.runUntilIdle();
      answerEnded(instance);
    } else if (listUnapplied(subscription).isEmpty()) {
      answerAccepted(subscription);
    } else if (isOpeningSibling(instance, subscription)) {
      getDrainingKey(instance).setBlockedSubscription(address).setBlockedSelectionKey(selectionKey);
    } else if (isOutdated(instance, subscription)) {
      returnDelivery(address, subscription, selectionKey);
    } else if (execution.getInterpreter().hasDeferredSteps(instance)) {
      repeatDelivery();
    } else if (!hasAppliedAny(subscription)) {
      // A timer or deferred steps came first. Accepting nothing would cost a resend timeout.
      returnDelivery(address, subscription, selectionKey);
    } else {
      answerAccepted(subscription);
    }
  }

  private void cacheDelivery() {
    DeferredDeliveries deliveries = execution.getServices().holds().getDeferredDeliveries();
    EngineHost.Task task = createDeliveryTask(execution, command, receivedAtMillis);
    execution
        .getTransaction()
        .runAfterSuccess(
            () -> deliveries.putDelivery(address.getKey(), command.getSerializedSize(), task));
  }

  /** Static, so that the task does not retain the state of this transaction. */
  private static EngineHost.Task createDeliveryTask(
      MessageContext execution, SlotCommand command, long receivedAtMillis) {
    return execution
        .getExecutor()
        .createTask(resumed ->
            new SubscriptionCommands(resumed, command, receivedAtMillis).applyDelivery());
  }

  /** Returns whether the channel has chosen the delivery without one of the siblings. */
  private boolean isOutdated(Instance instance, Subscription subscription) {
    long selectionKey = command.getDelivery().getSelectionKey();
    return subscription.hasReturned(selectionKey)
        || selectionKey < getDrainingKey(instance).getMinSelectionKey()
        || isOpeningSibling(instance, subscription);
  }

  private boolean isOpeningSibling(Instance instance, Subscription subscription) {
    return getDrainingKey(instance).getPendingOpenIdsCount() > 0
        || execution.getSubscriptions().hasNewSibling(instance, subscription);
  }

  private DrainingKey.Builder getDrainingKey(Instance instance) {
    return instance.getDrainingKeys().getEntry(address.getCorrelationKey());
  }

  private void returnDelivery(
      SubscriptionAddress returning, Subscription subscription, long selectionKey) {
    subscription.markReturned(selectionKey);
    SlotCommand.Builder answer = SlotCommand.newBuilder().setSubscription(returning);
    answer
        .getReturnedBuilder()
        .setSelectionKey(selectionKey)
        .setLastAppliedMessageKey(subscription.getLastAppliedMessageKey());
    execution.sendSlotCommand(Subscriptions.getChannelSlot(returning), answer);
  }

  /** Each repeat advances the deferred steps. An answer would cost a resend timeout per message. */
  private void repeatDelivery() {
    EngineHost host = execution.getServices().host();
    EngineHost.Task task = SlotCommands.createTask(execution, command);
    int slot = execution.getTransaction().getSlot();
    execution.getTransaction().runAfterSuccess(() -> host.submitTask(slot, task));
  }

  /** Applies each message to a settled instance, and answers only while it is settled. */
  private void applyLive(Instance instance, Subscription subscription) {
    SubscriptionBarrier subscriptionBarrier = execution.getSubscriptionBarrier();
    List<DeliveredMessage> unapplied = listUnapplied(subscription);
    // These messages are older than the wait, and a held input could end it as it has the last one.
    boolean precedesHeldInputs = isReturned() && !subscription.isDrained();
    if (!subscription.isDrained()) {
      // A channel delivers its buffered messages first, so `opened` was lost or is on its way.
      markDrained(instance, subscription);
      execution.runUntilIdle();
    }
    if (findSubscription(instance) == null) {
      return;
    }
    if (precedesHeldInputs
        ? !subscriptionBarrier.isSettled(instance)
        : !subscriptionBarrier.acceptsInput(instance, getSource())) {
      holdDelivery(instance, subscription);
      return;
    }
    if (hasAppliedAny(subscription) && !unapplied.isEmpty()) {
      // The next message may leave the instance unsettled, which must not delay this answer.
      answerAccepted(subscription);
    }
    for (DeliveredMessage message : unapplied) {
      applyMessage(
          instance,
          subscription,
          message,
          subscriptionBarrier.getArrivalMillis(instance, getSource()));
      execution.runUntilIdle();
      if (findSubscription(instance) == null) {
        answerDeferred();
        return;
      }
      if (!subscriptionBarrier.isSettled(instance)) {
        holdDelivery(instance, subscription);
        return;
      }
      if (!execution.getState().getBudget().allowsDelivery()
          || subscriptionBarrier.hasEarlierTimer(instance, getSource())) {
        break;
      }
    }
    answerAccepted(subscription);
  }

  /** Returns whether the message was applied and the subscription is still open. */
  private boolean applyMessage(
      Instance instance, Subscription subscription, DeliveredMessage message, long arrivalMillis) {
    long startMillis =
        SlotCommandTimes.toReceiverMillis(command, message.getMatchTimeMillis(), arrivalMillis);
    return execution.getSubscriptions().applyMessage(instance, subscription, message, startMillis)
        && findSubscription(instance) != null;
  }

  /** Beyond the limit of held inputs the delivery is dropped, and the channel repeats it. */
  private void holdDelivery(Instance instance, Subscription subscription) {
    answerDeferred();
    // The answer for an applied message needs a settled instance.
    HeldInputs.Effect effect =
        hasAppliedAny(subscription) ? HeldInputs.Effect.NONE : HeldInputs.Effect.CHANGE;
    EngineHost.Task task = SlotCommands.createTask(execution, command);
    execution
        .getSubscriptionBarrier()
        .tryHoldInput(
            instance,
            new HeldInputs.Input(getSource(), command.getSerializedSize(), task, effect, 0));
  }

  private boolean hasAppliedAny(Subscription subscription) {
    return command.getDelivery().getMessages(0).getKey() <= subscription.getLastAppliedMessageKey();
  }

  /** Returns a time of this slot that is not after the channel's {@code publishMillis}. */
  private long estimateEarliestMillis(long publishMillis) {
    return SlotCommandTimes.toReceiverMillis(command, publishMillis, receivedAtMillis)
        - SlotCommandTimes.TOLERANCE_MILLIS;
  }

  private boolean isReturned() {
    return command.getDelivery().getReturnedAtMillis() != 0;
  }

  private void answerDeferred() {
    if (isReturned()) {
      sendAnswer(SlotCommand.newBuilder().setDeferred(true));
    }
  }

  private DeliverySource getSource() {
    return new DeliverySource(address.getKey(), command.getDelivery().getMessages(0).getKey());
  }

  private List<DeliveredMessage> listUnapplied(Subscription subscription) {
    List<DeliveredMessage> unapplied = new ArrayList<>(command.getDelivery().getMessagesCount());
    for (DeliveredMessage message : command.getDelivery().getMessagesList()) {
      if (message.getKey() > subscription.getLastAppliedMessageKey()) {
        unapplied.add(message);
      }
    }
    return unapplied;
  }

  private void markDrained(Instance instance, Subscription subscription) {
    instance.markDrained(subscription);
    if (findOpenEntry() != null) {
      outbox.removeEntry(execution.getTransaction(), address.getKey());
    }
  }

  private @Nullable OutboxRecord findOpenEntry() {
    OutboxRecord entry = outbox.findEntry(execution.getTransaction(), address.getKey());
    return entry != null && entry.getCommand().hasOpen() ? entry : null;
  }

  private @Nullable Subscription findSubscription(@Nullable Instance instance) {
    return instance == null ? null : instance.findSubscription(address.getKey());
  }

  private void answerAccepted(Subscription subscription) {
    sendAnswer(
        SlotCommand.newBuilder().setAcceptedMessageKey(subscription.getLastAppliedMessageKey()));
  }

  /** A buffered delivery must not wait for a held close, because that waits for draining. */
  private void answerEnded(@Nullable Instance instance) {
    HeldClose close = Subscriptions.findHeldClose(instance, address.getKey());
    if (close != null && !command.getDelivery().getIsLive()) {
      sendAnswer(
          SlotCommand.newBuilder().setEndedAfterMessageKey(close.getLastAppliedMessageKey()));
    } else if (instance != null && close != null && isReturned()) {
      answerReturned(instance, close.getLastAppliedMessageKey());
    } else {
      answerUnknown(instance);
    }
  }

  /** Frees unapplied live messages if the instance waits only for this channel's draining. */
  private void answerReturned(Instance instance, long lastAppliedKey) {
    boolean awaitsOneDraining =
        instance.getAttributes().getUndrainedSubscriptionCount() == 1
            && !instance.getAttributes().hasSuccession()
            && !execution.getInterpreter().hasDeferredSteps(instance)
            && lastAppliedKey < command.getDelivery().getMessages(0).getKey();
    for (Subscription next : instance.getLoadedSubscriptions()) {
      if (awaitsOneDraining
          && !next.isDrained()
          && next.getName().equals(address.getName())
          && next.getCorrelationKey().equals(address.getCorrelationKey())) {
        sendAnswer(
            SlotCommand.newBuilder()
                .setEndedAfterMessageKey(lastAppliedKey)
                .setNextSubscriptionKey(next.getKey()));
        return;
      }
    }
    answerDeferred();
  }

  /**
   * While the close is held or in the outbox it is the answer, and it names what was applied. If
   * the channel is in this slot, the entry can instead be the command that awaits this answer.
   */
  private void answerUnknown(@Nullable Instance instance) {
    if (Subscriptions.findHeldClose(instance, address.getKey()) != null) {
      return;
    }
    OutboxRecord entry = outbox.findEntry(execution.getTransaction(), address.getKey());
    if (entry == null || entry.getCommand().hasOpened() || entry.getCommand().hasDelivery()) {
      sendAnswer(SlotCommand.newBuilder().setUnknown(true));
    }
  }

  private void sendAnswer(SlotCommand.Builder answer) {
    execution.sendSlotCommand(
        Subscriptions.getChannelSlot(address), answer.setSubscription(address));
  }
}
