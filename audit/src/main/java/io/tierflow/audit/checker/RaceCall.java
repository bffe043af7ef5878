package io.tierflow.audit.checker;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Outcome;

/**
 * A call of a race case, with the period in which it must have taken effect.
 *
 * @param event the attempt that has the answer. After UNKNOWN, the call need not take effect at all
 */
record RaceCall(Event event, long startMicros, long endMicros) {
  boolean isAnswered() {
    return event.getOutcome() != Outcome.UNKNOWN;
  }
}
