package io.tierflow.engine.index;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Submits background tasks a few at a time. The host runs tasks and requests in arrival order, so a
 * burst of due timers would otherwise delay every request of the partition.
 */
public final class TaskQueue {
  private static final int MAX_SUBMITTED_COUNT = 16;

  private final EngineHost host;
  private final Deque<QueuedTask> waitingTasks = new ArrayDeque<>();
  private final List<QueuedTask> submittedTasks = new ArrayList<>();

  private final class QueuedTask implements EngineHost.Task {
    final int slot;
    final EngineHost.Task task;

    QueuedTask(int slot, EngineHost.Task task) {
      this.slot = slot;
      this.task = task;
    }

    @Override
    public void executeTransaction(Transaction transaction) {
      transaction.runAfterSuccess(this::finish);
      task.executeTransaction(transaction);
    }

    @Override
    public void onFailure(RuntimeException failure) {
      finish();
      task.onFailure(failure);
    }

    private void finish() {
      submittedTasks.remove(this);
      submitTasks();
    }
  }

  public TaskQueue(EngineHost host) {
    this.host = host;
  }

  /** The caller bounds the size of the queue. */
  public void addTask(int slot, EngineHost.Task task) {
    waitingTasks.add(new QueuedTask(slot, task));
    submitTasks();
  }

  public int getSize() {
    return waitingTasks.size() + submittedTasks.size();
  }

  /** Forgets the tasks of these slots, which the host drops without a call. */
  public void releaseSlots(SlotRange slots) {
    waitingTasks.removeIf(queued -> Slots.containsSlot(slots, queued.slot));
    submittedTasks.removeIf(queued -> Slots.containsSlot(slots, queued.slot));
    submitTasks();
  }

  private void submitTasks() {
    while (submittedTasks.size() < MAX_SUBMITTED_COUNT && !waitingTasks.isEmpty()) {
      QueuedTask queued = waitingTasks.remove();
      submittedTasks.add(queued);
      host.submitTask(queued.slot, queued);
    }
  }
}
