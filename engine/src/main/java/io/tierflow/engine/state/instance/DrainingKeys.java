package io.tierflow.engine.state.instance;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.schema.DrainingKey;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.state.SlotRecords;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An instance's entry for each correlation key in another slot for which it has undrained message
 * subscriptions. The first entries are stored in the instance, and the others in one record each.
 */
public final class DrainingKeys {
  private static final int MAX_INLINE_COUNT = 8;

  private final SlotRecords state;
  private final long instanceKey;
  private final InstanceAttributes.Builder attributes;

  /** The inline entries, the new ones, and the spilled ones that were read. */
  private final Map<String, DrainingKey.Builder> entriesByKey = new LinkedHashMap<>(2);

  /** The stored form of the spilled entries that were read. */
  private final Map<String, DrainingKey> spilledByKey = new HashMap<>(0);

  /** Their entries are updated together, so that one round of reads loads all. */
  private final List<Subscription> removedSubscriptions = new ArrayList<>(1);

  DrainingKeys(SlotRecords state, long instanceKey, InstanceAttributes.Builder attributes) {
    this.state = state;
    this.instanceKey = instanceKey;
    this.attributes = attributes;
    for (DrainingKey entry : attributes.getDrainingKeysList()) {
      entriesByKey.put(entry.getCorrelationKey(), entry.toBuilder());
    }
  }

  public void prefetchEntry(String correlationKey) {
    if (mayBeUnread(correlationKey)) {
      state.getTransaction().prefetchKey(createKey(correlationKey));
    }
  }

  /** Returns an empty entry for a key without one. An entry is stored while it has a count. */
  public DrainingKey.Builder getEntry(String correlationKey) {
    applyRemovals();
    return loadEntry(correlationKey);
  }

  /** Counts an undrained subscription until it is drained or removed. */
  public void addSubscription(Subscription subscription) {
    DrainingKey.Builder entry = getEntry(subscription.getCorrelationKey());
    entry.setUndrainedCount(entry.getUndrainedCount() + 1);
    subscription.isCounted = true;
  }

  void removeSubscription(Subscription subscription) {
    subscription.isCounted = false;
    removedSubscriptions.add(subscription);
    if (mayBeUnread(subscription.getCorrelationKey())) {
      state.getBudget().chargeRead();
    }
  }

  /**
   * Version 3 had no counts, and ordered only the siblings in the instance's own record. Its
   * entries may protect others, so each gets a count that lasts until all are drained.
   */
  void migrateVersion3(Collection<Subscription> inlineSubscriptions) {
    entriesByKey.values().stream()
        .filter(entry -> entry.getUndrainedCount() == 0)
        .forEach(entry -> entry.setUndrainedCount(1));
    inlineSubscriptions.forEach(this::countVersion3Subscription);
  }

  /** Version 3 left it uncounted. A spilled one is counted when a delivery loads it. */
  public void countVersion3Subscription(Subscription subscription) {
    if (!subscription.isDrained()
        && !subscription.isCounted
        && subscription.isForMessages()
        && !state.ownsCorrelationKey(subscription.getCorrelationKey())) {
      addSubscription(subscription);
      getEntry(subscription.getCorrelationKey())
          .addUncoveredSubscriptionKeys(subscription.getKey());
    }
  }

  void saveEntries() {
    applyRemovals();
    int spilledCount = attributes.getSpilledDrainingKeyCount();
    List<String> inlineKeys =
        attributes.getDrainingKeysList().stream().map(DrainingKey::getCorrelationKey).toList();
    attributes.clearDrainingKeys();
    for (DrainingKey.Builder builder : entriesByKey.values()) {
      DrainingKey entry = builder.build();
      String correlationKey = entry.getCorrelationKey();
      DrainingKey stored = spilledByKey.get(correlationKey);
      if (entry.getUndrainedCount() == 0 || attributes.getUndrainedSubscriptionCount() == 0) {
        if (stored != null) {
          state.getTransaction().delete(createKey(correlationKey));
          spilledCount--;
        }
      } else if (inlineKeys.contains(correlationKey)
          || (stored == null && attributes.getDrainingKeysCount() < MAX_INLINE_COUNT)) {
        attributes.addDrainingKeys(entry);
      } else if (!entry.equals(stored)) {
        state.getTransaction().put(createKey(correlationKey), entry.toByteString());
        spilledCount += stored == null ? 1 : 0;
      }
    }
    attributes.setSpilledDrainingKeyCount(spilledCount);
  }

  private void applyRemovals() {
    removedSubscriptions.forEach(removed -> prefetchEntry(removed.getCorrelationKey()));
    for (Subscription removed : removedSubscriptions) {
      DrainingKey.Builder entry = loadEntry(removed.getCorrelationKey());
      entry.setUndrainedCount(entry.getUndrainedCount() - 1);
      List<Long> uncoveredKeys = new ArrayList<>(entry.getUncoveredSubscriptionKeysList());
      if (uncoveredKeys.remove(Long.valueOf(removed.getKey()))) {
        entry.clearUncoveredSubscriptionKeys().addAllUncoveredSubscriptionKeys(uncoveredKeys);
      }
    }
    removedSubscriptions.clear();
  }

  private DrainingKey.Builder loadEntry(String correlationKey) {
    if (!entriesByKey.containsKey(correlationKey)) {
      DrainingKey stored = readSpilled(correlationKey);
      entriesByKey.put(
          correlationKey,
          stored == null
              ? DrainingKey.newBuilder().setCorrelationKey(correlationKey)
              : stored.toBuilder());
    }
    return requireNonNull(entriesByKey.get(correlationKey));
  }

  private @Nullable DrainingKey readSpilled(String correlationKey) {
    if (!mayBeUnread(correlationKey)) {
      return null;
    }
    DrainingKey stored = state.readRecord(createKey(correlationKey), DrainingKey.parser());
    if (stored != null) {
      spilledByKey.put(correlationKey, stored);
    }
    return stored;
  }

  private boolean mayBeUnread(String correlationKey) {
    return attributes.getSpilledDrainingKeyCount() > spilledByKey.size()
        && !entriesByKey.containsKey(correlationKey);
  }

  private ByteString createKey(String correlationKey) {
    return state
        .startKey(RecordKind.DRAINING_KEY)
        .addLong(instanceKey)
        .addString(correlationKey)
        .build();
  }
}
