package io.tierflow.engine.job;

import com.google.protobuf.ByteString;
import io.tierflow.engine.EngineHost;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * Which job types wait in which owned slots, and how many jobs. Each slot with a backlog has a
 * Bloom filter of its types, so the heap does not grow with the types that models compute, and the
 * queue of a new type scans only the slots that probably have its jobs.
 */
final class BacklogDirectory {
  private static final int FILTER_BITS = 1_024;
  private static final int HASH_COUNT = 4;

  /** A filter with more set bits matches most types. Reading further types gains nothing. */
  private static final int SATURATED_BIT_COUNT = FILTER_BITS * 7 / 8;

  private static final int MAX_SLOTS_PER_SCAN = 256;
  private static final int RECORDS_PER_SCAN = 4_096;

  /** Beyond this many entries per term, discovery reads one page per slot and type. */
  private static final int MAX_COUNTED_ENTRIES = 65_536;

  /** Learns of the acquired slots' backlogs. */
  interface Listener {
    /** The filter of {@code slot} now covers all of its entries. */
    void onSlotDiscovered(int slot);

    /** Follows each batch of {@link #onSlotDiscovered} calls. */
    void onBatchDiscovered();
  }

  private static final class SlotBacklog {
    final int slot;
    final long[] filter = new long[FILTER_BITS / Long.SIZE];

    /** The entries that discovery has not read. */
    KeyRange unreadRange;

    /** At most the number of entries. During discovery it may be negative. */
    int entryCount;

    SlotBacklog(int slot) {
      this.slot = slot;
      unreadRange = BacklogKeys.createSlotRange(slot);
    }
  }

  private final EngineHost host;
  private final Listener listener;
  private final Map<Integer, SlotBacklog> backlogsBySlot = new TreeMap<>();
  private final SequencedSet<SlotBacklog> undiscovered = new LinkedHashSet<>();
  private long entryCount;
  private long countedEntryCount;
  private boolean isScanning;

  BacklogDirectory(EngineHost host, Listener listener) {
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

  /** Call for an acquired slot that may have entries. {@link #scanSlots} reads them. */
  void discoverSlot(int slot) {
    SlotBacklog backlog = backlogsBySlot.computeIfAbsent(slot, SlotBacklog::new);
    // The scan counts the entries that were added since the acquisition again.
    changeCount(backlog, -backlog.entryCount);
    undiscovered.add(backlog);
  }

  void releaseSlots(SlotRange slots) {
    for (SlotBacklog backlog : List.copyOf(backlogsBySlot.values())) {
      if (Slots.containsSlot(slots, backlog.slot)) {
        removeSlot(backlog);
      }
    }
  }

  void addEntry(ByteString key) {
    SlotBacklog backlog =
        backlogsBySlot.computeIfAbsent(BacklogKeys.getSlot(key), SlotBacklog::new);
    addType(backlog.filter, hashType(BacklogKeys.getEncodedType(key)));
    changeCount(backlog, undiscovered.contains(backlog) ? 0 : 1);
  }

  /** The slot's filter keeps the type. */
  void removeEntry(ByteString key) {
    SlotBacklog backlog = backlogsBySlot.get(BacklogKeys.getSlot(key));
    if (backlog != null && (backlog.entryCount > 0 || undiscovered.contains(backlog))) {
      changeCount(backlog, -1);
    }
  }

  /** Passes on each slot that may have an entry of the type with {@code typeHash}. */
  void findSlots(long typeHash, IntConsumer action) {
    for (SlotBacklog backlog : backlogsBySlot.values()) {
      if (containsType(backlog.filter, typeHash)) {
        action.accept(backlog.slot);
      }
    }
  }

  boolean mayHaveType(int slot, long typeHash) {
    SlotBacklog backlog = backlogsBySlot.get(slot);
    return backlog != null && containsType(backlog.filter, typeHash);
  }

  /** FNV-1a, followed by a multiplication that spreads the last bytes over all bits. */
  static long hashType(ByteString encodedType) {
    long hash = 0xCBF29CE484222325L;
    for (int index = 0; index < encodedType.size(); index++) {
      hash = (hash ^ (encodedType.byteAt(index) & 0xFF)) * 0x100000001B3L;
    }
    hash = (hash ^ hash >>> 32) * 0x9E3779B97F4A7C15L;
    return hash ^ hash >>> 29;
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
          for (int index = 0; index < batch.size(); index++) {
            if (undiscovered.contains(batch.get(index))) {
              addPage(batch.get(index), pages.get(index), pageSize);
            }
          }
          listener.onBatchDiscovered();
          scanSlots();
        });
  }

  private void addPage(SlotBacklog backlog, List<KeyValue> page, int pageSize) {
    page.forEach(
        entry -> addType(backlog.filter, hashType(BacklogKeys.getEncodedType(entry.key()))));
    changeCount(backlog, page.size());
    countedEntryCount += page.size();
    if (page.size() == pageSize) {
      ByteString lastKey = page.getLast().key();
      if (countedEntryCount < MAX_COUNTED_ENTRIES) {
        backlog.unreadRange = backlog.unreadRange.getRangeAfter(lastKey);
        return;
      }
      if (Arrays.stream(backlog.filter).map(Long::bitCount).sum() < SATURATED_BIT_COUNT) {
        backlog.unreadRange =
            new KeyRange(BacklogKeys.createKeyAfterType(lastKey), backlog.unreadRange.end());
        return;
      }
      Arrays.fill(backlog.filter, -1L);
    }
    changeCount(backlog, Math.max(0, -backlog.entryCount));
    undiscovered.remove(backlog);
    listener.onSlotDiscovered(backlog.slot);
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

  private static void addType(long[] filter, long typeHash) {
    for (int index = 0; index < HASH_COUNT; index++) {
      int bit = getBit(typeHash, index);
      filter[bit / Long.SIZE] |= 1L << bit;
    }
  }

  private static boolean containsType(long[] filter, long typeHash) {
    for (int index = 0; index < HASH_COUNT; index++) {
      int bit = getBit(typeHash, index);
      if ((filter[bit / Long.SIZE] & 1L << bit) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int getBit(long typeHash, int index) {
    return (int) (typeHash >>> (index * Long.SIZE / HASH_COUNT)) & (FILTER_BITS - 1);
  }
}
