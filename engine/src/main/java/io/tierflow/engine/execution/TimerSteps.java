package io.tierflow.engine.execution;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.CaughtNames;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.engine.background.TimerProgress;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.state.Definition;
import io.tierflow.engine.state.Element;
import io.tierflow.engine.state.Instance;
import java.util.function.Function;

/**
 * The step of a timer that outlasts its transaction. Until the instance settles, a <em>marker</em>
 * stays in the index at the timer's due time, so that a new term or owner of the slot finds the
 * step as it finds an overdue timer. The marker is a timer entry with the event index 0, which is
 * that of the process and therefore fires nothing.
 */
final class TimerSteps {
  static final int MARKER_INDEX = 0;

  private TimerSteps() {}

  /** An instance that has ended has the names of its pending successor, or none. */
  static CaughtNames getCaughtNames(
      Execution execution, Instance instance, Function<ExecutableProcess, CaughtNames> getNames) {
    if (instance.getAttributes().hasSuccession()) {
      String processId = instance.getAttributes().getSuccession().getProcessId();
      Definition latest = execution.getState().getDefinitions().findLatest(processId);
      return latest == null ? CaughtNames.NONE : getNames.apply(latest.process());
    }
    Element root = instance.findElement(instance.getKey());
    return root == null ? CaughtNames.NONE : getNames.apply(root.getDefinition().process());
  }

  /** {@code firedDueMillis} is the due time of the timer that this transaction fired, or 0. */
  static void reportUnsettled(Execution execution, Instance instance, long firedDueMillis) {
    InstanceAttributes.Builder attributes = instance.getAttributes();
    CaughtNames signals = getCaughtNames(execution, instance, ExecutableProcess::getCaughtSignals);
    if (firedDueMillis != 0
        && attributes.getTimerStepDueMillis() == 0
        && !(signals.isEmpty()
            && getCaughtNames(execution, instance, ExecutableProcess::getCaughtMessages)
                .isEmpty())) {
      attributes.setTimerStepDueMillis(firedDueMillis);
      execution.getDueTasks().putStepMarker(instance);
    }
    TimerProgress progress = execution.getServices().timerProgress();
    long key = instance.getKey();
    // An ended instance begins no wait, and its successor may be long-running.
    if (Agenda.isLongRunning(instance)
        || attributes.hasSuccession()
        || (Agenda.hasStoredSteps(instance) && signals.isEmpty())) {
      execution
          .getTransaction()
          .runAfterSuccess(() -> progress.onLongRunning(key, signals.constantNames()));
    }
    if (attributes.getTimerStepDueMillis() != 0) {
      ByteString markerKey = execution.getDueTasks().createStepMarkerKey(instance);
      execution
          .getTransaction()
          .runAfterSuccess(() -> progress.onUnsettledByTimer(key, markerKey, !signals.isEmpty()));
    }
  }

  /** Counts a message that {@code instance} takes, if that continues a timer's step. */
  static void countMessage(Execution execution, Instance instance) {
    if (instance.getAttributes().getTimerStepDueMillis() != 0) {
      CaughtNames signals =
          getCaughtNames(execution, instance, ExecutableProcess::getCaughtSignals);
      TimerProgress progress = execution.getServices().timerProgress();
      long key = instance.getKey();
      execution
          .getTransaction()
          .runAfterSuccess(() -> progress.onMessageApplied(key, signals.constantNames()));
    }
  }

  /** Ends the timer's step, if any, of an instance that has settled. */
  static void endStep(Execution execution, Instance instance) {
    InstanceAttributes.Builder attributes = instance.getAttributes();
    if (attributes.getTimerStepDueMillis() != 0) {
      execution.getTransaction().delete(execution.getDueTasks().createStepMarkerKey(instance));
    }
    attributes.clearTimerStepDueMillis().clearTimerWaitStartMillis();
  }

  /** Loads the marker's instance, which {@link Settlement} then reports. */
  static void runMarker(Execution execution, ByteString markerKey, InstanceRef owner) {
    Instance instance = execution.getState().findInstance(owner);
    if (instance == null
        || !execution.getDueTasks().createStepMarkerKey(instance).equals(markerKey)) {
      execution.getTransaction().delete(markerKey);
    }
  }
}
