package io.tierflow.gateway.query;

import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Merges scans of interleaved slots into one page in key order. The page ends before the first key
 * that no scan has covered, whatever the routing table says. A slot that moves can be in two scans,
 * of which only the first counts. At most {@code limit} records are retained.
 */
final class PageMerger {
  private static final long END_KEY = Long.MAX_VALUE;

  private final int limit;
  private final BitSet scannedSlots = new BitSet();

  /** Each value has one record. */
  private final NavigableMap<Long, Page> recordByKey = new TreeMap<>();

  /** The first key that no scan has covered. */
  private long nextKey;

  private long firstEvictedKey = END_KEY;

  PageMerger(long startKey, int limit) {
    this.limit = limit;
    nextKey = startKey;
  }

  long getNextKey() {
    return nextKey;
  }

  int getRemainingCount() {
    return limit - recordByKey.headMap(nextKey).size();
  }

  /** Returns the slot from which no record can be in the page. */
  int getEndSlot() {
    return recordByKey.size() < limit ? Slots.COUNT : Keys.getSlot(recordByKey.lastKey()) + 1;
  }

  int findUnscannedSlot(int firstSlot) {
    return scannedSlots.nextClearBit(firstSlot);
  }

  /**
   * Adds the slots that {@code scan} has read to their end. With {@code acceptsPartialSlot}, also
   * adds the slot in which it stopped, if no gap precedes that. {@code startKey} must be the first
   * key of a slot or a result of {@link #getNextKey}.
   */
  void addScan(long startKey, Page scan, boolean acceptsPartialSlot) {
    long minKey = nextKey;
    int endSlot = scan.hasNextKey() ? Keys.getSlot(scan.getNextKey()) : Slots.COUNT;
    BitSet addedSlots = new BitSet();
    addedSlots.set(Keys.getSlot(startKey), endSlot);
    addedSlots.andNot(BitSet.valueOf(scan.getSkippedSlots().toByteArray()));
    addedSlots.andNot(scannedSlots);
    scannedSlots.or(addedSlots);
    int gapSlot = findUnscannedSlot(Keys.getSlot(nextKey));
    if (gapSlot == Slots.COUNT) {
      nextKey = END_KEY;
    } else if (acceptsPartialSlot && gapSlot == endSlot && scan.getNextKey() > nextKey) {
      addedSlots.set(endSlot);
      nextKey = scan.getNextKey();
    } else if (gapSlot > Keys.getSlot(nextKey)) {
      nextKey = Keys.createKey(gapSlot, 0);
    }
    splitRecords(scan)
        .tailMap(minKey)
        .forEach((key, record) -> {
          if (addedSlots.get(Keys.getSlot(key))) {
            recordByKey.put(key, record);
          }
        });
    while (recordByKey.size() > limit) {
      firstEvictedKey = Math.min(firstEvictedKey, recordByKey.pollLastEntry().getKey());
    }
  }

  boolean isComplete() {
    return nextKey == END_KEY || getRemainingCount() == 0;
  }

  Page buildPage() {
    Page.Builder page = Page.newBuilder();
    recordByKey.values().forEach(page::mergeFrom);
    long cursor = Math.min(nextKey, firstEvictedKey);
    return (cursor == END_KEY ? page : page.setNextKey(cursor)).build();
  }

  void clearRecords() {
    recordByKey.clear();
  }

  private static NavigableMap<Long, Page> splitRecords(Page scan) {
    NavigableMap<Long, Page> records = new TreeMap<>();
    for (IncidentView incident : scan.getIncidentsList()) {
      records.put(incident.getIncidentKey(), Page.newBuilder().addIncidents(incident).build());
    }
    for (UserTaskView task : scan.getUserTasksList()) {
      records.put(task.getUserTaskKey(), Page.newBuilder().addUserTasks(task).build());
    }
    return records;
  }
}
