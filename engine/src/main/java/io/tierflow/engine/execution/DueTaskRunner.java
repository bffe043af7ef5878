package io.tierflow.engine.execution;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.execution.flow.StepQueue;
import io.tierflow.engine.execution.message.AnnouncedWaits;
import io.tierflow.engine.execution.message.PageRepair;
import io.tierflow.engine.execution.message.Retention;
import io.tierflow.engine.execution.start.StartTimers;
import io.tierflow.engine.execution.timer.TimerEntries;
import io.tierflow.engine.execution.timer.TimerSteps;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.schema.ChannelRef;
import io.tierflow.engine.schema.DueTask;
import io.tierflow.engine.schema.ElementRef;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.TimerId;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.message.Channel;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Runs the entries that {@link DueTasks} has scheduled. */
public final class DueTaskRunner {
  private final Execution execution;
  private final OverdueTimers overdueTimers;

  /** The source of a held trial whose entry is not due, and must not be ordered by that time. */
  private record EarlyTrial(ByteString key) {}

  public DueTaskRunner(Execution execution) {
    this.execution = execution;
    this.overdueTimers = new OverdueTimers(execution);
  }

  /** Returns a task that runs a held entry, and leaves it to a later scan if that fails. */
  public static EngineHost.Task createTask(TransactionExecutor executor, ByteString key) {
    return new EngineHost.Task() {
      @Override
      public void executeTransaction(Transaction transaction) {
        executor.executeAction(transaction, resumed -> new DueTaskRunner(resumed).runEntry(key));
      }

      @Override
      public void onFailure(RuntimeException failure) {
        executor.services().dueTasks().retryEntryLater(key);
      }
    };
  }

  /** Runs the entry that a scan found, unless it has been deleted since. */
  public void runEntry(ByteString key) {
    DueTask task = execution.getState().readRecord(key, DueTask.parser());
    if (task == null) {
      return;
    }
    if (task.hasTimer() && !DueTasks.isTimerKey(key)) {
      TimerSteps.runMarker(execution, key, task.getTimer().getInstance());
      return;
    }
    if (task.hasTimerTrial()) {
      runTimerTrial(key, task);
      return;
    }
    if ((task.hasTimer() && tryHoldEntry(key, task.getTimer().getInstance()))
        || (task.hasRemoval() && tryHoldEntry(key, task.getRemoval().getInstance()))) {
      return;
    }
    long dueMillis = DueIndex.getDueMillis(key);
    int eventIndex = (int) task.getIndex();
    if (!task.hasTimer()) {
      execution.getTransaction().delete(key);
    }
    if (DueTasks.isTimer(task)) {
      execution.getSubscriptionBarrier().setTimerDueMillis(dueMillis);
    }
    switch (task.getTaskCase()) {
      case TIMER -> runTimer(key, task.getTimer(), eventIndex);
      case STEP_QUEUE -> {
        Instance instance = execution.getState().findInstance(task.getStepQueue());
        execution.getInterpreter().resumeStepQueue(requireNonNull(instance));
      }
      case REMOVAL -> {
        execution.getListedRecords().deleteMarker(task.getRemoval().getElementKey());
        runOnElement(task.getRemoval(), execution.getInterpreter()::resumeRemoval);
      }
      case CONTINUATION ->
          runOnElement(task.getContinuation(), execution.getInterpreter()::resumeElement);
      case JOB_BACKOFF ->
          runOnLiveElement(task.getJobBackoff(), execution.getJobs()::expireBackoff);
      case MATCH -> execution.getCorrelator().continueMatching(getChannel(task.getMatch()));
      case DEFERRED_STARTS ->
          execution.getEventStarts().resumeStarts(task.getDeferredStarts(), eventIndex);
      case CLEANUP -> new Retention(execution).runCleanup(getChannel(task.getCleanup()), dueMillis);
      case PAGE_EXPIRY ->
          new Retention(execution).expirePage(getChannel(task.getPageExpiry()), task.getIndex());
      case PAGE_RUN_EXPIRY ->
          new Retention(execution)
              .expirePageRun(getChannel(task.getPageRunExpiry()), task.getIndex());
      case PAGE_REPAIR -> PageRepair.continueRepair(execution, getChannel(task.getPageRepair()));
      case RECORD_EXPIRY -> execution.getTransaction().delete(task.getRecordExpiry());
      case START_TIMER_PROCESS_ID ->
          new StartTimers(execution, task.getStartTimerProcessId()).fireTimer(eventIndex);
      case TIMER_TRIAL, TASK_NOT_SET ->
          throw new IllegalStateException("A due task has an unknown type");
    }
  }

  /** The trial's changes are discarded, so this execution must have made none before it. */
  private void runTimerTrial(ByteString key, DueTask task) {
    ElementRef owner = task.getTimerTrial();
    int eventIndex = (int) task.getIndex();
    Instance instance = execution.getState().findInstance(owner.getInstance());
    Transaction transaction = execution.getTransaction();
    if (DueIndex.getDueMillis(key) <= execution.getTimeMillis() && tryPostponeTrial(task)) {
      transaction.delete(key);
      return;
    }
    if (instance != null && execution.getInterpreter().hasDeferredSteps(instance)) {
      if (DueIndex.getDueMillis(key) > execution.getTimeMillis()) {
        execution
            .getSubscriptionBarrier()
            .tryHoldInput(
                instance,
                new HeldInputs.Input(
                    new EarlyTrial(key), 0, createQueueingTask(execution.getExecutor(), key)));
        return;
      }
      if (tryHoldEntry(key, owner.getInstance())) {
        return;
      }
    }
    Set<AnnouncedWaits.Wait> waits = new LinkedHashSet<>();
    execution
        .getExecutor()
        .runAndDiscard(
            transaction,
            trial -> waits.addAll(new AnnouncedWaits(trial).runTrial(owner, eventIndex)));
    transaction.delete(key);
    runOnLiveElement(
        owner,
        element -> new AnnouncedWaits(execution).replaceAnnouncements(element, eventIndex, waits));
  }

  private boolean tryPostponeTrial(DueTask task) {
    Element owner = execution.getState().findElement(task.getTimerTrial());
    if (owner == null || !owner.isLive()) {
      return false;
    }
    TimerRecord timer = AnnouncedWaits.findTimer(owner, (int) task.getIndex());
    return timer != null && execution.getDueTasks().tryPostponeTrial(owner, timer);
  }

  private static EngineHost.Task createQueueingTask(TransactionExecutor executor, ByteString key) {
    return executor.createTask(resumed -> resumed.getDueTasks().queueTrial(key));
  }

  /**
   * Returns true if the entry must wait for its instance to settle. It stays in the index, whose
   * cursor moves on, so that it delays no other instance and a new term finds it.
   */
  private boolean tryHoldEntry(ByteString key, InstanceRef owner) {
    Instance instance = execution.getState().findInstance(owner);
    if (instance == null) {
      return false;
    }
    ByteString droppedKey =
        DueTasks.isTimerKey(key)
            ? overdueTimers.getDroppedTimers().findFirstKey(instance.getKey())
            : null;
    if (droppedKey != null && OverdueTimers.precedesSource(droppedKey, key)) {
      dropEntry(instance, key);
    } else if (execution.getSubscriptionBarrier().acceptsInput(instance, key)) {
      return false;
    } else if (!execution
        .getSubscriptionBarrier()
        .tryHoldInput(instance, overdueTimers.createInput(key))) {
      dropEntry(instance, key);
    }
    return true;
  }

  /** Leaves an entry that can neither run nor be held to a later scan. */
  private void dropEntry(Instance instance, ByteString key) {
    EngineServices services = execution.getServices();
    // Stored steps can make the instance too large to search.
    boolean needsIndex =
        instance.hasUnsearchableTimers(execution.getTimeMillis())
            || StepQueue.hasStoredSteps(instance);
    execution
        .getTransaction()
        .runAfterSuccess(
            DueTasks.isTimerKey(key)
                ? () -> services.timerProgress().dropTimer(instance.getKey(), key, needsIndex)
                : () -> services.dueTasks().retryEntryLater(key));
  }

  private void runTimer(ByteString key, ElementRef owner, int eventIndex) {
    Instance instance = execution.getState().findInstance(owner.getInstance());
    TimerEntries entries = instance == null ? null : new TimerEntries(execution, instance);
    TimerId entry =
        TimerEntries.createId(DueIndex.getDueMillis(key), owner.getElementKey(), eventIndex);
    if (entries != null && entries.tryFireEarlierTimer(entry)) {
      execution.runUntilIdle();
      runEntry(key);
      return;
    }
    execution.getTransaction().delete(key);
    if (entries != null) {
      entries.runEntry(entry);
    }
  }

  private void runOnElement(ElementRef ref, Consumer<Element> action) {
    Element element = execution.getState().findElement(ref);
    if (element != null) {
      action.accept(element);
    }
  }

  private void runOnLiveElement(ElementRef ref, Consumer<Element> action) {
    Element element = execution.getState().findElement(ref);
    if (element != null && element.isLive()) {
      action.accept(element);
    }
  }

  private Channel getChannel(ChannelRef ref) {
    return execution.getState().getChannel(ref);
  }
}
