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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The timer start events of a process id, which live in the slot of that id. */
public final class StartTimers {
  private static final Logger LOG = LoggerFactory.getLogger(StartTimers.class);

  private final Execution execution;
  private final String processId;
  private final ByteString storageKey;
  private final StartTimersRecord.Builder record;

  public StartTimers(Execution execution, String processId) {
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

  /** Replaces the timers if they belong to another version than the latest. */
  public void reconcileTimers() {
    Definition latest = execution.getState().getDefinitions().findLatest(processId);
    if ((latest == null ? 0 : latest.getKey()) == record.getDefinitionKey()) {
      return;
    }
    for (TimerRecord timer : record.getTimersList()) {
      execution.getDueTasks().cancelTimer(TimerEntries.createId(record.getOwnerKey(), timer));
    }
    if (latest == null) {
      record.clear();
      execution.getTransaction().delete(storageKey);
      return;
    }
    record.clearTimers().setDefinitionKey(latest.getKey());
    record.setOwnerKey(execution.getTransaction().generateKey());
    long nowMillis = execution.getCalendarMillis();
    for (StartEvent event : latest.process().getStartEvents()) {
      if (event.getDefinition() instanceof EventDefinition.Timer timer) {
        try {
          TimerSchedule schedule = timer.timer().evaluateSchedule(VariableLookup.EMPTY, nowMillis);
          addTimer(new Timers(execution.getTransaction()).createTimer(event, schedule));
        } catch (EvaluationException e) {
          LOG.error("{} of definition {} has no valid timer", event, latest.getKey(), e);
        }
      }
    }
    saveTimers();
  }

  void fireTimer(int eventIndex) {
    long definitionKey = record.getDefinitionKey();
    reconcileTimers();
    if (definitionKey != record.getDefinitionKey()) {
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
