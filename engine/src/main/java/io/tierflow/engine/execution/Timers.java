package io.tierflow.engine.execution;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.timer.TimerSchedule;
import io.tierflow.engine.schema.TimerRecord;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes timer records. A due time of {@link TimerSchedule#NEVER} means no further firing. */
final class Timers {
  private static final Logger LOG = LoggerFactory.getLogger(Timers.class);

  private Timers() {}

  static TimerRecord createTimer(FlowNode event, TimerSchedule schedule, long nowMillis) {
    // A past date fires now, so that no index entry is ever placed behind a scan's cursor.
    return TimerRecord.newBuilder()
        .setEventIndex(event.getIndex())
        .setDueMillis(Math.max(nowMillis, schedule.getFirstDueMillis(nowMillis)))
        .setCycle(Objects.requireNonNullElse(schedule.getCycleText(nowMillis), ""))
        .build();
  }

  /** Returns the timer after the firing that was due. */
  static TimerRecord advanceTimer(TimerRecord timer, long nowMillis) {
    long firedCount = timer.getFiredCount() + 1;
    long dueMillis = TimerSchedule.NEVER;
    if (!timer.getCycle().isEmpty()) {
      try {
        TimerSchedule schedule = TimerSchedule.parseCycle(timer.getCycle());
        dueMillis = schedule.getNextDueMillis(timer.getDueMillis(), firedCount, nowMillis);
      } catch (EvaluationException e) {
        // Version 0.1.0 accepted some malformed cron expressions.
        LOG.error("A stored timer cycle is invalid, and does not repeat", e);
      }
    }
    return timer.toBuilder()
        .setFiredCount(firedCount)
        .setDueMillis(Math.max(nowMillis, dueMillis))
        .build();
  }
}
