package io.tierflow.engine.background;

import com.google.protobuf.ByteString;
import io.tierflow.engine.EngineHost;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyValue;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Tells whether the timers up to a time have fired and their steps have taken effect. An unfinished
 * timer is in the index, is a held input, or has left its instance unsettled.
 */
public final class TimerProgress {
  /** Bounds the heap. A further unsettled instance is not awaited. */
  private static final int MAX_UNSETTLED_COUNT = 100_000;

  private final EngineHost host;
  private final DueIndex dueTasks;
  private final HeldInputs heldInputs;

  /** The due time of the timer that has left an instance unsettled. */
  private final Map<Long, Long> dueMillisByInstanceKey = new LinkedHashMap<>();

  /** These instances may not settle for hours, so their timers are not awaited. */
  private final Set<Long> longRunningKeys = new HashSet<>();

  public TimerProgress(EngineHost host, DueIndex dueTasks, HeldInputs heldInputs) {
    this.host = host;
    this.dueTasks = dueTasks;
    this.heldInputs = heldInputs;
  }

  public void onUnsettledByTimer(long instanceKey, long dueMillis) {
    if (dueMillisByInstanceKey.size() < MAX_UNSETTLED_COUNT) {
      dueMillisByInstanceKey.putIfAbsent(instanceKey, dueMillis);
    }
  }

  public void onLongRunning(long instanceKey) {
    dueMillisByInstanceKey.remove(instanceKey);
    longRunningKeys.add(instanceKey);
  }

  public void onSettled(long instanceKey) {
    dueMillisByInstanceKey.remove(instanceKey);
    longRunningKeys.remove(instanceKey);
  }

  public void releaseSlots(SlotRange slots) {
    dueMillisByInstanceKey.keySet().removeIf(key -> Slots.containsSlot(slots, Keys.getSlot(key)));
    longRunningKeys.removeIf(key -> Slots.containsSlot(slots, Keys.getSlot(key)));
  }

  /** Returns whether a timer that was due by {@code calendarMillis} may be unfinished. */
  boolean hasUnfinishedTimers(BitSet ownedSlots, long calendarMillis) {
    return dueMillisByInstanceKey.entrySet().stream()
            .anyMatch(entry ->
                entry.getValue() <= toSlotTime(Keys.getSlot(entry.getKey()), calendarMillis))
        || ownedSlots.stream().anyMatch(slot -> hasIndexedTimers(slot, calendarMillis))
        || heldInputs.getInstanceKeys().stream()
            .anyMatch(key -> hasHeldTimers(key, calendarMillis));
  }

  private boolean hasIndexedTimers(int slot, long calendarMillis) {
    long boundMillis = toSlotTime(slot, calendarMillis);
    Collection<KeyValue> entries = dueTasks.getUnfinishedEntries(slot);
    return dueTasks.mayHaveUnscannedTimers(slot, boundMillis)
        || (!entries.isEmpty()
            && DueIndex.getDueMillis(entries.iterator().next().key()) <= boundMillis);
  }

  private boolean hasHeldTimers(long instanceKey, long calendarMillis) {
    long boundMillis = toSlotTime(Keys.getSlot(instanceKey), calendarMillis);
    Collection<ByteString> keys = heldInputs.getDueKeys(instanceKey);
    return !keys.isEmpty()
        && DueIndex.getDueMillis(keys.iterator().next()) <= boundMillis
        && !longRunningKeys.contains(instanceKey);
  }

  private long toSlotTime(int slot, long calendarMillis) {
    return calendarMillis + host.getTimeOffsetMillis(slot);
  }
}
