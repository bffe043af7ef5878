package io.tierflow.engine.execution.message;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.TransactionExecutor;
import io.tierflow.engine.index.RangeScanner;
import io.tierflow.engine.schema.DueTask;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import org.jspecify.annotations.Nullable;

/**
 * Release 0.1.0 scheduled a channel's cleanup for the expiry of its request records, which can be
 * later than that of its messages. The first term after the upgrade rewrites those channels, so
 * that {@link ExpiredMessages} counts in time. If that term ends first, the rest is counted late.
 */
public final class CleanupRescheduler {

  private final EngineHost host;
  private final RangeScanner scanner;

  public CleanupRescheduler(TransactionExecutor executor) {

    this.host = executor.services().host();
    this.scanner =
        new RangeScanner(
            host,
            executor.services().dueTasks()::mayHaveEntries,
            entry -> createTask(executor, entry));
  }

  public void acquireSlots(SlotRange slots) {
    if (!host.isFirstTermAfterLevel1()) {
      return;
    }
    long endMillis =
        host.getTimeMillis() + Limits.REQUEST_RETENTION_MILLIS + Retention.TASK_DELAY_MILLIS;
    for (int slot = slots.getStart(); slot < slots.getEnd(); slot++) {
      scanner.addRange(
          new KeyRange(
              RecordKind.DUE_TASK.startKey(slot).build(),
              RecordKind.DUE_TASK
                  .startKey(slot)
                  .addLong(endMillis + host.getTimeOffsetMillis(slot))
                  .build()));
    }
  }

  public void releaseSlots(SlotRange slots) {
    scanner.releaseSlots(slots);
  }

  public void onTick() {
    scanner.onTick();
  }

  /** The end of a transaction schedules the tasks of each channel that it has loaded. */
  private static EngineHost.@Nullable Task createTask(
      TransactionExecutor executor, KeyValue entry) {
    DueTask task = Records.parseRecord(DueTask.parser(), entry.value());
    if (!task.hasCleanup()) {
      return null;
    }
    return transaction ->
        executor.executeAction(
            transaction, execution -> execution.getState().getChannel(task.getCleanup()));
  }
}
