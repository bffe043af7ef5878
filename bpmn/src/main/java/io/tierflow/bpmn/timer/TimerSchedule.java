package io.tierflow.bpmn.timer;

import io.tierflow.bpmn.expression.EvaluationException;
import org.jspecify.annotations.Nullable;

/** An evaluated timer. Immutable; all times are epoch milliseconds. */
@SuppressWarnings("DoNotCallSuggester")
public final class TimerSchedule {
  /** The due time of a timer that does not fire again. */
  public static final long NEVER = Long.MAX_VALUE;

  private TimerSchedule() {}

  /** Restores the schedule of a cycle from {@link #getCycleText}. */
  public static TimerSchedule parseCycle(String text) throws EvaluationException {
    throw new EvaluationException("not implemented yet");
  }

  /** Returns the text to store with a repeating timer, or null if the timer fires at most once. */
  public @Nullable String getCycleText() {
    return null;
  }

  /**
   * Returns the first due time of a timer created at {@code nowMillis}, possibly past, or {@link
   * #NEVER}.
   */
  public long getFirstDueMillis(long nowMillis) {
    return NEVER;
  }

  /**
   * Returns the due time that follows a firing, or {@link #NEVER}. Missed repetitions are skipped.
   *
   * @param firedCount how often the timer has fired, including the firing due at {@code
   *     previousDueMillis}
   */
  public long getNextDueMillis(long previousDueMillis, long firedCount, long nowMillis) {
    return NEVER;
  }
}
