package io.tierflow.engine.execution.timer;

import static java.util.Objects.requireNonNull;

import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.schema.DueTask;
import io.tierflow.engine.schema.ElementRef;
import io.tierflow.engine.schema.RetainedTimerEntry;
import io.tierflow.engine.schema.TimerId;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.Subscription;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The index entries of an instance's timers. A loop that restarts a timer would delete one entry
 * and put another in each iteration. Instead, an instance retains one entry of a cancelled timer,
 * and a later timer reuses it. When that entry is due, it moves to the timer's own due time.
 *
 * <p>An entry is retained and reused only while it covers half of the wait, so a timer that is
 * restarted in time costs one replacement per half of its duration, and no task.
 */
public final class TimerEntries {
  /** The order of the index. */
  private static final Comparator<TimerId> FIRING_ORDER =
      Comparator.comparingLong(TimerId::getDueMillis)
          .thenComparingLong(TimerId::getOwnerKey)
          .thenComparingInt(TimerId::getEventIndex);

  /**
   * A timer whose time has come.
   *
   * @param readyMillis its event time
   * @param waitEndMillis the same, unless a clock correction has postponed it
   */
  public record DueTimer(
      TimerId id, long readyMillis, long dateMillis, long waitEndMillis, boolean isDuration) {
    /** Past dates become ready together, with the input that began their waits. */
    static final Comparator<DueTimer> ORDER =
        Comparator.comparingLong(DueTimer::readyMillis)
            .thenComparingLong(DueTimer::dateMillis)
            .thenComparing(DueTimer::id, FIRING_ORDER);
  }

  private final FlowContext execution;
  private final Instance instance;

  public TimerEntries(FlowContext execution, Instance instance) {
    this.execution = execution;
    this.instance = instance;
  }

  public static TimerId createId(long ownerKey, TimerRecord timer) {
    return createId(timer.getDueMillis(), ownerKey, timer.getEventIndex());
  }

  public static TimerId createId(long dueMillis, long ownerKey, int eventIndex) {
    return TimerId.newBuilder()
        .setDueMillis(dueMillis)
        .setOwnerKey(ownerKey)
        .setEventIndex(eventIndex)
        .build();
  }

  public void addTimer(Element owner, TimerRecord timer) {
    TimerId id = createId(owner.getKey(), timer);
    RetainedTimerEntry retained = instance.getAttributes().getRetainedTimerEntry();
    TimerId entry = retained.getEntry();
    if (retained.hasTimer() && entry.equals(id)) {
      // The new timer's own entry replaces the retained one.
      instance.editAttributes().clearRetainedTimerEntry();
      putEntry(retained.getTimer());
    } else if (retained.hasEntry() && !retained.hasTimer()) {
      boolean isEarlier = FIRING_ORDER.compare(entry, id) <= 0;
      if (isEarlier && coversHalfOfWait(entry, timer)) {
        instance.editAttributes().setRetainedTimerEntry(retained.toBuilder().setTimer(id));
        return;
      }
      if (isEarlier || entry.getEventIndex() == id.getEventIndex()) {
        deleteRetainedEntry();
      }
    }
    putEntry(id);
  }

  public void cancelTimer(Element owner, TimerRecord timer) {
    TimerId id = createId(owner.getKey(), timer);
    RetainedTimerEntry retained = instance.getAttributes().getRetainedTimerEntry();
    if (retained.hasTimer() && retained.getTimer().equals(id)) {
      if (coversHalfOfWait(retained.getEntry(), timer)) {
        instance.editAttributes().setRetainedTimerEntry(retained.toBuilder().clearTimer());
      } else {
        deleteRetainedEntry();
      }
      return;
    }
    // Only a repeated cancellation indicates a loop. An entry that is never reused costs a task.
    int eventBit = 1 << (timer.getEventIndex() % Integer.SIZE);
    boolean isRepeated = (instance.getAttributes().getCancelledTimerMask() & eventBit) != 0;
    instance
        .editAttributes()
        .setCancelledTimerMask(instance.getAttributes().getCancelledTimerMask() | eventBit);
    if (isRepeated && !retained.hasEntry() && coversHalfOfWait(id, timer)) {
      instance.editAttributes().setRetainedTimerEntry(RetainedTimerEntry.newBuilder().setEntry(id));
    } else {
      execution.getDueTasks().cancelTimer(id);
    }
  }

  /** Must follow the cancellation of the instance's last timer. */
  public void deleteRetainedEntry() {
    if (instance.getAttributes().hasRetainedTimerEntry()) {
      execution
          .getDueTasks()
          .cancelTimer(instance.getAttributes().getRetainedTimerEntry().getEntry());
      instance.editAttributes().clearRetainedTimerEntry();
    }
  }

  /**
   * Fires the first timer that precedes the due {@code entry}, and returns whether there was one.
   * The order of the index is not enough: a past date has no entry at that date, and a scan can
   * return a later entry before the retained one has moved.
   */
  public boolean tryFireEarlierTimer(TimerId entry) {
    instance.findElement(entry.getOwnerKey());
    List<DueTimer> timers = listDueTimers();
    long dueMillis = entry.getDueMillis();
    DueTimer own =
        timers.stream()
            .filter(timer -> timer.id().equals(entry))
            .findFirst()
            .orElse(new DueTimer(entry, dueMillis, dueMillis, dueMillis, false));
    DueTimer first = timers.stream().min(DueTimer.ORDER).orElse(own);
    if (DueTimer.ORDER.compare(first, own) >= 0) {
      return false;
    }
    fireBeforeEntry(first.id());
    return true;
  }

  /**
   * Returns the first timer of the loaded elements that precedes a message of {@code subscription}
   * published at {@code millis}. A duration that began with an undrained subscription does so only
   * together with another timer: calls see that step only after its buffered messages.
   */
  public @Nullable DueTimer findTimerBefore(long millis, Subscription subscription) {
    long newOwnerKey = subscription.isDrained() ? 0 : subscription.getElementKey();
    List<DueTimer> timers = listDueTimers();
    timers.removeIf(timer -> timer.waitEndMillis() >= millis);
    return timers.stream()
            .allMatch(timer -> timer.isDuration() && timer.id().getOwnerKey() == newOwnerKey)
        ? null
        : Collections.min(timers, DueTimer.ORDER);
  }

  /** Loads the owner of {@code entry}, and returns whether the entry would fire a timer. */
  public boolean isLiveTimer(TimerId entry) {
    Element owner = instance.findElement(entry.getOwnerKey());
    return owner != null
        && owner.isLive()
        && owner.getDetails().getTimersList().stream()
            .anyMatch(timer -> createId(owner.getKey(), timer).equals(entry));
  }

  /** Must follow each change of the timers of {@code owner}. See {@link Instance#getLateTimers}. */
  public void updateLateTimers(Element owner) {
    DueTimer first = null;
    for (TimerRecord timer : owner.getDetails().getTimersList()) {
      if (timer.getStartDelayMillis() > 0 || timer.getOverdueMillis() > 0) {
        DueTimer late = describeTimer(owner, timer);
        first = first == null || DueTimer.ORDER.compare(late, first) < 0 ? late : first;
      }
    }
    if (first != null) {
      instance.getLateTimers().putEntry(owner.getKey(), first.readyMillis(), first.dateMillis());
    } else if (instance.hasLateTimers()) {
      instance.getLateTimers().removeEntry(owner.getKey());
    }
  }

  /**
   * Forgets the first late timers while their owners are terminated but not yet removed, because
   * they would hide the live ones. Returns false if the budget has ended that.
   */
  public boolean tryPruneLateTimers() {
    Element owner = findFirstLateOwner();
    while (owner != null && !owner.isLive() && instance.getRoot().isLive()) {
      instance.getLateTimers().removeEntry(owner.getKey());
      if (!execution.getState().getBudget().allowsStep()) {
        return false;
      }
      owner = findFirstLateOwner();
    }
    return true;
  }

  /** Fires a due timer whose entry has not run, and deletes that entry. */
  public void fireBeforeEntry(TimerId timer) {
    RetainedTimerEntry retained = instance.getAttributes().getRetainedTimerEntry();
    if (retained.hasTimer() && retained.getTimer().equals(timer)) {
      deleteRetainedEntry();
    } else {
      execution.getDueTasks().cancelTimer(timer);
    }
    fireTimer(timer);
  }

  /**
   * Returns, in order, the entries through which the due timers of the loaded elements fire, except
   * for those whose event time follows {@code boundMillis}.
   */
  public List<TimerId> listDueEntries(long boundMillis) {
    List<DueTimer> timers = listDueTimers();
    if (timers.isEmpty()) {
      return List.of();
    }
    timers.removeIf(timer -> timer.readyMillis() > boundMillis);
    List<TimerId> entries = new ArrayList<>(timers.stream().map(DueTimer::id).toList());
    RetainedTimerEntry retained = instance.getAttributes().getRetainedTimerEntry();
    if (retained.hasTimer() && entries.contains(retained.getTimer())) {
      entries.add(retained.getEntry());
    }
    return entries.stream().distinct().sorted(FIRING_ORDER).toList();
  }

  /** Also loads the first of the timers that the index does not find in their order. */
  private List<DueTimer> listDueTimers() {
    findFirstLateOwner();
    RetainedTimerEntry retained = instance.getAttributes().getRetainedTimerEntry();
    if (retained.hasTimer() && retained.getTimer().getDueMillis() <= execution.getTimeMillis()) {
      instance.findElement(retained.getTimer().getOwnerKey());
    }
    List<DueTimer> timers = new ArrayList<>(0);
    // Checking whether an element is live may load others.
    List<Element> elements = instance.getLoadedElements();
    for (int index = 0, count = elements.size(); index < count; index++) {
      Element owner = elements.get(index);
      if (!owner.mayHaveDueTimer(execution.getTimeMillis())) {
        continue;
      }
      for (TimerRecord timer : owner.getDetails().getTimersList()) {
        if (timer.getDueMillis() <= execution.getTimeMillis() && owner.isLive()) {
          timers.add(describeTimer(owner, timer));
        }
      }
    }
    return timers;
  }

  private DueTimer describeTimer(Element owner, TimerRecord timer) {
    long dueMillis = timer.getDueMillis();
    return new DueTimer(
        createId(owner.getKey(), timer),
        dueMillis - timer.getStartDelayMillis(),
        dueMillis - Math.max(timer.getOverdueMillis(), timer.getStartDelayMillis()),
        new Timers(execution.getTransaction()).getWaitEndMillis(timer),
        timer.getWaitMillis() > 0 && !timer.getHasDates());
  }

  private @Nullable Element findFirstLateOwner() {
    return instance.hasLateTimers()
        ? instance.findElement(requireNonNull(instance.getLateTimers().findFirst()).getKey())
        : null;
  }

  /** Handles a due {@code entry} that the caller has deleted. */
  public void runEntry(TimerId entry) {
    RetainedTimerEntry retained = instance.getAttributes().getRetainedTimerEntry();
    if (!retained.hasEntry() || !retained.getEntry().equals(entry)) {
      fireTimer(entry);
    } else if (retained.hasTimer() && !retained.getTimer().equals(entry)) {
      // It stays retained, so that tryFireEarlierTimer still knows the timer.
      instance
          .editAttributes()
          .setRetainedTimerEntry(retained.toBuilder().setEntry(retained.getTimer()));
      putEntry(retained.getTimer());
    } else {
      instance.editAttributes().clearRetainedTimerEntry();
      if (retained.hasTimer()) {
        fireTimer(entry);
      }
    }
  }

  private void fireTimer(TimerId timer) {
    Element owner = instance.findElement(timer.getOwnerKey());
    if (owner != null && owner.isLive()) {
      execution.getEvents().fireTimer(owner, timer.getEventIndex(), timer.getDueMillis());
    }
  }

  private boolean coversHalfOfWait(TimerId entry, TimerRecord timer) {
    long remainingMillis = entry.getDueMillis() - execution.getTimeMillis();
    return remainingMillis > 0 && remainingMillis >= timer.getWaitMillis() / 2;
  }

  private void putEntry(TimerId timer) {
    ElementRef.Builder owner =
        ElementRef.newBuilder().setInstance(instance.getRef()).setElementKey(timer.getOwnerKey());
    execution.getDueTasks().scheduleTimer(timer, DueTask.newBuilder().setTimer(owner));
  }
}
