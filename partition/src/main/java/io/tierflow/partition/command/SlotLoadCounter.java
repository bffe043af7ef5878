package io.tierflow.partition.command;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.GroupReport;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Measures commands per slot and the engine's time, for the control tier's moves by load. */
public final class SlotLoadCounter {
  private static final int REPORTED_SLOT_COUNT = 8;

  private final int[] countBySlot = new int[Slots.COUNT];
  private long windowStartMillis;
  private long windowStartBusyNanos;
  private long totalCount;
  private GroupReport lastWindow = GroupReport.getDefaultInstance();

  public SlotLoadCounter(long nowMillis) {
    windowStartMillis = nowMillis;
  }

  void countCommand(int slot) {
    countBySlot[slot]++;
    totalCount++;
  }

  /** Returns a report that has only the load fields, from the last completed window. */
  public GroupReport getLoad() {
    return lastWindow;
  }

  /** {@code busyNanos} is the engine's total. */
  public void completeWindow(long nowMillis, long busyNanos) {
    long durationMillis = Math.max(1, nowMillis - windowStartMillis);
    GroupReport.Builder load =
        GroupReport.newBuilder()
            .setCommandsPerSecond(totalCount * 1000 / durationMillis)
            .setBusyMicrosPerSecond((busyNanos - windowStartBusyNanos) / durationMillis);
    if (totalCount > 0) {
      for (int slot : findBusiestSlots()) {
        load.addBusiestSlotsBuilder()
            .setSlot(slot)
            .setCommandsPerSecond(countBySlot[slot] * 1000L / durationMillis);
      }
      Arrays.fill(countBySlot, 0);
    }
    lastWindow = load.build();
    totalCount = 0;
    windowStartBusyNanos = busyNanos;
    windowStartMillis = nowMillis;
  }

  private List<Integer> findBusiestSlots() {
    Comparator<Integer> byCount = Comparator.comparingInt(slot -> countBySlot[slot]);
    PriorityQueue<Integer> busiest = new PriorityQueue<>(byCount);
    int threshold = 0;
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      if (countBySlot[slot] > threshold) {
        busiest.add(slot);
        if (busiest.size() > REPORTED_SLOT_COUNT) {
          threshold = countBySlot[busiest.remove()];
        }
      }
    }
    return busiest.stream().sorted(byCount.reversed()).toList();
  }
}
