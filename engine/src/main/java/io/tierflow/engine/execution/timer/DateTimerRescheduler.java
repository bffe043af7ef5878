package io.tierflow.engine.execution.timer;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.TransactionExecutor;
import io.tierflow.engine.execution.start.StartTimers;
import io.tierflow.engine.index.TaskQueue;
import io.tierflow.engine.schema.DueTask;
import io.tierflow.engine.schema.RetainedTimerEntry;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves date timers to their dates after the calendar has stepped forward and the slots' times have
 * not. It reads the due-time index of each such slot once. The partition's header records which
 * slots remain, so the review continues after a failover or a move.
 */
public final class DateTimerRescheduler {
  private static final int SLOTS_PER_BATCH = 128;
  private static final int PAGE_SIZE = 32;
  private static final long RETRY_INTERVAL_MILLIS = 10_000;

  private final TransactionExecutor executor;
  private final EngineHost host;
  private @Nullable Batch batch;

  /** The monotonic time at which to look for slots that need a review. */
  private long nextSearchMillis = Long.MAX_VALUE;

  public DateTimerRescheduler(TransactionExecutor executor) {
    this.executor = executor;
    this.host = executor.services().host();
  }

  /** Abandons the current batch, whose slots or offsets may have changed. */
  public void restartReview() {
    batch = null;
    nextSearchMillis = Long.MIN_VALUE;
  }

  public void onTick() {
    if (host.getMonotonicMillis() < nextSearchMillis) {
      return;
    }
    nextSearchMillis = Long.MAX_VALUE;
    BitSet slots = new BitSet();
    List<KeyRange> ranges = new ArrayList<>();
    for (int slot = 0; slot < Slots.COUNT && ranges.size() < SLOTS_PER_BATCH; slot++) {
      if (host.needsDateReview(slot) && host.ownsSlot(slot)) {
        slots.set(slot);
        if (executor.services().dueTasks().mayHaveEntries(slot)) {
          ranges.add(RecordKind.DUE_TASK.startKey(slot).buildRange());
        }
      }
    }
    if (!slots.isEmpty()) {
      batch = new Batch(slots);
      batch.scanPages(ranges);
    }
  }

  private static void reviewEntry(FlowContext execution, DueTask task) {
    if (task.hasStartTimerProcessId()) {
      new StartTimers(execution, task.getStartTimerProcessId()).moveTimersToDates();
      return;
    }
    Instance instance = execution.getState().findInstance(task.getTimer().getInstance());
    if (instance == null) {
      return;
    }
    reviewElement(execution, instance.findElement(task.getTimer().getElementKey()));
    RetainedTimerEntry retained = instance.getAttributes().getRetainedTimerEntry();
    if (retained.hasTimer()) {
      reviewElement(execution, instance.findElement(retained.getTimer().getOwnerKey()));
    }
  }

  private static void reviewElement(FlowContext execution, @Nullable Element owner) {
    if (owner == null || !owner.isLive()) {
      return;
    }
    TimerEntries entries = new TimerEntries(execution, owner.getInstance());
    for (int index = 0; index < owner.getDetails().getTimersCount(); index++) {
      TimerRecord timer = owner.getDetails().getTimers(index);
      FlowNode event = owner.getDefinition().getNode(timer.getEventIndex());
      TimerRecord moved = new Timers(execution.getTransaction()).tryMoveToDate(timer, event);
      if (moved != null) {
        entries.cancelTimer(owner, timer);
        owner.editDetails().setTimers(index, moved);
        entries.addTimer(owner, moved);
        entries.updateLateTimers(owner);
        execution.getSubscriptions().detachSubscriptions(owner, event::equals);
        execution.getSubscriptions().announceWaits(owner, moved);
      }
    }
  }

  /** Alternates between a scan of one page per slot and the tasks for those pages' timers. */
  private final class Batch {
    private final BitSet slots;
    private final TaskQueue tasks = new TaskQueue(host);
    private final List<KeyRange> remainingRanges = new ArrayList<>();
    private int taskCount;

    Batch(BitSet slots) {
      this.slots = slots;
    }

    void scanPages(List<KeyRange> ranges) {
      host.scanRanges(
          ranges,
          PAGE_SIZE,
          pages -> {
            if (!equals(batch)) {
              return;
            }
            if (ranges.isEmpty()) {
              host.finishDateReview(slots);
              return;
            }
            for (int index = 0; index < ranges.size(); index++) {
              List<KeyValue> page = pages.get(index);
              if (page.size() == PAGE_SIZE) {
                remainingRanges.add(ranges.get(index).getRangeAfter(page.getLast().key()));
              }
              page.forEach(this::submitTask);
            }
            continueIfIdle();
          });
    }

    private void submitTask(KeyValue entry) {
      DueTask task = Records.parseRecord(DueTask.parser(), entry.value());
      if (!task.hasTimer() && !task.hasStartTimerProcessId()) {
        return;
      }
      taskCount++;
      tasks.addTask(
          StorageKeys.getSlotOrNamespace(entry.key()),
          new EngineHost.Task() {
            @Override
            public void executeTransaction(Transaction transaction) {
              executor.executeAction(transaction, execution -> reviewEntry(execution, task));
              transaction.runAfterSuccess(() -> {
                taskCount--;
                continueIfIdle();
              });
            }

            @Override
            public void onFailure(RuntimeException failure) {
              if (Batch.this.equals(batch)) {
                batch = null;
                nextSearchMillis = host.getMonotonicMillis() + RETRY_INTERVAL_MILLIS;
              }
            }
          });
    }

    private void continueIfIdle() {
      if (taskCount == 0 && equals(batch)) {
        List<KeyRange> ranges = List.copyOf(remainingRanges);
        remainingRanges.clear();
        scanPages(ranges);
      }
    }
  }
}
