package io.tierflow.engine.execution.message;

import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.schema.DeliveredMessage;
import io.tierflow.engine.schema.Delivery;
import io.tierflow.engine.schema.DeliveryTrial;
import io.tierflow.engine.schema.ParallelRound;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.Subscriber;
import io.tierflow.engine.state.message.SubscriberGroup;
import io.tierflow.protocol.Keys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets competing waits in other slots take their buffered messages at the same time.
 *
 * <p>A wait can take any number of messages, so the next wait's message is normally known only from
 * its answer. The channel therefore guesses that each takes one, and sends <em>trials</em>, which
 * the instances execute and discard. A trial passes if the wait is the instance's only undrained
 * one, and ends with that message without reading the clock or a random number. Such an instance
 * applies no other input until its delivery arrives, so the delivery has the same outcome, and the
 * passed subscribers at the head of the queue get theirs together. Nothing else is matched until
 * all have answered.
 *
 * <p>A lost or failed trial costs its wait a round trip of its own. Each delivery is an ordinary
 * one, so no message is lost or repeated if an outcome differs. See journal/parallel-deliveries.md.
 */
final class ParallelDeliveries {
  private static final int MIN_FEATURE_LEVEL = 4;

  /** Each trial and each delivery reads a subscriber's record. */
  private static final int MAX_DELIVERY_COUNT = 32;

  /** Trials run two rounds ahead, so that their answers precede those that end a round. */
  private static final int MAX_TRIAL_COUNT = 2 * MAX_DELIVERY_COUNT;

  private static final int MAX_VARIABLE_BYTES = 16 << 10;

  private final MessageContext execution;
  private final Channel channel;
  private final SubscriberGroup group;
  private final Deliveries deliveries;

  /** A subscriber, and the message that it gets if each earlier one takes a single message. */
  private record Pair(Subscriber subscriber, BufferedMessage message) {
    boolean isPlannedBy(DeliveryTrial trial) {
      return trial.getSubscriberKey() == subscriber.getKey()
          && trial.getPosition() == message.getPosition();
    }
  }

  ParallelDeliveries(
      MessageContext execution, Channel channel, SubscriberGroup group, Deliveries deliveries) {
    this.execution = execution;
    this.channel = channel;
    this.group = group;
    this.deliveries = deliveries;
  }

  /**
   * Sends further trials, and the deliveries whose trials have passed. Returns false if {@code
   * first} needs an ordinary delivery. {@code message} is buffered, and no sibling's precedes it.
   */
  boolean trySendDeliveries(Subscriber first, BufferedMessage message) {
    if (!mayUseRound()) {
      return false;
    }
    Pair last = new Pair(first, message);
    List<DeliveryTrial> trials = new ArrayList<>(getRound().getTrialsList());
    if (!trials.isEmpty() && !last.isPlannedBy(trials.getFirst())) {
      trials.clear();
    }
    boolean isGuessLikely = !trials.isEmpty() || group.getBufferedBatchLimit() == 1;
    List<Long> pendingKeys = new ArrayList<>();
    for (Pair next = last;
        next != null && pendingKeys.size() < MAX_DELIVERY_COUNT && hasPassed(next, trials);
        next = findNext(next)) {
      trials.removeFirst();
      pendingKeys.add(next.subscriber().getKey());
      deliveries.putDelivery(next.subscriber(), createDelivery(next));
      last = next;
    }
    if (pendingKeys.isEmpty() && !trials.isEmpty()) {
      trials.removeFirst();
    }
    if (isGuessLikely) {
      sendTrials(last, trials);
    }
    saveRound(pendingKeys.stream().skip(1).toList(), trials);
    return !pendingKeys.isEmpty();
  }

  /** Returns whether {@code subscriber} has a pending delivery besides that of the cursor. */
  boolean isPending(Subscriber subscriber) {
    return getRound().getPendingSubscriberKeysList().contains(subscriber.getKey());
  }

  /**
   * Ends the pending delivery of {@code subscriber}, and returns the subscriber that the cursor
   * waits for afterwards, or 0.
   */
  long endDelivery(Subscriber subscriber, long cursorSubscriberKey) {
    if (!ownsRound()) {
      return 0;
    }
    List<Long> keys = new ArrayList<>(getRound().getPendingSubscriberKeysList());
    keys.addFirst(cursorSubscriberKey);
    keys.remove(Long.valueOf(subscriber.getKey()));
    long firstKey = keys.isEmpty() ? 0 : keys.removeFirst();
    saveRound(keys, getRound().getTrialsList());
    return firstKey;
  }

  void recordPassedTrial(long selectionKey) {
    for (int index = 0; index < getRound().getTrialsCount(); index++) {
      if (getRound().getTrials(index).getSelectionKey() == selectionKey) {
        channel
            .editAttributes()
            .getParallelRoundBuilder()
            .getTrialsBuilder(index)
            .setHasPassed(true);
      }
    }
  }

  /** A trial holds only while its subscription stays open and undrained. */
  void removeTrial(Subscriber subscriber) {
    if (ownsRound()) {
      saveRound(
          getRound().getPendingSubscriberKeysList(),
          getRound().getTrialsList().stream()
              .filter(trial -> trial.getSubscriberKey() != subscriber.getKey())
              .toList());
    }
  }

  private static boolean hasPassed(Pair pair, List<DeliveryTrial> trials) {
    return !trials.isEmpty()
        && trials.getFirst().getHasPassed()
        && pair.isPlannedBy(trials.getFirst());
  }

  /** Extends {@code trials}, which follow {@code delivered}. */
  private void sendTrials(Pair delivered, List<DeliveryTrial> trials) {
    Pair next =
        trials.isEmpty()
            ? findNext(delivered)
            : findNext(
                channel.getSubscriber(trials.getLast().getSubscriberKey()),
                trials.getLast().getPosition());
    for (; next != null && trials.size() < MAX_TRIAL_COUNT; next = findNext(next)) {
      Delivery.Builder trial = createDelivery(next).setIsTrial(true);
      trials.add(
          DeliveryTrial.newBuilder()
              .setSubscriberKey(next.subscriber().getKey())
              .setPosition(next.message().getPosition())
              .setSelectionKey(trial.getSelectionKey())
              .build());
      execution.sendSlotCommand(
          Keys.getSlot(next.subscriber().getKey()),
          SlotCommand.newBuilder()
              .setSubscription(deliveries.createAddress(next.subscriber()))
              .setSentAtMillis(execution.getTimeMillis())
              .setDelivery(trial));
    }
  }

  private @Nullable Pair findNext(Pair pair) {
    return findNext(pair.subscriber(), pair.message().getPosition());
  }

  private @Nullable Pair findNext(Subscriber previous, long position) {
    if (previous.getNextKey() == 0 || deliveries.isLocal(previous.getNextKey())) {
      return null;
    }
    Subscriber subscriber = channel.getSubscriber(previous.getNextKey());
    BufferedMessage message = channel.getCursor(group).searchNext(subscriber, position).message();
    return message == null
            || Deliveries.isLive(subscriber, message)
            || message.getVariableBytes() > MAX_VARIABLE_BYTES
        ? null
        : new Pair(subscriber, message);
  }

  /** The answers can arrive in any order, so each must leave the earlier messages unconsumed. */
  private Delivery.Builder createDelivery(Pair pair) {
    DeliveredMessage.Builder message =
        deliveries.createDelivered(pair.subscriber(), pair.message());
    message.setSkippedExpiryMillis(channel.getLog().getExpiryBoundMillis(message.getPosition()));
    execution.getState().getBudget().chargeBytes(message.getVariables().size());
    return Delivery.newBuilder()
        .setSelectionKey(execution.getTransaction().generateKey())
        .addMessages(message);
  }

  /** One process at a time has the channel's round. Messages of release 0.1.0 have other times. */
  private boolean mayUseRound() {
    return ownsRound()
        || (!channel.getAttributes().hasParallelRound()
            && group.getBufferedBatchLimit() == 1
            && channel.getAttributes().getEarlyAcknowledgedEnd() == 0
            && execution.getTransaction().getFeatureLevel() >= MIN_FEATURE_LEVEL);
  }

  private boolean ownsRound() {
    return channel.getAttributes().hasParallelRound()
        && getRound().getProcessId().equals(group.getProcessId());
  }

  private ParallelRound getRound() {
    return channel.getAttributes().getParallelRound();
  }

  private void saveRound(List<Long> pendingKeys, List<DeliveryTrial> trials) {
    if (pendingKeys.isEmpty() && trials.isEmpty()) {
      channel.editAttributes().clearParallelRound();
    } else {
      channel
          .editAttributes()
          .setParallelRound(
              ParallelRound.newBuilder()
                  .setProcessId(group.getProcessId())
                  .addAllPendingSubscriberKeys(pendingKeys)
                  .addAllTrials(trials));
    }
  }
}
