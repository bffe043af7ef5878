package io.tierflow.bpmn.timer;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.VariableLookup;

/** The {@code timeDuration}, {@code timeDate} or {@code timeCycle} of a timer event. */
@SuppressWarnings("DoNotCallSuggester")
public record TimerDefinition(Kind kind, Expression expression) {
  /** The BPMN element that holds the expression. */
  public enum Kind {
    DURATION,
    DATE,
    CYCLE
  }

  /** Evaluates the timer when its element is activated at {@code nowMillis}. */
  public TimerSchedule evaluate(VariableLookup lookup, long nowMillis) throws EvaluationException {
    throw new EvaluationException("not implemented yet");
  }
}
