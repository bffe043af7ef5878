package io.tierflow.engine.execution.timer;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.CaughtNames;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.engine.barrier.TimerProgress;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.execution.SubscriptionBarrier;
import io.tierflow.engine.execution.flow.StepQueue;
import io.tierflow.engine.execution.flow.TokenTimes;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.InstanceAttributesOrBuilder;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The step of a timer that outlasts its transaction. Until the instance settles, a <em>marker</em>
 * stays in the index at the timer's due time, so that a new term or owner of the slot finds the
 * step as it finds an overdue timer. The marker is a timer entry with the event index 0, which is
 * that of the process and therefore fires nothing.
 */
public final class TimerSteps {
  public static final int MARKER_INDEX = 0;

  /** Bounds the definitions that one transaction loads for their signal names. */
  private static final int MAX_CALLED_PROCESS_COUNT = 32;

  private TimerSteps() {}

  public static CaughtNames getCaughtNames(
      Execution execution, Instance instance, Function<ExecutableProcess, CaughtNames> getNames) {
    Definition definition = findDefinition(execution, instance);
    return definition == null ? CaughtNames.NONE : getNames.apply(definition.process());
  }

  /** {@code firedDueMillis} is the due time of the timer that this transaction fired, or 0. */
  public static void reportUnsettled(Execution execution, Instance instance, long firedDueMillis) {
    InstanceAttributes.Builder attributes = instance.getAttributes();
    CaughtNames signals = getCaughtNames(execution, instance, ExecutableProcess::getCaughtSignals);
    var events = new TimerProgress.CaughtEvents(signals, mayCatchMessages(execution, instance));
    if (firedDueMillis != 0
        && attributes.getTimerStepDueMillis() == 0
        && (!signals.isEmpty() || events.hasMessages())) {
      long waitStartMillis = attributes.getTimerWaitStartMillis();
      attributes.setTimerStepDueMillis(
          waitStartMillis == 0 ? firedDueMillis : Math.min(firedDueMillis, waitStartMillis));
      execution.getDueTasks().putStepMarker(instance);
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
        attributes.getTimerStepDueMillis() == 0
            ? null
            : execution.getDueTasks().createStepMarkerKey(instance);
    execution.getTransaction().runAfterSuccess(() -> progress.onUnsettled(key, events, markerKey));
  }

  /** Reports a timer whose entry is due now, and which counts as due {@code delayMillis} ago. */
  public static void reportLateTimer(Execution execution, Instance instance, long delayMillis) {
    TimerProgress progress = execution.getServices().timerProgress();
    long entryMillis = execution.getCalendarMillis();
    Set<String> names = listSignalNames(execution, instance);
    boolean hasMessages = mayCatchMessages(execution, instance);
    execution
        .getTransaction()
        .runAfterSuccess(
            () -> progress.onLateTimer(entryMillis - delayMillis, entryMillis, names, hasMessages));
  }

  /** Notes a message whose waits begin at {@code startMillis}, if it continues a timer's step. */
  public static void recordMessage(Execution execution, Element owner, long startMillis) {
    Instance instance = owner.getInstance();
    if (instance.getAttributes().getTimerWaitStartMillis() != 0) {
      instance.getAttributes().setTimerWaitStartMillis(startMillis);
      TokenTimes.recordMessage(owner, startMillis);
    }
    if (instance.getAttributes().getTimerStepDueMillis() != 0) {
      Set<String> names = listSignalNames(execution, instance);
      TimerProgress progress = execution.getServices().timerProgress();
      long key = instance.getKey();
      execution.getTransaction().runAfterSuccess(() -> progress.onMessageApplied(key, names));
    }
  }

  /** Passes the time of a timer's step, if any, on within a succession. */
  public static void continueStep(
      InstanceAttributesOrBuilder source, Instance target, long minMillis) {
    long startMillis = source.getTimerWaitStartMillis();
    target
        .getAttributes()
        .setTimerWaitStartMillis(startMillis == 0 ? 0 : Math.max(startMillis, minMillis))
        .setTimerInheritanceCount(source.getTimerInheritanceCount());
  }

  /** Ends the timer's step, if any, of an instance that has settled. */
  public static void endStep(Execution execution, Instance instance) {
    InstanceAttributes.Builder attributes = instance.getAttributes();
    if (attributes.getTimerStepDueMillis() != 0) {
      execution.getTransaction().delete(execution.getDueTasks().createStepMarkerKey(instance));
    }
    attributes.clearTimerStepDueMillis().clearTimerWaitStartMillis().clearTimerInheritanceCount();
  }

  /** Loads the marker's instance, which {@link SubscriptionBarrier} then reports. */
  public static void runMarker(Execution execution, ByteString markerKey, InstanceRef owner) {
    Instance instance = execution.getState().findInstance(owner);
    if (instance == null
        || !execution.getDueTasks().createStepMarkerKey(instance).equals(markerKey)) {
      execution.getTransaction().delete(markerKey);
    }
  }

  /** An instance that has ended has the definition of its pending successor, or none. */
  private static @Nullable Definition findDefinition(Execution execution, Instance instance) {
    if (instance.getAttributes().hasSuccession()) {
      String processId = instance.getAttributes().getSuccession().getProcessId();
      return execution.getState().getDefinitions().findLatest(processId);
    }
    Element root = instance.findElement(instance.getKey());
    return root == null ? null : root.getDefinition();
  }

  private static boolean mayCatchMessages(Execution execution, Instance instance) {
    return !getCaughtNames(execution, instance, ExecutableProcess::getCaughtMessages).isEmpty();
  }

  /**
   * Returns the constant signal names of the instance's process, of its loaded called instances,
   * and of the processes that those can call by a constant id.
   */
  private static Set<String> listSignalNames(Execution execution, Instance instance) {
    CaughtNames own = getCaughtNames(execution, instance, ExecutableProcess::getCaughtSignals);
    if (!own.hasUnknownNames()) {
      return own.constantNames();
    }
    Deque<CaughtNames> pending = new ArrayDeque<>(List.of(own));
    for (Element element : instance.getLoadedElements()) {
      if (element.isProcess() && !element.isRoot()) {
        pending.add(element.getDefinition().process().getCaughtSignals());
      }
    }
    Set<String> names = new HashSet<>();
    Set<String> calledIds = new HashSet<>();
    while (!pending.isEmpty()) {
      CaughtNames next = pending.remove();
      names.addAll(next.constantNames());
      for (String processId : next.calledProcessIds()) {
        if (calledIds.size() < MAX_CALLED_PROCESS_COUNT && calledIds.add(processId)) {
          Definition called = execution.getState().getDefinitions().findLatest(processId);
          pending.add(called == null ? CaughtNames.NONE : called.process().getCaughtSignals());
        }
      }
    }
    return names;
  }
}
