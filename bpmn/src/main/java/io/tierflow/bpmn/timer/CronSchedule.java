package io.tierflow.bpmn.timer;

import java.time.DateTimeException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The union of cron expressions. {@code ||} separates whole expressions, and {@code |} gives one
 * value of a field per expression: {@code 0 0|30 9|17 * * *} matches 9:00 and 17:30.
 */
final class CronSchedule extends TimerSchedule {
  private final String text;
  private final List<CronExpression> expressions;

  CronSchedule(String text) {
    this.text = text;
    this.expressions =
        Arrays.stream(text.toUpperCase(Locale.ROOT).split("\\|\\|", -1))
            .flatMap(CronSchedule::expandAlternatives)
            .map(CronExpression::new)
            .toList();
  }

  @Override
  public String getCycleText(long nowMillis) {
    return text;
  }

  @Override
  public boolean hasDates() {
    return true;
  }

  @Override
  public long getFirstDueMillis(long nowMillis) {
    return expressions.stream()
        .mapToLong(expression -> expression.findNextMillis(nowMillis))
        .min()
        .orElseThrow();
  }

  @Override
  public long getNextDueMillis(long previousDueMillis, long firedCount, long nowMillis) {
    return getFirstDueMillis(Math.max(previousDueMillis, nowMillis));
  }

  private static Stream<String> expandAlternatives(String text) {
    List<String[]> fields =
        Arrays.stream(text.strip().split("\\s+", -1)).map(field -> field.split("\\|", -1)).toList();
    int expressionCount = fields.stream().mapToInt(values -> values.length).max().orElseThrow();
    if (fields.stream().anyMatch(values -> values.length > 1 && values.length < expressionCount)) {
      throw new DateTimeException("Each field must have 1 or " + expressionCount + " values");
    }
    return IntStream.range(0, expressionCount)
        .mapToObj(index ->
            fields.stream()
                .map(values -> values[index % values.length])
                .collect(Collectors.joining(" ")));
  }
}
