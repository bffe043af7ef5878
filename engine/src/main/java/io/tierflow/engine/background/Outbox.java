package io.tierflow.engine.background;

import com.google.protobuf.ByteString;
import io.tierflow.engine.EngineHost;
import io.tierflow.engine.Transaction;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.ThrownSignal;
import io.tierflow.engine.state.Channel;
import io.tierflow.engine.state.RecordKind;
import io.tierflow.engine.state.Records;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends commands to other slots, and resends them until their records are removed.
 *
 * <p>It tracks a bounded number of entries on the heap. A slot that was just acquired, or that has
 * entries beyond the bound, is scanned when there is capacity. Each {@link Target} has a reserve
 * beyond the bound, so that an unavailable partition does not hold all of it.
 *
 * <p>Few commands per target are unanswered at a time, so a burst waits here and not in the
 * target's queue, where it would delay requests and the answers that end it.
 */
public final class Outbox implements SlotProbe.ProbedIndex {
  private static final int MAX_TRACKED_COUNT = 65_536;
  private static final int RESERVED_COUNT_PER_TARGET = 1_024;
  private static final int WINDOW_SIZE = 512;
  private static final int MAX_RESENDS_PER_TICK = 512;

  /** Bounds a scan and a tick's resends, because one delivery can have megabytes. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** Above the size of a batch of small messages. */
  private static final int MAX_UNRESERVED_BYTES = 128 << 10;

  private static final int MAX_SLOTS_PER_SCAN = 512;
  private static final int PAGE_SIZE = 16;
  private static final long NO_BOUND = Long.MAX_VALUE;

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

  /** The other slots that may have untracked entries. */
  private final Map<Integer, UnscannedSlot> unscannedSlots = new LinkedHashMap<>();

  /** At most the purge bound of any entry. It is lowered at once and raised on the next tick. */
  private long purgeBoundMillis = NO_BOUND;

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

  /** An open is answered only after deliveries and closes, so those must not queue behind it. */
  private record Target(int partitionId, boolean isOpen) {}

  /** Commands that stay unanswered must not delay new ones. */
  private record WindowId(Target target, boolean isForResends) {}

  private static final class Window {
    final SequencedSet<TrackedEntry> waitingEntries = new LinkedHashSet<>();

    /** The entries that are neither answered nor timed out. */
    int sentCount;
  }

  private static final class TrackedEntry {
    final ByteString key;
    final int targetSlot;
    final int sizeBytes;
    final long purgeBoundMillis;
    final long trackedAtMillis;
    Target target;
    @Nullable Window window;
    long timeoutMillis;
    long resendAtMillis;
    long queueSequence = -1;
    boolean isResending;

    TrackedEntry(ByteString key, OutboxRecord record, Target target, long trackedAtMillis) {
      this.target = target;
      this.key = key;
      this.targetSlot = record.getTargetSlot();
      this.sizeBytes = record.getSerializedSize();
      this.purgeBoundMillis = getPurgeBoundMillis(record);
      this.trackedAtMillis = trackedAtMillis;
    }
  }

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

  public void removeEntry(Transaction transaction, long id) {
    ByteString key = createKey(transaction, id);
    transaction.delete(key);
    transaction.runAfterSuccess(() -> {
      TrackedEntry entry = trackedEntries.get(key);
      if (entry != null) {
        timeouts.recordAnswer(
            host.getRoutedPartitionId(entry.targetSlot),
            host.getMonotonicMillis() - entry.trackedAtMillis);
        Window window = entry.window;
        untrackEntry(key);
        if (window != null) {
          sendWaitingEntries(window, 1);
        }
      }
    });
  }

  /**
   * Returns the least purge bound of all entries as a calendar time, or 0 while a slot's entries
   * are unknown.
   */
  public long getPurgeBoundMillis() {
    return unprobedSlots.isEmpty() ? purgeBoundMillis : 0;
  }

  /** Entries are tracked in the order of time, so the first has waited longest. */
  public long getLongestWaitMillis() {
    return trackedEntries.isEmpty()
        ? 0
        : host.getMonotonicMillis() - trackedEntries.values().iterator().next().trackedAtMillis;
  }

  /** Returns a sequence above those of all opens of signal subscriptions so far. */
  long getNextSignalOpenSequence() {
    return nextSignalOpenSequence;
  }

  /** Returns a lower bound of the sequences of the unacknowledged opens of signal subscriptions. */
  long getOldestSignalOpenSequence() {
    if (!unprobedSlots.isEmpty() || !unscannedSlots.isEmpty()) {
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
      markUnscanned(slot, 0);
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
    unscannedSlots.keySet().removeIf(slot -> Slots.containsSlot(slots, slot));
    isBoundStale = true;
  }

  public void resendAll() {
    trackedCountsByTarget.clear();
    for (TrackedEntry entry : trackedEntries.values()) {
      entry.target = new Target(host.getRoutedPartitionId(entry.targetSlot), entry.target.isOpen());
      trackedCountsByTarget.merge(entry.target, 1, Integer::sum);
      // The new owner or leader may not serve yet.
      entry.timeoutMillis = getFirstTimeoutMillis(entry);
      enqueueEntry(entry, true);
    }

    resendDueEntries();
  }

  public void onTick() {
    resentBytesInTick = 0;
    startScan();
    resendDueEntries();
    if (isBoundStale) {
      recomputePurgeBound();
    }
  }

  public void recomputePurgeBound() {
    isBoundStale = false;
    purgeBoundMillis = NO_BOUND;
    trackedEntries.forEach(
        (key, entry) -> decreasePurgeBound(getSlot(key), entry.purgeBoundMillis));
    unscannedSlots.forEach(
        (slot, unscanned) -> decreasePurgeBound(slot, unscanned.purgeBoundMillis));
  }

  private void trackEntry(ByteString key, OutboxRecord record) {
    untrackEntry(key);
    if (!hasCapacity(record)) {
      markUnscanned(getSlot(key), getPurgeBoundMillis(record));
      return;
    }
    TrackedEntry entry = addTrackedEntry(key, record);
    if (isSignalOpen(record)) {
      signalOpenSequences.put(key, nextSignalOpenSequence++);
    }
    decreasePurgeBound(getSlot(key), getPurgeBoundMillis(record));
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
        host.getRoutedPartitionId(record.getTargetSlot()), record.getCommand().hasOpen());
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
    entry.resendAtMillis = host.getMonotonicMillis() + entry.timeoutMillis;
    entry.queueSequence = nextQueueSequence++;
    resendQueue.add(entry);
  }

  private long getFirstTimeoutMillis(TrackedEntry entry) {
    return timeouts.getFirstTimeoutMillis(host.getRoutedPartitionId(entry.targetSlot));
  }

  private void markUnscanned(int slot, long boundMillis) {
    boolean isKnown = unscannedSlots.containsKey(slot);
    UnscannedSlot unscanned =
        unscannedSlots.computeIfAbsent(slot, _ -> new UnscannedSlot(slot, kind));
    unscanned.needsAnotherPass = isKnown;
    unscanned.purgeBoundMillis = Math.min(unscanned.purgeBoundMillis, boundMillis);
    decreasePurgeBound(slot, boundMillis);
  }

  private void resendDueEntries() {
    long nowMillis = host.getMonotonicMillis();
    while (!resendQueue.isEmpty() && resendQueue.first().resendAtMillis <= nowMillis) {
      TrackedEntry entry = resendQueue.first();
      entry.timeoutMillis = ResendTimeouts.getNextTimeoutMillis(entry.timeoutMillis);
      enqueueEntry(entry, true);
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

  /** With little capacity, only ticks scan, for the entries that fit into a reserve. */
  private void scanSlots() {
    if (trackedEntries.size() <= MAX_TRACKED_COUNT / 2) {
      startScan();
    }
  }

  private void startScan() {
    if (isScanning || unscannedSlots.isEmpty()) {
      return;
    }
    List<UnscannedSlot> batch = unscannedSlots.values().stream().limit(MAX_SLOTS_PER_SCAN).toList();
    int pageSize = Math.max(PAGE_SIZE, MAX_SLOTS_PER_SCAN / batch.size());
    isScanning = true;
    host.scanRanges(
        batch.stream().map(unscanned -> unscanned.range).toList(),
        pageSize,
        MAX_BATCH_BYTES,
        pages -> {
          isScanning = false;
          long byteCount = 0;
          for (int index = 0; index < pages.size(); index++) {
            List<KeyValue> page = pages.get(index);
            byteCount += KeyValue.sumSizeBytes(page);
            trackPage(
                batch.get(index), page, page.size() == pageSize || byteCount >= MAX_BATCH_BYTES);
          }
          resendDueEntries();
          scanSlots();
        });
  }

  private void trackPage(UnscannedSlot unscanned, List<KeyValue> page, boolean mayHaveMore) {
    if (!unscannedSlots.remove(unscanned.slot, unscanned)) {
      return;
    }
    isBoundStale = true;
    for (KeyValue entry : page) {
      if (!trackedEntries.containsKey(entry.key())) {
        OutboxRecord record = Records.parseRecord(OutboxRecord.parser(), entry.value());
        if (!hasCapacity(record)) {
          unscanned.needsAnotherPass = true;
          continue;
        }
        enqueueEntry(addTrackedEntry(entry.key(), record), true);
        if (isSignalOpen(record)) {
          signalOpenSequences.putFirst(entry.key(), SCANNED_SEQUENCE);
        }
      }
    }
    if (mayHaveMore) {
      unscanned.range = unscanned.range.getRangeAfter(page.getLast().key());
      unscannedSlots.put(unscanned.slot, unscanned);
    } else if (unscanned.needsAnotherPass) {
      markUnscanned(unscanned.slot, unscanned.purgeBoundMillis);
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

  private static long getPurgeBoundMillis(OutboxRecord record) {
    return record.hasPurgeBoundMillis() ? record.getPurgeBoundMillis() : NO_BOUND;
  }

  private static boolean hasThrower(OutboxRecord record) {
    return record.getCommand().getSignal().hasThrower();
  }

  private static boolean isSignalOpen(OutboxRecord record) {
    SlotCommand command = record.getCommand();
    return command.hasOpen() && command.getSubscription().getName().equals(Channel.SIGNAL_NAME);
  }

  private static int getSlot(ByteString key) {
    return StorageKeys.getSlotOrNamespace(key);
  }

  private ByteString createKey(Transaction transaction, long id) {
    return kind.startKey(transaction.getSlot()).addLong(id).build();
  }
}
