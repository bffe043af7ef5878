package io.tierflow.engine.execution;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.background.Outbox;
import io.tierflow.engine.schema.DeliveredMessage;
import io.tierflow.engine.schema.Delivery;
import io.tierflow.engine.schema.OpenSubscription;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.state.Channel;
import io.tierflow.engine.state.Element;
import io.tierflow.engine.state.Instance;
import io.tierflow.engine.state.Records;
import io.tierflow.engine.state.Subscription;
import io.tierflow.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The instance's side of message and signal subscriptions.
 *
 * <p>A subscription whose element leaves is first only detached. If the same steps wait for the
 * same name and key again, the new element takes it over, so a loop changes nothing in the channel
 * and sends no command to another slot. A signal subscription is never taken over, because it would
 * bring the signals that are on their way to the earlier wait.
 */
public final class Subscriptions {
  private final Execution execution;
  private final List<DetachedSubscription> detached = new ArrayList<>();

  /** While a delivery's steps run, its match time; otherwise 0. */
  private long matchTimeMillis;

  private record DetachedSubscription(Element process, Subscription record) {}

  Subscriptions(Execution execution) {
    this.execution = execution;
  }

  /** Applies the new messages of a delivery from another slot, as far as the budget allows. */
  public void onDelivery(SubscriptionAddress address, Delivery delivery) {
    Instance instance = execution.getState().findInstance(address.getInstance());
    Subscription subscription =
        instance == null ? null : instance.findSubscription(address.getKey());
    if (instance == null || subscription == null) {
      answerUnknown(address);
      return;
    }
    for (DeliveredMessage message : delivery.getMessagesList()) {
      if (message.getKey() <= subscription.getLastAppliedMessageKey()) {
        continue;
      }
      if (execution.getInterpreter().hasDeferredSteps(instance)) {
        break;
      }
      applyMessage(instance, address.getKey(), message);
      if (instance.findSubscription(address.getKey()) == null) {
        return;
      }
      if (!execution.getState().getBudget().allowsDelivery()) {
        break;
      }
    }
    execution.sendSlotCommand(
        getChannelSlot(address),
        SlotCommand.newBuilder()
            .setSubscription(address)
            .setAcceptedMessageKey(subscription.getLastAppliedMessageKey()));
  }

  /** Settles the open, or removes the subscriber that a late duplicate of it has recreated. */
  public void onOpened(SubscriptionAddress address, long registrationKey) {
    Outbox outbox = execution.getServices().outbox();
    OutboxRecord entry = outbox.findEntry(execution.getTransaction(), address.getKey());
    if (entry != null && entry.getCommand().hasOpen()) {
      outbox.removeEntry(execution.getTransaction(), address.getKey());
    } else {
      Instance instance = execution.getState().findInstance(address.getInstance());
      if (instance == null || instance.findSubscription(address.getKey()) == null) {
        answerUnknown(address);
        return;
      }
    }
    execution.sendSlotCommand(
        getChannelSlot(address),
        SlotCommand.newBuilder()
            .setSubscription(address)
            .setConfirmed(true)
            .setRegistrationKey(registrationKey));
  }

  void openSubscription(Element owner, FlowNode event, String name, String correlationKey) {
    Element process = owner.getProcess();
    Subscription subscription =
        name.equals(Channel.SIGNAL_NAME) ? null : takeDetached(process, name, correlationKey);
    if (subscription == null) {
      subscription =
          new Subscription(execution.getTransaction().generateKey(), name, correlationKey);
      owner.getInstance().addSubscription(subscription);
      registerSubscription(process, subscription);
    }
    subscription.setOwner(owner.getKey(), event.getIndex());
    owner.addSubscriptionKey(subscription.getKey());
  }

  void detachSubscriptions(Element owner, Predicate<FlowNode> filter) {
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

  /** Closes the subscriptions that no element has taken over. */
  void closeDetached() {
    for (DetachedSubscription subscription : detached) {
      Subscription record = subscription.record();
      SubscriptionAddress address = createAddress(subscription.process(), record);
      subscription.process().getInstance().removeSubscription(record.getKey());
      if (execution.getState().ownsCorrelationKey(record.getCorrelationKey())) {
        execution.getCorrelator().removeSubscriber(address, 0);
      } else {
        SlotCommand.Builder close =
            SlotCommand.newBuilder().setCloseAfterMessageKey(record.getLastAppliedMessageKey());
        putOutboxEntry(address, close, OutboxRecord.newBuilder());
      }
    }
    detached.clear();
  }

  /**
   * Triggers the subscription's event and runs the resulting steps. If its element is terminated
   * but not yet removed, closes the subscription instead and returns false. If the instance has
   * deferred steps, which precede the message, takes those instead and returns false.
   */
  boolean applyMessage(Instance instance, long subscriptionKey, DeliveredMessage message) {
    if (execution.getInterpreter().hasDeferredSteps(instance)) {
      execution.getInterpreter().resumeAgenda(instance);
      execution.runSteps();
      return false;
    }
    Subscription subscription = requireNonNull(instance.findSubscription(subscriptionKey));
    Element owner = requireNonNull(instance.findElement(subscription.getElementKey()));
    boolean isLive = owner.isLive();
    if (isLive) {
      if (!execution.getState().ownsCorrelationKey(subscription.getCorrelationKey())) {
        subscription.setLastAppliedMessageKey(message.getKey());
      }
      FlowNode event = owner.getDefinition().getNode(subscription.getEventIndex());
      execution.getState().getBudget().chargeBytes(message.getVariables().size());
      execution
          .getEvents()
          .triggerEvent(owner, event, Records.splitVariables(message.getVariables()));
    } else {
      detachSubscriptions(owner, _ -> true);
    }
    matchTimeMillis = message.getMatchTimeMillis();
    execution.runSteps();
    matchTimeMillis = 0;
    return isLive;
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

  private void registerSubscription(Element process, Subscription subscription) {
    SubscriptionAddress address = createAddress(process, subscription);
    OpenSubscription open =
        OpenSubscription.newBuilder()
            .setWaitStartMillis(getWaitStartMillis(subscription))
            .setCalledInstanceKey(process.isRoot() ? 0 : process.getKey())
            .build();
    if (execution.getState().ownsCorrelationKey(subscription.getCorrelationKey())) {
      execution.getCorrelator().addSubscriber(address, open);
    } else {
      putOutboxEntry(
          address,
          SlotCommand.newBuilder().setOpen(open),
          OutboxRecord.newBuilder().setPurgeBoundMillis(open.getWaitStartMillis()));
    }
  }

  /**
   * A wait that a delivery causes began when that delivery was matched, however late it arrived. A
   * wait for a signal matches by log position alone, so its time is later than any expiry.
   */
  private long getWaitStartMillis(Subscription subscription) {
    long nowMillis = execution.getTimeMillis();
    if (subscription.getName().equals(Channel.SIGNAL_NAME)) {
      return Long.MAX_VALUE;
    }
    return matchTimeMillis == 0 ? nowMillis : Math.min(nowMillis, matchTimeMillis);
  }

  /** While the close is in the outbox it is the answer, and it names what was applied. */
  private void answerUnknown(SubscriptionAddress address) {
    if (execution.getServices().outbox().findEntry(execution.getTransaction(), address.getKey())
        == null) {
      execution.sendSlotCommand(
          getChannelSlot(address),
          SlotCommand.newBuilder().setSubscription(address).setUnknown(true));
    }
  }

  private void putOutboxEntry(
      SubscriptionAddress address, SlotCommand.Builder command, OutboxRecord.Builder entry) {
    entry.setTargetSlot(getChannelSlot(address)).setCommand(command.setSubscription(address));
    execution
        .getServices()
        .outbox()
        .putEntry(execution.getTransaction(), address.getKey(), entry.build());
  }

  private static SubscriptionAddress createAddress(Element process, Subscription subscription) {
    boolean isSignal = subscription.getName().equals(Channel.SIGNAL_NAME);
    return SubscriptionAddress.newBuilder()
        .setKey(subscription.getKey())
        .setName(subscription.getName())
        .setCorrelationKey(subscription.getCorrelationKey())
        .setProcessId(isSignal ? "" : process.getDefinition().getProcessId())
        .setInstance(process.getInstance().getRef())
        .build();
  }

  private static int getChannelSlot(SubscriptionAddress address) {
    return Slots.getSlotOfCorrelationKey(address.getCorrelationKey());
  }
}
