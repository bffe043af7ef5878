package io.tierflow.engine.execution.message;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.execution.EventSubscriptions;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.execution.SubscriptionBarrier;
import io.tierflow.engine.execution.flow.StepQueue;
import io.tierflow.engine.execution.flow.TokenTimes;
import io.tierflow.engine.execution.timer.TimerSteps;
import io.tierflow.engine.hold.DeferredDeliveries;
import io.tierflow.engine.schema.DeliveredMessage;
import io.tierflow.engine.schema.DetachedRecord;
import io.tierflow.engine.schema.HeldClose;
import io.tierflow.engine.schema.OpenSubscription;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.StepQueueRecord;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.HeldCloses;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.Subscription;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.protocol.Slots;
import io.tierflow.runtime.SmallMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The instance's side of message and signal subscriptions.
 *
 * <p>A subscription whose element leaves is first only detached. If the same steps wait for the
 * same name and key again, the new element takes it over, so a loop changes nothing in the channel
 * and sends no command to another slot. A signal subscription is never taken over, because it would
 * bring the signals that are on their way to the earlier wait.
 *
 * <p>An open leaves at once. A close shows the instance's step, so it waits for {@link
 * SubscriptionBarrier}.
 */
public final class Subscriptions implements EventSubscriptions {
  /** Beyond this many held closes, that of a subscription which no client has seen is not held. */
  private static final int MAX_OPTIONAL_HELD_CLOSES = HeldCloses.MAX_INLINE_COUNT;

  /** Per transaction. Any further one is closed, and a later wait opens a new subscription. */
  private static final int MAX_KEPT_DETACHED = 16;

  private final MessageContext execution;
  private final List<DetachedSubscription> detached = new ArrayList<>(0);

  /** By subscription key: this transaction's opens in its own slot that are not drained yet. */
  private final SmallMap<Long, SlotCommand.Builder> localOpens = new SmallMap<>();

  /** By subscription key: this transaction's opens in other slots. */
  private final SmallMap<Long, SlotCommand.Builder> remoteOpens = new SmallMap<>();

  private Set<TimerTrial> requestedTrials = Set.of();

  private record TimerTrial(Element owner, int eventIndex) {}

  private record DetachedSubscription(Element process, Subscription record) {}

  public Subscriptions(MessageContext execution) {
    this.execution = execution;
  }

  static int getChannelSlot(SubscriptionAddress address) {
    return Slots.getSlotOfCorrelationKey(address.getCorrelationKey());
  }

  static @Nullable HeldClose findHeldClose(@Nullable Instance instance, long subscriptionKey) {
    return instance == null
        ? null
        : HeldCloses.listCloses(instance).stream()
            .filter(close -> close.getSubscription().getKey() == subscriptionKey)
            .findFirst()
            .orElse(null);
  }

  @Override
  public void openSubscription(Element owner, FlowNode event, String name, String correlationKey) {
    Element process = owner.getProcess();
    Subscription subscription =
        name.equals(Channel.SIGNAL_NAME) ? null : takeDetached(process, name, correlationKey);
    if (subscription == null) {
      subscription =
          createSubscription(owner, name, correlationKey, getWaitStartMillis(owner, name));
      if (!isLocal(subscription) || name.equals(Channel.SIGNAL_NAME)) {
        TokenTimes.storeMillis(owner);
      }
    }
    assignSubscription(owner, event, subscription);
  }

  @Override
  public void announceWaits(Element owner, TimerRecord timer) {
    new AnnouncedWaits(execution).announceWaits(owner, timer);
  }

  void openAnnouncement(Element owner, FlowNode event, AnnouncedWaits.Wait wait, long dueMillis) {
    String channelName = Channel.ANNOUNCEMENT_PREFIX + wait.name();
    assignSubscription(
        owner, event, createSubscription(owner, channelName, wait.correlationKey(), dueMillis));
  }

  List<Subscription> listDetachedAnnouncements(Instance instance) {
    return detached.stream()
        .filter(subscription -> subscription.process().getInstance().equals(instance))
        .map(DetachedSubscription::record)
        .filter(record -> Channel.isAnnouncement(record.getName()))
        .toList();
  }

  void requestTrial(Element owner, int eventIndex) {
    if (requestedTrials.isEmpty()) {
      requestedTrials = new LinkedHashSet<>();
    }
    requestedTrials.add(new TimerTrial(owner, eventIndex));
  }

  /**
   * Schedules one trial for each timer that has requested any, still runs, and has none pending.
   */
  public void scheduleTrials() {
    for (TimerTrial trial : requestedTrials) {
      if (trial.owner().isLive()
          && AnnouncedWaits.trySetPendingTrial(trial.owner(), trial.eventIndex(), true)) {
        execution
            .getDueTasks()
            .scheduleTimerTrial(
                trial.owner(),
                requireNonNull(AnnouncedWaits.findTimer(trial.owner(), trial.eventIndex())));
      }
    }
  }

  private Subscription createSubscription(
      Element owner, String name, String correlationKey, long startMillis) {
    Subscription subscription =
        new Subscription(execution.getTransaction().generateKey(), name, correlationKey);
    Instance instance = owner.getInstance();
    instance.addSubscription(subscription);
    if (instance.getAttributes().getFirstUnseenSubscriptionKey() == 0
        && !subscription.isDrained()
        && execution.getTransaction().getFeatureLevel() >= 5) {
      instance.editAttributes().setFirstUnseenSubscriptionKey(subscription.getKey());
    }
    registerSubscription(owner, subscription, startMillis);
    return subscription;
  }

  private static void assignSubscription(Element owner, FlowNode event, Subscription subscription) {
    subscription.setOwner(owner.getKey(), event.getIndex());
    owner.addSubscriptionKey(subscription.getKey());
  }

  /** Notes that the channel, which is in this slot, has no buffered message for a subscription. */
  void drainLocalSubscription(Instance instance, Subscription subscription) {
    if (!subscription.isDrained()) {
      instance.markDrained(subscription);
      withdrawLocalOpen(subscription.getKey());
    }
  }

  /** A local open that its own transaction did not drain continues like one to another slot. */
  public void storeOpens() {
    if (!localOpens.isEmpty()) {
      localOpens.listValues().forEach(this::putOutboxEntry);
    }
    if (!remoteOpens.isEmpty()) {
      SiblingOrder.createSetOpens(execution, remoteOpens.listValues())
          .forEach(this::putOutboxEntry);
      remoteOpens.listValues().forEach(this::putOutboxEntry);
    }
  }

  /** Returns whether this transaction has opened a sibling of {@code subscription}. */
  boolean hasNewSibling(Instance instance, Subscription subscription) {
    return SiblingOrder.hasSibling(remoteOpens.listValues(), instance, subscription);
  }

  @Override
  public void detachSubscriptions(Element owner, Predicate<FlowNode> filter) {
    for (long key : owner.takeSubscriptionKeys()) {
      Subscription record = requireNonNull(owner.getInstance().findSubscription(key));
      if (filter.test(owner.getDefinition().getNode(record.getEventIndex()))) {
        detached.add(new DetachedSubscription(owner.getProcess(), record));
        // Closing it will read the mailbox, which the budget must cover before more steps run.
        execution.getState().getBudget().chargeRead();
      } else {
        owner.addSubscriptionKey(key);
      }
    }
  }

  /** Stores the detached subscriptions that {@link #closeDetached} has kept. */
  public void storeDetached() {
    for (int index = 0; index < detached.size(); index++) {
      DetachedSubscription subscription = detached.get(index);
      subscription
          .process()
          .getInstance()
          .editAttributes()
          .getStepQueueBuilder()
          .addDetachedSubscriptionsBuilder()
          .setSubscriptionKey(subscription.record().getKey())
          .setProcessKey(subscription.process().getKey());
    }
  }

  @Override
  public void restoreDetached(Instance instance) {
    StepQueueRecord.Builder stepQueue = instance.editAttributes().getStepQueueBuilder();
    for (DetachedRecord stored : stepQueue.getDetachedSubscriptionsList()) {
      detached.add(
          new DetachedSubscription(
              requireNonNull(instance.findElement(stored.getProcessKey())),
              requireNonNull(instance.findSubscription(stored.getSubscriptionKey()))));
    }
    stepQueue.clearDetachedSubscriptions();
  }

  /** Ends the subscriptions that no element has taken over, and that no deferred step can. */
  public void closeDetached() {
    if (detached.isEmpty()) {
      return;
    }
    List<DetachedSubscription> kept = new ArrayList<>(0);
    for (DetachedSubscription subscription : detached) {
      if (kept.size() < MAX_KEPT_DETACHED && mayBeTakenOverLater(subscription)) {
        kept.add(subscription);
        continue;
      }
      Subscription record = subscription.record();
      Instance instance = subscription.process().getInstance();
      instance.removeSubscription(record);
      if (!record.isDrained() && isLocal(record)) {
        withdrawLocalOpen(record.getKey());
      }
      if (remoteOpens.removeKey(record.getKey())) {
        continue;
      }
      HeldClose close =
          HeldClose.newBuilder()
              .setSubscription(createAddress(subscription.process(), record))
              .setLastAppliedMessageKey(record.getLastAppliedMessageKey())
              .build();
      if (shouldHoldClose(instance, record, close.getSubscription())) {
        instance.editAttributes().addHeldCloses(close);
      } else {
        sendClose(close, false);
      }
    }
    detached.clear();
    detached.addAll(kept);
  }

  /** Sends the held closes of the instances that are settled. A close confirms its messages. */
  public void releaseCloses() {
    SubscriptionBarrier subscriptionBarrier = execution.getSubscriptionBarrier();
    for (int index = 0; index < execution.getState().getLoadedInstanceCount(); index++) {
      Instance instance = execution.getState().getLoadedInstance(index);

      boolean hasUnseen = instance.getAttributes().getFirstUnseenSubscriptionKey() != 0;
      if ((hasUnseen || instance.getAttributes().getHeldClosesCount() > 0)
          && subscriptionBarrier.isSettled(instance)) {
        HeldCloses.inlineCloses(instance);
        instance.getAttributes().getHeldClosesList().forEach(close -> sendClose(close, true));
        instance.editAttributes().clearHeldCloses().clearFirstUnseenSubscriptionKey();
      }
    }
  }

  /**
   * Triggers the subscription's event and runs the resulting steps. If its element is terminated
   * but not yet removed, closes the subscription instead and returns false. No input may precede
   * the message.
   *
   * @param startMillis when the waits that the message causes begin, in this slot's time
   */
  boolean applyMessage(
      Instance instance, Subscription subscription, DeliveredMessage message, long startMillis) {

    Element owner = requireNonNull(instance.findElement(subscription.getElementKey()));
    boolean isLive = owner.isLive();
    if (isLive) {
      subscription.setLastAppliedMessageKey(message.getKey());
      instance.getClock().beginStep(startMillis);
      TimerSteps.recordMessage(execution, instance);
      FlowNode event = owner.getDefinition().getNode(subscription.getEventIndex());
      execution.getState().getBudget().chargeBytes(message.getVariables().size());
      execution.getEvents().receiveMessage(owner, event, message.getVariables());
    } else {
      detachSubscriptions(owner, _ -> true);
    }
    execution.runSteps();
    if (execution.getInterpreter().hasDeferredSteps(instance)) {
      StepQueue.restartSteps(instance);
    }
    return isLive;
  }

  /**
   * Repeats the delivery of an undrained subscription from the cache. That copy may be missing or
   * outdated, so it also asks the channel. Must follow {@link #storeOpens}.
   */
  public void resumeDelivery(long subscriptionKey) {
    sendToChannel(subscriptionKey, SlotCommand.newBuilder().setResumeDelivery(true));
    DeferredDeliveries deliveries = execution.getServices().holds().getDeferredDeliveries();
    execution.getTransaction().runAfterSuccess(() -> deliveries.submitDelivery(subscriptionKey));
  }

  /** See {@link Correlator#broadcastBound}. The subscription must be undrained. */
  public void requestBoundBroadcast(long subscriptionKey) {
    sendToChannel(subscriptionKey, SlotCommand.newBuilder().setBroadcastBound(true));
  }

  private void sendToChannel(long subscriptionKey, SlotCommand.Builder command) {
    OutboxRecord open =
        requireNonNull(
            execution
                .getServices()
                .outbox()
                .findEntry(execution.getTransaction(), subscriptionKey));
    execution.sendSlotCommand(
        open.getTargetSlot(), command.setSubscription(open.getCommand().getSubscription()));
  }

  /**
   * No client has seen a subscription that is undrained, or was opened since its instance was last
   * settled. Its subscriber stays only to keep new messages live, without which a loop over busy
   * keys would never settle. One undrained subscriber per channel suffices.
   */
  private static boolean shouldHoldClose(
      Instance instance, Subscription subscription, SubscriptionAddress address) {
    List<HeldClose> closes = instance.getAttributes().getHeldClosesList();
    if (subscription.isDrained()) {
      long firstUnseenKey = instance.getAttributes().getFirstUnseenSubscriptionKey();
      return closes.size() < MAX_OPTIONAL_HELD_CLOSES
          || firstUnseenKey == 0
          || subscription.getKey() < firstUnseenKey;
    }
    return closes.size() < MAX_OPTIONAL_HELD_CLOSES
        && closes.stream()
            .map(HeldClose::getSubscription)
            .noneMatch(other -> other.toBuilder().setKey(address.getKey()).build().equals(address));
  }

  /** A kept subscription has no element, which is safe because deferred steps block messages. */
  private boolean mayBeTakenOverLater(DetachedSubscription subscription) {
    Instance instance = subscription.process().getInstance();
    return execution.getInterpreter().hasDeferredSteps(instance)
        && subscription.process().isLive()
        && (subscription.record().isForMessages()
            || Channel.isAnnouncement(subscription.record().getName()));
  }

  public void sendClose(HeldClose close, boolean isSettled) {
    SubscriptionAddress address = close.getSubscription();
    if (execution.getState().ownsCorrelationKey(address.getCorrelationKey())) {
      execution.getCorrelator().removeSubscriber(address, close.getLastAppliedMessageKey());
    } else {
      putOutboxEntry(
          SlotCommand.newBuilder()
              .setSubscription(address)
              .setIsUnsettled(!isSettled)
              .setCloseAfterMessageKey(close.getLastAppliedMessageKey()));
    }
  }

  private @Nullable Subscription takeDetached(Element process, String name, String correlationKey) {
    for (int index = 0; index < detached.size(); index++) {
      Subscription record = detached.get(index).record();
      if (detached.get(index).process().equals(process)
          && record.getName().equals(name)
          && record.getCorrelationKey().equals(correlationKey)) {
        detached.remove(index);
        return record;
      }
    }
    return null;
  }

  private void registerSubscription(Element owner, Subscription subscription, long startMillis) {
    Element process = owner.getProcess();
    SubscriptionAddress address = createAddress(process, subscription);
    OpenSubscription open =
        OpenSubscription.newBuilder()
            .setWaitStartMillis(startMillis)
            .setCalledInstanceKey(process.isRoot() ? 0 : process.getKey())
            .build();
    SlotCommand.Builder command = SlotCommand.newBuilder().setSubscription(address).setOpen(open);
    if (!isLocal(subscription)) {
      remoteOpens.addEntry(subscription.getKey(), command);
      return;
    }
    execution.getCorrelator().addSubscriber(address, open, false);
    if (!subscription.isDrained()) {
      localOpens.addEntry(subscription.getKey(), command);
    }
  }

  private void withdrawLocalOpen(long subscriptionKey) {
    if (!localOpens.removeKey(subscriptionKey)) {
      execution.getServices().outbox().removeEntry(execution.getTransaction(), subscriptionKey);
    }
  }

  /** A wait for a signal matches by log position alone, so its time is later than any expiry. */
  private static long getWaitStartMillis(Element owner, String name) {
    return name.equals(Channel.SIGNAL_NAME) ? Long.MAX_VALUE : TokenTimes.getMillis(owner);
  }

  private boolean isLocal(Subscription subscription) {
    return execution.getState().ownsCorrelationKey(subscription.getCorrelationKey());
  }

  private void putOutboxEntry(SlotCommand.Builder command) {
    SubscriptionAddress address = command.getSubscription();
    OutboxRecord.Builder entry =
        OutboxRecord.newBuilder().setTargetSlot(getChannelSlot(address)).setCommand(command);
    if (command.hasOpen()) {
      entry.setPurgeBoundMillis(command.getOpen().getWaitStartMillis());
    }
    execution
        .getServices()
        .outbox()
        .putEntry(execution.getTransaction(), address.getKey(), entry.build());
  }

  private static SubscriptionAddress createAddress(Element process, Subscription subscription) {
    // These subscribers do not compete, so one group serves all processes.
    boolean hasOneGroup = !subscription.isForMessages();
    return SubscriptionAddress.newBuilder()
        .setKey(subscription.getKey())
        .setName(subscription.getName())
        .setCorrelationKey(subscription.getCorrelationKey())
        .setProcessId(hasOneGroup ? "" : process.getMessageProcessId())
        .setInstance(process.getInstance().getRef())
        .build();
  }
}
