package io.tierflow.engine.hold;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.protocol.Keys;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Caches the buffered deliveries that wait for the older message of another key, so that their turn
 * costs no round trip. Running one equals a duplicate of its command. The channel still repeats
 * each delivery, so an eviction only costs time.
 */
public final class DeferredDeliveries {
  private static final long MAX_BYTES = 16 << 20;

  /** The heap of an entry and its parsed command, beyond the command's serialized size. */
  private static final int OVERHEAD_BYTES = 1_024;

  /** Each resend renews an entry, so an older one belongs to a delivery that has ended. */
  private static final long MAX_AGE_MILLIS = 10_000;

  private final EngineHost host;

  /** In the order of their insertion. */
  private final SequencedMap<Long, Entry> entriesBySubscriptionKey = new LinkedHashMap<>();

  private long byteCount;

  private record Entry(EngineHost.Task task, int sizeBytes, long expiryMillis) {}

  DeferredDeliveries(EngineHost host) {
    this.host = host;
  }

  /** Replaces the delivery of {@code subscriptionKey}, unless the cache is full. */
  public void putDelivery(long subscriptionKey, int commandBytes, EngineHost.Task task) {
    removeDelivery(subscriptionKey);
    int sizeBytes = commandBytes + OVERHEAD_BYTES;
    if (byteCount + sizeBytes <= MAX_BYTES) {
      byteCount += sizeBytes;
      entriesBySubscriptionKey.put(
          subscriptionKey, new Entry(task, sizeBytes, host.getMonotonicMillis() + MAX_AGE_MILLIS));
    }
  }

  /** Submits and removes the delivery of {@code subscriptionKey}, if it is cached. */
  public void submitDelivery(long subscriptionKey) {
    Entry entry = entriesBySubscriptionKey.get(subscriptionKey);
    if (entry != null) {
      removeDelivery(subscriptionKey);
      host.submitTask(Keys.getSlot(subscriptionKey), entry.task());
    }
  }

  void removeExpiredDeliveries() {
    long nowMillis = host.getMonotonicMillis();
    while (!entriesBySubscriptionKey.isEmpty()
        && entriesBySubscriptionKey.firstEntry().getValue().expiryMillis() <= nowMillis) {
      removeDelivery(entriesBySubscriptionKey.firstEntry().getKey());
    }
  }

  private void removeDelivery(long subscriptionKey) {
    Entry entry = entriesBySubscriptionKey.remove(subscriptionKey);
    byteCount -= entry == null ? 0 : entry.sizeBytes();
  }
}
