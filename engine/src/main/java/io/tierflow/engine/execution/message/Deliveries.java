package io.tierflow.engine.execution.message;

import static java.util.Objects.requireNonNull;

import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.execution.SubscriptionBarrier;
import io.tierflow.engine.execution.SubscriptionBarrier.Precedence;
import io.tierflow.engine.outbox.Outbox;
import io.tierflow.engine.schema.DeliveredMessage;
import io.tierflow.engine.schema.Delivery;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.Subscription;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.MessageCursor;
import io.tierflow.engine.state.message.MessageLog;
import io.tierflow.engine.state.message.Subscriber;
import io.tierflow.engine.state.message.SubscriberGroup;
import io.tierflow.protocol.Keys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands a channel's messages to the subscribers of one group, in publication order. A subscriber in
 * this slot applies a message at once, unless its instance must settle first. Any other gets a
 * batch through the outbox, which reserves those messages, and blocks the cursor, until the batch
 * is answered. A batch is either all buffered or all {@linkplain LiveMessages live}. Only {@link
 * ParallelDeliveries} has several pending at once.
 */
final class Deliveries {

  private static final int MAX_BATCH_COUNT = 128;
  private static final int MAX_BATCH_BYTES = 64 * 1024;

  /**
   * After this long, a returned delivery's receiver counts as unavailable, and delays no others.
   */
  private static final long MAX_RETURNED_DELIVERY_MILLIS = 2 * SlotCommandTimes.TOLERANCE_MILLIS;

  private final MessageContext execution;
  private final Channel channel;
  private final SubscriberGroup group;

  enum Outcome {
    /** A message was applied, or the subscriber was removed, so another delivery may follow. */
    DELIVERED,
    /** No message matches, or a delivery is pending. */
    WAITING,
    OUT_OF_BUDGET
  }

  Deliveries(MessageContext execution, Channel channel, SubscriberGroup group) {
    this.execution = execution;
    this.channel = channel;
    this.group = group;
  }

  /** Delivers to one subscriber until it waits or is closed. Returns false if out of budget. */
  boolean deliverAll(long subscriberKey) {
    Outcome outcome = Outcome.DELIVERED;
    while (outcome == Outcome.DELIVERED) {
      Subscriber subscriber = channel.findSubscriber(subscriberKey);
      outcome = subscriber == null ? Outcome.WAITING : deliverNext(subscriber);
    }
    return outcome == Outcome.WAITING;
  }

  /** Returns the key of the next message for the first subscriber, if that is in this slot. */
  long peekLocalMessageKey() {
    long subscriberKey = group.getFirstSubscriberKey();
    if (subscriberKey == 0 || !isLocal(subscriberKey)) {
      return MessageLog.NO_MESSAGE;
    }
    Subscriber subscriber = channel.getSubscriber(subscriberKey);
    MessageCursor cursor = channel.getCursor(group, subscriber);
    BufferedMessage message =
        cursor.getPendingSubscriberKey() == 0 ? cursor.searchFirst(subscriber).message() : null;
    return message == null ? MessageLog.NO_MESSAGE : message.getKey();
  }

  /**
   * Returns whether no buffered message, reserved or not, is left for {@code first}, which matches
   * all that a later subscriber does. A pending live delivery may wait for draining, so it does not
   * count. Returned live messages do: a wait that is shorter than a round trip can get them only
   * before it is drained.
   */
  boolean isBufferEmpty(Subscriber first) {
    MessageCursor cursor = channel.getCursor(group);
    if (cursor.getPendingSubscriberKey() == 0) {
      MessageLog.SearchResult result = cursor.searchFirst(first);
      return result.position() >= first.getOpenPosition()
          && (result.message() == null || !group.hasReturnedDelivery());
    }
    if (!channel.getLog().getPages().hasReadCapacity()) {
      // Each group's delivery can have megabytes. A repeated open matches only its own group.
      return false;
    }
    Delivery delivery = findDelivery(cursor.getPendingSubscriberKey());
    return delivery == null
        || (delivery.getIsLive()
            && execution.getTimeMillis() - delivery.getReturnedAtMillis()
                >= MAX_RETURNED_DELIVERY_MILLIS);
  }

  @Nullable Delivery findDelivery(long subscriberKey) {
    OutboxRecord entry = getOutbox().findEntry(execution.getTransaction(), subscriberKey);
    return entry != null && entry.getCommand().hasDelivery()
        ? entry.getCommand().getDelivery()
        : null;
  }

  /** Turns a returned delivery into an ordinary live one, which delays no draining. */
  void deferDelivery(Subscriber subscriber) {
    Delivery delivery = findDelivery(subscriber.getKey());
    if (delivery != null && delivery.getReturnedAtMillis() != 0) {
      putDelivery(subscriber, delivery.toBuilder().clearReturnedAtMillis());
    }
  }

  /** Sends the subscriber's pending buffered delivery again, if it has one. */
  void repeatDelivery(Subscriber subscriber) {
    Delivery delivery = findDelivery(subscriber.getKey());
    if (delivery != null && !delivery.getIsLive()) {
      putDelivery(subscriber, delivery.toBuilder());
    }
  }

  /** Tells a subscription that it is registered, and that no buffered message is left for it. */
  void drainSubscriber(Subscriber subscriber) {
    if (!isLocal(subscriber.getKey())) {
      getParallelDeliveries().removeTrial(subscriber);
      sendOpened(subscriber);
      return;
    }
    Instance instance = findInstance(subscriber);
    Subscription subscription =
        instance == null ? null : instance.findSubscription(subscriber.getKey());
    if (instance != null && subscription != null) {
      execution.getSubscriptions().drainLocalSubscription(instance, subscription);
    } else if (Subscriptions.findHeldClose(instance, subscriber.getKey()) == null) {
      execution.getCorrelator().removeSubscriber(createAddress(subscriber), 0);
    }
  }

  /**
   * An open that arrives after its close recreates the subscriber, and nothing else would remove
   * it. So {@code opened} stays in the outbox until the instance has answered. A delivery takes its
   * place there, because a delivery gets the same answer if the subscription has ended.
   */
  void sendOpened(Subscriber subscriber) {
    SlotCommand.Builder opened = SlotCommand.newBuilder().setOpened(true);
    if (channel.getCursor(group, subscriber).getPendingSubscriberKey() == subscriber.getKey()) {
      execution.sendSlotCommand(
          Keys.getSlot(subscriber.getKey()), opened.setSubscription(createAddress(subscriber)));
    } else {
      opened.setRegistrationKey(execution.getTransaction().generateKey());
      putOutboxEntry(subscriber, opened, OutboxRecord.newBuilder());
    }
  }

  /** Sends the bound unless the next delivery tells it to the instance of {@code subscriber}. */
  void sendBoundToCompetitor(Subscriber subscriber) {
    long pendingKey = group.getCursor().getPendingSubscriberKey();
    Subscriber head =
        channel.getSubscriber(pendingKey == 0 ? group.getFirstSubscriberKey() : pendingKey);
    if (head.getRootInstanceKey() != subscriber.getRootInstanceKey()) {
      sendBufferedFrom(subscriber);
    }
  }

  /** Sends an undrained subscriber the publication time of the group's first buffered message. */
  void sendBufferedFrom(Subscriber subscriber) {
    MessageCursor cursor = channel.getCursor(group);
    long publishMillis = 0;
    if (cursor.getPendingSubscriberKey() == 0) {
      Subscriber first = channel.getSubscriber(group.getFirstSubscriberKey());
      BufferedMessage message = cursor.searchFirst(first).message();
      publishMillis = message == null ? 0 : message.getPublishTimeMillis();
    } else {
      Delivery delivery = findDelivery(cursor.getPendingSubscriberKey());
      publishMillis = delivery == null ? 0 : delivery.getMessages(0).getPublishTimeMillis();
    }
    if (publishMillis != 0) {
      execution.sendSlotCommand(
          Keys.getSlot(subscriber.getKey()),
          SlotCommand.newBuilder()
              .setSubscription(createAddress(subscriber))
              .setSentAtMillis(execution.getTimeMillis())
              .setBufferedFromMillis(publishMillis));
    }
  }

  Outcome deliverNext(Subscriber subscriber) {
    MessageCursor cursor = channel.getCursor(group, subscriber);
    if (cursor.getPendingSubscriberKey() != 0) {
      return Outcome.WAITING;
    }
    MessageLog.SearchResult result = cursor.searchFirst(subscriber);
    BufferedMessage message = result.message();
    if (message == null && result.position() >= channel.getLog().getEndPosition()) {
      return Outcome.WAITING;
    }
    if (message != null && message.getKey() > findSiblingMessageKey(subscriber, message)) {
      execution.getSiblingBacklogs().yieldToOldest(channel, group, subscriber);
      return Outcome.WAITING;
    }
    if (message == null || !execution.getState().getBudget().tryBeginDelivery()) {
      return Outcome.OUT_OF_BUDGET;
    }
    return isLocal(subscriber.getKey())
        ? deliverLocally(cursor, subscriber, message)
        : sendBatch(cursor, subscriber, message);
  }

  /**
   * Consumes the subscriber's pending messages up to {@code lastAppliedKey}. The others are freed
   * if it has ended or returned them. Otherwise they stay reserved, since a repeat of the batch may
   * still apply them.
   */
  void settleDelivery(Subscriber subscriber, long lastAppliedKey, boolean hasEnded) {
    MessageCursor cursor = channel.getCursor(group, subscriber);
    ParallelDeliveries parallel = getParallelDeliveries();
    if (hasEnded) {
      parallel.removeTrial(subscriber);
    }
    if (cursor.getPendingSubscriberKey() != subscriber.getKey()
        && !parallel.isPending(subscriber)) {
      return;
    }
    Delivery delivery =
        requireNonNull(getOutbox().findEntry(execution.getTransaction(), subscriber.getKey()))
            .getCommand()
            .getDelivery();
    List<DeliveredMessage> messages = delivery.getMessagesList();
    int appliedCount = 0;
    while (appliedCount < messages.size()
        && messages.get(appliedCount).getKey() <= lastAppliedKey) {
      DeliveredMessage message = messages.get(appliedCount++);
      consumeMessage(cursor, subscriber, message);
    }
    if (delivery.getIsLive() && appliedCount == 0 && hasEnded && !channel.isSignal()) {
      group.setReturnedDelivery(true);
    }
    if (hasEnded && appliedCount > 0) {
      // The process's next wait probably takes as many, and would return the rest of a full batch.
      group.setBufferedBatchLimit(appliedCount);
    }
    if (delivery.getIsLive() && appliedCount > 0) {
      UnconfirmedConsumers.confirmSubscription(channel, subscriber.getKey());
    }
    if (hasEnded || appliedCount == messages.size()) {
      cursor.setPendingSubscriberKey(
          parallel.endDelivery(subscriber, cursor.getPendingSubscriberKey()));
      getOutbox().removeEntry(execution.getTransaction(), subscriber.getKey());
    } else if (appliedCount > 0) {
      putDelivery(
          subscriber,
          delivery.toBuilder()
              .clearReturnedAtMillis()
              .clearMessages()
              .addAllMessages(messages.subList(appliedCount, messages.size())));
    }
  }

  private Outcome deliverLocally(
      MessageCursor cursor, Subscriber subscriber, BufferedMessage message) {
    Instance instance = findInstance(subscriber);
    Subscription subscription =
        instance == null ? null : instance.findSubscription(subscriber.getKey());
    if (instance == null || subscription == null) {
      return deliverToEnded(cursor, subscriber, message, instance);
    }
    SubscriptionBarrier subscriptionBarrier = execution.getSubscriptionBarrier();
    boolean isLive = isLive(subscriber, message);
    if (isLive) {
      execution.getSubscriptions().drainLocalSubscription(instance, subscription);
      if (instance.getAttributes().getHeldClosesCount() > 0
          || !subscriptionBarrier.acceptsInput(instance, null)) {
        return sendBatch(cursor, subscriber, message);
      }
    } else {
      long publishMillis = message.getPublishTimeMillis();
      Precedence precedence =
          subscriptionBarrier.runEarlierInput(
              instance, subscription, publishMillis, publishMillis, hasCompetitors(subscriber));
      if (precedence != Precedence.MESSAGE_IS_NEXT) {
        // The subscription's open is in the outbox, and its resend repeats a deferred matching.
        return precedence == Precedence.DEFERRED ? Outcome.WAITING : Outcome.DELIVERED;
      }
    }
    DeliveredMessage delivered = createDelivered(subscriber, message).build();
    long lastAppliedKey = subscription.getLastAppliedMessageKey();
    if (!execution
        .getSubscriptions()
        .applyMessage(instance, subscription, delivered, delivered.getMatchTimeMillis())) {
      return Outcome.DELIVERED;
    }
    if (isLive && !subscriptionBarrier.isSettled(instance)) {
      holdAnswer(cursor, subscriber, delivered, instance);
      return Outcome.WAITING;
    }
    // No command will repeat this message, so the instance's record need not name it.
    subscription.setLastAppliedMessageKey(lastAppliedKey);
    consumeMessage(cursor, subscriber, delivered);
    return Outcome.DELIVERED;
  }

  /** Handles a local subscriber whose close is held, or which a late open has recreated. */
  private Outcome deliverToEnded(
      MessageCursor cursor,
      Subscriber subscriber,
      BufferedMessage message,
      @Nullable Instance instance) {
    if (Subscriptions.findHeldClose(instance, subscriber.getKey()) == null) {
      execution.getCorrelator().removeSubscriber(createAddress(subscriber), 0);
    } else if (isLive(subscriber, message)) {
      return sendBatch(cursor, subscriber, message);
    } else {
      channel.endSubscriber(group, subscriber);
    }
    return Outcome.DELIVERED;
  }

  /** Keeps an applied message live until its instance has settled. */
  private void holdAnswer(
      MessageCursor cursor, Subscriber subscriber, DeliveredMessage message, Instance instance) {
    cursor.setPendingSubscriberKey(subscriber.getKey());
    Runnable onSettled =
        () -> {
          cursor.setPendingSubscriberKey(0);
          consumeMessage(cursor, subscriber, message);
          execution.getCorrelator().requestMatch(channel, group, subscriber.getKey());
        };
    Runnable onUnsettled =
        () -> putDelivery(subscriber, Delivery.newBuilder().setIsLive(true).addMessages(message));
    execution
        .getSubscriptionBarrier()
        .holdLocalAnswer(
            new SubscriptionBarrier.LocalAnswer(
                instance, subscriber.getKey(), onSettled, onUnsettled));
  }

  private Outcome sendBatch(MessageCursor cursor, Subscriber subscriber, BufferedMessage first) {
    long siblingMessageKey = findSiblingMessageKey(subscriber, first);
    cursor.setPendingSubscriberKey(subscriber.getKey());
    if (!isLive(subscriber, first)
        && siblingMessageKey == MessageLog.NO_MESSAGE
        && getParallelDeliveries().trySendDeliveries(subscriber, first)) {
      return Outcome.WAITING;
    }
    Delivery.Builder batch =
        Delivery.newBuilder()
            .setIsLive(isLive(subscriber, first))
            .setIsAcknowledgedEarly(
                first.getPosition() < channel.getAttributes().getEarlyAcknowledgedEnd())
            .addMessages(createDelivered(subscriber, first));
    if (!batch.getIsLive()) {
      batch.setSelectionKey(execution.getTransaction().generateKey());
    } else if (group.hasReturnedDelivery()) {
      batch.setReturnedAtMillis(execution.getTimeMillis());
    }
    int byteCount = first.getVariables().size();
    long position = first.getPosition();
    int maxCount =
        batch.getIsLive()
            ? MAX_BATCH_COUNT
            : Math.min(MAX_BATCH_COUNT, group.getBufferedBatchLimit());
    while (batch.getMessagesCount() < maxCount && byteCount < MAX_BATCH_BYTES) {
      MessageLog.SearchResult next = cursor.searchNext(subscriber, position);
      BufferedMessage message = next.message();
      if (message == null
          || isLive(subscriber, message) != batch.getIsLive()
          || message.getKey() > siblingMessageKey) {
        break;
      }
      batch.addMessages(
          createDelivered(subscriber, message).setSkippedExpiryMillis(next.skippedExpiryMillis()));
      byteCount += message.getVariables().size();
      position = message.getPosition();
    }
    execution.getState().getBudget().chargeBytes(byteCount);
    putDelivery(subscriber, batch);
    return Outcome.WAITING;
  }

  /** Returns the key of the oldest message of another name that must precede {@code message}. */
  private long findSiblingMessageKey(Subscriber subscriber, BufferedMessage message) {
    return isLive(subscriber, message)
        ? MessageLog.NO_MESSAGE
        : execution.getSiblingBacklogs().findOldestKey(channel, group, subscriber);
  }

  void putDelivery(Subscriber subscriber, Delivery.Builder delivery) {
    delivery.setHasCompetitors(!delivery.getIsLive() && hasCompetitors(subscriber));
    putOutboxEntry(
        subscriber,
        SlotCommand.newBuilder().setDelivery(delivery),
        OutboxRecord.newBuilder()
            .setPurgeBoundMillis(delivery.getMessages(0).getMatchTimeMillis()));
  }

  /** A subscriber that registers later gets the bound then. */
  private boolean hasCompetitors(Subscriber subscriber) {
    return execution.getTransaction().getFeatureLevel() >= KeyOrder.MIN_FEATURE_LEVEL
        && group.hasOtherUndrainedKey(subscriber.getKey());
  }

  private void putOutboxEntry(
      Subscriber subscriber, SlotCommand.Builder command, OutboxRecord.Builder entry) {
    entry
        .setTargetSlot(Keys.getSlot(subscriber.getKey()))
        .setCommand(command.setSubscription(createAddress(subscriber)));
    getOutbox().putEntry(execution.getTransaction(), subscriber.getKey(), entry.build());
  }

  SubscriptionAddress createAddress(Subscriber subscriber) {
    return SubscriptionAddress.newBuilder()
        .setKey(subscriber.getKey())
        .setName(channel.getName())
        .setCorrelationKey(channel.getMailbox().getCorrelationKey())
        .setProcessId(group.getProcessId())
        .setInstance(subscriber.getInstance())
        .build();
  }

  private void consumeMessage(
      MessageCursor cursor, Subscriber subscriber, DeliveredMessage message) {
    cursor.consumeMessage(message.getPosition(), message.getSkippedExpiryMillis());
    group.setReturnedDelivery(false);
    if (message.getPosition() < subscriber.getOpenPosition()) {
      UnconfirmedConsumers.addConsumer(channel, subscriber, message.getPosition());
    }
    new ExpiredMessages(execution, channel).onConsumed(message.getPosition());
    PendingCorrelations.onApplied(channel, message.getKey(), subscriber.getProcessInstanceKey());
    PendingSignals.onApplied(channel, subscriber, message.getPosition());
  }

  DeliveredMessage.Builder createDelivered(Subscriber subscriber, BufferedMessage message) {
    return DeliveredMessage.newBuilder()
        .setKey(message.getKey())
        .setPosition(message.getPosition())
        .setMatchTimeMillis(
            channel.isSignal()
                ? message.getPublishTimeMillis()
                : Math.max(subscriber.getWaitStartMillis(), message.getPublishTimeMillis()))
        .setPublishTimeMillis(isLive(subscriber, message) ? 0 : message.getPublishTimeMillis())
        .setVariables(message.getVariables());
  }

  static boolean isLive(Subscriber subscriber, BufferedMessage message) {
    return message.getPosition() >= subscriber.getOpenPosition();
  }

  private @Nullable Instance findInstance(Subscriber subscriber) {
    return execution
        .getState()
        .findInstance(subscriber.getRootInstanceKey(), subscriber.getMailboxKey());
  }

  boolean isLocal(long subscriberKey) {
    return Keys.getSlot(subscriberKey) == execution.getTransaction().getSlot();
  }

  ParallelDeliveries getParallelDeliveries() {
    return new ParallelDeliveries(execution, channel, group, this);
  }

  private Outbox getOutbox() {
    return execution.getServices().outbox();
  }
}
