package io.tierflow.engine.execution.message;

import static java.util.Objects.requireNonNull;

import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.execution.TransactionContext;
import io.tierflow.engine.schema.DrainingKey;
import io.tierflow.engine.schema.OpenSubscription;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SiblingSubscription;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.SlotCommandOrBuilder;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.state.instance.DrainingKeys;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.Subscription;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An instance's subscriptions for one key in another slot are <em>siblings</em>. {@link
 * SiblingBacklogs} can order their buffered messages only if it knows all of them.
 *
 * <p>A key's only undrained subscription opens alone. Otherwise one command registers a
 * transaction's siblings, as a <em>set</em>, which also repeats the one that opened alone. The
 * instance returns each buffered delivery that the key's slot has chosen before it had registered
 * all sets. The slot's increasing keys tell which came first.
 */
public final class SiblingOrder {
  private record SiblingSet(Instance instance, long calledInstanceKey, String correlationKey) {}

  private SiblingOrder() {}

  /**
   * Counts one transaction's opens in {@link DrainingKeys}. Returns the opens of their sets, and
   * marks the members.
   */
  static List<SlotCommand.Builder> createSetOpens(
      TransactionContext execution, Collection<SlotCommand.Builder> opens) {
    Map<SiblingSet, List<SlotCommand.Builder>> opensBySet = new LinkedHashMap<>(2);
    for (SlotCommand.Builder open : opens) {
      SubscriptionAddress address = open.getSubscription();
      Instance instance = requireNonNull(execution.getState().findInstance(address.getInstance()));
      if (getSubscription(instance, open).isForMessages()) {
        String correlationKey = address.getCorrelationKey();
        instance.getDrainingKeys().prefetchEntry(correlationKey);
        opensBySet
            .computeIfAbsent(
                new SiblingSet(instance, open.getOpen().getCalledInstanceKey(), correlationKey),
                _ -> new ArrayList<>(1))
            .add(open);
      }
    }
    opensBySet.forEach((set, members) -> {
      DrainingKeys keys = set.instance().getDrainingKeys();
      members.forEach(member -> keys.addSubscription(getSubscription(set.instance(), member)));
    });
    List<SlotCommand.Builder> setOpens = new ArrayList<>(0);
    opensBySet.forEach((set, members) -> {
      DrainingKey.Builder draining =
          set.instance().getDrainingKeys().getEntry(set.correlationKey());
      if (draining.getUndrainedCount() == 1) {
        draining.addUncoveredSubscriptionKeys(members.getFirst().getSubscription().getKey());
      } else {
        addSetOpens(execution, draining, members, setOpens);
      }
    });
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
   * Returns {@code subscription} and its siblings in memory, as far as they are undrained. None has
   * an earlier message than its delivery. The channel reports the bounds of the other siblings.
   */
  public static List<Subscription> listUndrained(Instance instance, Subscription subscription) {
    List<Subscription> own = subscription.isDrained() ? List.of() : List.of(subscription);
    if (instance.getAttributes().getUndrainedSubscriptionCount() == own.size()) {
      return own;
    }
    Element process =
        requireNonNull(instance.findElement(subscription.getElementKey())).getProcess();
    // From this level, the channel orders the messages of all processes of a root instance.
    boolean spansProcesses = instance.getState().getTransaction().getFeatureLevel() >= 5;
    return instance.getLoadedSubscriptions().stream()
        .filter(other -> !other.isDrained() && other.isForMessages())
        .filter(other -> other.getCorrelationKey().equals(subscription.getCorrelationKey()))
        .filter(other -> spansProcesses || isOwnedByProcess(instance, other, process.getKey()))
        .toList();
  }

  /**
   * Returns whether an undrained subscription may have a message that the channel of {@code
   * subscription} has not compared with its delivery.
   *
   * @param loadedCount the size of {@link #listUndrained}
   */
  public static boolean hasOtherUndrained(
      Instance instance, Subscription subscription, int loadedCount) {
    int undrainedCount = instance.getAttributes().getUndrainedSubscriptionCount();
    String key = subscription.getCorrelationKey();
    return loadedCount < undrainedCount
        && (instance.getState().getTransaction().getFeatureLevel() < 5
            || instance.getState().ownsCorrelationKey(key)
            || instance.getDrainingKeys().getEntry(key).getUndrainedCount() < undrainedCount);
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

  private static Subscription getSubscription(Instance instance, SlotCommand.Builder open) {
    return requireNonNull(instance.findSubscription(open.getSubscription().getKey()));
  }

  /** Adds the set of {@code members}, and one for each other process whose open was alone. */
  private static void addSetOpens(
      TransactionContext execution,
      DrainingKey.Builder draining,
      List<SlotCommand.Builder> members,
      List<SlotCommand.Builder> setOpens) {
    Transaction transaction = execution.getTransaction();
    SlotCommand.Builder set = createSetOpen(transaction, draining, members.getFirst());
    List<Long> uncoveredKeys = List.copyOf(draining.getUncoveredSubscriptionKeysList());
    draining.clearUncoveredSubscriptionKeys();
    for (long key : uncoveredKeys) {
      // Its open may still be on its way.
      OutboxRecord entry = execution.getServices().outbox().findEntry(transaction, key);
      if (entry == null) {
        draining.addUncoveredSubscriptionKeys(key);
      } else if (entry.getCommand().getOpen().getCalledInstanceKey()
          == set.getOpen().getCalledInstanceKey()) {
        addSibling(set.getOpenBuilder(), entry.getCommand());
      } else {
        SlotCommand.Builder otherSet = createSetOpen(transaction, draining, entry.getCommand());
        addSibling(otherSet.getOpenBuilder(), entry.getCommand());
        setOpens.add(otherSet);
      }
    }
    for (SlotCommand.Builder member : members) {
      addSibling(set.getOpenBuilder(), member);
      member.getOpenBuilder().setIsInSet(true);
    }
    setOpens.add(set);
  }

  private static SlotCommand.Builder createSetOpen(
      Transaction transaction, DrainingKey.Builder draining, SlotCommandOrBuilder first) {
    long id = transaction.generateKey();
    draining.addPendingOpenIds(id);
    return SlotCommand.newBuilder()
        .setSubscription(first.getSubscription().toBuilder().setKey(id))
        .setOpen(first.getOpen().toBuilder().setIsSet(true));
  }

  private static void addSibling(OpenSubscription.Builder set, SlotCommandOrBuilder open) {
    set.addSiblingsBuilder()
        .setKey(open.getSubscription().getKey())
        .setName(open.getSubscription().getName())
        .setLeadMillis(set.getWaitStartMillis() - open.getOpen().getWaitStartMillis());
  }
}
