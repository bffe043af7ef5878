package io.tierflow.bpmn.timer;

import java.time.DateTimeException;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The fields of a cron expression, and the values, ranges and steps that all of them accept. */
enum CronField {
  SECOND(0, 59, ""),
  MINUTE(0, 59, ""),
  HOUR(0, 23, ""),
  DAY_OF_MONTH(1, 31, ""),
  MONTH(1, 12, "JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC"),
  /** Sunday is 0, and also accepted as 7. */
  DAY_OF_WEEK(0, 6, "SUN MON TUE WED THU FRI SAT");

  private static final Pattern RANGE =
      Pattern.compile("(?:\\*?|(?<first>\\w+)(?:-(?<last>\\w+))?)(?:/(?<step>\\d+))?");

  private final int minValue;
  private final int maxValue;
  private final String names;

  CronField(int minValue, int maxValue, String names) {
    this.minValue = minValue;
    this.maxValue = maxValue;
    this.names = names;
  }

  /** Parses a comma-separated list of the items that {@link #parseRange} accepts. */
  BitSet parseList(String text) {
    BitSet values = new BitSet();
    for (String item : text.split(",", -1)) {
      values.or(parseRange(item));
    }
    return values;
  }

  /**
   * Parses an asterisk, {@code a} or {@code a-b}, each with an optional {@code /step}. A range
   * whose end precedes its start wraps around, and {@code a/step} runs to the end of the field.
   */
  BitSet parseRange(String item) {
    Matcher range = RANGE.matcher(item);
    if (item.isEmpty() || !range.matches()) {
      throw new DateTimeException(this + " has the malformed item '" + item + "'");
    }
    boolean hasStep = range.group("step") != null;
    int step = hasStep ? parseNumber(range.group("step"), 1, getMaxLiteral()) : 1;
    int first = range.group("first") == null ? minValue : parseValue(range.group("first"));
    int last = range.group("first") == null || hasStep ? getMaxLiteral() : first;
    if (range.group("last") != null) {
      // As a start, Sunday's 7 is 0, and 7-7 must not become the whole week.
      int literal = parseLiteral(range.group("last"));
      last = range.group("last").equals(range.group("first")) ? first : literal;
    }
    int valueCount = maxValue - minValue + 1;
    BitSet values = new BitSet();
    for (int value = first; value <= (last < first ? last + valueCount : last); value += step) {
      values.set(minValue + (value - minValue) % valueCount);
    }
    return values;
  }

  /** Parses one number or name. */
  int parseValue(String text) {
    int literal = parseLiteral(text);
    return literal > maxValue ? minValue : literal;
  }

  static int parseNumber(String text, int minNumber, int maxNumber) {
    int number = text.matches("\\d{1,9}") ? Integer.parseInt(text) : -1;
    if (number < minNumber || number > maxNumber) {
      throw new DateTimeException(
          "'" + text + "' must be a number from " + minNumber + " to " + maxNumber);
    }
    return number;
  }

  private int parseLiteral(String text) {
    int nameIndex = text.isEmpty() ? -1 : List.of(names.split(" ")).indexOf(text);
    return nameIndex >= 0 ? minValue + nameIndex : parseNumber(text, minValue, getMaxLiteral());
  }

  private int getMaxLiteral() {
    return this == DAY_OF_WEEK ? maxValue + 1 : maxValue;
  }
}
