package io.tierflow.engine.execution.start;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.TransactionExecutor;
import io.tierflow.engine.index.TaskQueue;
import io.tierflow.protocol.schema.SlotRange;
import java.util.List;
import java.util.Set;

/**
 * Brings the {@link StartTimers} of a process up to date with its latest version. No instance
 * exists for an incident, so a failure is repeated, which keeps it in the host's status and
 * metrics.
 */
public final class StartTimerTasks {
  private static final long RETRY_INTERVAL_MILLIS = 10_000;

  private final TransactionExecutor executor;
  private final Set<String> failedProcessIds;
  private final TaskQueue tasks;
  private long nextRetryMillis;

  public StartTimerTasks(TransactionExecutor executor) {
    this.executor = executor;
    tasks = new TaskQueue(executor.services().host());
    failedProcessIds = executor.services().failedStartProcessIds();
  }

  /** Does nothing unless this partition owns the slot of {@code processId}. */
  public void reconcileTimers(String processId) {
    int slot = StartTimers.getSlot(processId);
    if (!executor.services().host().ownsSlot(slot)) {
      return;
    }
    EngineHost.Task task =
        new EngineHost.Task() {
          @Override
          public void executeTransaction(Transaction transaction) {
            executor.executeAction(transaction, execution -> updateTimers(execution, processId));
          }

          @Override
          public void onFailure(RuntimeException failure) {
            failedProcessIds.add(processId);
          }
        };
    tasks.addTask(slot, task);
  }

  /** A task that has failed does not count until its retry. */
  public boolean hasPendingTasks() {
    return tasks.getSize() > 0;
  }

  public void releaseSlots(SlotRange slots) {
    tasks.releaseSlots(slots);
  }

  public void onTick() {
    long nowMillis = executor.services().host().getMonotonicMillis();
    if (!failedProcessIds.isEmpty() && nowMillis >= nextRetryMillis) {
      nextRetryMillis = nowMillis + RETRY_INTERVAL_MILLIS;
      List<String> processIds = List.copyOf(failedProcessIds);
      failedProcessIds.clear();
      processIds.forEach(this::reconcileTimers);
    }
  }

  private void updateTimers(FlowContext execution, String processId) {
    StartTimers timers = new StartTimers(execution, processId);
    if (!timers.reconcileTimers()) {
      timers.retryInvalidTimer();
    }
  }
}
