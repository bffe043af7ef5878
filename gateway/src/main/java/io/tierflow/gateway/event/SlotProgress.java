package io.tierflow.gateway.event;

import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.EventProgress;
import io.tierflow.protocol.schema.PagePosition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How far a reader has got in each slot. Every source sends a slot's pages without a hole, from no
 * later than this position, so dropping the earlier pages merges any sources into one order.
 */
final class SlotProgress {
  private static final long LAST_COUNTER = Keys.getCounter(-1);

  /** The last page that was taken. */
  private final PagePosition[] positions = new PagePosition[Slots.COUNT];

  private final EventProgress[] progress = new EventProgress[Slots.COUNT];

  /** The last pages that the consumer has from earlier streams, until this one reaches them. */
  private final Map<Integer, PagePosition> expectedPageBySlot = new HashMap<>();

  private boolean hasUndonePage;

  /** Starts after the events of {@code checkpoint}. */
  SlotProgress(long checkpoint, List<PagePosition> consumedPages) {
    consumedPages.stream()
        .filter(page -> page.getCheckpoint() > checkpoint)
        .forEach(page -> expectedPageBySlot.put(page.getSlot(), page));
    Arrays.fill(positions, PagePosition.getDefaultInstance());
    Arrays.fill(progress, EventProgress.newBuilder().setCheckpoint(checkpoint).build());
  }

  /** Returns the position after which the slot's untaken pages follow. */
  PagePosition getPosition(int slot) {
    long checkpoint = progress[slot].getCheckpoint();
    return positions[slot].getCheckpoint() > checkpoint
        ? positions[slot]
        : createEndPosition(slot, checkpoint);
  }

  /** Returns the position that follows all pages of {@code checkpoint}. */
  static PagePosition createEndPosition(int slot, long checkpoint) {
    return PagePosition.newBuilder()
        .setSlot(slot)
        .setCheckpoint(checkpoint)
        .setCounter(LAST_COUNTER)
        .build();
  }

  /** Returns false if the page was taken before. */
  boolean takePage(PagePosition page) {
    int slot = page.getSlot();
    if (page.getCheckpoint() <= progress[slot].getCheckpoint()
        || EventPages.ORDER_IN_SLOT.compare(page, positions[slot]) <= 0) {
      return false;
    }
    positions[slot] = page;
    PagePosition expected = expectedPageBySlot.get(slot);
    if (expected != null && EventPages.ORDER_IN_SLOT.compare(page, expected) >= 0) {
      expectedPageBySlot.remove(slot);
      hasUndonePage |= !page.equals(expected);
    }
    return true;
  }

  /** Call it when every page that {@code slot} had at the start of the stream has been taken. */
  void finishScan(int slot) {
    hasUndonePage |= expectedPageBySlot.remove(slot) != null;
  }

  /** Call it when every page that precedes {@code nextPage} in its slot has been taken. */
  void pauseScan(PagePosition nextPage) {
    int slot = nextPage.getSlot();
    PagePosition expected = expectedPageBySlot.get(slot);
    hasUndonePage |= expected != null && EventPages.ORDER_IN_SLOT.compare(expected, nextPage) < 0;
    advanceSlot(
        slot, EventProgress.newBuilder().setCheckpoint(nextPage.getCheckpoint() - 1).build());
  }

  /** Returns the last checkpoint of which {@code slot} has no untaken page. */
  long getCheckpoint(int slot) {
    return progress[slot].getCheckpoint();
  }

  /** Returns whether a slot lacks a page that the consumer has, which only a restore can cause. */
  boolean hasUndonePage() {
    return hasUndonePage;
  }

  void advanceSlot(int slot, EventProgress reached) {
    if (reached.getCheckpoint() >= progress[slot].getCheckpoint()) {
      progress[slot] = reached;
    }
  }

  /** The time is 0 while the scan of any slot has not reached its end. */
  EventProgress computeMinimum() {
    long checkpoint = Long.MAX_VALUE;
    long timeMillis = Long.MAX_VALUE;
    long snapshotCheckpoint = Long.MAX_VALUE;
    for (EventProgress slot : progress) {
      checkpoint = Math.min(checkpoint, slot.getCheckpoint());
      timeMillis = Math.min(timeMillis, slot.getTimeMillis());
      snapshotCheckpoint = Math.min(snapshotCheckpoint, slot.getSnapshotCheckpoint());
    }
    return EventProgress.newBuilder()
        .setCheckpoint(checkpoint)
        .setTimeMillis(timeMillis)
        .setSnapshotCheckpoint(snapshotCheckpoint)
        .build();
  }
}
