package io.tierflow.engine.execution;

import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.state.Channel;
import io.tierflow.engine.state.Instance;
import io.tierflow.engine.state.Subscription;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An instance's subscriptions for one key in another slot are <em>siblings</em>. Each open
 * registers all of them, so that {@link SiblingBacklogs} can order their buffered messages.
 */
final class SiblingOrder {
  /** The opens of more siblings would grow quadratically, so those are not ordered. */
  private static final int MAX_SIBLING_COUNT = 128;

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
}
