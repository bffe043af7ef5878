package io.tierflow.bpmn.timer;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.JsonDocuments;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@code timeDuration}, {@code timeDate} or {@code timeCycle} of a timer event.
 *
 * @param constantSchedule the parsed schedule of a constant and valid duration or date
 */
public record TimerDefinition(
    Kind kind, Expression expression, @Nullable TimerSchedule constantSchedule) {
  public TimerDefinition(Kind kind, Expression expression) {
    String text = kind == Kind.CYCLE ? null : expression.getConstantString();
    this(kind, expression, text == null ? null : TimerSchedule.tryParse(kind, text.strip()));
  }

  /** The BPMN element that holds the expression. */
  public enum Kind {
    DURATION("an ISO 8601 duration such as PT15M"),
    DATE("an ISO 8601 date and time with an offset, such as 2030-01-31T12:00:00Z"),
    CYCLE("an ISO 8601 repeating interval such as R3/PT15M, or a cron expression with six fields");

    final String expectedFormat;

    Kind(String expectedFormat) {
      this.expectedFormat = expectedFormat;
    }

    public String getExpectedFormat() {
      return expectedFormat;
    }
  }

  /** Evaluates the timer when its element is activated at {@code nowMillis}. */
  public TimerSchedule evaluateSchedule(VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    TimerSchedule schedule =
        constantSchedule != null
            ? constantSchedule
            : TimerSchedule.tryParse(kind, expression.evaluateString(lookup, nowMillis).strip());
    if (schedule == null) {
      throw expression.createFailure("must be " + kind.expectedFormat);
    }
    return schedule;
  }

  /**
   * Returns whether the expression must be evaluated again after each firing of {@code cycle}, its
   * previous result. An interval that is computed from the clock, as in {@code cycle(dueDate -
   * now())}, holds only for the next firing. A cycle with dates names all of its firings.
   */
  public boolean needsReevaluation(TimerSchedule cycle) {
    return !cycle.hasDates() && expression.readsClock();
  }

  /** Returns null if the cycle ends, because its result is null or its interval is not positive. */
  public @Nullable TimerSchedule reevaluateCycle(VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    boolean hasEnded =
        Arrays.equals(expression.evaluateJson(lookup, nowMillis), JsonDocuments.encodeNull())
            || IntervalSchedule.hasNonPositiveInterval(
                expression.evaluateString(lookup, nowMillis));
    return hasEnded ? null : evaluateSchedule(lookup, nowMillis);
  }
}
