package io.tierflow.engine.repair;

import static io.tierflow.engine.repair.AtomicChange.createInvalidState;

import io.tierflow.bpmn.model.CatchEvent;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.timer.TimerDefinition;
import io.tierflow.bpmn.timer.TimerSchedule;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.timer.Timers;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.FailedEvent;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Element;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A mapped timer keeps its due time and its count of firings. Its target decides what follows. */
record TimerMigration(FlowContext execution, Element owner) {
  /** Returns whether both events are timers, with different definitions. */
  static boolean changesSchedule(FlowNode source, FlowNode target) {
    if (!(source instanceof CatchEvent event
        && event.getDefinition() instanceof EventDefinition.Timer)) {
      return false;
    }
    TimerDefinition before = Timers.getDefinition(source);
    TimerDefinition after = Timers.getDefinition(target);
    return before.kind() != after.kind()
        || !before.expression().getText().equals(after.expression().getText());
  }

  /**
   * Replaces the cycle in the owner's records of {@code target}, which have its index already.
   *
   * @param canWait whether the owner lacks such a record only after the timer's last firing
   */
  void replaceCycle(FlowNode target, boolean canWait) throws Rejection, StepFailure {
    ElementDetails.Builder details = owner.editDetails();
    List<TimerRecord.Builder> timers =
        Stream.concat(
                details.getTimersBuilderList().stream(),
                details.getFailedEventsBuilderList().stream()
                    .filter(FailedEvent.Builder::hasTimer)
                    .map(FailedEvent.Builder::getTimerBuilder))
            .filter(timer -> timer.getEventIndex() == target.getIndex())
            .toList();
    TimerDefinition definition = Timers.getDefinition(target);
    if (definition.kind() != TimerDefinition.Kind.CYCLE) {
      timers.forEach(TimerRecord.Builder::clearCycle);
    } else if (!timers.isEmpty()) {
      long nowMillis = execution.getCalendarMillis();
      TimerSchedule schedule =
          StepFailure.evaluateOrFail(
              () -> definition.evaluateSchedule(owner.getVisibleVariables(), nowMillis));
      String cycle = Objects.requireNonNull(schedule.getCycleText(nowMillis));
      timers.forEach(timer -> timer.setCycle(cycle));
    } else if (canWait) {
      throw createInvalidState(
          "the timer that maps to %s has ended, and that event has another cycle. Remove its mapping, as --restart does, to begin the cycle"
              .formatted(target));
    }
  }
}
