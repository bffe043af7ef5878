package io.tierflow.engine.execution.timer;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.model.CatchEvent;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.timer.TimerDefinition;
import io.tierflow.bpmn.timer.TimerSchedule;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.InstanceClock;
import io.tierflow.protocol.schema.TimeOffset;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes timer records. A due time of {@link TimerSchedule#NEVER} means no further firing.
 * Schedules work in calendar time and the index in slot time; the two differ only after a clock
 * error. See journal/clock-errors.md.
 */
public final class Timers {
  private static final Logger LOG = LoggerFactory.getLogger(Timers.class);
  private static final long MIN_CHECK_INTERVAL_MILLIS = 1_000;

  private final long slotMillis;
  private final long calendarMillis;
  private final TimeOffset offset;
  private final Transaction transaction;

  public Timers(Transaction transaction) {
    this.transaction = transaction;
    slotMillis = transaction.getTimeMillis();
    calendarMillis = transaction.getCalendarMillis();
    offset = transaction.getTimeOffset();
  }

  public TimerRecord createTimer(FlowNode event, TimerSchedule schedule) {
    TimerRecord.Builder timer =
        TimerRecord.newBuilder()
            .setEventIndex(event.getIndex())
            .setCycle(Objects.requireNonNullElse(schedule.getCycleText(calendarMillis), ""));
    return startWait(timer, schedule, schedule.getFirstDueMillis(calendarMillis));
  }

  /**
   * Returns null if {@code timer}, whose slot time has come, must fire. Otherwise the slot's time
   * has skipped a part of the wait, and the result replaces the timer.
   */
  public @Nullable TimerRecord tryPostpone(
      TimerRecord stored, FlowNode event, VariableLookup variables) {
    long dueMillis = getCalendarDueMillis(stored);
    if (dueMillis <= calendarMillis) {
      return null;
    }
    TimerRecord timer = lacksWait(stored) ? restoreWait(stored, event, variables) : stored;
    if (timer.getWaitMillis() == 0) {
      return null;
    }
    long startMillis = dueMillis - timer.getWaitMillis();
    TimerSchedule cycle = parseCycle(timer);
    if (timer.getHasDates() && cycle != null && startMillis > calendarMillis) {
      // This occurrence was chosen while the calendar was ahead.
      long nextMillis = cycle.getResumedDueMillis(timer.getFiredCount(), calendarMillis);
      return startWait(timer.toBuilder(), cycle, nextMillis);
    }
    if (!timer.getHasDates() && !beganBeforeError(timer)) {
      return null;
    }
    long endMillis = getPostponedMillis(timer) - offset.getMillis();
    if (endMillis == dueMillis) {
      return setDueTime(timer.toBuilder(), dueMillis, true);
    }
    return endMillis > calendarMillis
        ? setDueTime(
            timer.toBuilder().setUnverifiedDowntimeMillis(getDowntimeMillis()), endMillis, false)
        : null;
  }

  private boolean beganBeforeError(TimerRecord timer) {
    return getCalendarDueMillis(timer) - timer.getWaitMillis() <= offset.getCorrectedAtMillis();
  }

  /**
   * Returns the slot time of the timer's date, if that is later than its due time. Only an
   * unverified downtime can have shortened a duration, so none is postponed by more than that.
   */
  private long getPostponedMillis(TimerRecord timer) {
    long delayMillis = Math.max(0, offset.getMillis() - timer.getCalendarOffsetMillis());
    if (timer.hasUnverifiedDowntimeMillis()) {
      long downtimeMillis = getDowntimeMillis() - timer.getUnverifiedDowntimeMillis();
      delayMillis = beganBeforeError(timer) ? Math.clamp(downtimeMillis, 0, delayMillis) : 0;
    }
    return timer.getDueMillis() + delayMillis;
  }

  private long getDowntimeMillis() {
    return transaction.getUnverifiedDowntime().getTotalMillis();
  }

  /**
   * Returns the replacement of a date timer that a larger offset has scheduled too late, or null.
   */
  public @Nullable TimerRecord tryMoveToDate(TimerRecord timer, FlowNode event) {
    boolean hasDates = lacksWait(timer) ? hasDates(timer, event) : timer.getHasDates();
    if (!hasDates || timer.getCalendarOffsetMillis() <= offset.getMillis()) {
      return null;
    }
    // The index orders only positive times.
    long dueMillis = Math.max(getCalendarDueMillis(timer), 1 - offset.getMillis());
    return setDueTime(timer.toBuilder(), dueMillis, true);
  }

  /** Returns the slot time from which {@code timer} was due, with any postponement. */
  public long getWaitEndMillis(TimerRecord timer) {
    return getPostponedMillis(timer) - timer.getStartDelayMillis();
  }

  /**
   * Gives a timer that is due at once its event time: the later of its date and {@code
   * tokenMillis}. An event at its limit of repetitions is due 1 ms from now, so an endless cycle
   * advances the clock. The token of a loop that may end keeps its delay.
   */
  public TimerRecord recordStartDelay(Element owner, TimerRecord timer, long tokenMillis) {
    boolean isPastDate = timer.getOverdueMillis() != 0;
    boolean isDueAtOnce = isPastDate || (timer.getWaitMillis() == 0 && timer.getFiredCount() == 0);
    if (!isDueAtOnce) {
      return timer;
    }
    InstanceClock clock = owner.getInstance().getClock();
    long dateMillis = timer.getHasDates() ? timer.getDueMillis() - timer.getOverdueMillis() : 0;
    if (dateMillis <= tokenMillis && clock.isAtRepetitionLimit(owner, timer.getEventIndex())) {
      long delayMillis =
          clock.getTokenDelayMillis(owner, timer.getEventIndex(), slotMillis + 1 - tokenMillis);
      return setDueTime(
          timer.toBuilder().setTokenDelayMillis(delayMillis), calendarMillis + 1, false);
    }
    long eventMillis = Math.max(dateMillis, tokenMillis);
    return timer.toBuilder()
        .setStartDelayMillis(Math.max(0, timer.getDueMillis() - eventMillis))
        .build();
  }

  /** Returns the timer after the firing that was due. */
  public TimerRecord advanceTimer(TimerRecord timer, FlowNode event, VariableLookup variables)
      throws EvaluationException {
    TimerRecord.Builder next = timer.toBuilder().setFiredCount(timer.getFiredCount() + 1);
    TimerSchedule cycle = parseCycle(timer);
    // Release 0.4.0 kept the cycle of a timer that it migrated to another kind.
    if (cycle == null || getDefinition(event).kind() != TimerDefinition.Kind.CYCLE) {
      return next.setDueMillis(TimerSchedule.NEVER).build();
    }
    // A cycle without dates is a series of durations, so it continues in slot time.
    long dueMillis =
        cycle.hasDates() ? getCalendarDueMillis(timer) : timer.getDueMillis() - offset.getMillis();
    // A due time in the future was computed during a clock error.
    long previousMillis = Math.min(dueMillis, calendarMillis);
    if (getDefinition(event).needsReevaluation(cycle)) {
      // At the due time itself, the interval until that date would be zero.
      return restartCycle(next, event, variables, Math.max(calendarMillis, previousMillis + 1));
    }
    // Only a due time of release 0.1.0 has drifted. A migration's stands for no occurrence.
    long nextMillis =
        cycle.hasDates() && !lacksWait(timer)
            ? cycle.getResumedDueMillis(next.getFiredCount(), calendarMillis)
            : cycle.getNextDueMillis(previousMillis, next.getFiredCount(), calendarMillis);
    return startWait(next, cycle, nextMillis);
  }

  /** Returns the new {@code timer} as it continues after {@code firedCount} earlier firings. */
  public TimerRecord resumeTimer(TimerRecord timer, long firedCount) {
    TimerRecord.Builder resumed = timer.toBuilder().setFiredCount(firedCount);
    TimerSchedule cycle = parseCycle(timer);
    return cycle == null
        ? resumed.setDueMillis(TimerSchedule.NEVER).build()
        : startWait(resumed, cycle, cycle.getResumedDueMillis(firedCount, calendarMillis));
  }

  private TimerRecord restartCycle(
      TimerRecord.Builder timer, FlowNode event, VariableLookup variables, long nowMillis)
      throws EvaluationException {
    TimerSchedule cycle = getDefinition(event).reevaluateCycle(variables, nowMillis);
    if (cycle == null) {
      return timer.setDueMillis(TimerSchedule.NEVER).build();
    }
    timer.setCycle(Objects.requireNonNull(cycle.getCycleText(nowMillis)));
    return startWait(timer, cycle, cycle.getResumedDueMillis(timer.getFiredCount(), nowMillis));
  }

  /** Release 0.1.0 stored neither the length nor the kind of a wait. */
  private static boolean lacksWait(TimerRecord timer) {
    return timer.getWaitMillis() == 0 && !timer.getHasDates();
  }

  /** Derives both from the timer's definition. The due time stays as it is. */
  private TimerRecord restoreWait(TimerRecord timer, FlowNode event, VariableLookup variables) {
    TimerSchedule cycle = parseCycle(timer);
    // Without a schedule, the wait counts from the epoch, so that it never ends early.
    long endMillis = calendarMillis + getCalendarDueMillis(timer);
    if (cycle != null) {
      endMillis = cycle.getResumedDueMillis(timer.getFiredCount(), calendarMillis);
    } else if (getDefinition(event).kind() == TimerDefinition.Kind.DURATION) {
      try {
        TimerSchedule schedule = getDefinition(event).evaluateSchedule(variables, calendarMillis);
        endMillis = schedule.getFirstDueMillis(calendarMillis);
      } catch (EvaluationException e) {
        LOG.debug("The duration of {} can no longer be evaluated", event, e);
      }
    }
    return timer.toBuilder()
        .setWaitMillis(Math.max(0, endMillis - calendarMillis))
        .setHasDates(hasDates(timer, event))
        .build();
  }

  private static boolean hasDates(TimerRecord timer, FlowNode event) {
    TimerSchedule cycle = parseCycle(timer);
    return cycle == null
        ? getDefinition(event).kind() == TimerDefinition.Kind.DATE
        : cycle.hasDates();
  }

  public static TimerDefinition getDefinition(FlowNode event) {
    return ((EventDefinition.Timer) ((CatchEvent) event).getDefinition()).timer();
  }

  private TimerRecord startWait(TimerRecord.Builder timer, TimerSchedule schedule, long dueMillis) {
    if (dueMillis == TimerSchedule.NEVER) {
      return timer.setDueMillis(dueMillis).build();
    }
    // A past date fires now, so that no index entry is ever placed behind a scan's cursor.
    long waitMillis = Math.max(0, dueMillis - calendarMillis);
    timer.setWaitMillis(waitMillis).setHasDates(schedule.hasDates());
    timer.setOverdueMillis(Math.max(0, calendarMillis - dueMillis));
    timer.clearHasPendingTrial();
    timer.clearStartDelayMillis().clearTokenDelayMillis().clearUnverifiedDowntimeMillis();
    if (!schedule.hasDates() && transaction.getFeatureLevel() >= 5) {
      timer.setUnverifiedDowntimeMillis(getDowntimeMillis());
    }
    return setDueTime(timer, calendarMillis + waitMillis, schedule.hasDates());
  }

  /**
   * An offset shrinks again when clocks that were behind are corrected. A timer that follows the
   * calendar is therefore checked after as long as the offset has existed, which bounds its delay.
   */
  private TimerRecord setDueTime(
      TimerRecord.Builder timer, long dueMillis, boolean followsCalendar) {
    long delayMillis = dueMillis - calendarMillis;
    if (followsCalendar && offset.getMillis() > 0) {
      long offsetAgeMillis = calendarMillis - offset.getCorrectedAtMillis();
      delayMillis = Math.min(delayMillis, Math.max(MIN_CHECK_INTERVAL_MILLIS, offsetAgeMillis));
    }
    long checkMillis = slotMillis + delayMillis;
    return timer.setDueMillis(checkMillis).setCalendarOffsetMillis(checkMillis - dueMillis).build();
  }

  private static long getCalendarDueMillis(TimerRecord timer) {
    return timer.getDueMillis() - timer.getCalendarOffsetMillis();
  }

  /** Returns null unless the timer repeats. */
  private static @Nullable TimerSchedule parseCycle(TimerRecord timer) {
    try {
      return timer.getCycle().isEmpty() ? null : TimerSchedule.parseCycle(timer.getCycle());
    } catch (EvaluationException e) {
      // Version 0.1.0 accepted some malformed cron expressions.
      LOG.error("A stored timer cycle is invalid, and does not repeat", e);
      return null;
    }
  }
}
