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
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Tells whether the timers up to a time have fired and their steps have taken effect. An unfinished
 * timer is in the index, is a held input, is dropped, or has left its instance unsettled.
 */
public final class TimerProgress {
  /** Bounds the heap. The marker of a further step counts as a dropped timer. */
  private static final int MAX_UNSETTLED_COUNT = 100_000;

  /** A step that has taken this many messages is long-running: each can cost a round trip. */
  private static final int LONG_RUNNING_MESSAGE_COUNT = 100;

  private final EngineHost host;
  private final DueIndex dueTasks;
  private final HeldInputs heldInputs;

  private final NavigableMap<Long, TimerStep> stepsByInstanceKey = new TreeMap<>();

  /**
   * These instances may not settle for hours, so only the signals with these names await their
   * timers.
   */
  private final Map<Long, Set<String>> namesByLongRunningKey = new HashMap<>();

  /** Has only keys of {@link #stepsByInstanceKey}. */
  private final Map<Long, Integer> messageCountsByInstanceKey = new HashMap<>();

  /** The step of a timer that has left its instance unsettled. */
  private record TimerStep(long dueMillis, boolean mayWaitForSignal) {}

  public TimerProgress(EngineHost host, DueIndex dueTasks, HeldInputs heldInputs) {
    this.host = host;
    this.dueTasks = dueTasks;
    this.heldInputs = heldInputs;
  }

  /** {@code markerKey} is the step's entry in the index. */
  public void onUnsettledByTimer(long instanceKey, ByteString markerKey, boolean mayWaitForSignal) {
    if (stepsByInstanceKey.size() < MAX_UNSETTLED_COUNT
        || stepsByInstanceKey.containsKey(instanceKey)) {
      stepsByInstanceKey.put(
          instanceKey, new TimerStep(DueIndex.getDueMillis(markerKey), mayWaitForSignal));
    } else if (mayWaitForSignal) {
      dropTimer(instanceKey, markerKey, false);
    }
  }

  /**
   * Leaves the due entry {@code key} to a later scan.
   *
   * @param needsIndex the instance's inputs cannot find the timer among its elements
   */
  public void dropTimer(long instanceKey, ByteString key, boolean needsIndex) {
    boolean isOwner = needsIndex || namesByLongRunningKey.containsKey(instanceKey);
    dueTasks
        .getDroppedTimers()
        .addTimer(isOwner ? instanceKey : Keys.createKey(Keys.getSlot(instanceKey), 0), key);
    dueTasks.retryEntryLater(key);
  }

  public void onLongRunning(long instanceKey, Set<String> signalNames) {
    namesByLongRunningKey.put(instanceKey, signalNames);
  }

  public void onMessageApplied(long instanceKey, Set<String> signalNames) {
    if (stepsByInstanceKey.containsKey(instanceKey)
        && messageCountsByInstanceKey.merge(instanceKey, 1, Integer::sum)
            >= LONG_RUNNING_MESSAGE_COUNT) {
      onLongRunning(instanceKey, signalNames);
    }
  }

  public void onSettled(long instanceKey) {
    messageCountsByInstanceKey.remove(instanceKey);
    stepsByInstanceKey.remove(instanceKey);
    namesByLongRunningKey.remove(instanceKey);
  }

  public void releaseSlots(SlotRange slots) {
    stepsByInstanceKey.keySet().removeIf(key -> Slots.containsSlot(slots, Keys.getSlot(key)));
    messageCountsByInstanceKey.keySet().retainAll(stepsByInstanceKey.keySet());
    namesByLongRunningKey.keySet().removeIf(key -> Slots.containsSlot(slots, Keys.getSlot(key)));
  }

  /** Returns false if each timer of {@code slot} that was due by {@code slotMillis} is finished. */
  public boolean mayHaveUnfinishedTimers(int slot, long slotMillis) {
    return hasIndexedTimers(slot, slotMillis)
        || !Keys.getSlotEntries(stepsByInstanceKey, slot).isEmpty()
        || heldInputs.hasDueKeys(slot)
        || dueTasks.getDroppedTimers().containsSlot(slot);
  }

  /**
   * Returns whether a timer that was due by {@code calendarMillis} may be unfinished, apart from
   * those of long-running instances.
   */
  boolean hasUnfinishedTimers(BitSet ownedSlots, long calendarMillis) {
    Predicate<Long> isAwaited =
        key -> !namesByLongRunningKey.containsKey(key) && findFirstDueMillis(key) <= calendarMillis;
    return ownedSlots.stream()
            .anyMatch(
                slot -> hasIndexedTimers(slot, calendarMillis + host.getTimeOffsetMillis(slot)))
        || stepsByInstanceKey.entrySet().stream()
            .anyMatch(step -> step.getValue().mayWaitForSignal() && isAwaited.test(step.getKey()))
        || heldInputs.getInstanceKeys().stream().anyMatch(isAwaited)
        || dueTasks.getDroppedTimers().getFirstKeysByOwner().keySet().stream().anyMatch(isAwaited);
  }

  /**
   * Returns the signal names of the long-running instances with an unfinished timer that was due by
   * {@code calendarMillis}, each with the time since the earliest was due.
   */
  Map<String, Long> getOverdueMillisByName(long calendarMillis) {
    Map<String, Long> overdueMillisByName = new TreeMap<>();
    namesByLongRunningKey.forEach((key, names) -> {
      long dueMillis = names.isEmpty() ? Long.MAX_VALUE : findFirstDueMillis(key);
      if (dueMillis <= calendarMillis) {
        names.forEach(
            name -> overdueMillisByName.merge(name, host.getTimeMillis() - dueMillis, Math::max));
      }
    });
    return overdueMillisByName;
  }

  private boolean hasIndexedTimers(int slot, long boundMillis) {
    Collection<KeyValue> entries = dueTasks.getUnfinishedEntries(slot);
    return dueTasks.mayHaveUnscannedTimers(slot, boundMillis)
        || (!entries.isEmpty()
            && DueIndex.getDueMillis(entries.iterator().next().key()) <= boundMillis);
  }

  /**
   * Returns the calendar time of the instance's first timer that is held, is dropped, or has begun
   * a step that may wait for a signal. Without one, returns the maximum value.
   */
  private long findFirstDueMillis(long instanceKey) {
    TimerStep step = stepsByInstanceKey.get(instanceKey);
    long dueMillis = step != null && step.mayWaitForSignal() ? step.dueMillis() : Long.MAX_VALUE;
    Collection<ByteString> heldKeys = heldInputs.getDueKeys(instanceKey);
    if (!heldKeys.isEmpty()) {
      dueMillis = Math.min(dueMillis, DueIndex.getDueMillis(heldKeys.iterator().next()));
    }
    ByteString droppedKey = dueTasks.getDroppedTimers().findFirstKey(instanceKey);
    if (droppedKey != null) {
      dueMillis = Math.min(dueMillis, DueIndex.getDueMillis(droppedKey));
    }
    return SlotCommandTimes.shiftTime(
        dueMillis, -host.getTimeOffsetMillis(Keys.getSlot(instanceKey)));
  }
}
