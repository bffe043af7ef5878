package io.tierflow.engine.execution.message;

import static java.util.Objects.requireNonNull;

import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.schema.DrainingKey;
import io.tierflow.engine.schema.DrainingKeyOrBuilder;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.OpenSubscription;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SiblingSubscription;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.Subscription;
import io.tierflow.engine.state.message.Channel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An instance's subscriptions for one key in another slot are <em>siblings</em>. {@link
 * SiblingBacklogs} can order their buffered messages only if it knows all of them.
 *
 * <p>One command therefore registers a transaction's siblings, as a <em>set</em>. If older siblings
 * are undrained, the instance also returns each buffered delivery that the key's slot has chosen
 * before that registration. The slot's increasing keys tell which came first.
 */
public final class SiblingOrder {
  /** Bounds the entries that have no set, of which each key with a buffered message gets one. */
  private static final int MAX_DRAINING_KEY_COUNT = 64;

  private record SiblingSet(long instanceKey, long calledInstanceKey, String correlationKey) {}

  private SiblingOrder() {}

  /** Returns the opens of the sets among one transaction's opens, and marks their members. */
  static List<SlotCommand.Builder> createSetOpens(
      Execution execution, Collection<SlotCommand.Builder> opens) {
    Map<SiblingSet, List<SlotCommand.Builder>> opensBySet = new LinkedHashMap<>();
    for (SlotCommand.Builder open : opens) {
      SubscriptionAddress address = open.getSubscription();
      if (!address.getName().equals(Channel.SIGNAL_NAME)
          && !address.getName().equals(MainKeys.CHANNEL_NAME)) {
        SiblingSet set =
            new SiblingSet(
                address.getInstance().getInstanceKey(),
                open.getOpen().getCalledInstanceKey(),
                address.getCorrelationKey());
        opensBySet.computeIfAbsent(set, _ -> new ArrayList<>()).add(open);
      }
    }
    List<SlotCommand.Builder> setOpens = new ArrayList<>(0);
    for (List<SlotCommand.Builder> members : opensBySet.values()) {
      SlotCommand.Builder setOpen = createSetOpen(execution, members);
      if (setOpen != null) {
        setOpens.add(setOpen);
      }
    }
    return setOpens;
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

  /**
   * Returns {@code subscription}, and the siblings in memory that certainly have no earlier message
   * than its delivery, as far as they are undrained.
   *
   * @param loadsOthers first loads all subscriptions, unless the instance is large
   */
  public static List<Subscription> listUndrained(
      Execution execution, Instance instance, Subscription subscription, boolean loadsOthers) {
    List<Subscription> own = subscription.isDrained() ? List.of() : List.of(subscription);
    if (instance.getAttributes().getUndrainedSubscriptionCount() == own.size()) {
      return own;
    }
    if (loadsOthers) {
      instance.loadSubscriptionsIfFew();
    }
    // A set knows only the older siblings that are in memory, and only while its key has an entry.
    boolean areNamesOrdered =
        execution.getState().ownsCorrelationKey(subscription.getCorrelationKey())
            || (!instance.maySpillSubscriptions()
                && instance.getAttributes().getDrainingKeysCount() < MAX_DRAINING_KEY_COUNT);
    Element process =
        requireNonNull(instance.findElement(subscription.getElementKey())).getProcess();
    return instance.getLoadedSubscriptions().stream()
        .filter(other -> !other.isDrained() && !other.getName().equals(MainKeys.CHANNEL_NAME))
        .filter(other -> other.getCorrelationKey().equals(subscription.getCorrelationKey()))
        .filter(other -> areNamesOrdered || other.getName().equals(subscription.getName()))
        .filter(other -> isOwnedByProcess(instance, other, process.getKey()))
        .toList();
  }

  private static boolean isOwnedByProcess(
      Instance instance, Subscription subscription, long processKey) {
    Element owner = instance.findElement(subscription.getElementKey());
    return owner != null && owner.getProcess().getKey() == processKey;
  }

  /** Returns the subscriptions that an open registers, each with the start of its wait. */
  public static Map<SubscriptionAddress, Long> listWaitStarts(SlotCommand command) {
    SubscriptionAddress address = command.getSubscription();
    OpenSubscription open = command.getOpen();
    Map<SubscriptionAddress, Long> startsByAddress = new LinkedHashMap<>(2);
    if (!open.getIsSet()) {
      startsByAddress.put(address, open.getWaitStartMillis());
    }
    for (SiblingSubscription sibling : open.getSiblingsList()) {
      startsByAddress.put(
          address.toBuilder().setKey(sibling.getKey()).setName(sibling.getName()).build(),
          open.getWaitStartMillis() - sibling.getLeadMillis());
    }
    return startsByAddress;
  }

  static DrainingKey.@Nullable Builder findDrainingKey(Instance instance, String correlationKey) {
    InstanceAttributes.Builder attributes = instance.getAttributes();
    for (int index = 0; index < attributes.getDrainingKeysCount(); index++) {
      if (attributes.getDrainingKeys(index).getCorrelationKey().equals(correlationKey)) {
        return attributes.getDrainingKeysBuilder(index);
      }
    }
    return null;
  }

  /** Returns the key's entry, which is new if it had none. All entries end with the draining. */
  static DrainingKey.Builder getDrainingKey(Instance instance, String correlationKey) {
    DrainingKey.Builder existing = findDrainingKey(instance, correlationKey);
    if (existing != null) {
      return existing;
    }
    InstanceAttributes.Builder attributes = instance.getAttributes();
    int[] removableIndexes =
        IntStream.range(0, attributes.getDrainingKeysCount())
            .filter(index -> !hasSet(attributes.getDrainingKeysOrBuilder(index)))
            .toArray();
    if (removableIndexes.length >= MAX_DRAINING_KEY_COUNT) {
      attributes.removeDrainingKeys(removableIndexes[0]);
    }
    return attributes.addDrainingKeysBuilder().setCorrelationKey(correlationKey);
  }

  /** Without such an entry, a delivery that was chosen before the set would overtake its waits. */
  private static boolean hasSet(DrainingKeyOrBuilder draining) {
    return draining.getPendingOpenIdsCount() > 0
        || draining.getMinSelectionKey() != 0
        || draining.hasBlockedSubscription();
  }

  /** Notes the registration of a set. Returns false if the entry did not wait for it. */
  static boolean confirmOpen(DrainingKey.Builder draining, long openId, long registeredKey) {
    List<Long> remainingIds = new ArrayList<>(draining.getPendingOpenIdsList());
    boolean wasPending = remainingIds.remove(Long.valueOf(openId));
    if (wasPending) {
      draining
          .clearPendingOpenIds()
          .addAllPendingOpenIds(remainingIds)
          .setMinSelectionKey(Math.max(draining.getMinSelectionKey(), registeredKey));
    }
    return wasPending;
  }

  /** Returns null if the opens have one name, and no older sibling can be undrained. */
  private static SlotCommand.@Nullable Builder createSetOpen(
      Execution execution, List<SlotCommand.Builder> members) {
    SubscriptionAddress first = members.getFirst().getSubscription();
    Instance instance = requireNonNull(execution.getState().findInstance(first.getInstance()));
    boolean mayHaveOlder =
        instance.getAttributes().getUndrainedSubscriptionCount() > members.size();
    List<Subscription> older =
        mayHaveOlder ? listOlderSiblings(instance, members.getFirst()) : List.of();
    boolean isDraining =
        !older.isEmpty()
            || (mayHaveOlder && findDrainingKey(instance, first.getCorrelationKey()) != null);
    if (!isDraining
        && members.stream()
            .allMatch(open -> open.getSubscription().getName().equals(first.getName()))) {
      return null;
    }
    long id = execution.getTransaction().generateKey();
    if (isDraining) {
      getDrainingKey(instance, first.getCorrelationKey()).addPendingOpenIds(id);
    }
    OpenSubscription.Builder open = members.getFirst().getOpen().toBuilder().setIsSet(true);
    addOlderSiblings(execution, open, older);
    for (SlotCommand.Builder member : members) {
      SubscriptionAddress address = member.getSubscription();
      open.addSiblingsBuilder().setKey(address.getKey()).setName(address.getName());
      member.getOpenBuilder().setIsInSet(true);
    }
    return SlotCommand.newBuilder().setSubscription(first.toBuilder().setKey(id)).setOpen(open);
  }

  /** The opens of the older siblings may still be on their way, so the set repeats them. */
  private static void addOlderSiblings(
      Execution execution, OpenSubscription.Builder open, List<Subscription> older) {
    Transaction transaction = execution.getTransaction();
    older.forEach(
        sibling -> transaction.prefetchKey(RecordKind.OUTBOX.createKey(sibling.getKey())));
    for (Subscription sibling : older) {
      OutboxRecord entry =
          execution.getServices().outbox().findEntry(transaction, sibling.getKey());
      if (entry != null) {
        open.addSiblingsBuilder()
            .setKey(sibling.getKey())
            .setName(sibling.getName())
            .setLeadMillis(
                open.getWaitStartMillis() - entry.getCommand().getOpen().getWaitStartMillis());
      }
    }
  }

  /** Returns the undrained ones of other names; of a large instance, only those in memory. */
  private static List<Subscription> listOlderSiblings(Instance instance, SlotCommand.Builder open) {
    instance.loadSubscriptionsIfFew();
    SubscriptionAddress address = open.getSubscription();
    long calledKey = open.getOpen().getCalledInstanceKey();
    long processKey = calledKey == 0 ? instance.getKey() : calledKey;
    return instance.getLoadedSubscriptions().stream()
        .filter(other -> !other.isDrained() && other.getKey() < address.getKey())
        .filter(other -> other.getCorrelationKey().equals(address.getCorrelationKey()))
        .filter(other -> !other.getName().equals(address.getName()))
        .filter(other -> !other.getName().equals(MainKeys.CHANNEL_NAME))
        .filter(other -> isOwnedByProcess(instance, other, processKey))
        .toList();
  }
}
