package io.tierflow.engine.execution.flow;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.api.CostlyWorkSchedule;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.DueTasks;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.schema.StepQueuePage;
import io.tierflow.engine.schema.StepQueueRecord;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The FIFO queue of one instance's elements that have a step to take. An element is in it at most
 * once. What a transaction leaves is stored in pages, and a later transaction continues with the
 * same entry, so the order of steps does not depend on the work budget.
 */
public final class StepQueue {
  /**
   * Up to this work, about 30 ms, costly steps follow each other at once, as for a large request.
   */
  private static final long UNPAUSED_WORK = 20_000;

  /** About 0.5 s. See {@link #isLongRunning}. */
  private static final long LONG_RUNNING_WORK = 300_000;

  private static final int MAX_PAGE_KEY_COUNT = 256;

  private final FlowContext execution;
  private final Instance instance;

  /** The entries that follow the stored ones. */
  private final Deque<Element> appended = new ArrayDeque<>(4);

  private @Nullable StepQueuePage firstPage;
  private final Repetitions repetitions;

  /** The interpreter's queue of runnable step queues has this one. */
  boolean isRunnable;

  StepQueue(FlowContext execution, Instance instance) {
    this.execution = execution;
    this.instance = instance;

    this.repetitions = new Repetitions(instance.getAttributes().getStepQueue());
    if (instance.getAttributes().hasStepQueue()) {
      execution.getSubscriptions().restoreDetached(instance);
    }
  }

  /** Returns whether {@code instance} has stored entries. */
  public static boolean hasStoredSteps(Instance instance) {
    StepQueueRecord record = instance.getAttributes().getStepQueue();
    return record.getFirstPage() < record.getEndPage();
  }

  /**
   * Returns whether the steps of {@code instance} have run for so long that a user may end them.
   */
  public static boolean isLongRunning(Instance instance) {
    return instance.getAttributes().getStepQueue().getSpentWork() >= LONG_RUNNING_WORK;
  }

  /** Notes that the steps which remain follow from a message, and from no earlier input. */
  public static void restartSteps(Instance instance) {
    instance.editAttributes().getStepQueueBuilder().clearSpentWork();
  }

  Instance getInstance() {
    return instance;
  }

  boolean isEmpty() {
    return appended.isEmpty() && !hasPages();
  }

  void addElement(Element element) {
    if (!element.isScheduled() && (!hasPages() || !element.getDetails().getInStepQueuePage())) {
      element.setScheduled(true);
      appended.add(element);
    }
  }

  /** Counts an activation of {@code node}, and returns true if that enters a runaway cycle. */
  boolean countActivation(Element scope, FlowNode node) {
    long workLimit = execution.getServices().settings().cycleWorkLimit();
    return repetitions.countActivation(scope, node, workLimit);
  }

  void addStep(long work, long writeHash) {
    repetitions.addStep(work, writeHash);
  }

  /** Notes that the queue is empty, so that the steps of the next input count from zero. */
  void endRun() {
    repetitions.resetCounts();
    if (instance.getAttributes().hasStepQueue()) {
      instance.editAttributes().getStepQueueBuilder().clearRunKey().clearSpentWork();
    }
  }

  /** Removes the first entry. Returns its element, or null if that is no longer stored. */
  @Nullable Element removeFirst() {
    if (!hasPages()) {
      Element first = appended.removeFirst();
      first.setScheduled(false);
      return first;
    }
    StepQueueRecord.Builder record = instance.editAttributes().getStepQueueBuilder();
    StepQueuePage page = firstPage == null ? readFirstPage() : firstPage;
    long elementKey = page.getElementKeys(record.getFirstOffset());
    record.setFirstOffset(record.getFirstOffset() + 1);
    firstPage = page;
    if (record.getFirstOffset() == page.getElementKeysCount()) {
      execution.getTransaction().delete(createPageKey(record.getFirstPage()));
      record.setFirstPage(record.getFirstPage() + 1).clearFirstOffset();
      firstPage = null;
    }
    Element element = instance.findElement(elementKey);
    if (element != null) {
      element.editDetails().clearInStepQueuePage();
    }
    return element;
  }

  /** Removes all entries of an instance that has ended, in constant time. */
  void clearEntries() {
    appended.forEach(element -> element.setScheduled(false));
    appended.clear();
    if (hasPages()) {
      StepQueueRecord.Builder record = instance.editAttributes().getStepQueueBuilder();
      execution
          .getTransaction()
          .deleteRange(createPageKey(record.getFirstPage()), createPageKey(record.getEndPage()));
      record.setFirstPage(record.getEndPage());
    }
  }

  /** Stores the remaining entries, with exactly one task that continues them. */
  void saveEntries() {
    DueTasks dueTasks = execution.getDueTasks();
    if (instance.getAttributes().hasStepQueue()) {
      dueTasks.cancelStepQueueTask(
          instance, instance.getAttributes().getStepQueue().getTaskDueMillis());
    }
    if (isEmpty()) {
      if (instance.getAttributes().hasStepQueue()) {
        instance.editAttributes().clearStepQueue();
      }
      return;
    }
    StepQueueRecord.Builder record = instance.editAttributes().getStepQueueBuilder();
    if (record.getRunKey() == 0) {
      record.setRunKey(execution.getTransaction().generateKey());
    }
    repetitions.saveCounts(record);
    long pauseMillis = reservePause(record.getSpentWork(), record.getTaskDueMillis());
    List<Element> elements = List.copyOf(appended);
    for (int start = 0; start < elements.size(); start += MAX_PAGE_KEY_COUNT) {
      appendPage(elements.subList(start, Math.min(elements.size(), start + MAX_PAGE_KEY_COUNT)));
    }
    record
        .setSpentWork(record.getSpentWork() + execution.getState().getBudget().getSpentWork())
        .setTaskDueMillis(execution.getTimeMillis() + pauseMillis);
    dueTasks.scheduleStepQueueTask(instance, record.getTaskDueMillis(), pauseMillis == 0);
    if (isLongRunning(instance)) {
      HeldInputs inputs = execution.getServices().holds().getInputs();
      execution
          .getTransaction()
          .runAfterSuccess(() -> inputs.resumeCancellation(instance.getKey()));
    }
  }

  /**
   * Returns how long the instance waits for its next transaction. If a message has continued it
   * before {@code pauseEndMillis}, it keeps that pause: only other instances would wait for more.
   */
  private long reservePause(long earlierWork, long pauseEndMillis) {
    long work = execution.getState().getBudget().getSpentWork();
    if (work < 2L * WorkBudget.DEFAULT_LIMIT || earlierWork + work < UNPAUSED_WORK) {
      return 0;
    }
    if (pauseEndMillis > execution.getTimeMillis()) {
      return pauseEndMillis - execution.getTimeMillis();
    }
    CostlyWorkSchedule schedule = execution.getServices().host().getCostlyWorkSchedule();
    long nowMillis = execution.getServices().host().getMonotonicMillis();
    long pauseMillis = schedule.getDelayMillis(nowMillis, work * WorkBudget.UNITS_PER_STEP);
    execution.getTransaction().runAfterSuccess(() -> schedule.addDelay(nowMillis, pauseMillis));
    return Math.max(0, pauseMillis);
  }

  private boolean hasPages() {
    return instance.getAttributes().hasStepQueue()
        && instance.getAttributes().getStepQueueOrBuilder().getFirstPage()
            < instance.getAttributes().getStepQueueOrBuilder().getEndPage();
  }

  private StepQueuePage readFirstPage() {
    StepQueueRecord record = instance.getAttributes().getStepQueue();
    ByteString key = createPageKey(record.getFirstPage());
    StepQueuePage page =
        requireNonNull(execution.getState().readRecord(key, StepQueuePage.parser()));
    page.getElementKeysList().stream()
        .skip(record.getFirstOffset())
        .map(RecordKind.ELEMENT::createKey)
        .forEach(execution.getTransaction()::prefetchKey);
    return page;
  }

  private void appendPage(List<Element> elements) {
    StepQueuePage.Builder page = StepQueuePage.newBuilder();
    for (Element element : elements) {
      element.editDetails().setInStepQueuePage(true);
      page.addElementKeys(element.getKey());
    }
    StepQueueRecord.Builder record = instance.editAttributes().getStepQueueBuilder();
    execution.getTransaction().put(createPageKey(record.getEndPage()), page.build().toByteString());
    record.setEndPage(record.getEndPage() + 1);
  }

  private ByteString createPageKey(long pageNumber) {
    KeyBuilder key = execution.getState().startKey(RecordKind.STEP_QUEUE_PAGE);
    return key.addLong(instance.getKey()).addLong(pageNumber).build();
  }
}
