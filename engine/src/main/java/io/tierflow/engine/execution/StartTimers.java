package io.tierflow.engine.execution;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.bpmn.timer.TimerSchedule;
import io.tierflow.engine.schema.DueTask;
import io.tierflow.engine.schema.StartTimersRecord;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.Definition;
import io.tierflow.engine.state.RecordKind;
import io.tierflow.protocol.Slots;
import java.util.List;

/** The timer start events of a process id, which live in the slot of that id. */
public final class StartTimers {
  private final Execution execution;
  private final String processId;
  private final ByteString storageKey;
  private final StartTimersRecord.Builder record;

  StartTimers(Execution execution, String processId) {
    this.execution = execution;
    this.processId = processId;
    this.storageKey =
        execution.getState().startKey(RecordKind.START_TIMERS).addString(processId).build();
    StartTimersRecord stored =
        execution.getState().readRecord(storageKey, StartTimersRecord.parser());
    this.record = stored == null ? StartTimersRecord.newBuilder() : stored.toBuilder();
  }

  public static int getSlot(String processId) {
    return Slots.getSlotOfCorrelationKey(processId);
  }

  /** Replaces the timers, and returns true, if they belong to another version than the latest. */
  boolean reconcileTimers() {
    Definition latest = execution.getState().getDefinitions().findLatest(processId);
    if ((latest == null ? 0 : latest.getKey()) == record.getDefinitionKey()) {
      return false;
    }
    for (TimerRecord timer : record.getTimersList()) {
      execution.getDueTasks().cancelTimer(TimerEntries.createId(record.getOwnerKey(), timer));
    }
    record.clear();
    if (latest == null) {
      execution.getTransaction().delete(storageKey);
      return true;
    }
    record.setDefinitionKey(latest.getKey()).setOwnerKey(execution.getTransaction().generateKey());
    for (StartEvent event : latest.process().getStartEvents()) {
      try {
        startTimer(event);
      } catch (EvaluationException e) {
        record.addInvalidEventIndexes(event.getIndex());
      }
    }
    saveTimers();
    return true;
  }

  /** A timer's expression is checked at deployment, but its result can depend on the time. */
  boolean hasInvalidTimer() {
    return record.getInvalidEventIndexesCount() > 0;
  }

  /**
   * Starts the first invalid timer, if any. Throws IllegalStateException if it is still invalid.
   */
  void retryInvalidTimer() {
    if (!hasInvalidTimer()) {
      return;
    }
    List<Integer> indexes = List.copyOf(record.getInvalidEventIndexesList());
    Definition definition =
        execution.getState().getDefinitions().getDefinition(record.getDefinitionKey());
    StartEvent event = (StartEvent) definition.getNode(indexes.getFirst());
    try {
      startTimer(event);
    } catch (EvaluationException e) {
      throw new IllegalStateException(
          "%s of process '%s' has no valid timer: %s".formatted(event, processId, e.getMessage()),
          e);
    }
    record.clearInvalidEventIndexes().addAllInvalidEventIndexes(indexes.subList(1, indexes.size()));
    saveTimers();
  }

  void fireTimer(int eventIndex) {
    long definitionKey = record.getDefinitionKey();
    if (reconcileTimers()) {
      return;
    }
    List<TimerRecord> timers = List.copyOf(record.getTimersList());
    record.clearTimers();
    boolean isPostponed = false;
    for (TimerRecord timer : timers) {
      if (timer.getEventIndex() == eventIndex) {
        Timers calculator = new Timers(execution.getTransaction());
        TimerRecord postponed = calculator.tryPostpone(timer);
        isPostponed = postponed != null;
        addTimer(postponed == null ? calculator.advanceTimer(timer) : postponed);
      } else {
        record.addTimers(timer);
      }
    }
    saveTimers();
    if (isPostponed) {
      return;
    }
    Definition definition = execution.getState().getDefinitions().getDefinition(definitionKey);
    execution.getLifecycle().startInstance(definition, eventIndex, "", ByteString.EMPTY);
  }

  /** See {@link DateTimerReview}. */
  void moveTimersToDates() {
    List<TimerRecord> timers = List.copyOf(record.getTimersList());
    for (TimerRecord timer : timers) {
      TimerRecord moved = new Timers(execution.getTransaction()).tryMoveToDate(timer);
      if (moved != null) {
        execution.getDueTasks().cancelTimer(TimerEntries.createId(record.getOwnerKey(), timer));
        record.removeTimers(record.getTimersList().indexOf(timer));
        addTimer(moved);
        saveTimers();
      }
    }
  }

  private void startTimer(StartEvent event) throws EvaluationException {
    if (event.getDefinition() instanceof EventDefinition.Timer timer) {
      TimerSchedule schedule =
          timer.timer().evaluateSchedule(VariableLookup.EMPTY, execution.getCalendarMillis());
      addTimer(new Timers(execution.getTransaction()).createTimer(event, schedule));
    }
  }

  private void addTimer(TimerRecord timer) {
    if (timer.getDueMillis() != TimerSchedule.NEVER) {
      record.addTimers(timer);
      DueTask.Builder task = DueTask.newBuilder().setStartTimerProcessId(processId);
      execution
          .getDueTasks()
          .scheduleTimer(TimerEntries.createId(record.getOwnerKey(), timer), task);
    }
  }

  private void saveTimers() {
    execution.getTransaction().put(storageKey, record.build().toByteString());
  }
}
