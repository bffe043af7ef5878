package io.tierflow.engine.execution;

import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.state.BufferedMessage;
import io.tierflow.engine.state.Channel;
import io.tierflow.engine.state.Instance;
import io.tierflow.engine.state.Subscriber;
import io.tierflow.engine.state.SubscriberGroup;
import io.tierflow.engine.state.Subscription;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives an instance the buffered messages of a key in another slot in publication order, across
 * names. Its subscriptions for that key are <em>siblings</em>. Each open registers all of them, and
 * a sibling's older message is delivered first. The oldest message never yields, so none deadlocks.
 */
final class SiblingOrder {
  /** The opens of more siblings would grow quadratically, so those are not ordered. */
  private static final int MAX_SIBLING_COUNT = 16;

  private record SiblingSet(long instanceKey, long calledInstanceKey, String correlationKey) {}

  private SiblingOrder() {}

  /** Adds to each of one transaction's opens its siblings that have another name. */
  static void linkOpens(Collection<SlotCommand.Builder> opens) {
    Map<SiblingSet, List<SlotCommand.Builder>> opensBySet = new HashMap<>();
    for (SlotCommand.Builder open : opens) {
      SubscriptionAddress address = open.getSubscription();
      if (!address.getName().equals(Channel.SIGNAL_NAME)) {
        SiblingSet set =
            new SiblingSet(
                address.getInstance().getInstanceKey(),
                open.getOpen().getCalledInstanceKey(),
                address.getCorrelationKey());
        opensBySet.computeIfAbsent(set, _ -> new ArrayList<>()).add(open);
      }
    }
    opensBySet.values().stream()
        .filter(siblings -> siblings.size() <= MAX_SIBLING_COUNT)
        .forEach(siblings -> siblings.forEach(open -> addSiblings(open, siblings)));
  }

  static boolean hasSibling(
      Collection<SlotCommand.Builder> opens, Instance instance, Subscription subscription) {
    return opens.stream()
        .map(SlotCommand.Builder::getSubscription)
        .anyMatch(address ->
            address.getInstance().getInstanceKey() == instance.getKey()
                && address.getCorrelationKey().equals(subscription.getCorrelationKey())
                && !address.getName().equals(subscription.getName()));
  }

  /** Returns the subscription of an open, and then its siblings. */
  static List<SubscriptionAddress> listAddresses(SlotCommand command) {
    SubscriptionAddress address = command.getSubscription();
    List<SubscriptionAddress> addresses = new ArrayList<>(List.of(address));
    command
        .getOpen()
        .getSiblingsList()
        .forEach(sibling ->
            addresses.add(
                address.toBuilder().setKey(sibling.getKey()).setName(sibling.getName()).build()));
    return addresses;
  }

  /**
   * Returns the key of the oldest buffered message that is next for a sibling of {@code
   * subscriber}. Only an undrained subscriber yields, because its open is resent, which repeats the
   * matching.
   */
  static long findSiblingMessageKey(Channel channel, SubscriberGroup group, Subscriber subscriber) {
    long messageKey = Deliveries.NO_MESSAGE;
    for (Channel other : channel.getMailbox().getInlineChannels()) {
      SubscriberGroup otherGroup = other.findGroup(group.getProcessId());
      if (group.hasUndrainedKeys() && otherGroup != null && !other.equals(channel)) {
        messageKey = Math.min(messageKey, findNextMessageKey(other, otherGroup, subscriber));
      }
    }
    return messageKey;
  }

  /**
   * Queues the matching of the key's other names that have buffered messages. They may have yielded
   * to {@code channel}, or have an older message to which it must yield.
   */
  static void resumeSiblings(Correlator correlator, Channel channel, String processId) {
    for (Channel other : channel.getMailbox().getInlineChannels()) {
      SubscriberGroup group = other.findGroup(processId);
      if (group != null && group.hasUndrainedKeys() && !other.equals(channel)) {
        correlator.requestMatch(other, group, 0);
      }
    }
  }

  private static void addSiblings(SlotCommand.Builder open, List<SlotCommand.Builder> siblings) {
    siblings.stream()
        .map(SlotCommand.Builder::getSubscription)
        .filter(sibling -> !sibling.getName().equals(open.getSubscription().getName()))
        .forEach(sibling ->
            open.getOpenBuilder()
                .addSiblingsBuilder()
                .setKey(sibling.getKey())
                .setName(sibling.getName()));
  }

  private static long findNextMessageKey(
      Channel channel, SubscriberGroup group, Subscriber subscriber) {
    long pendingKey = group.getCursor().getPendingSubscriberKey();
    long nextKey = pendingKey == 0 ? group.getFirstSubscriberKey() : pendingKey;
    Subscriber next = nextKey == 0 ? null : channel.getSubscriber(nextKey);
    if (next == null || next.getProcessInstanceKey() != subscriber.getProcessInstanceKey()) {
      return Deliveries.NO_MESSAGE;
    }
    BufferedMessage message = channel.getCursor(group).searchFirst(next).message();
    return message != null && message.getPosition() < next.getOpenPosition()
        ? message.getKey()
        : Deliveries.NO_MESSAGE;
  }
}
