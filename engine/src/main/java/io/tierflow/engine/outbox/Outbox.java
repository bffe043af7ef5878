package io.tierflow.engine.outbox;

import static io.tierflow.engine.outbox.OutboxRecords.NO_BOUND;
import static io.tierflow.engine.outbox.OutboxRecords.getBoundMillis;
import static io.tierflow.engine.outbox.OutboxRecords.getSlot;
import static io.tierflow.engine.outbox.OutboxRecords.hasThrower;
import static io.tierflow.engine.outbox.OutboxRecords.isSignalOpen;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.index.SlotProbe;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.ThrownSignal;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends commands to other slots, and resends them until their records are removed.
 *
 * <p>It tracks a bounded number of entries on the heap. Each {@link Target} has a reserve beyond
 * the bound, so that an unavailable partition does not hold all of it, and a queue of the slots
 * with its untracked entries, which are scanned when it has capacity. The answer to a tracked entry
 * can depend on an untracked one, so an entry that times out yields its capacity to that queue.
 *
 * <p>Few commands per target are unanswered at a time, so a burst waits here and not in the
 * target's queue, where it would delay requests and the answers that end it.
 */
public final class Outbox implements SlotProbe.ProbedIndex {
  private static final int MAX_TRACKED_COUNT = 65_536;
  private static final int RESERVED_COUNT_PER_TARGET = 1_024;

  /** Scans leave capacity for new entries, which must not queue behind unanswered ones. */
  private static final int MAX_TRACKED_COUNT_FOR_SCANS = MAX_TRACKED_COUNT - 8_192;

  private static final int MIN_ENTRIES_PER_SCAN = 512;
  private static final int RECOMPUTED_BOUNDS_PER_TICK = 2_048;
  private static final int WINDOW_SIZE = 512;
  private static final int MAX_RESENDS_PER_TICK = 512;

  /** Bounds a scan and a tick's resends, because one delivery can have megabytes. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** Above the size of a batch of small messages. */
  private static final int MAX_UNRESERVED_BYTES = 128 << 10;

  private static final int MAX_SLOTS_PER_SCAN = 512;
  private static final int PAGE_SIZE = 16;

  /** Below the sequence of any open that was written in this term. */
  private static final long SCANNED_SEQUENCE = 0;

  private final EngineHost host;
  private final RecordKind kind;
  private final SignalGate signalGate;

  private final ResendTimeouts timeouts = new ResendTimeouts();
  private final Map<ByteString, TrackedEntry> trackedEntries = new LinkedHashMap<>();

  private final Map<Target, Integer> trackedCountsByTarget = new HashMap<>();

  /** The windows with entries, of which the least recently served is first. */
  private final SequencedMap<WindowId, Window> windows = new LinkedHashMap<>();

  /** The sent entries in the order of their timeouts. */
  private final NavigableSet<TrackedEntry> resendQueue =
      new TreeSet<>(
          Comparator.<TrackedEntry>comparingLong(entry -> entry.resendAtMillis)
              .thenComparingLong(entry -> entry.queueSequence));

  /** The sequence of each tracked open of a signal subscription, in ascending order. */
  private final SequencedMap<ByteString, Long> signalOpenSequences = new LinkedHashMap<>();

  /** The acquired slots that have not been probed. */
  private final BitSet unprobedSlots = new BitSet();

  /**
   * The other slots that may have untracked entries. The least recently scanned target, and its
   * least recently scanned slot, are first. No queue is empty.
   */
  private final SequencedMap<Target, Map<Integer, UnscannedSlot>> scanQueues =
      new LinkedHashMap<>();

  /** At most the purge bound of any entry. It is lowered at once and raised on a later tick. */
  private long purgeBoundMillis = NO_BOUND;

  /** The least {@code trackedAtMillis} of the evicted entries, until all are tracked again. */
  private long oldestEvictedMillis = Long.MAX_VALUE;

  private int staleBoundTickCount;
  private long nextSignalOpenSequence = SCANNED_SEQUENCE + 1;
  private long nextQueueSequence;
  private long resentBytesInTick;
  private boolean isBoundStale;
  private boolean isScanning;

  /** Decides when a signal that an instance has thrown may leave. */
  @FunctionalInterface
  public interface SignalGate {
    /** Runs {@code send} after {@code transaction}, or else may run {@code retry} later. */
    void sendOrHold(
        Transaction transaction, ThrownSignal signal, Runnable send, EngineHost.Task retry);
  }

  /** Commands that stay unanswered must not delay new ones. */
  private record WindowId(Target target, boolean isForResends) {}

  private static final class UnscannedSlot {
    final int slot;
    KeyRange range;
    long purgeBoundMillis = NO_BOUND;

    /** An entry was left untracked since the current pass began, so another pass must follow. */
    boolean needsAnotherPass;

    UnscannedSlot(int slot, RecordKind kind) {
      this.slot = slot;
      this.range = kind.startKey(slot).buildRange();
    }
  }

  public Outbox(EngineHost host, RecordKind kind, SignalGate signalGate) {
    this.host = host;
    this.kind = kind;
    this.signalGate = signalGate;
  }

  public @Nullable OutboxRecord findEntry(Transaction transaction, long id) {
    return readEntry(transaction, createKey(transaction, id));
  }

  /** Adds or replaces the entry {@code id}, and sends its command when the target has room. */
  public void putEntry(Transaction transaction, long id, OutboxRecord record) {
    ByteString key = createKey(transaction, id);
    transaction.put(key, record.toByteString());
    transaction.runAfterSuccess(() -> trackEntry(key, record));
  }

  /** Replaces an entry by one with a later purge bound. Its wait and its resends continue. */
  public void renewEntry(Transaction transaction, long id, OutboxRecord record) {
    ByteString key = createKey(transaction, id);
    transaction.put(key, record.toByteString());
    transaction.runAfterSuccess(() -> {
      TrackedEntry entry = trackedEntries.get(key);
      if (entry != null) {
        entry.purgeBoundMillis = getBoundMillis(record);
        isBoundStale = true;
      }
    });
  }

  public void removeEntry(Transaction transaction, long id) {
    ByteString key = createKey(transaction, id);
    transaction.delete(key);
    transaction.runAfterSuccess(() -> {
      TrackedEntry entry = trackedEntries.get(key);
      if (entry != null) {
        int partitionId = host.getRoutedPartitionId(entry.targetSlot);
        long nowMillis = host.getMonotonicMillis();
        timeouts.recordAnswer(partitionId, nowMillis - entry.trackedAtMillis);
        timeouts.recordProgress(partitionId, entry.firstSentMillis, nowMillis);
        Window window = entry.window;
        untrackEntry(key);
        if (window != null) {
          sendWaitingEntries(window, 1);
        }
      }
    });
  }

  /** Returns the entries' least purge bound as a calendar time, or 0 while any is unknown. */
  public long getPurgeBoundMillis() {
    return unprobedSlots.isEmpty() ? purgeBoundMillis : 0;
  }

  /** Returns for how long this term has tracked the entry {@code id}, or 0. */
  public long getWaitMillis(Transaction transaction, long id) {
    TrackedEntry entry = trackedEntries.get(createKey(transaction, id));
    return entry == null ? 0 : host.getMonotonicMillis() - entry.trackedAtMillis;
  }

  /** Entries are tracked in the order of time, so the first has waited longest. */
  public long getLongestWaitMillis() {
    long nowMillis = host.getMonotonicMillis();
    long oldestMillis =
        trackedEntries.isEmpty()
            ? nowMillis
            : trackedEntries.values().iterator().next().trackedAtMillis;
    return nowMillis - Math.min(oldestMillis, oldestEvictedMillis);
  }

  /** Returns whether a partition owes an answer, and has given none for the longest timeout. */
  public boolean hasSilentPartition() {
    return timeouts.hasSilentPartition(host.getMonotonicMillis());
  }

  /** Returns a sequence above those of all opens of signal subscriptions so far. */
  public long getNextSignalOpenSequence() {
    return nextSignalOpenSequence;
  }

  /** Returns a lower bound of the sequences of the unacknowledged opens of signal subscriptions. */
  public long getOldestSignalOpenSequence() {
    if (!unprobedSlots.isEmpty() || !scanQueues.isEmpty()) {
      return SCANNED_SEQUENCE;
    }
    return signalOpenSequences.isEmpty()
        ? nextSignalOpenSequence
        : signalOpenSequences.firstEntry().getValue();
  }

  public void acquireSlots(SlotRange slots) {
    unprobedSlots.set(slots.getStart(), slots.getEnd());
  }

  @Override
  public RecordKind getKind() {
    return kind;
  }

  @Override
  public void onSlotProbed(int slot, @Nullable ByteString lowerBound) {
    unprobedSlots.clear(slot);
    if (lowerBound != null) {
      UnscannedSlot unscanned = markUnscanned(Target.UNKNOWN, slot, 0);
      // Calls wait for this scan, and a busy slot has many tombstones below the bound.
      unscanned.range = new KeyRange(lowerBound, unscanned.range.end());
    }
  }

  @Override
  public void onBatchProbed() {
    scanSlots();
  }

  public void releaseSlots(SlotRange slots) {
    unprobedSlots.clear(slots.getStart(), slots.getEnd());
    trackedEntries.keySet().stream()
        .filter(key -> Slots.containsSlot(slots, getSlot(key)))
        .toList()
        .forEach(this::untrackEntry);
    for (Map<Integer, UnscannedSlot> queue : scanQueues.values()) {
      queue.keySet().removeIf(slot -> Slots.containsSlot(slots, slot));
    }
    removeEmptyScanQueues();
    isBoundStale = true;
  }

  public void rerouteEntries() {
    trackedCountsByTarget.clear();
    for (TrackedEntry entry : trackedEntries.values()) {
      entry.target =
          new Target(host.getRoutedPartitionId(entry.targetSlot), entry.target.commandKind());
      trackedCountsByTarget.merge(entry.target, 1, Integer::sum);
      restartEntry(entry);
    }

    resendDueEntries();
  }

  public void resendEntries(int partitionId) {
    for (TrackedEntry entry : trackedEntries.values()) {
      if (entry.target.partitionId() == partitionId) {
        restartEntry(entry);
      }
    }

    resendDueEntries();
  }

  private void restartEntry(TrackedEntry entry) {
    // The new owner or leader may not serve yet.
    entry.timeoutMillis = getFirstTimeoutMillis(entry);
    entry.firstSentMillis = TrackedEntry.NOT_SENT;
    enqueueEntry(entry, true);
  }

  public void onTick() {
    resentBytesInTick = 0;
    scanSlots();
    resendDueEntries();
    if (isBoundStale
        && ++staleBoundTickCount * RECOMPUTED_BOUNDS_PER_TICK >= trackedEntries.size()) {
      recomputePurgeBound();
    }
  }

  public void recomputePurgeBound() {
    isBoundStale = false;
    staleBoundTickCount = 0;
    purgeBoundMillis = NO_BOUND;
    trackedEntries.forEach(
        (key, entry) -> decreasePurgeBound(getSlot(key), entry.purgeBoundMillis));
    for (Map<Integer, UnscannedSlot> queue : scanQueues.values()) {
      queue.forEach((slot, unscanned) -> decreasePurgeBound(slot, unscanned.purgeBoundMillis));
    }
  }

  private void trackEntry(ByteString key, OutboxRecord record) {

    untrackEntry(key);
    if (!hasCapacity(record)) {
      markUnscanned(getTarget(record), getSlot(key), getBoundMillis(record));
      return;
    }
    TrackedEntry entry = addTrackedEntry(key, record);
    if (isSignalOpen(record)) {
      signalOpenSequences.put(key, nextSignalOpenSequence++);
    }
    decreasePurgeBound(getSlot(key), getBoundMillis(record));
    Window window = enqueueEntry(entry, false);
    if (hasThrower(record)) {
      // The gate needs a transaction.
      sendWaitingEntries(window, 1);
    } else if (window.sentCount < WINDOW_SIZE && window.waitingEntries.size() == 1) {
      startTimeout(window, window.waitingEntries.removeFirst());
      sendEntry(key, record);
    }
  }

  private boolean hasCapacity(OutboxRecord record) {
    return trackedEntries.size() < MAX_TRACKED_COUNT
        || trackedCountsByTarget.getOrDefault(getTarget(record), 0) < RESERVED_COUNT_PER_TARGET;
  }

  private Target getTarget(OutboxRecord record) {
    return new Target(
        host.getRoutedPartitionId(record.getTargetSlot()), Target.getCommandKind(record));
  }

  private TrackedEntry addTrackedEntry(ByteString key, OutboxRecord record) {
    TrackedEntry entry =
        new TrackedEntry(key, record, getTarget(record), host.getMonotonicMillis());
    entry.timeoutMillis = getFirstTimeoutMillis(entry);
    trackedEntries.put(key, entry);
    trackedCountsByTarget.merge(entry.target, 1, Integer::sum);
    return entry;
  }

  private void untrackEntry(ByteString key) {
    TrackedEntry entry = trackedEntries.remove(key);
    if (entry != null) {
      isBoundStale = true;
      leaveWindow(entry);
      trackedCountsByTarget.merge(entry.target, -1, Integer::sum);
      signalOpenSequences.remove(key);
    }
  }

  private Window enqueueEntry(TrackedEntry entry, boolean isResend) {
    leaveWindow(entry);
    Window window =
        windows.computeIfAbsent(new WindowId(entry.target, isResend), _ -> new Window());
    window.waitingEntries.add(entry);
    entry.window = window;
    return window;
  }

  private void leaveWindow(TrackedEntry entry) {
    Window window = entry.window;
    if (window != null && !window.waitingEntries.remove(entry)) {
      resendQueue.remove(entry);
      window.sentCount--;
    }
    entry.window = null;
  }

  private void startTimeout(Window window, TrackedEntry entry) {
    window.sentCount++;
    entry.lastSentMillis = host.getMonotonicMillis();
    if (entry.firstSentMillis == TrackedEntry.NOT_SENT) {
      entry.firstSentMillis = entry.lastSentMillis;
    }
    scheduleResend(entry, entry.lastSentMillis);
  }

  private void scheduleResend(TrackedEntry entry, long nowMillis) {
    entry.resendAtMillis = nowMillis + entry.timeoutMillis;
    entry.queueSequence = nextQueueSequence++;
    resendQueue.add(entry);
  }

  private long getFirstTimeoutMillis(TrackedEntry entry) {
    return timeouts.getFirstTimeoutMillis(host.getRoutedPartitionId(entry.targetSlot));
  }

  private UnscannedSlot markUnscanned(Target target, int slot, long boundMillis) {
    Map<Integer, UnscannedSlot> queue =
        scanQueues.computeIfAbsent(target, _ -> new LinkedHashMap<>());
    boolean isKnown = queue.containsKey(slot);
    UnscannedSlot unscanned = queue.computeIfAbsent(slot, _ -> new UnscannedSlot(slot, kind));
    unscanned.needsAnotherPass = isKnown;
    unscanned.purgeBoundMillis = Math.min(unscanned.purgeBoundMillis, boundMillis);
    decreasePurgeBound(slot, boundMillis);
    return unscanned;
  }

  private void resendDueEntries() {
    long nowMillis = host.getMonotonicMillis();
    while (!resendQueue.isEmpty() && resendQueue.first().resendAtMillis <= nowMillis) {
      TrackedEntry entry = resendQueue.first();
      timeouts.recordTimeout(entry.target.partitionId(), entry.trackedAtMillis, nowMillis);
      if (timeouts.isQueued(
          entry.target.partitionId(), entry.lastSentMillis, nowMillis - entry.timeoutMillis)) {
        // It keeps its position in the window, so a slow target gets neither copies nor more.
        resendQueue.remove(entry);
        scheduleResend(entry, nowMillis);
      } else if (scanQueues.containsKey(entry.target) && !hasScanCapacity(entry.target)) {
        evictEntry(entry);
      } else {
        entry.timeoutMillis = ResendTimeouts.getNextTimeoutMillis(entry.timeoutMillis);
        enqueueEntry(entry, true);
      }
    }
    windows.values().removeIf(window -> window.sentCount == 0 && window.waitingEntries.isEmpty());
    int remainingCount = MAX_RESENDS_PER_TICK;
    for (int index = windows.size();
        index > 0 && remainingCount > 0 && resentBytesInTick < MAX_BATCH_BYTES;
        index--) {
      Map.Entry<WindowId, Window> first = windows.pollFirstEntry();
      windows.put(first.getKey(), first.getValue());
      remainingCount -= sendWaitingEntries(first.getValue(), remainingCount);
    }
  }

  private void evictEntry(TrackedEntry entry) {
    untrackEntry(entry.key);
    markUnscanned(entry.target, getSlot(entry.key), entry.purgeBoundMillis);
    oldestEvictedMillis = Math.min(oldestEvictedMillis, entry.trackedAtMillis);
  }

  /** Returns the number of entries that it has sent. */
  private int sendWaitingEntries(Window window, int maxCount) {
    int count = 0;
    while (count < maxCount
        && window.sentCount < WINDOW_SIZE
        && !window.waitingEntries.isEmpty()
        && resentBytesInTick < MAX_BATCH_BYTES) {
      TrackedEntry entry = window.waitingEntries.removeFirst();
      startTimeout(window, entry);
      count++;
      if (!entry.isResending) {
        entry.isResending = true;
        resentBytesInTick += entry.sizeBytes;
        host.submitTask(getSlot(entry.key), transaction -> resendEntry(transaction, entry));
      }
    }
    return count;
  }

  private @Nullable OutboxRecord readEntry(Transaction transaction, ByteString key) {
    TrackedEntry entry = trackedEntries.get(key);
    if (entry != null && entry.sizeBytes > MAX_UNRESERVED_BYTES) {
      transaction.reserveMemory(entry.sizeBytes);
    }
    return Records.readRecord(transaction, key, OutboxRecord.parser());
  }

  private void resendEntry(Transaction transaction, TrackedEntry entry) {
    ByteString key = entry.key;
    OutboxRecord record = readEntry(transaction, key);
    transaction.runAfterSuccess(() -> entry.isResending = false);
    if (record == null) {
      transaction.runAfterSuccess(() -> untrackEntry(key));
    } else if (hasThrower(record)) {
      signalGate.sendOrHold(
          transaction,
          record.getCommand().getSignal(),
          () -> sendEntry(key, record),
          next -> resendEntry(next, entry));
    } else {
      transaction.runAfterSuccess(() -> sendEntry(key, record));
    }
  }

  private int getScanCapacity(Target target) {
    return Math.max(
        MAX_TRACKED_COUNT_FOR_SCANS - trackedEntries.size(),
        RESERVED_COUNT_PER_TARGET - trackedCountsByTarget.getOrDefault(target, 0));
  }

  private boolean hasScanCapacity(Target target) {
    return getScanCapacity(target) >= MIN_ENTRIES_PER_SCAN;
  }

  private void scanSlots() {
    if (!isScanning && !scanQueues.isEmpty()) {
      scanQueues.keySet().stream()
          .filter(this::hasScanCapacity)
          .findFirst()
          .ifPresent(this::startScan);
    }
  }

  /** Reads no more entries than {@code target} has capacity for, so it skips none of them. */
  private void startScan(Target target) {
    Map<Integer, UnscannedSlot> queue = requireNonNull(scanQueues.get(target));
    scanQueues.putLast(target, queue);
    int maxSlotCount = Math.min(MAX_SLOTS_PER_SCAN, getScanCapacity(target) / PAGE_SIZE);
    List<UnscannedSlot> batch = queue.values().stream().limit(maxSlotCount).toList();
    int pageSize = Math.max(PAGE_SIZE, MIN_ENTRIES_PER_SCAN / batch.size());
    isScanning = true;
    List<KeyRange> ranges = batch.stream().map(unscanned -> unscanned.range).toList();
    Consumer<List<List<KeyValue>>> callback =
        pages -> {
          isScanning = false;
          long byteCount = 0;
          for (int index = 0; index < pages.size(); index++) {
            List<KeyValue> page = pages.get(index);
            byteCount += KeyValue.sumSizeBytes(page);
            UnscannedSlot unscanned = batch.get(index);
            if (!queue.remove(unscanned.slot, unscanned)) {
              continue;
            }
            isBoundStale = true;
            page.forEach(entry -> trackScannedEntry(target, entry));
            if (page.size() == pageSize || byteCount >= MAX_BATCH_BYTES) {
              unscanned.range = unscanned.range.getRangeAfter(page.getLast().key());
              queue.put(unscanned.slot, unscanned);
            } else if (unscanned.needsAnotherPass) {
              markUnscanned(target, unscanned.slot, unscanned.purgeBoundMillis);
            }
          }
          removeEmptyScanQueues();
          resendDueEntries();
          scanSlots();
        };
    if (target.equals(Target.UNKNOWN)) {
      host.scanInheritedRanges(ranges, pageSize, MAX_BATCH_BYTES, callback);
    } else {
      host.scanRanges(ranges, pageSize, MAX_BATCH_BYTES, callback);
    }
  }

  /**
   * Scarce capacity of another target is left to that target's own scans, whose order reaches every
   * entry. The entry's slot is queued again, because its route may have changed.
   */
  private void trackScannedEntry(Target scannedTarget, KeyValue entry) {
    if (trackedEntries.containsKey(entry.key())) {
      return;
    }
    OutboxRecord record = Records.parseRecord(OutboxRecord.parser(), entry.value());
    Target target = getTarget(record);
    if (!target.equals(scannedTarget) && trackedEntries.size() >= MAX_TRACKED_COUNT / 2) {
      markUnscanned(target, getSlot(entry.key()), getBoundMillis(record));
      return;
    }
    enqueueEntry(addTrackedEntry(entry.key(), record), true);
    if (isSignalOpen(record)) {
      signalOpenSequences.putFirst(entry.key(), SCANNED_SEQUENCE);
    }
  }

  private void removeEmptyScanQueues() {
    scanQueues.values().removeIf(Map::isEmpty);
    if (scanQueues.isEmpty()) {
      oldestEvictedMillis = Long.MAX_VALUE;
    }
  }

  private void sendEntry(ByteString key, OutboxRecord record) {
    SlotCommand command =
        SlotCommandTimes.shiftTimes(record.getCommand(), -host.getTimeOffsetMillis(getSlot(key)))
            .toBuilder()
            .setSentAtMillis(host.getTimeMillis())
            .build();
    host.sendSlotCommand(record.getTargetSlot(), command.toByteString());
  }

  private void decreasePurgeBound(int slot, long slotTimeMillis) {
    long calendarMillis =
        SlotCommandTimes.shiftTime(slotTimeMillis, -host.getTimeOffsetMillis(slot));
    purgeBoundMillis = Math.min(purgeBoundMillis, calendarMillis);
  }

  private ByteString createKey(Transaction transaction, long id) {
    return kind.startKey(transaction.getSlot()).addLong(id).build();
  }
}
