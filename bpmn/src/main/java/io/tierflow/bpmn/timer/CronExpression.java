package io.tierflow.bpmn.timer;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A cron expression with six fields, in UTC. A day must match both of the day fields. */
final class CronExpression {
  private static final Map<String, String> MACROS =
      Map.of(
          "@YEARLY", "0 0 0 1 1 *",
          "@ANNUALLY", "0 0 0 1 1 *",
          "@MONTHLY", "0 0 0 1 * *",
          "@WEEKLY", "0 0 0 * * 0",
          "@DAILY", "0 0 0 * * *",
          "@MIDNIGHT", "0 0 0 * * *",
          "@HOURLY", "0 0 * * * *");

  /** The longest time until a date falls on the same weekday again, as 29 February may. */
  private static final int MAX_GAP_YEARS = 40;

  private final BitSet seconds;
  private final BitSet minutes;
  private final BitSet hours;
  private final BitSet months;
  private final Predicate<LocalDate> days;

  /** {@code text} is in upper case. */
  CronExpression(String text) {
    String[] fields = MACROS.getOrDefault(text, text).split("\\s+", -1);
    if (fields.length != CronField.values().length) {
      throw new DateTimeException("The cron expression has " + fields.length + " fields");
    }
    seconds = CronField.SECOND.parseList(fields[0]);
    minutes = CronField.MINUTE.parseList(fields[1]);
    hours = CronField.HOUR.parseList(fields[2]);
    months = CronField.MONTH.parseList(fields[4]);
    days = CronDays.parseDaysOfMonth(fields[3]).and(CronDays.parseDaysOfWeek(fields[5]));
  }

  /** Returns the first match after {@code nowMillis}, or {@link TimerSchedule#NEVER}. */
  long findNextMillis(long nowMillis) {
    LocalDateTime earliest =
        LocalDateTime.ofEpochSecond(Math.floorDiv(nowMillis, 1000) + 1, 0, ZoneOffset.UTC);
    LocalDate date = earliest.toLocalDate();
    LocalTime earliestTime = earliest.toLocalTime();
    while (date.getYear() <= earliest.getYear() + MAX_GAP_YEARS) {
      boolean isInMonth = months.get(date.getMonthValue());
      LocalTime time = isInMonth && days.test(date) ? findTime(earliestTime) : null;
      if (time != null) {
        return date.atTime(time).toInstant(ZoneOffset.UTC).toEpochMilli();
      }
      date = isInMonth ? date.plusDays(1) : date.withDayOfMonth(1).plusMonths(1);
      earliestTime = LocalTime.MIDNIGHT;
    }
    return TimerSchedule.NEVER;
  }

  /** Returns the first matching time of day from {@code earliest} on, or null. */
  private @Nullable LocalTime findTime(LocalTime earliest) {
    for (int hour = hours.nextSetBit(earliest.getHour());
        hour >= 0;
        hour = hours.nextSetBit(hour + 1)) {
      boolean isFirstHour = hour == earliest.getHour();
      for (int minute = minutes.nextSetBit(isFirstHour ? earliest.getMinute() : 0);
          minute >= 0;
          minute = minutes.nextSetBit(minute + 1)) {
        boolean isFirstMinute = isFirstHour && minute == earliest.getMinute();
        int second = seconds.nextSetBit(isFirstMinute ? earliest.getSecond() : 0);
        if (second >= 0) {
          return LocalTime.of(hour, minute, second);
        }
      }
    }
    return null;
  }
}
