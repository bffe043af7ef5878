package io.tierflow.engine.index;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task for the records of some key ranges. It scans one page per range and tick, and only
 * once the tasks of the previous pages have finished.
 */
public final class RangeScanner {
  private static final int RANGES_PER_SCAN = 128;
  private static final int PAGE_SIZE = 32;

  private final EngineHost host;
  private final IntPredicate mayHaveRecords;
  private final Function<KeyValue, EngineHost.@Nullable Task> createTask;
  private final TaskQueue tasks;
  private final Queue<KeyRange> remainingRanges = new ArrayDeque<>();
  private boolean isScanning;

  /**
   * Creates a scanner without ranges.
   *
   * @param mayHaveRecords returns false for a slot whose ranges need no scan
   * @param createTask returns null for a record that needs no task
   */
  public RangeScanner(
      EngineHost host,
      IntPredicate mayHaveRecords,
      Function<KeyValue, EngineHost.@Nullable Task> createTask) {
    this.host = host;
    this.mayHaveRecords = mayHaveRecords;
    this.createTask = createTask;
    this.tasks = new TaskQueue(host);
  }

  /** {@code range} must be within one slot. */
  public void addRange(KeyRange range) {
    remainingRanges.add(range);
  }

  public boolean isIdle() {
    return remainingRanges.isEmpty() && !isScanning;
  }

  /** Unlike {@link #isIdle}, this includes the tasks of the last pages. */
  public boolean isFinished() {
    return isIdle() && tasks.getSize() == 0;
  }

  public void releaseSlots(SlotRange slots) {
    tasks.releaseSlots(slots);
  }

  public void onTick() {
    if (isScanning || tasks.getSize() > 0) {
      return;
    }
    List<KeyRange> ranges = new ArrayList<>(0);
    while (ranges.size() < RANGES_PER_SCAN && !remainingRanges.isEmpty()) {
      KeyRange range = remainingRanges.remove();
      if (mayHaveRecords.test(StorageKeys.getSlotOrNamespace(range.start()))) {
        ranges.add(range);
      }
    }
    if (!ranges.isEmpty()) {
      isScanning = true;
      host.scanRanges(ranges, PAGE_SIZE, pages -> processPages(ranges, pages));
    }
  }

  private void processPages(List<KeyRange> ranges, List<List<KeyValue>> pages) {
    isScanning = false;
    for (int index = 0; index < ranges.size(); index++) {
      List<KeyValue> page = pages.get(index);
      if (page.size() == PAGE_SIZE) {
        remainingRanges.add(ranges.get(index).getRangeAfter(page.getLast().key()));
      }
      for (KeyValue record : page) {
        int slot = StorageKeys.getSlotOrNamespace(record.key());
        EngineHost.Task task = host.ownsSlot(slot) ? createTask.apply(record) : null;
        if (task != null) {
          tasks.addTask(slot, task);
        }
      }
    }
  }
}
