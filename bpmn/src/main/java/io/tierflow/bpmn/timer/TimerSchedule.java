package io.tierflow.bpmn.timer;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import io.camunda.zeebe.model.bpmn.util.time.Interval;
import io.camunda.zeebe.model.bpmn.util.time.RepeatingInterval;
import io.tierflow.bpmn.expression.EvaluationException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;

/**
 * An evaluated timer. Immutable; all times are epoch milliseconds. Calendar arithmetic uses UTC,
 * unless a repeating interval has a start with a time zone.
 */
public abstract sealed class TimerSchedule {
  /** The due time of a timer that does not fire again. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final int MAX_TEXT_LENGTH = 256;

  /** Bounds dates and intervals, so that no later arithmetic overflows. */
  private static final long MAX_OFFSET_MILLIS = Duration.ofDays(3_652_500).toMillis();

  private final @Nullable String cycleText;

  private TimerSchedule(@Nullable String cycleText) {
    this.cycleText = cycleText;
  }

  /** Restores the schedule of a cycle from {@link #getCycleText}. */
  public static TimerSchedule parseCycle(String text) throws EvaluationException {
    TimerSchedule schedule = tryParse(TimerDefinition.Kind.CYCLE, text);
    if (schedule == null) {
      throw new EvaluationException(
          "Timer cycle '" + text + "' must be " + TimerDefinition.Kind.CYCLE.expectedFormat);
    }
    return schedule;
  }

  /** Returns the text to store with a repeating timer, or null for a duration or a date. */
  public final @Nullable String getCycleText() {
    return cycleText;
  }

  /**
   * Returns the first due time of a timer created at {@code nowMillis}, possibly past, or {@link
   * #NEVER}.
   */
  public abstract long getFirstDueMillis(long nowMillis);

  /**
   * Returns the due time that follows a firing, which is after {@code nowMillis}, or {@link
   * #NEVER}. Missed due times are skipped and do not count as repetitions.
   *
   * @param firedCount how often the timer has fired, including the firing due at {@code
   *     previousDueMillis}
   */
  public long getNextDueMillis(long previousDueMillis, long firedCount, long nowMillis) {
    return NEVER;
  }

  /** Returns null if {@code text} is malformed or out of range. */
  static @Nullable TimerSchedule tryParse(TimerDefinition.Kind kind, String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      return null;
    }
    try {
      return switch (kind) {
        case DURATION -> new DurationSchedule(text);
        case DATE -> new DateSchedule(text);
        case CYCLE -> text.startsWith("R") ? new IntervalSchedule(text) : new CronSchedule(text);
      };
    } catch (RuntimeException e) {
      // The libraries report malformed text with several unchecked exception types.
      return null;
    }
  }

  private static long addInterval(long millis, Interval interval) {
    ZoneId zone = interval.getStart().map(ZonedDateTime::getZone).orElse(ZoneOffset.UTC);
    return Instant.ofEpochMilli(millis).atZone(zone).plus(interval).toInstant().toEpochMilli();
  }

  private static long checkRange(long millis) {
    if (Math.absExact(millis) > MAX_OFFSET_MILLIS) {
      throw new DateTimeException("millis " + millis + " is out of range");
    }
    return millis;
  }

  private static final class DurationSchedule extends TimerSchedule {
    private final Interval interval;

    DurationSchedule(String text) {
      super(null);
      interval = Interval.parse(text);
      checkRange(addInterval(0, interval));
      if (interval.getStart().isPresent()) {
        throw new DateTimeException("A duration has no start");
      }
    }

    @Override
    public long getFirstDueMillis(long nowMillis) {
      return addInterval(nowMillis, interval);
    }
  }

  private static final class DateSchedule extends TimerSchedule {
    private final long dueMillis;

    DateSchedule(String text) {
      super(null);
      dueMillis = checkRange(ZonedDateTime.parse(text).toInstant().toEpochMilli());
    }

    @Override
    public long getFirstDueMillis(long nowMillis) {
      return dueMillis;
    }
  }

  private static final class IntervalSchedule extends TimerSchedule {
    private final long repetitionCount;
    private final Interval interval;
    private final @Nullable Long startMillis;

    IntervalSchedule(String text) {
      super(text);
      RepeatingInterval cycle = RepeatingInterval.parse(text);
      repetitionCount =
          cycle.getRepetitions() == RepeatingInterval.INFINITE
              ? Long.MAX_VALUE
              : cycle.getRepetitions();
      interval = cycle.getInterval();
      startMillis =
          interval
              .getStart()
              .map(start -> checkRange(start.toInstant().toEpochMilli()))
              .orElse(null);
      if (repetitionCount < 0
          || interval.getPeriod().isNegative()
          || interval.getDuration().isNegative()
          || checkRange(addInterval(0, interval)) < 1) {
        throw new DateTimeException("A cycle needs an interval of at least 1 ms");
      }
    }

    @Override
    public long getFirstDueMillis(long nowMillis) {
      if (repetitionCount == 0) {
        return NEVER;
      }
      return startMillis == null
          ? addInterval(nowMillis, interval)
          : Math.max(startMillis, nowMillis);
    }

    @Override
    public long getNextDueMillis(long previousDueMillis, long firedCount, long nowMillis) {
      if (firedCount >= repetitionCount) {
        return NEVER;
      }
      if (interval.getPeriod().isZero()) {
        long lengthMillis = interval.getDuration().toMillis();
        return previousDueMillis
            + (Math.max(0, nowMillis - previousDueMillis) / lengthMillis + 1) * lengthMillis;
      }
      long dueMillis = previousDueMillis;
      do {
        dueMillis = addInterval(dueMillis, interval);
      } while (dueMillis <= nowMillis);
      return dueMillis;
    }
  }

  private static final class CronSchedule extends TimerSchedule {
    private static final CronParser PARSER =
        new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.SPRING53));

    private final ExecutionTime executionTime;

    CronSchedule(String text) {
      super(text);
      executionTime = ExecutionTime.forCron(PARSER.parse(text));
    }

    @Override
    public long getFirstDueMillis(long nowMillis) {
      // The library would carry a fraction of a second over into its result.
      ZonedDateTime now =
          Instant.ofEpochSecond(Math.floorDiv(nowMillis, 1000)).atZone(ZoneOffset.UTC);
      return executionTime
          .nextExecution(now)
          .map(next -> next.toInstant().toEpochMilli())
          .orElse(NEVER);
    }

    @Override
    public long getNextDueMillis(long previousDueMillis, long firedCount, long nowMillis) {
      return getFirstDueMillis(Math.max(previousDueMillis, nowMillis));
    }
  }
}
