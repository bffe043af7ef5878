package io.tierflow.engine.execution.start;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.bpmn.timer.TimerSchedule;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.timer.DateTimerRescheduler;
import io.tierflow.engine.execution.timer.TimerEntries;
import io.tierflow.engine.execution.timer.Timers;
import io.tierflow.engine.schema.DueTask;
import io.tierflow.engine.schema.StartTimersRecord;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.protocol.Slots;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The timer start events of a process id, which live in the slot of that id. */
public final class StartTimers {
  private static final int MAX_REPLACED_VERSION_COUNT = 64;

  private final FlowContext execution;
  private final String processId;
  private final ByteString storageKey;
  private final StartTimersRecord.Builder record;

  public StartTimers(FlowContext execution, String processId) {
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

  /** Replaces the timers, and returns true, if they belong to another model than the latest. */
  boolean reconcileTimers() {
    Definition latest = execution.getState().getDefinitions().findLatest(processId);
    if ((latest == null ? 0 : latest.getKey()) == record.getDefinitionKey()) {
      return false;
    }
    long firstKey = getFirstKey(record.build());
    if (latest != null
        && latest.getKey() >= firstKey
        && isSameModel(latest, record.getDefinitionKey())) {
      record.setFirstDefinitionKey(firstKey).setDefinitionKey(latest.getKey());
      saveTimers();
      return false;
    }
    for (TimerRecord timer : record.getTimersList()) {
      execution.getDueTasks().cancelTimer(TimerEntries.createId(record.getOwnerKey(), timer));
    }
    fireOverdueTimers();
    StartTimersRecord previous = record.build();
    record.clear();
    if (latest == null) {
      execution.getTransaction().delete(storageKey);
      return true;
    }
    record.setDefinitionKey(latest.getKey()).setOwnerKey(execution.getTransaction().generateKey());
    keepReplacedVersions(previous);
    StartTimersRecord restored = findReplacedVersion(previous);
    if (restored != null) {
      record.setFirstDefinitionKey(restored.getFirstDefinitionKey());
    }
    for (StartEvent event : latest.process().getStartEvents()) {
      try {
        startTimer(event, latest.getKey() < previous.getDefinitionKey() ? previous : null);
      } catch (EvaluationException e) {
        record.addInvalidEventIndexes(event.getIndex());
      }
    }
    saveTimers();
    return true;
  }

  /**
   * Fires the timers of the replaced version that were due before the latest one was installed,
   * unless their version is deleted. The record counts those firings, but none is scheduled again.
   */
  private void fireOverdueTimers() {
    Definitions definitions = execution.getState().getDefinitions();
    long installedAtMillis = definitions.readLatest(processId).getInstalledAtMillis();
    long ageMillis = Math.max(0, execution.getCalendarMillis() - installedAtMillis);
    Timers calculator = new Timers(execution.getTransaction());
    for (int index = 0; index < record.getTimersCount(); index++) {
      TimerRecord timer = record.getTimers(index);
      long dueMillis = calculator.getWaitEndMillis(timer);
      if (dueMillis <= execution.getTimeMillis() - ageMillis
          && definitions.findUndeletedByKey(record.getDefinitionKey()) != null) {
        record.setTimers(index, timer.toBuilder().setFiredCount(timer.getFiredCount() + 1));
        execution.getSubscriptionBarrier().setTimerDueMillis(timer.getDueMillis());
        startInstance(timer.getEventIndex(), dueMillis);
      }
    }
  }

  /** A file gets a new version when another file of its deployment has changed. */
  private boolean isSameModel(Definition latest, long previousKey) {
    return previousKey != 0
        && latest.process().getStartEvents().stream()
            .anyMatch(event -> event.getDefinition() instanceof EventDefinition.Timer)
        && execution.getState().getDefinitions().hasSameResource(latest.getKey(), previousKey);
  }

  private void keepReplacedVersions(StartTimersRecord previous) {
    List<StartTimersRecord> versions =
        Stream.concat(
                previous.getReplacedVersionsList().stream(),
                Stream.of(previous.toBuilder().clearReplacedVersions().build()))
            .filter(version -> version.getDefinitionKey() != 0)
            .filter(version -> version.getDefinitionKey() < record.getDefinitionKey())
            .toList();
    record.addAllReplacedVersions(
        versions.subList(
            Math.max(0, versions.size() - MAX_REPLACED_VERSION_COUNT), versions.size()));
  }

  /** A timer's expression is checked at deployment, but its result can depend on the time. */
  private boolean hasInvalidTimer() {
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
      startTimer(event, null);
    } catch (EvaluationException e) {
      throw new IllegalStateException(
          "%s of process '%s' has no valid timer: %s".formatted(event, processId, e.getMessage()),
          e);
    }
    record.clearInvalidEventIndexes().addAllInvalidEventIndexes(indexes.subList(1, indexes.size()));
    saveTimers();
  }

  public void fireTimer(int eventIndex) {
    if (reconcileTimers()) {
      return;
    }
    List<TimerRecord> timers = List.copyOf(record.getTimersList());
    record.clearTimers();
    boolean isPostponed = false;
    long dueMillis = 0;
    for (TimerRecord timer : timers) {
      if (timer.getEventIndex() == eventIndex) {
        Timers calculator = new Timers(execution.getTransaction());
        TimerRecord postponed =
            calculator.tryPostpone(timer, getEvent(timer), VariableLookup.EMPTY);
        isPostponed = postponed != null;
        dueMillis = calculator.getWaitEndMillis(timer);
        if (postponed == null) {
          repeatTimer(timer);
        } else {
          addTimer(postponed);
        }
      } else {
        record.addTimers(timer);
      }
    }
    saveTimers();
    if (!isPostponed) {
      startInstance(eventIndex, dueMillis);
    }
  }

  private void repeatTimer(TimerRecord timer) {
    try {
      addTimer(
          new Timers(execution.getTransaction())
              .advanceTimer(timer, getEvent(timer), VariableLookup.EMPTY));
    } catch (EvaluationException e) {
      record.addInvalidEventIndexes(timer.getEventIndex());
    }
  }

  private void startInstance(int eventIndex, long dueMillis) {
    Definition definition =
        execution.getState().getDefinitions().getDefinition(record.getDefinitionKey());
    execution
        .getLifecycle()
        .startInstance(definition, eventIndex, "", ByteString.EMPTY)
        .getClock()
        .startAt(dueMillis);
  }

  /** See {@link DateTimerRescheduler}. */
  public void moveTimersToDates() {
    List<TimerRecord> timers = List.copyOf(record.getTimersList());
    for (TimerRecord timer : timers) {
      TimerRecord moved =
          new Timers(execution.getTransaction()).tryMoveToDate(timer, getEvent(timer));
      if (moved != null) {
        execution.getDueTasks().cancelTimer(TimerEntries.createId(record.getOwnerKey(), timer));
        record.removeTimers(record.getTimersList().indexOf(timer));
        addTimer(moved);
        saveTimers();
      }
    }
  }

  /** {@code deleted} is the record of the version whose deletion has restored this one, if any. */
  private void startTimer(StartEvent event, @Nullable StartTimersRecord deleted)
      throws EvaluationException {
    if (!(event.getDefinition() instanceof EventDefinition.Timer definition)) {
      return;
    }
    TimerSchedule schedule =
        definition.timer().evaluateSchedule(VariableLookup.EMPTY, execution.getCalendarMillis());
    Timers calculator = new Timers(execution.getTransaction());
    TimerRecord timer = calculator.createTimer(event, schedule);
    long firedCount = deleted == null ? 0 : countEarlierFirings(timer, deleted);
    if (firedCount == 0) {
      addTimer(timer);
    } else if (firedCount != Long.MAX_VALUE) {
      addTimer(calculator.resumeTimer(timer, firedCount));
    }
  }

  /**
   * Returns how often a timer of the restored version had fired, or the maximum value if it had
   * finished. Without a record of that version, a date that has passed counts as fired.
   */
  private long countEarlierFirings(TimerRecord timer, StartTimersRecord deleted) {
    StartTimersRecord earlier = findReplacedVersion(deleted);
    if (earlier == null) {
      return timer.getOverdueMillis() > 0 ? 1 : 0;
    }
    boolean wasInvalid = earlier.getInvalidEventIndexesList().contains(timer.getEventIndex());
    return earlier.getTimersList().stream()
        .filter(pending -> pending.getEventIndex() == timer.getEventIndex())
        .mapToLong(TimerRecord::getFiredCount)
        .findFirst()
        .orElse(wasInvalid ? 0 : Long.MAX_VALUE);
  }

  /** Returns the record that the current version had when it was replaced. */
  private @Nullable StartTimersRecord findReplacedVersion(StartTimersRecord deleted) {
    long key = record.getDefinitionKey();
    return deleted.getReplacedVersionsList().stream()
        .filter(version -> getFirstKey(version) <= key && key <= version.getDefinitionKey())
        .findFirst()
        .orElse(null);
  }

  private static long getFirstKey(StartTimersRecord version) {
    long key = version.getFirstDefinitionKey();
    return key == 0 ? version.getDefinitionKey() : key;
  }

  private FlowNode getEvent(TimerRecord timer) {
    return execution
        .getState()
        .getDefinitions()
        .getDefinition(record.getDefinitionKey())
        .getNode(timer.getEventIndex());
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
    if (hasInvalidTimer()) {
      execution
          .getTransaction()
          .runAfterSuccess(() -> execution.getServices().failedStartProcessIds().add(processId));
    }
  }
}
