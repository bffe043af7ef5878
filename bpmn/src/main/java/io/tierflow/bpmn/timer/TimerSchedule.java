package io.tierflow.bpmn.timer;

import io.camunda.zeebe.model.bpmn.util.time.Interval;
import io.tierflow.bpmn.expression.EvaluationException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An evaluated timer. Immutable; all times are epoch milliseconds. Calendar arithmetic uses UTC,
 * unless a repeating interval has a start with a time zone.
 */
public abstract sealed class TimerSchedule
    permits TimerSchedule.DurationSchedule,
        TimerSchedule.DateSchedule,
        IntervalSchedule,
        CronSchedule {
  /** The due time of a timer that does not fire again. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final int MAX_TEXT_LENGTH = 256;

  /** Bounds dates and intervals, so that no later arithmetic overflows. */
  private static final long MAX_OFFSET_MILLIS = Duration.ofDays(3_652_500).toMillis();

  /** How FEEL's {@code string()} writes a date and time with a zone id. */
  private static final Pattern FEEL_DATE_TIME =
      Pattern.compile(
          "(?<local>\\d{4}-\\d\\d-\\d\\dT[\\d:.]+)(?<offset>Z|[+-][\\d:]+)?@(?<zone>.+?)(?=/P[^/]*\\d[^/]*$|$)");

  TimerSchedule() {}

  /** Restores the schedule of a cycle from {@link #getCycleText}. */
  public static TimerSchedule parseCycle(String text) throws EvaluationException {
    TimerSchedule schedule = tryParse(TimerDefinition.Kind.CYCLE, text);
    if (schedule == null) {
      throw new EvaluationException(
          "Timer cycle '" + text + "' must be " + TimerDefinition.Kind.CYCLE.expectedFormat);
    }
    return schedule;
  }

  /** Returns the time that {@code text} names in a format of {@code timeDate}, or null. */
  public static @Nullable Long tryParseDate(String text) {
    TimerSchedule schedule = tryParse(TimerDefinition.Kind.DATE, text.strip());
    return schedule == null ? null : schedule.getFirstDueMillis(0);
  }

  /**
   * Returns the text to store with a timer created at {@code nowMillis}; null unless it repeats.
   */
  public @Nullable String getCycleText(long nowMillis) {
    return null;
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

  /** Like {@link #getNextDueMillis}, for a cycle that continues now without a firing. */
  public long getResumedDueMillis(long firedCount, long nowMillis) {
    return getNextDueMillis(nowMillis, firedCount, nowMillis);
  }

  /** Returns whether the due times are dates, as opposed to durations since the creation. */
  public abstract boolean hasDates();

  /** Returns null if {@code text} is malformed or out of range. */
  static @Nullable TimerSchedule tryParse(TimerDefinition.Kind kind, String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      return null;
    }
    try {
      return switch (kind) {
        case DURATION -> new DurationSchedule(text);
        case DATE -> new DateSchedule(convertFeelDateTime(text));
        case CYCLE ->
            text.startsWith("R")
                ? new IntervalSchedule(convertFeelDateTime(text))
                : new CronSchedule(text);
      };
    } catch (RuntimeException e) {
      // The libraries report malformed text with several unchecked exception types.
      return null;
    }
  }

  /** Rewrites a date and time in {@code text} from FEEL's format to that of ISO 8601 timers. */
  private static String convertFeelDateTime(String text) {
    return FEEL_DATE_TIME
        .matcher(text)
        .replaceFirst(match -> {
          String offset = match.group("offset");
          return ZonedDateTime.ofLocal(
                  LocalDateTime.parse(match.group("local")),
                  ZoneId.of(match.group("zone")),
                  offset == null ? null : ZoneOffset.of(offset))
              .toString();
        });
  }

  static long addInterval(long millis, Interval interval) {
    ZoneId zone = interval.getStart().map(ZonedDateTime::getZone).orElse(ZoneOffset.UTC);
    return Instant.ofEpochMilli(millis).atZone(zone).plus(interval).toInstant().toEpochMilli();
  }

  static long checkRange(long millis) {
    if (Math.absExact(millis) > MAX_OFFSET_MILLIS) {
      throw new DateTimeException("millis " + millis + " is out of range");
    }
    return millis;
  }

  static final class DurationSchedule extends TimerSchedule {
    private final Interval interval;

    DurationSchedule(String text) {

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

    @Override
    public boolean hasDates() {
      return false;
    }
  }

  static final class DateSchedule extends TimerSchedule {
    private final long dueMillis;

    DateSchedule(String text) {

      dueMillis = checkRange(ZonedDateTime.parse(text).toInstant().toEpochMilli());
    }

    @Override
    public long getFirstDueMillis(long nowMillis) {
      return dueMillis;
    }

    @Override
    public boolean hasDates() {
      return true;
    }
  }
}
