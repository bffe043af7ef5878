package io.tierflow.engine.execution.timer;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.CaughtNames;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.engine.barrier.SignalBarrier;
import io.tierflow.engine.barrier.TimerProgress;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.SubscriptionBarrier;
import io.tierflow.engine.execution.flow.StepQueue;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The step of a timer that outlasts its transaction. Until the instance settles, a <em>marker</em>
 * stays in the index at the timer's due time, so that a new term or owner of the slot finds the
 * step as it finds an overdue timer. The marker is a timer entry with the event index 0, which is
 * that of the process and therefore fires nothing.
 *
 * <p>A long step of any other input gets an <em>untimed</em> marker, which only holds the purge
 * bound: no signal and no publication waits for it.
 */
public final class TimerSteps {
  private TimerSteps() {}

  public static CaughtNames getCaughtNames(
      FlowContext execution, Instance instance, Function<ExecutableProcess, CaughtNames> getNames) {
    Definition definition = findDefinition(execution, instance);
    return definition == null ? CaughtNames.NONE : getNames.apply(definition.process());
  }

  /** {@code firedDueMillis} is the due time of the timer that this transaction fired, or 0. */
  public static void reportUnsettled(
      FlowContext execution, Instance instance, long firedDueMillis) {
    InstanceAttributes.Builder attributes = instance.editAttributes();
    // Without a timer, no signal waits for this step, so it need not read the called processes.
    CaughtNames signals =
        firedDueMillis != 0 || isInTimerStep(instance)
            ? findSignalNames(execution, instance)
            : getCaughtNames(execution, instance, ExecutableProcess::getCaughtSignals);
    var events = new TimerProgress.CaughtEvents(signals, mayCatchMessages(execution, instance));
    if (firedDueMillis != 0) {
      attributes.clearIsStepUntimed();
    }
    long stepMillis = instance.getClock().getStepMillis();
    if (attributes.getTimerStepDueMillis() == 0) {
      if (firedDueMillis != 0 && (!signals.isEmpty() || events.hasMessages())) {
        attributes.setTimerStepDueMillis(Math.min(firedDueMillis, stepMillis));
        execution.getDueTasks().putStepMarker(instance);
      } else if (events.hasMessages() && needsUntimedMarker(execution, instance)) {
        attributes.setTimerStepDueMillis(stepMillis).setIsStepUntimed(true);
        execution.getDueTasks().putStepMarker(instance);
      }
    }
    TimerProgress progress = execution.getServices().timerProgress();
    long key = instance.getKey();
    // An ended instance begins no wait, and its successor may be long-running.
    if (StepQueue.isLongRunning(instance)
        || attributes.hasSuccession()
        || (StepQueue.hasStoredSteps(instance) && signals.isEmpty())) {
      Set<String> names = listSignalNames(execution, instance);
      execution.getTransaction().runAfterSuccess(() -> progress.onLongRunning(key, names));
    }
    ByteString markerKey =
        isInTimerStep(instance) ? execution.getDueTasks().createStepMarkerKey(instance) : null;
    execution.getTransaction().runAfterSuccess(() -> progress.onUnsettled(key, events, markerKey));
    if (attributes.getIsStepUntimed()) {
      ByteString untimedKey = execution.getDueTasks().createStepMarkerKey(instance);
      execution.getTransaction().runAfterSuccess(() -> progress.onUntimedStep(key, untimedKey));
    }
  }

  /** Returns whether a timer has left {@code instance} unsettled. */
  public static boolean isInTimerStep(Instance instance) {
    return instance.getAttributes().getTimerStepDueMillis() != 0
        && !instance.getAttributes().getIsStepUntimed();
  }

  /** While the task that continues the steps is about as old as they are, it holds the bound. */
  private static boolean needsUntimedMarker(FlowContext execution, Instance instance) {
    long taskDueMillis = instance.getAttributes().getStepQueue().getTaskDueMillis();
    return taskDueMillis - instance.getClock().getStepMillis() >= SlotCommandTimes.TOLERANCE_MILLIS
        && execution.getTransaction().getFeatureLevel() >= 5;
  }

  /** Reports a timer whose entry is due now, and which counts as due {@code delayMillis} ago. */
  public static void reportLateTimer(FlowContext execution, Instance instance, long delayMillis) {
    TimerProgress progress = execution.getServices().timerProgress();
    long entryMillis = execution.getCalendarMillis();
    Set<String> names = listSignalNames(execution, instance);
    boolean hasMessages = mayCatchMessages(execution, instance);
    execution
        .getTransaction()
        .runAfterSuccess(
            () -> progress.onLateTimer(entryMillis - delayMillis, entryMillis, names, hasMessages));
  }

  /** Holds the purge bound, and no signal, at the time of the token behind {@code timer}. */
  public static void reportLateToken(FlowContext execution, Instance instance, TimerRecord timer) {
    TimerProgress progress = execution.getServices().timerProgress();
    long entryMillis = timer.getDueMillis() - timer.getCalendarOffsetMillis();
    long tokenMillis = entryMillis - timer.getTokenDelayMillis();
    boolean hasMessages = mayCatchMessages(execution, instance);
    execution
        .getTransaction()
        .runAfterSuccess(
            () -> progress.onLateTimer(tokenMillis, entryMillis, Set.of(), hasMessages));
  }

  public static void recordMessage(FlowContext execution, Instance instance) {
    if (isInTimerStep(instance)) {
      Set<String> names = listSignalNames(execution, instance);
      TimerProgress progress = execution.getServices().timerProgress();
      long key = instance.getKey();
      execution.getTransaction().runAfterSuccess(() -> progress.onMessageApplied(key, names));
    }
  }

  /** Ends the timer's step, if any, of an instance that has settled. */
  public static void endStep(FlowContext execution, Instance instance) {
    if (instance.getAttributes().getTimerStepDueMillis() != 0) {
      execution.getTransaction().delete(execution.getDueTasks().createStepMarkerKey(instance));
      instance.editAttributes().clearTimerStepDueMillis().clearIsStepUntimed();
    }
  }

  /** Loads the marker's instance, which {@link SubscriptionBarrier} then reports. */
  public static void runMarker(FlowContext execution, ByteString markerKey, InstanceRef owner) {
    Instance instance = execution.getState().findInstance(owner);
    if (instance == null
        || !execution.getDueTasks().createStepMarkerKey(instance).equals(markerKey)) {
      execution.getTransaction().delete(markerKey);
    }
  }

  /** An instance that has ended has the definition of its pending successor, or none. */
  private static @Nullable Definition findDefinition(FlowContext execution, Instance instance) {
    if (instance.getAttributes().hasSuccession()) {
      String processId = instance.getAttributes().getSuccession().getProcessId();
      return execution.getState().getDefinitions().findLatest(processId);
    }
    Element root = instance.findElement(instance.getKey());
    return root == null ? null : root.getDefinition();
  }

  private static boolean mayCatchMessages(FlowContext execution, Instance instance) {
    return !getCaughtNames(execution, instance, ExecutableProcess::getCaughtMessages).isEmpty();
  }

  private static Set<String> listSignalNames(FlowContext execution, Instance instance) {
    CaughtNames names = findSignalNames(execution, instance);
    return names.hasUnknownNames() ? Set.of(SignalBarrier.ANY_NAME) : names.constantNames();
  }

  /** Includes the names of called processes, if they are known. */
  private static CaughtNames findSignalNames(FlowContext execution, Instance instance) {
    Definition definition = findDefinition(execution, instance);
    if (definition == null) {
      return CaughtNames.NONE;
    }
    CaughtNames own = definition.process().getCaughtSignals();
    return own.calls().isEmpty()
        ? own
        : requireNonNullElse(
            new CalledSignalNames(execution.getState().getDefinitions())
                .findNames(instance, definition),
            own);
  }
}
