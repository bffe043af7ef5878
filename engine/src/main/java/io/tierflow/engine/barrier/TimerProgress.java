package io.tierflow.engine.barrier;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.CaughtNames;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.index.DueIndex;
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
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the timers up to a time have fired and their steps have taken effect. An unfinished
 * timer is in the index, is a held input, is dropped, or has left its instance unsettled. Its waits
 * will count from its due time, so later signals await it, and it holds the purge bound.
 */
public final class TimerProgress {
  /** Bounds the heap. The marker of a further step counts as a dropped timer. */
  private static final int MAX_UNSETTLED_COUNT = 100_000;

  /** The counter of the key that owns a slot's dropped markers which no signal awaits. */
  private static final long SIGNAL_FREE_COUNTER = 1;

  /** A step that has taken this many messages is long-running: each can cost a round trip. */
  private static final int LONG_RUNNING_MESSAGE_COUNT = 100;

  /** Spares the signals of a usual step a further round of the barrier, which takes as long. */
  private static final long MAX_AWAITED_OVERDUE_MILLIS = SignalBarrier.RESEND_INTERVAL_MILLIS;

  private final EngineHost host;
  private final DueIndex dueTasks;
  private final HeldInputs heldInputs;

  /** The due time of each timer that has left its instance unsettled. */
  private final NavigableMap<Long, Long> stepsByInstanceKey = new TreeMap<>();

  /** The time of each long step that another input began, in a process that catches messages. */
  private final Map<Long, Long> untimedStepsByInstanceKey = new HashMap<>();

  /** Has the unsettled instances with an unfinished timer. Any other may catch every event. */
  private final Map<Long, CaughtEvents> eventsByInstanceKey = new HashMap<>();

  /** The late timers of the instances that may catch messages. */
  private final LateTimers lateMessageTimers = new LateTimers();

  private final Map<Set<String>, LateTimers> lateTimersBySignalNames = new HashMap<>();

  /**
   * These instances may not settle for hours, so only the signals with these names await their
   * timers.
   */
  private final Map<Long, Set<String>> namesByLongRunningKey = new HashMap<>();

  /** Has only keys of {@link #stepsByInstanceKey}. */
  private final Map<Long, Integer> messageCountsByInstanceKey = new HashMap<>();

  /** What the further steps of an instance may wait for. */
  public record CaughtEvents(CaughtNames signals, boolean hasMessages) {}

  public TimerProgress(EngineHost host, DueIndex dueTasks, HeldInputs heldInputs) {
    this.host = host;
    this.dueTasks = dueTasks;
    this.heldInputs = heldInputs;
  }

  /** {@code markerKey} is the index entry of the instance's step, if a timer began that. */
  public void onUnsettled(long instanceKey, CaughtEvents events, @Nullable ByteString markerKey) {
    if (markerKey != null) {
      if (stepsByInstanceKey.size() < MAX_UNSETTLED_COUNT
          || stepsByInstanceKey.containsKey(instanceKey)) {
        stepsByInstanceKey.put(instanceKey, DueIndex.getDueMillis(markerKey));
      } else if (!events.signals().isEmpty()) {
        dropTimer(instanceKey, markerKey, false);
      } else {
        holdPurgeBound(instanceKey, markerKey);
      }
    }
    if (findFirstDueMillis(instanceKey) != Long.MAX_VALUE) {
      eventsByInstanceKey.put(instanceKey, events);
    }
  }

  /** Notes a timer that counts as due before the time of its entry. Both are calendar times. */
  public void onLateTimer(
      long dueMillis, long entryMillis, Set<String> signalNames, boolean hasMessages) {
    if (hasMessages) {
      lateMessageTimers.addTimer(dueMillis, entryMillis);
    }
    if (!signalNames.isEmpty()) {
      lateTimersBySignalNames
          .computeIfAbsent(signalNames, _ -> new LateTimers())
          .addTimer(dueMillis, entryMillis);
    }
  }

  /**
   * Keeps the purge bound unknown until the entries that are due now have finished. Any of them may
   * be a late timer of a slot's previous owner, or of the calendar before a clock correction.
   */
  public void resetLateTimers() {
    lateMessageTimers.resetTimers(host.getTimeMillis());
    lateTimersBySignalNames.values().forEach(timers -> timers.resetTimers(host.getTimeMillis()));
  }

  /**
   * Returns a calendar time before which no timer, long step or held call will begin a wait for a
   * message, or 0.
   */
  public long getPurgeBoundMillis() {
    // Without signals, nothing else removes them.
    removeFinishedSignalTimers();
    long unfinishedMillis =
        findUnfinishedMillis(key -> {
          CaughtEvents events = eventsByInstanceKey.get(key);
          return events == null || events.hasMessages();
        });
    lateMessageTimers.removeFinished(unfinishedMillis);
    long boundMillis =
        untimedStepsByInstanceKey.entrySet().stream()
            .mapToLong(step -> toCalendarMillis(step.getKey(), step.getValue()))
            .reduce(Math.min(unfinishedMillis, lateMessageTimers.getFirstDueMillis()), Math::min);
    // The waits of a held call count from its arrival.
    return heldInputs.getInstanceKeys().stream()
        .mapToLong(key -> toCalendarMillis(key, heldInputs.getFirstChangeMillis(key)))
        .reduce(boundMillis, Math::min);
  }

  /**
   * Leaves the due entry {@code key} to a later scan.
   *
   * @param needsIndex the instance's inputs cannot find the timer among its elements
   */
  public void dropTimer(long instanceKey, ByteString key, boolean needsIndex) {
    boolean isOwner = needsIndex || namesByLongRunningKey.containsKey(instanceKey);
    addDroppedTimer(isOwner ? instanceKey : Keys.createKey(Keys.getSlot(instanceKey), 0), key);
  }

  /** Holds the purge bound, and no signal, until the instance has settled. */
  public void onUntimedStep(long instanceKey, ByteString markerKey) {
    if (untimedStepsByInstanceKey.size() < MAX_UNSETTLED_COUNT
        || untimedStepsByInstanceKey.containsKey(instanceKey)) {
      untimedStepsByInstanceKey.put(instanceKey, DueIndex.getDueMillis(markerKey));
    } else {
      holdPurgeBound(instanceKey, markerKey);
    }
  }

  /** Holds the purge bound, and no signal, until a later scan runs {@code markerKey} again. */
  private void holdPurgeBound(long instanceKey, ByteString markerKey) {
    addDroppedTimer(Keys.createKey(Keys.getSlot(instanceKey), SIGNAL_FREE_COUNTER), markerKey);
  }

  private void addDroppedTimer(long ownerKey, ByteString key) {
    dueTasks.getDroppedTimers().addTimer(ownerKey, key);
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
    if (!untimedStepsByInstanceKey.isEmpty()) {
      untimedStepsByInstanceKey.remove(instanceKey);
    }
    if (stepsByInstanceKey.isEmpty()
        && eventsByInstanceKey.isEmpty()
        && namesByLongRunningKey.isEmpty()) {
      // Only an instance with a step has a message count.
      return;
    }
    messageCountsByInstanceKey.remove(instanceKey);
    stepsByInstanceKey.remove(instanceKey);
    eventsByInstanceKey.remove(instanceKey);
    namesByLongRunningKey.remove(instanceKey);
  }

  public void releaseSlots(SlotRange slots) {
    untimedStepsByInstanceKey
        .keySet()
        .removeIf(key -> Slots.containsSlot(slots, Keys.getSlot(key)));
    stepsByInstanceKey.keySet().removeIf(key -> Slots.containsSlot(slots, Keys.getSlot(key)));
    eventsByInstanceKey.keySet().removeIf(key -> Slots.containsSlot(slots, Keys.getSlot(key)));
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
   * those that {@link #getOverdueMillisByName} reports.
   */
  boolean hasUnfinishedTimers(BitSet ownedSlots, long calendarMillis) {
    return ownedSlots.stream()
            .anyMatch(
                slot -> hasIndexedTimers(slot, calendarMillis + host.getTimeOffsetMillis(slot)))
        || streamInstanceKeys()
            .anyMatch(
                key -> findAwaitingNames(key) == null && findFirstDueMillis(key) <= calendarMillis);
  }

  /**
   * Returns the names of the signals that alone await an unfinished timer that was due by {@code
   * calendarMillis}, each with the time since the earliest was due.
   */
  Map<String, Long> getOverdueMillisByName(long calendarMillis) {
    Map<String, Long> overdueMillisByName = new TreeMap<>();
    ObjLongConsumer<Set<String>> addNames =
        (names, dueMillis) -> {
          if (dueMillis <= calendarMillis) {
            long overdueMillis = host.getTimeMillis() - dueMillis;
            names.forEach(name -> overdueMillisByName.merge(name, overdueMillis, Math::max));
          }
        };
    streamInstanceKeys()
        .forEach(key -> {
          Set<String> names = findAwaitingNames(key);
          if (names != null && !names.isEmpty()) {
            addNames.accept(names, findFirstDueMillis(key));
          }
        });
    removeFinishedSignalTimers();
    lateTimersBySignalNames.forEach(
        (names, timers) -> addNames.accept(names, timers.getFirstDueMillis()));
    return overdueMillisByName;
  }

  /** Returns the names of the signals that await the instance's timers, or null if all do. */
  private @Nullable Set<String> findAwaitingNames(long instanceKey) {
    if (instanceKey == Keys.createKey(Keys.getSlot(instanceKey), SIGNAL_FREE_COUNTER)) {
      return Set.of();
    }
    Set<String> names = namesByLongRunningKey.get(instanceKey);
    CaughtEvents events = eventsByInstanceKey.get(instanceKey);
    if (names != null || events == null || events.signals().hasUnknownNames()) {
      return names;
    }
    return events.signals().isEmpty()
            || findFirstDueMillis(instanceKey) <= host.getTimeMillis() - MAX_AWAITED_OVERDUE_MILLIS
        ? events.signals().constantNames()
        : null;
  }

  private void removeFinishedSignalTimers() {
    if (!lateTimersBySignalNames.isEmpty()) {
      long unfinishedMillis = findUnfinishedMillis(key -> findAwaitingNames(key) == null);
      lateTimersBySignalNames.values().forEach(timers -> timers.removeFinished(unfinishedMillis));
      lateTimersBySignalNames.values().removeIf(LateTimers::isEmpty);
    }
  }

  /** Returns a calendar time before which all entries of the selected instances have finished. */
  private long findUnfinishedMillis(Predicate<Long> isSelected) {
    if (dueTasks.hasUnprobedSlots()) {
      return 0;
    }
    long unfinishedMillis =
        streamWaitingKeys()
            .filter(isSelected)
            .mapToLong(this::findFirstDueMillis)
            .reduce(dueTasks.getHandledBoundMillis(), Math::min);
    // There can be many steps, and only the few that lower the result need a lookup.
    for (Map.Entry<Long, Long> step : stepsByInstanceKey.entrySet()) {
      long dueMillis = toCalendarMillis(step.getKey(), step.getValue());
      if (dueMillis < unfinishedMillis && isSelected.test(step.getKey())) {
        unfinishedMillis = dueMillis;
      }
    }
    return unfinishedMillis;
  }

  /** Has, with repeats, each owner of an unfinished timer that the index has passed. */
  private Stream<Long> streamInstanceKeys() {
    return Stream.concat(stepsByInstanceKey.keySet().stream(), streamWaitingKeys());
  }

  /** Has the owners of the timers that are held or dropped. */
  private Stream<Long> streamWaitingKeys() {
    return Stream.concat(
        heldInputs.getInstanceKeys().stream(),
        dueTasks.getDroppedTimers().getFirstKeysByOwner().keySet().stream());
  }

  private boolean hasIndexedTimers(int slot, long boundMillis) {
    Collection<KeyValue> entries = dueTasks.getUnfinishedEntries(slot);
    return dueTasks.mayHaveUnscannedTimers(slot, boundMillis)
        || (!entries.isEmpty()
            && DueIndex.getDueMillis(entries.iterator().next().key()) <= boundMillis);
  }

  /**
   * Returns the calendar time of the instance's first timer that is held, is dropped, or has begun
   * an unfinished step. Without one, returns the maximum value.
   */
  private long findFirstDueMillis(long instanceKey) {
    long dueMillis = stepsByInstanceKey.getOrDefault(instanceKey, Long.MAX_VALUE);
    Collection<ByteString> heldKeys = heldInputs.getDueKeys(instanceKey);
    if (!heldKeys.isEmpty()) {
      dueMillis = Math.min(dueMillis, DueIndex.getDueMillis(heldKeys.iterator().next()));
    }
    ByteString droppedKey = dueTasks.getDroppedTimers().findFirstKey(instanceKey);
    if (droppedKey != null) {
      dueMillis = Math.min(dueMillis, DueIndex.getDueMillis(droppedKey));
    }
    return toCalendarMillis(instanceKey, dueMillis);
  }

  private long toCalendarMillis(long instanceKey, long slotMillis) {
    return SlotCommandTimes.shiftTime(
        slotMillis, -host.getTimeOffsetMillis(Keys.getSlot(instanceKey)));
  }
}
