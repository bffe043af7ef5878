package io.tierflow.engine.execution.message;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.EngineServices;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.index.TaskQueue;
import io.tierflow.engine.schema.DueTask;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Release 0.1.0 scheduled a channel's cleanup for the expiry of its request records, which can be
 * later than that of its messages. The first term after the upgrade rewrites those channels, so
 * that {@link ExpiredMessages} counts in time. If that term ends first, the rest is counted late.
 */
public final class CleanupRescheduler {
  private static final int RANGES_PER_SCAN = 128;
  private static final int PAGE_SIZE = 32;

  private final EngineServices services;
  private final EngineHost host;
  private final TaskQueue tasks;
  private final Queue<KeyRange> remainingRanges = new ArrayDeque<>();
  private boolean isScanning;

  public CleanupRescheduler(EngineServices services) {
    this.services = services;
    this.host = services.host();
    this.tasks = new TaskQueue(host);
  }

  public void acquireSlots(SlotRange slots) {
    if (!host.isFirstTermAfterLevel1()) {
      return;
    }
    long endMillis =
        host.getTimeMillis() + Limits.REQUEST_RETENTION_MILLIS + Retention.TASK_DELAY_MILLIS;
    for (int slot = slots.getStart(); slot < slots.getEnd(); slot++) {
      remainingRanges.add(
          new KeyRange(
              RecordKind.DUE_TASK.startKey(slot).build(),
              RecordKind.DUE_TASK
                  .startKey(slot)
                  .addLong(endMillis + host.getTimeOffsetMillis(slot))
                  .build()));
    }
  }

  public void releaseSlots(SlotRange slots) {
    tasks.releaseSlots(slots);
  }

  public void onTick() {
    if (remainingRanges.isEmpty() || isScanning || tasks.getSize() > 0) {
      return;
    }
    List<KeyRange> ranges = new ArrayList<>();
    while (ranges.size() < RANGES_PER_SCAN && !remainingRanges.isEmpty()) {
      KeyRange range = remainingRanges.remove();
      if (services.dueTasks().mayHaveEntries(StorageKeys.getSlotOrNamespace(range.start()))) {
        ranges.add(range);
      }
    }
    isScanning = true;
    host.scanRanges(
        ranges,
        PAGE_SIZE,
        pages -> {
          isScanning = false;
          for (int index = 0; index < ranges.size(); index++) {
            List<KeyValue> page = pages.get(index);
            if (page.size() == PAGE_SIZE) {
              remainingRanges.add(ranges.get(index).getRangeAfter(page.getLast().key()));
            }
            page.forEach(this::reviewEntry);
          }
        });
  }

  /** The end of a transaction schedules the tasks of each channel that it has loaded. */
  private void reviewEntry(KeyValue entry) {
    int slot = StorageKeys.getSlotOrNamespace(entry.key());
    DueTask task = Records.parseRecord(DueTask.parser(), entry.value());
    if (task.hasCleanup() && host.ownsSlot(slot)) {
      tasks.addTask(
          slot,
          transaction ->
              Execution.executeAction(
                  services,
                  transaction,
                  execution -> execution.getState().getChannel(task.getCleanup())));
    }
  }
}
