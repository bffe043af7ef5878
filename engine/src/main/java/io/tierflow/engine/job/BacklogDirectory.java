package io.tierflow.engine.job;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.BacklogEstimate;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Which job types wait in which owned slots, and how many jobs. Each slot with a backlog has a
 * Bloom filter of its types, so the heap does not grow with the types that models compute, and the
 * queue of a new type scans only the slots that probably have its jobs.
 */
final class BacklogDirectory {
  private static final int MAX_SLOTS_PER_SCAN = 256;
  private static final int RECORDS_PER_SCAN = 4_096;

  /** Beyond this many entries per term, discovery reads one page per slot and type. */
  private static final int MAX_COUNTED_ENTRIES = 65_536;

  private static final class SlotBacklog {
    final int slot;
    final SlotTypeCounts typeCounts = new SlotTypeCounts();

    /** The entries that discovery has not read. */
    KeyRange unreadRange;

    /** At most the number of entries. During discovery it may be negative. */
    int entryCount;

    int skippedTypeCount;

    SlotBacklog(int slot) {
      this.slot = slot;
      unreadRange = BacklogKeys.createSlotRange(slot);
    }
  }

  private final EngineHost host;
  private final Consumer<BitSet> listener;
  private final SlotTypeFilter filter = new SlotTypeFilter();
  private final Map<Integer, SlotBacklog> backlogsBySlot = new TreeMap<>();
  private final SequencedSet<SlotBacklog> undiscovered = new LinkedHashSet<>();
  private long entryCount;
  private long countedEntryCount;
  private boolean isScanning;

  /** {@code listener} receives the slots whose filters now cover all of their entries. */
  BacklogDirectory(EngineHost host, Consumer<BitSet> listener) {
    this.host = host;
    this.listener = listener;
  }

  boolean isComplete() {
    return undiscovered.isEmpty();
  }

  /** Exact but for the entries that a large backlog had when its slot was acquired. */
  long getEntryCount() {
    return Math.max(0, entryCount);
  }

  Map<String, BacklogEstimate> getBacklogByType() {
    Map<String, BacklogEstimate> totals = new HashMap<>();
    if (entryCount > 0) {
      backlogsBySlot.values().forEach(backlog -> backlog.typeCounts.addTo(totals));
    }
    return totals;
  }

  /** Call for an acquired slot that may have entries. {@link #scanSlots} reads them. */
  void discoverSlot(int slot) {
    SlotBacklog backlog = backlogsBySlot.computeIfAbsent(slot, SlotBacklog::new);
    // The scan counts the entries that were added since the acquisition again.
    changeCount(backlog, -backlog.entryCount);
    backlog.typeCounts.clearCounts();
    undiscovered.add(backlog);
  }

  void releaseSlots(SlotRange slots) {
    filter.clearSlots(slots);
    for (SlotBacklog backlog : List.copyOf(backlogsBySlot.values())) {
      if (Slots.containsSlot(slots, backlog.slot)) {
        removeSlot(backlog);
      }
    }
  }

  void addEntry(KeyValue entry) {
    ByteString key = entry.key();
    SlotBacklog backlog =
        backlogsBySlot.computeIfAbsent(BacklogKeys.getSlot(key), SlotBacklog::new);
    filter.addKey(key);
    if (!undiscovered.contains(backlog)) {
      changeCount(backlog, 1);
      backlog.typeCounts.addEntry(entry);
    }
  }

  /** The slot's filter keeps the type. */
  void removeEntry(ByteString key, long sinceMillis) {
    SlotBacklog backlog = backlogsBySlot.get(BacklogKeys.getSlot(key));
    if (backlog != null && (backlog.entryCount > 0 || undiscovered.contains(backlog))) {
      changeCount(backlog, -1);
      backlog.typeCounts.removeEntry(key, sinceMillis);
    }
  }

  /** Returns the slots that may have an entry of the type with {@code typeHash}. */
  BitSet findSlots(long typeHash) {
    return filter.findSlots(typeHash);
  }

  void scanSlots() {
    if (isScanning || undiscovered.isEmpty()) {
      return;
    }
    List<SlotBacklog> batch = undiscovered.stream().limit(MAX_SLOTS_PER_SCAN).toList();
    int pageSize = RECORDS_PER_SCAN / batch.size();
    List<KeyRange> ranges = new ArrayList<>();
    batch.forEach(backlog -> ranges.add(backlog.unreadRange));
    isScanning = true;
    host.scanRanges(
        ranges,
        pageSize,
        pages -> {
          isScanning = false;
          BitSet discoveredSlots = new BitSet();
          for (int index = 0; index < batch.size(); index++) {
            SlotBacklog backlog = batch.get(index);
            if (undiscovered.contains(backlog) && addPage(backlog, pages.get(index), pageSize)) {
              changeCount(backlog, Math.max(0, -backlog.entryCount));
              undiscovered.remove(backlog);
              discoveredSlots.set(backlog.slot);
            }
          }
          listener.accept(discoveredSlots);
          scanSlots();
        });
  }

  /** Returns whether the slot's filter is complete. */
  private boolean addPage(SlotBacklog backlog, List<KeyValue> page, int pageSize) {
    page.forEach(entry -> filter.addKey(entry.key()));
    page.forEach(backlog.typeCounts::addEntry);
    changeCount(backlog, page.size());
    countedEntryCount += page.size();
    if (page.size() < pageSize) {
      return true;
    }
    ByteString lastKey = page.getLast().key();
    if (countedEntryCount < MAX_COUNTED_ENTRIES) {
      backlog.unreadRange = backlog.unreadRange.getRangeAfter(lastKey);
      return false;
    }
    backlog.unreadRange =
        new KeyRange(BacklogKeys.createKeyAfterType(lastKey), backlog.unreadRange.end());
    backlog.skippedTypeCount +=
        (int)
            page.stream().map(entry -> BacklogKeys.getEncodedType(entry.key())).distinct().count();
    if (backlog.skippedTypeCount < SlotTypeFilter.SATURATING_TYPE_COUNT) {
      return false;
    }
    filter.saturateSlot(backlog.slot);
    return true;
  }

  private void changeCount(SlotBacklog backlog, int difference) {
    backlog.entryCount += difference;
    entryCount += difference;
  }

  private void removeSlot(SlotBacklog backlog) {
    entryCount -= backlog.entryCount;
    backlogsBySlot.remove(backlog.slot);
    undiscovered.remove(backlog);
  }
}
