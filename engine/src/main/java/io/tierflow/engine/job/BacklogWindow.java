package io.tierflow.engine.job;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.BacklogEntry;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The oldest entries of one job type's backlog, merged from all owned slots. Each entry is in the
 * window, in the range of its slot's cursor, or in a slot without a cursor that will be read from
 * its start. Entries are hints: their jobs may have ended.
 *
 * <p>The {@link BacklogBudget} bounds the entries and the cursors. The newest cursors are evicted,
 * and all their slots are read again when the merge reaches the oldest of them.
 */
final class BacklogWindow {
  private static final int MAX_SIZE = 1_024;
  private static final int MIN_RECORDS_PER_SCAN = 32;

  /** The second entry tells the age of the slot's remainder. */
  private static final int MIN_PAGE_SIZE = 2;

  /** An entry's position in the order of delivery. */
  private record Age(long sinceMillis, long counter, int slot) implements Comparable<Age> {
    static final Comparator<Age> ORDER =
        Comparator.comparingLong(Age::sinceMillis)
            .thenComparingLong(Age::counter)
            .thenComparingInt(Age::slot);

    static Age readAge(KeyValue entry) {
      return new Age(
          Records.parseRecord(BacklogEntry.parser(), entry.value()).getSinceMillis(),
          Keys.getCounter(KeyBuilder.readLastLong(entry.key())),
          BacklogKeys.getSlot(entry.key()));
    }

    /** Precedes the age of every entry. */
    static Age createUnknown(int slot) {
      return new Age(-1, 0, slot);
    }

    boolean isKnown() {
      return sinceMillis >= 0;
    }

    @Override
    public int compareTo(Age other) {
      return ORDER.compare(this, other);
    }
  }

  private static final class SlotCursor {
    KeyRange range;

    /** No entry of the range is older, except for jobs that have had a lease before. */
    Age bound;

    int pageSize = MIN_PAGE_SIZE;

    /** The least key that was added to the range since the last scan began, which may miss it. */
    @Nullable ByteString addedKey;

    SlotCursor(KeyRange range, Age bound) {
      this.range = range;
      this.bound = bound;
    }

    void addKey(ByteString key) {
      if (addedKey == null || compareKeys(key, addedKey) < 0) {
        addedKey = key;
      }
      if (compareKeys(key, range.start()) < 0) {
        range = new KeyRange(key, range.end());
      }
    }
  }

  /** Slots without cursors, at one bit each. */
  private static final class SlotGroup {
    BitSet slots = new BitSet(0);

    /** Like {@link SlotCursor#bound}, for all slots. Null without a slot. */
    @Nullable Age bound;

    void addSlot(Age slotBound) {
      slots.set(slotBound.slot());
      bound = findOlder(bound, slotBound);
    }

    void removeSlots(int start, int end) {
      slots.clear(start, end);
      if (slots.isEmpty() && bound != null) {
        slots = new BitSet(0);
        bound = null;
      }
    }
  }

  private static final Age OLDEST_KNOWN = new Age(0, 0, 0);

  private final EngineHost host;
  private final String type;
  private final Runnable onScanFinished;
  private final NavigableMap<Age, KeyValue> entries = new TreeMap<>();
  private final Map<Integer, SlotCursor> cursorsBySlot = new HashMap<>();
  private final NavigableSet<Age> cursorBounds = new TreeSet<>();
  private final BacklogBudget budget;
  private final SlotGroup unread = new SlotGroup();
  private SlotGroup evicted = new SlotGroup();

  /** The evicted slots that the running pass has yet to read. */
  private SlotGroup rereading = new SlotGroup();

  private boolean isScanning;

  /** At least this many entries are no newer than {@link #countedBound}. */
  private long countedEntryCount;

  private Age countedBound = OLDEST_KNOWN;

  BacklogWindow(EngineHost host, String type, BacklogBudget budget, Runnable onScanFinished) {
    this.host = host;
    this.budget = budget;
    this.type = type;
    this.onScanFinished = onScanFinished;
  }

  int getSize() {
    return entries.size();
  }

  boolean isEmpty() {
    return entries.isEmpty() && !hasOverflow() && !hasUnreadSlots();
  }

  /** Returns whether a slot that has been read has entries beyond the window. */
  boolean hasOverflow() {
    return findKnownBound() != null;
  }

  boolean hasUnreadSlots() {
    return unread.bound != null || (!cursorBounds.isEmpty() && !cursorBounds.first().isKnown());
  }

  /** Returns the oldest bound of the slots that have been read. */
  private @Nullable Age findKnownBound() {
    return findOlder(cursorBounds.ceiling(OLDEST_KNOWN), findOlder(evicted.bound, rereading.bound));
  }

  private static @Nullable Age findOlder(@Nullable Age first, @Nullable Age second) {
    return first == null || (second != null && second.compareTo(first) < 0) ? second : first;
  }

  /** Returns when the oldest known job began to wait, or {@code fallbackMillis}. */
  long getOldestMillis(long fallbackMillis) {
    Age bound = findKnownBound();
    return Math.min(
        bound == null ? fallbackMillis : bound.sinceMillis(),
        entries.isEmpty() ? fallbackMillis : entries.firstKey().sinceMillis());
  }

  /** Returns whether the window's oldest entry is older than the remainders of all read slots. */
  boolean hasNextEntry() {
    Age bound = findKnownBound();
    return !entries.isEmpty() && (bound == null || entries.firstKey().compareTo(bound) <= 0);
  }

  KeyValue takeNextEntry() {
    countedEntryCount--;
    return entries.pollFirstEntry().getValue();
  }

  /** Notes an entry that is new, or that was taken and not used. */
  void addEntry(KeyValue entry) {
    int slot = BacklogKeys.getSlot(entry.key());
    SlotCursor cursor = cursorsBySlot.get(slot);
    if (cursor != null && compareKeys(entry.key(), cursor.range.start()) >= 0) {
      cursor.addKey(entry.key());
    } else if (!unread.slots.get(slot)) {
      entries.put(Age.readAge(entry), entry);
      evictSurplus();
    }
  }

  /** Schedules a scan of the slot's whole backlog of this type. */
  void addSlot(int slot) {
    removeCursor(slot);
    evicted.removeSlots(slot, slot + 1);
    rereading.removeSlots(slot, slot + 1);
    unread.addSlot(Age.createUnknown(slot));
  }

  void releaseSlots(SlotRange slots) {
    countedEntryCount = 0;
    entries.keySet().removeIf(age -> Slots.containsSlot(slots, age.slot()));
    cursorsBySlot.keySet().removeIf(slot -> Slots.containsSlot(slots, slot));
    cursorBounds.removeIf(bound -> Slots.containsSlot(slots, bound.slot()));
    List.of(unread, evicted, rereading)
        .forEach(group -> group.removeSlots(slots.getStart(), slots.getEnd()));
  }

  /** Call when the budget's share has shrunk. */
  void applyBudget() {
    countedEntryCount = 0;
    evictSurplus();
  }

  private int getMaxSize() {
    return Math.min(MAX_SIZE, budget.getShare());
  }

  private int getRecordsPerScan() {
    return Math.max(MIN_RECORDS_PER_SCAN, getMaxSize() / 2);
  }

  /** Reads the slots with the oldest remainders, unless enough entries precede them. */
  void refillWindow() {
    Age cursorBound = cursorBounds.isEmpty() ? null : cursorBounds.first();
    Age oldestBound = findOlder(unread.bound, findOlder(cursorBound, findKnownBound()));
    if (isScanning || oldestBound == null || hasEntriesBefore(oldestBound)) {
      return;
    }
    if (unread.bound != null) {
      openCursors(unread);
    } else if (!oldestBound.equals(cursorBound)) {
      if (rereading.bound == null) {
        rereading = evicted;
        evicted = new SlotGroup();
      }
      openCursors(rereading);
    }
    int pageSize = Math.min(getCursor(cursorBounds.first()).pageSize, getRecordsPerScan());
    List<SlotCursor> batch =
        cursorBounds.stream().limit(getRecordsPerScan() / pageSize).map(this::getCursor).toList();
    batch.forEach(cursor -> cursor.addedKey = null);
    Age nextBound =
        findOlder(
            cursorBounds.higher(batch.getLast().bound), findOlder(unread.bound, rereading.bound));
    isScanning = true;
    host.scanRanges(
        batch.stream().map(cursor -> cursor.range).toList(),
        pageSize,
        pages -> {
          isScanning = false;
          for (int index = 0; index < batch.size(); index++) {
            addPage(batch.get(index), pages.get(index), pageSize, nextBound);
          }
          evictSurplus();
          onScanFinished.run();
        });
  }

  /** Gives as many slots of {@code group} a cursor as one scan reads. */
  private void openCursors(SlotGroup group) {
    Age bound = requireNonNull(group.bound);
    int[] slots = group.slots.stream().limit(getRecordsPerScan() / MIN_PAGE_SIZE).toArray();
    for (int slot : slots) {
      Age slotBound = new Age(bound.sinceMillis(), bound.counter(), slot);
      putCursor(new SlotCursor(BacklogKeys.createTypeRange(slot, type), slotBound));
    }
    group.removeSlots(0, slots[slots.length - 1] + 1);
  }

  private boolean hasEntriesBefore(Age bound) {
    int requiredCount = getMaxSize() / 8;
    countedEntryCount = Math.min(countedEntryCount, entries.size());
    if (entries.size() >= requiredCount
        && (countedEntryCount < requiredCount || bound.compareTo(countedBound) < 0)) {
      // Counting ahead spares the next jobs a count each. An eviction leaves the oldest entries.
      countedEntryCount =
          entries.headMap(bound, true).keySet().stream().limit(2L * requiredCount).count();
      countedBound = bound;
    }
    return countedEntryCount >= requiredCount;
  }

  /** {@code nextBound} belongs to the oldest slot that the scan left out. */
  private void addPage(
      SlotCursor cursor, List<KeyValue> page, int pageSize, @Nullable Age nextBound) {
    if (!cursorsBySlot.remove(cursor.bound.slot(), cursor)) {
      return;
    }
    cursorBounds.remove(cursor.bound);
    for (KeyValue entry : page) {
      cursor.bound = Age.readAge(entry);
      entries.put(cursor.bound, entry);
    }
    if (!page.isEmpty()) {
      cursor.range = cursor.range.getRangeAfter(page.getLast().key());
    }
    if (cursor.addedKey != null) {
      cursor.addKey(cursor.addedKey);
    }
    if (page.size() == pageSize || cursor.addedKey != null) {
      // A slot whose whole page precedes the other slots gets larger pages.
      boolean isAhead = nextBound == null || cursor.bound.compareTo(nextBound) < 0;
      cursor.pageSize =
          Math.clamp(isAhead ? 2L * pageSize : pageSize / 2, MIN_PAGE_SIZE, getRecordsPerScan());
      putCursor(cursor);
    }
  }

  private void evictSurplus() {
    evictEntries();
    while (!isScanning && cursorBounds.size() > budget.getShare()) {
      Age bound = cursorBounds.last();
      removeCursor(bound.slot());
      (bound.isKnown() ? evicted : unread).addSlot(bound);
    }
  }

  /** Moves the newest entries back into the ranges of their cursors. */
  private void evictEntries() {
    while (entries.size() > getMaxSize()) {
      Map.Entry<Age, KeyValue> newest = entries.pollLastEntry();
      Age age = newest.getKey();
      ByteString key = newest.getValue().key();
      SlotCursor cursor = cursorsBySlot.get(age.slot());
      if (unread.slots.get(age.slot())) {
        continue;
      }
      if (cursor == null && (evicted.slots.get(age.slot()) || rereading.slots.get(age.slot()))) {
        (evicted.slots.get(age.slot()) ? evicted : rereading).addSlot(age);
      } else if (cursor == null) {
        ByteString end = BacklogKeys.createTypeRange(age.slot(), type).end();
        putCursor(new SlotCursor(new KeyRange(key, end), age));
      } else {
        cursor.addKey(key);
        if (age.compareTo(cursor.bound) < 0) {
          cursorBounds.remove(cursor.bound);
          cursor.bound = age;
          cursorBounds.add(age);
        }
      }
    }
  }

  private void putCursor(SlotCursor cursor) {
    removeCursor(cursor.bound.slot());
    cursorsBySlot.put(cursor.bound.slot(), cursor);
    cursorBounds.add(cursor.bound);
  }

  private void removeCursor(int slot) {
    SlotCursor cursor = cursorsBySlot.remove(slot);
    if (cursor != null) {
      cursorBounds.remove(cursor.bound);
    }
  }

  private SlotCursor getCursor(Age bound) {
    return requireNonNull(cursorsBySlot.get(bound.slot()));
  }

  private static int compareKeys(ByteString first, ByteString second) {
    return ByteString.unsignedLexicographicalComparator().compare(first, second);
  }
}
