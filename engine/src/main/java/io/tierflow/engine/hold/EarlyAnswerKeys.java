package io.tierflow.engine.hold;

import io.tierflow.engine.schema.ChannelRef;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotRange;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;

/** The messages whose early answer this leader has allowed, and has neither sent nor withdrawn. */
public final class EarlyAnswerKeys implements LongPredicate {
  private static final class Entry {
    final ChannelRef channel;
    long dueMillis;
    boolean isCommitted;

    Entry(ChannelRef channel, long dueMillis) {
      this.channel = channel;
      this.dueMillis = dueMillis;
    }
  }

  /** In the order of their due times. */
  private final Map<Long, Entry> entriesByKey = new LinkedHashMap<>();

  /** {@code dueMillis} is the monotonic time at which to withdraw the permission. */
  public void addKey(long messageKey, ChannelRef channel, long dueMillis) {
    entriesByKey.put(messageKey, new Entry(channel, dueMillis));
  }

  /** Notes that the publication has committed. */
  public void markCommitted(long messageKey) {
    Entry entry = entriesByKey.get(messageKey);
    if (entry != null) {
      entry.isCommitted = true;
    }
  }

  public boolean isCommitted(long messageKey) {
    Entry entry = entriesByKey.get(messageKey);
    return entry != null && entry.isCommitted;
  }

  public void removeKey(long messageKey) {
    entriesByKey.remove(messageKey);
  }

  @Override
  public boolean test(long messageKey) {
    return entriesByKey.containsKey(messageKey);
  }

  /** Passes each key once, when it is due. The key stays until {@link #removeKey}. */
  public void forEachDueKey(long nowMillis, BiConsumer<Long, ChannelRef> action) {
    for (Map.Entry<Long, Entry> next : entriesByKey.entrySet()) {
      Entry entry = next.getValue();
      if (entry.dueMillis <= nowMillis) {
        entry.dueMillis = Long.MAX_VALUE;
        action.accept(next.getKey(), entry.channel);
      } else if (entry.dueMillis != Long.MAX_VALUE) {
        return;
      }
    }
  }

  void releaseSlots(SlotRange slots) {
    entriesByKey.keySet().removeIf(key -> Slots.containsSlot(slots, Keys.getSlot(key)));
  }
}
