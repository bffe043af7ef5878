package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.UnicodeText;
import org.jspecify.annotations.Nullable;

/** The message or signal name for which a start event of a process waits. */
public record StartTrigger(boolean isSignal, String name) {
  /** Returns null for a start event of another type. */
  public static @Nullable StartTrigger evaluateTrigger(StartEvent event, long nowMillis)
      throws EvaluationException {
    return switch (event.getDefinition()) {
      case EventDefinition.Message message ->
          new StartTrigger(false, evaluateName(message.name(), nowMillis));
      case EventDefinition.Signal signal ->
          new StartTrigger(true, evaluateName(signal.name(), nowMillis));
      default -> null;
    };
  }

  private static String evaluateName(Expression name, long nowMillis) throws EvaluationException {
    return UnicodeText.replaceUnpairedSurrogates(
        name.evaluateString(VariableLookup.EMPTY, nowMillis));
  }
}
