package io.tierflow.bpmn.timer;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** Parses the two day fields of a cron expression, whose items can depend on the month. */
final class CronDays {
  private static final int DAYS_PER_WEEK = 7;

  private CronDays() {}

  /** Items are ranges, {@code L}, {@code L-offset}, {@code dayW} and {@code LW}. */
  static Predicate<LocalDate> parseDaysOfMonth(String text) {
    return parseList(text, CronDays::parseDayOfMonth);
  }

  /** Items are ranges, {@code dayL} and {@code day#ordinal}. */
  static Predicate<LocalDate> parseDaysOfWeek(String text) {
    return parseList(text, CronDays::parseDayOfWeek);
  }

  private static Predicate<LocalDate> parseList(
      String text, Function<String, Predicate<LocalDate>> parseItem) {
    List<Predicate<LocalDate>> items =
        Arrays.stream((text.equals("?") ? "*" : text).split(",", -1)).map(parseItem).toList();
    return date -> items.stream().anyMatch(item -> item.test(date));
  }

  private static Predicate<LocalDate> parseDayOfMonth(String item) {
    if (item.equals("LW")) {
      return date -> isNearestWeekday(date, date.lengthOfMonth());
    }
    if (item.endsWith("W")) {
      int day = CronField.DAY_OF_MONTH.parseValue(item.substring(0, item.length() - 1));
      return date -> isNearestWeekday(date, day);
    }
    if (item.equals("L") || item.startsWith("L-")) {
      int offset = item.equals("L") ? 0 : CronField.parseNumber(item.substring(2), 0, 30);
      return date -> date.getDayOfMonth() == date.lengthOfMonth() - offset;
    }
    BitSet days = CronField.DAY_OF_MONTH.parseRange(item);
    return date -> days.get(date.getDayOfMonth());
  }

  private static Predicate<LocalDate> parseDayOfWeek(String item) {
    if (item.endsWith("L")) {
      int day = CronField.DAY_OF_WEEK.parseValue(item.substring(0, item.length() - 1));
      return date ->
          getDayOfWeek(date) == day && date.getDayOfMonth() > date.lengthOfMonth() - DAYS_PER_WEEK;
    }
    int hashIndex = item.indexOf('#');
    if (hashIndex >= 0) {
      int day = CronField.DAY_OF_WEEK.parseValue(item.substring(0, hashIndex));
      int ordinal = CronField.parseNumber(item.substring(hashIndex + 1), 1, 5);
      return date ->
          getDayOfWeek(date) == day && Math.ceilDiv(date.getDayOfMonth(), DAYS_PER_WEEK) == ordinal;
    }
    BitSet days = CronField.DAY_OF_WEEK.parseRange(item);
    return date -> days.get(getDayOfWeek(date));
  }

  /** The nearest weekday is in the same month, and a month without {@code day} has none. */
  private static boolean isNearestWeekday(LocalDate date, int day) {
    if (day > date.lengthOfMonth()) {
      return false;
    }
    DayOfWeek dayOfWeek = date.withDayOfMonth(day).getDayOfWeek();
    int shift =
        switch (dayOfWeek) {
          case SATURDAY -> day == 1 ? 2 : -1;
          case SUNDAY -> day == date.lengthOfMonth() ? -2 : 1;
          default -> 0;
        };
    return date.getDayOfMonth() == day + shift;
  }

  private static int getDayOfWeek(LocalDate date) {
    return date.getDayOfWeek().getValue() % DAYS_PER_WEEK;
  }
}
