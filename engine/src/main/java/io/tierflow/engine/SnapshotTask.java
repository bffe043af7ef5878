package io.tierflow.engine;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.event.InstanceSnapshots;
import io.tierflow.engine.event.InstanceSnapshots.Progress;
import io.tierflow.engine.execution.TransactionExecutor;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.protocol.Keys;

/** One transaction of an instance's snapshot. */
record SnapshotTask(
    TransactionExecutor executor, InstanceRef instance, Progress progress, Runnable onFinished)
    implements EngineHost.Task {
  void submitTask() {
    executor.services().host().submitTask(Keys.getSlot(instance.getInstanceKey()), this);
  }

  @Override
  public void executeTransaction(Transaction transaction) {
    executor.executeAction(
        transaction,
        execution -> {
          Progress remaining =
              new InstanceSnapshots(execution.getState(), execution.getEventRecorder())
                  .advanceSnapshot(instance, progress);
          transaction.runAfterSuccess(
              remaining == null
                  ? onFinished
                  : new SnapshotTask(executor, instance, remaining, onFinished)::submitTask);
        });
  }

  /** The host has reported the defect. One instance must not keep all others from the index. */
  @Override
  public void onFailure(RuntimeException failure) {
    onFinished.run();
  }
}
