package io.tierflow.engine.job;

/**
 * Shares a partition's heap for backlog entries and cursors among the job types that have a
 * backlog. The total follows the number of owned slots, so it is bounded per node.
 */
final class BacklogBudget {
  /** An entry and a cursor take about 550 bytes together, so all slots get about 70 MB. */
  private static final int ITEMS_PER_SLOT = 8;

  private static final int MIN_TOTAL = 4_096;
  private static final int MIN_SHARE = 8;

  private int slotCount;
  private int windowCount;

  /** Returns how many entries, and how many cursors, one {@link BacklogWindow} may keep. */
  int getShare() {
    int total = Math.max(MIN_TOTAL, ITEMS_PER_SLOT * slotCount);
    return Math.max(MIN_SHARE, total / Math.max(1, windowCount));
  }

  void addWindow() {
    windowCount++;
  }

  /** {@code nonEmptyCount} is the number of windows that have entries or slots to read. */
  void updateCounts(int ownedSlotCount, int nonEmptyCount) {
    slotCount = ownedSlotCount;
    windowCount = nonEmptyCount;
  }
}
