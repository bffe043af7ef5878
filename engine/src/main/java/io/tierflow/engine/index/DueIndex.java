package io.tierflow.engine.index;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An index of the owned slots whose keys start with a due time. It keeps a lower bound per slot,
 * scans a slot when that bound has passed, and submits the due entries as tasks.
 */
public final class DueIndex implements SlotProbe.ProbedIndex {
  private static final Logger LOG = LoggerFactory.getLogger(DueIndex.class);

  /** The number of entries that the first scan of a slot reads. */
  public static final int MIN_PAGE_SIZE = 8;

  private static final long NEVER = Long.MAX_VALUE;
  private static final int MAX_PAGE_SIZE = 256;
  private static final int MAX_SLOTS_PER_SCAN = 128;

  /** The limit per tick of an index with a delay, whose scans are not urgent. */
  private static final int MAX_SLOTS_PER_DELAYED_SCAN = 8;

  private static final int MAX_OUTSTANDING_TASKS = 256;
  private static final int MAX_IMMEDIATE_TASKS = 2;
  private static final int MAX_KNOWN_KEYS = 8;
  private static final long RETRY_INTERVAL_MILLIS = 10_000;
  private static final long NEAR_FUTURE_MILLIS = 600_000;

  /** Processes due entries of one slot. They are hints, and may have been deleted since. */
  @FunctionalInterface
  public interface Handler {
    void handleEntries(Transaction transaction, List<KeyValue> entries);
  }

  /**
   * How an index is processed.
   *
   * @param delayMillis how long a slot's first entry is overdue before the slot is scanned
   * @param maxScanBytes a scan of several slots ends once its entries have this size
   */
  public record Settings(RecordKind kind, long delayMillis, int entriesPerTask, int maxScanBytes) {
    /** For an index whose entries are all small. */
    public Settings(RecordKind kind, long delayMillis, int entriesPerTask) {
      this(kind, delayMillis, entriesPerTask, Integer.MAX_VALUE);
    }
  }

  private final EngineHost host;
  private final Settings settings;
  private final Handler handler;
  private final TaskQueue tasks;

  /** Work for which an input waits, and which must not queue behind a burst of due entries. */
  private final TaskQueue awaitedTasks;

  private final @Nullable SlotCursor[] cursors = new SlotCursor[Slots.COUNT];

  /** The acquired slots that have not been probed. A cursor of such a slot is busy. */
  private final BitSet unprobedSlots = new BitSet();

  /** The cursors that have entries and no scan or task in progress. */
  private final NavigableSet<SlotCursor> idleCursors = new TreeSet<>(SlotCursor::compareDueTimes);

  /** The cursors with a scan or tasks in progress, each with the time at which that scan starts. */
  private final Map<SlotCursor, Long> scanStartsByCursor = new HashMap<>();

  private final DroppedTimers droppedTimers = new DroppedTimers();

  /** The earliest due time per slot among the entries whose task failed. */
  private final Map<Integer, Long> failedDueMillis = new TreeMap<>();

  private long nextRetryMillis;
  private boolean isScanning;
  private int outstandingTaskCount;

  private static final class SlotCursor {
    final int slot;

    /** No entry is due earlier. While busy, this covers only entries added since the scan began. */
    long nextDueMillis = NEVER;

    /**
     * No timer that a scan has yet to find is due earlier, apart from those of the running scan.
     */
    long nextTimerMillis = NEVER;

    /** The same bound for the timers that the running scan will find. */
    long scannedTimerMillis = NEVER;

    @Nullable Map<Long, Runnable> scanListeners;

    /** Set if the last scan ended on a full page: the key after which the next one continues. */
    @Nullable ByteString resumeKey;

    /** No entry is due in this interval, so scans skip the tombstones in it. */
    long gapStartMillis;

    long gapEndMillis;

    /**
     * The keys of all entries of an idle slot, if they are known and few. Most leases are deleted
     * long before they are due, and their slot then needs no scan.
     */
    @Nullable List<ByteString> knownKeys;

    boolean isBusy = true;
    int taskCount;

    /** The entries of those tasks, in order. */
    @Nullable Set<KeyValue> unfinishedEntries;

    /** The slot's time offset. It must not change while the cursor is in {@code idleCursors}. */
    long timeOffsetMillis;

    SlotCursor(int slot, long timeOffsetMillis) {
      this.slot = slot;
      this.timeOffsetMillis = timeOffsetMillis;
    }

    long getNextDueCalendarMillis() {
      return SlotCommandTimes.shiftTime(nextDueMillis, -timeOffsetMillis);
    }

    int compareDueTimes(SlotCursor other) {
      int order = Long.compare(getNextDueCalendarMillis(), other.getNextDueCalendarMillis());
      return order == 0 ? Integer.compare(slot, other.slot) : order;
    }

    /** Raises {@link #nextDueMillis} if no known entry is due, and otherwise forgets the keys. */
    boolean tryPostponeScan(long nowMillis) {
      if (knownKeys != null) {
        nextDueMillis = NEVER;
        for (ByteString key : knownKeys) {
          nextDueMillis = Math.min(nextDueMillis, getDueMillis(key));
        }
        nextTimerMillis = Math.max(nextTimerMillis, nextDueMillis);
      }
      boolean isPostponed = nextDueMillis > nowMillis;
      if (!isPostponed) {
        knownKeys = null;
      }
      return isPostponed;
    }

    /** Notes an entry that is a timer, or whose kind is unknown. */
    void trackTimer(long dueMillis) {
      nextTimerMillis = Math.min(nextTimerMillis, dueMillis);
    }

    void notifyScanListeners() {
      Map<Long, Runnable> listeners = scanListeners;
      scanListeners = null;
      if (listeners != null) {
        listeners.values().forEach(Runnable::run);
      }
    }
  }

  public DueIndex(EngineHost host, Settings settings, Handler handler) {
    this.host = host;
    this.settings = settings;
    this.handler = handler;
    this.tasks = new TaskQueue(host);
    this.awaitedTasks = new TaskQueue(host);
  }

  /** Starts the key of an entry. The caller adds what makes it unique. */
  public KeyBuilder startKey(int slot, long dueMillis) {
    return settings.kind().startKey(slot).addLong(dueMillis);
  }

  public static long getDueMillis(ByteString key) {
    return KeyBuilder.readLong(key, KeyBuilder.HEADER_BYTES);
  }

  public void putEntry(Transaction transaction, ByteString key, MessageLite value) {
    putEntry(transaction, key, value, false);
  }

  /** {@code isTimer} makes the entry count for {@link #mayHaveUnscannedTimers}. */
  public void putEntry(
      Transaction transaction, ByteString key, MessageLite value, boolean isTimer) {
    int slot = transaction.getSlot();
    transaction.put(key, value.toByteString());
    transaction.runAfterSuccess(() -> trackEntry(slot, getDueMillis(key), key, isTimer));
  }

  /**
   * Runs the entry that {@code transaction} has put without waiting for a tick and a scan, unless
   * other tasks are waiting. The handler must read the entry, because a scan may find it too.
   */
  public void runSoon(Transaction transaction, KeyValue entry) {
    int slot = transaction.getSlot();
    transaction.runAfterSuccess(() -> {
      if (tasks.getSize() < MAX_IMMEDIATE_TASKS) {
        tasks.addTask(slot, next -> handler.handleEntries(next, List.of(entry)));
      }
    });
  }

  /**
   * Like {@link #runSoon}, however many tasks are waiting. Held inputs or fired timers bound these
   * calls.
   */
  public void runAwaited(Transaction transaction, KeyValue entry) {
    int slot = transaction.getSlot();
    transaction.runAfterSuccess(
        () -> awaitedTasks.addTask(slot, next -> handler.handleEntries(next, List.of(entry))));
  }

  /** Scans again, after the retry interval, for a due entry that its handler has left in place. */
  public void retryEntryLater(ByteString key) {
    failedDueMillis.merge(StorageKeys.getSlotOrNamespace(key), getDueMillis(key), Math::min);
  }

  /** Deletes an entry. A plain {@link Transaction#delete} is also correct, but may cost a scan. */
  public void delete(Transaction transaction, ByteString key) {
    int slot = transaction.getSlot();
    transaction.delete(key);
    transaction.runAfterSuccess(() -> {
      SlotCursor cursor = cursors[slot];
      if (cursor != null && cursor.knownKeys != null) {
        cursor.knownKeys.remove(key);
      }
    });
  }

  /**
   * Returns the entries of {@code slot} that a scan has found and no task has handled, in order.
   */
  public Collection<KeyValue> getUnfinishedEntries(int slot) {
    SlotCursor cursor = cursors[slot];
    return cursor == null || cursor.unfinishedEntries == null ? Set.of() : cursor.unfinishedEntries;
  }

  /**
   * Returns false if scans have found every timer of {@code slot} that is due by {@code millis}.
   */
  public boolean mayHaveUnscannedTimers(int slot, long millis) {
    SlotCursor cursor = cursors[slot];
    return unprobedSlots.get(slot)
        || (cursor != null
            && Math.min(cursor.nextTimerMillis, cursor.scannedTimerMillis) <= millis);
  }

  /**
   * Runs {@code listener} once, when {@link #mayHaveUnscannedTimers} may have become false. It is
   * dropped if the slot is released, and replaces an earlier one of {@code instanceKey}.
   */
  public void addScanListener(int slot, long instanceKey, Runnable listener) {
    SlotCursor cursor = requireNonNull(findCursor(slot));
    if (cursor.scanListeners == null) {
      cursor.scanListeners = new LinkedHashMap<>(2);
    }
    cursor.scanListeners.put(instanceKey, listener);
  }

  public DroppedTimers getDroppedTimers() {
    return droppedTimers;
  }

  /** Returns a calendar time before which the handler has got every entry of the probed slots. */
  public long getHandledBoundMillis() {
    return scanStartsByCursor.entrySet().stream()
        .mapToLong(scan -> scan.getValue() - scan.getKey().timeOffsetMillis)
        .reduce(
            idleCursors.isEmpty() ? NEVER : idleCursors.first().getNextDueCalendarMillis(),
            Math::min);
  }

  /** Returns false if the slot is not owned or certainly has no entry. */
  public boolean mayHaveEntries(int slot) {
    SlotCursor cursor = cursors[slot];
    return cursor == null
        ? unprobedSlots.get(slot)
        : cursor.isBusy || cursor.nextDueMillis != NEVER;
  }

  public void acquireSlots(SlotRange slots) {
    releaseSlots(slots);
    unprobedSlots.set(slots.getStart(), slots.getEnd());
  }

  @Override
  public RecordKind getKind() {
    return settings.kind();
  }

  @Override
  public void onSlotProbed(int slot, @Nullable ByteString lowerBound) {
    SlotCursor cursor = requireNonNull(findCursor(slot));
    unprobedSlots.clear(slot);
    if (lowerBound != null) {
      cursor.nextDueMillis = Math.min(cursor.nextDueMillis, getDueMillis(lowerBound));
      cursor.trackTimer(getDueMillis(lowerBound));
    }
    makeIdle(cursor);
  }

  @Override
  public void onBatchProbed() {
    scanDueSlots();
  }

  public boolean hasUnprobedSlots() {
    return !unprobedSlots.isEmpty();
  }

  public void releaseSlots(SlotRange slots) {
    unprobedSlots.clear(slots.getStart(), slots.getEnd());
    tasks.releaseSlots(slots);
    awaitedTasks.releaseSlots(slots);
    for (int slot = slots.getStart(); slot < slots.getEnd(); slot++) {
      SlotCursor cursor = cursors[slot];
      if (cursor != null) {
        idleCursors.remove(cursor);
        scanStartsByCursor.remove(cursor);
        droppedTimers.removeTimers(slot, 0);
        outstandingTaskCount -= cursor.taskCount;
        cursors[slot] = null;
      }
    }
  }

  public void onTimeOffsetsChanged() {
    List<SlotCursor> idle = List.copyOf(idleCursors);
    idleCursors.clear();
    for (SlotCursor cursor : cursors) {
      if (cursor != null) {
        cursor.timeOffsetMillis = host.getTimeOffsetMillis(cursor.slot);
      }
    }
    idleCursors.addAll(idle);
  }

  public void onTick() {
    if (!failedDueMillis.isEmpty() && host.getMonotonicMillis() >= nextRetryMillis) {
      nextRetryMillis = host.getMonotonicMillis() + RETRY_INTERVAL_MILLIS;
      failedDueMillis.forEach((slot, dueMillis) -> trackEntry(slot, dueMillis, null, true));
      failedDueMillis.clear();
    }
    scanDueSlots();
  }

  /** Returns null if the slot is not owned. */
  private @Nullable SlotCursor findCursor(int slot) {
    if (cursors[slot] == null && unprobedSlots.get(slot)) {
      cursors[slot] = new SlotCursor(slot, host.getTimeOffsetMillis(slot));
    }
    return cursors[slot];
  }

  private void makeIdle(SlotCursor cursor) {
    cursor.isBusy = false;
    scanStartsByCursor.remove(cursor);
    if (cursor.nextDueMillis != NEVER) {
      idleCursors.add(cursor);
    }
    cursor.notifyScanListeners();
  }

  /** {@code key} is null if it is unknown. */
  private void trackEntry(int slot, long dueMillis, @Nullable ByteString key, boolean mayBeTimer) {
    SlotCursor cursor = findCursor(slot);
    if (cursor == null) {
      return;
    }
    if (mayBeTimer) {
      cursor.trackTimer(dueMillis);
    }
    if (!cursor.isBusy && cursor.nextDueMillis == NEVER) {
      cursor.knownKeys = new ArrayList<>(2);
    }
    if (key != null && cursor.knownKeys != null && cursor.knownKeys.size() < MAX_KNOWN_KEYS) {
      cursor.knownKeys.add(key);
    } else {
      cursor.knownKeys = null;
    }
    if (dueMillis >= cursor.gapStartMillis && dueMillis < cursor.gapEndMillis) {
      if (dueMillis - cursor.timeOffsetMillis - host.getTimeMillis() < NEAR_FUTURE_MILLIS) {
        cursor.gapStartMillis = dueMillis + 1;
      } else {
        cursor.gapEndMillis = dueMillis;
      }
    }
    if (dueMillis <= cursor.nextDueMillis) {
      if (cursor.nextDueMillis != NEVER) {
        idleCursors.remove(cursor);
      }
      cursor.nextDueMillis = dueMillis;
      cursor.resumeKey = null;
      if (!cursor.isBusy) {
        idleCursors.add(cursor);
      }
    }
  }

  private void scanDueSlots() {
    long nowMillis = host.getTimeMillis();
    if (isScanning || outstandingTaskCount >= MAX_OUTSTANDING_TASKS) {
      return;
    }
    List<SlotCursor> batch = new ArrayList<>();
    int maxSlotCount =
        settings.delayMillis() == 0 ? MAX_SLOTS_PER_SCAN : MAX_SLOTS_PER_DELAYED_SCAN;
    while (batch.size() < maxSlotCount
        && !idleCursors.isEmpty()
        && idleCursors.first().getNextDueCalendarMillis() <= nowMillis - settings.delayMillis()) {
      SlotCursor cursor = idleCursors.removeFirst();
      if (cursor.tryPostponeScan(nowMillis + cursor.timeOffsetMillis)) {
        makeIdle(cursor);
      } else {
        batch.add(cursor);
      }
    }
    if (batch.isEmpty()) {
      return;
    }
    int pageSize =
        batch.stream().anyMatch(cursor -> cursor.resumeKey != null)
            ? Math.clamp(MAX_OUTSTANDING_TASKS / batch.size(), MIN_PAGE_SIZE, MAX_PAGE_SIZE)
            : MIN_PAGE_SIZE;
    List<SlotScan> scans =
        batch.stream()
            .map(cursor -> new SlotScan(cursor, nowMillis + cursor.timeOffsetMillis))
            .toList();
    isScanning = true;
    host.scanRanges(
        scans.stream().map(scan -> scan.range).toList(),
        pageSize,
        settings.maxScanBytes(),
        pages -> {
          isScanning = false;
          long byteCount = 0;
          for (int index = 0; index < pages.size(); index++) {
            List<KeyValue> page = pages.get(index);
            byteCount += KeyValue.sumSizeBytes(page);
            boolean isCut = byteCount >= settings.maxScanBytes();
            scans.get(index).processPage(page, isCut ? page.size() : pageSize);
          }
          scans.subList(pages.size(), scans.size()).forEach(SlotScan::cancelScan);
          if (scans.size() == MAX_SLOTS_PER_SCAN) {
            scanDueSlots();
          }
        });
  }

  /** One scan of one slot, and the tasks for the due entries that it returned. */
  private final class SlotScan {
    private final SlotCursor cursor;
    private final long nowMillis;
    private final long startMillis;
    private final KeyRange range;
    private final boolean endsAtGap;
    private boolean isPageFull;

    SlotScan(SlotCursor cursor, long nowMillis) {
      this.cursor = cursor;
      this.nowMillis = nowMillis;
      this.startMillis = cursor.nextDueMillis;
      this.endsAtGap = Math.max(nowMillis, cursor.gapStartMillis) < cursor.gapEndMillis;
      long endMillis = endsAtGap ? Math.max(cursor.gapStartMillis, cursor.nextDueMillis) : NEVER;
      KeyRange whole =
          new KeyRange(
              startKey(cursor.slot, cursor.nextDueMillis).build(),
              startKey(cursor.slot, endMillis).build());
      this.range = cursor.resumeKey == null ? whole : whole.getRangeAfter(cursor.resumeKey);
      if (!endsAtGap) {
        // Provisional: entries that are added during the scan, and its result, narrow it.
        cursor.gapStartMillis = nowMillis + 1;
        cursor.gapEndMillis = NEVER;
      }
      if (cursor.resumeKey == null) {
        cursor.trackTimer(droppedTimers.removeTimers(cursor.slot, startMillis));
      }
      scanStartsByCursor.put(cursor, startMillis);
      cursor.isBusy = true;
      cursor.nextDueMillis = NEVER;
      cursor.scannedTimerMillis = cursor.nextTimerMillis;
      cursor.nextTimerMillis = NEVER;
      cursor.resumeKey = null;
    }

    /** The slot was not read, and is still due. */
    void cancelScan() {
      if (!isReleased()) {
        cursor.nextDueMillis = Math.min(cursor.nextDueMillis, startMillis);
        cursor.trackTimer(cursor.scannedTimerMillis);
        cursor.scannedTimerMillis = NEVER;
        cursor.gapEndMillis = cursor.gapStartMillis;
        makeIdle(cursor);
      }
    }

    void processPage(List<KeyValue> page, int pageSize) {
      if (isReleased()) {
        return;
      }
      List<KeyValue> due =
          page.stream().takeWhile(entry -> getDueMillis(entry.key()) <= nowMillis).toList();
      isPageFull = due.size() == pageSize;
      long remainderMillis = endsAtGap ? cursor.gapEndMillis : NEVER;
      if (isPageFull || due.size() < page.size()) {
        remainderMillis = getDueMillis(page.get(Math.min(due.size(), pageSize - 1)).key());
      }
      if (!endsAtGap) {
        cursor.gapEndMillis = Math.min(cursor.gapEndMillis, remainderMillis);
      }
      if (remainderMillis < cursor.nextDueMillis) {
        cursor.nextDueMillis = remainderMillis;
        cursor.resumeKey = isPageFull ? due.getLast().key() : null;
      }
      // The remainder is of unknown kind, but no timer precedes the bound of the whole scan.
      cursor.trackTimer(Math.max(remainderMillis, cursor.scannedTimerMillis));
      cursor.scannedTimerMillis = NEVER;
      cursor.unfinishedEntries = due.isEmpty() ? null : new LinkedHashSet<>(due);
      for (int start = 0; start < due.size(); start += settings.entriesPerTask()) {
        submitTask(due.subList(start, Math.min(due.size(), start + settings.entriesPerTask())));
      }
      if (due.isEmpty()) {
        makeIdle(cursor);
      }
      cursor.notifyScanListeners();
    }

    private void submitTask(List<KeyValue> entries) {
      cursor.taskCount++;
      outstandingTaskCount++;
      tasks.addTask(
          cursor.slot,
          new EngineHost.Task() {
            @Override
            public void executeTransaction(Transaction transaction) {
              handler.handleEntries(transaction, entries);
              transaction.runAfterSuccess(() -> finishTask(entries));
            }

            @Override
            public void onFailure(RuntimeException failure) {
              LOG.error("A {} task of slot {} failed", settings.kind(), cursor.slot, failure);
              failedDueMillis.merge(cursor.slot, getDueMillis(entries.getFirst().key()), Math::min);
              finishTask(entries);
            }
          });
    }

    private void finishTask(List<KeyValue> entries) {
      if (isReleased()) {
        return;
      }
      outstandingTaskCount--;
      entries.forEach(requireNonNull(cursor.unfinishedEntries)::remove);
      if (--cursor.taskCount == 0) {
        cursor.unfinishedEntries = null;
        makeIdle(cursor);
        // Other slots wait for the next tick, which paces a model that loops without waiting.
        if (isPageFull) {
          scanDueSlots();
        }
      }
    }

    private boolean isReleased() {
      return !cursor.equals(cursors[cursor.slot]);
    }
  }
}
