package io.tierflow.engine.job;

import com.google.protobuf.ByteString;
import io.tierflow.engine.EngineHost;
import io.tierflow.engine.Transaction;
import io.tierflow.engine.state.RecordKind;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consumers of one job type, and a bounded window onto that type's backlog in all owned slots.
 */
final class JobQueue {
  private static final Logger LOG = LoggerFactory.getLogger(JobQueue.class);

  private static final int WINDOW_SIZE = 1_024;
  private static final int MAX_SLOTS_PER_SCAN = 256;
  private static final int MAX_OUTSTANDING_TASKS = 32;

  final List<JobConsumer> consumers = new ArrayList<>();

  /** The last monotonic time at which the queue had a consumer. */
  long lastUsedMillis;

  private final EngineHost host;
  private final String type;
  private final JobDispatcher.BacklogHandler handler;
  private final Runnable onScanFinished;

  /** Backlog entries that wait for credit. They are hints: their jobs may have ended. */
  private final Deque<KeyValue> window = new ArrayDeque<>();

  /** The keys of the entries whose lease task is submitted. */
  private final Set<ByteString> leasingKeys = new LinkedHashSet<>();

  /** The slots with entries beyond the window, in round-robin order. */
  private final Map<Integer, SlotCursor> cursors = new LinkedHashMap<>();

  private boolean isScanning;
  private long leaseCount;

  private static final class SlotCursor {
    final int slot;
    KeyRange range;
    boolean hasGrownDuringScan;

    SlotCursor(int slot, KeyRange range) {
      this.slot = slot;
      this.range = range;
    }
  }

  JobQueue(
      EngineHost host, String type, JobDispatcher.BacklogHandler handler, Runnable onScanFinished) {
    this.host = host;
    this.type = type;
    this.handler = handler;
    this.onScanFinished = onScanFinished;
  }

  /** Returns the number of jobs that the consumers' credit covers beyond the known backlog. */
  long getSpareCredit() {
    return getCredit() - window.size() - leasingKeys.size();
  }

  /** Returns the consumer with credit beyond {@code reserved} that has waited longest, or null. */
  @Nullable JobConsumer selectConsumer(List<JobConsumer> reserved) {
    JobConsumer selected = null;
    long selectedRank = Long.MAX_VALUE;
    for (JobConsumer consumer : consumers) {
      int lastIndex = reserved.lastIndexOf(consumer);
      long rank = lastIndex < 0 ? consumer.lastLeaseNumber : leaseCount + 1 + lastIndex;
      if (rank < selectedRank && consumer.getCredit() > Collections.frequency(reserved, consumer)) {
        selected = consumer;
        selectedRank = rank;
      }
    }
    return selected;
  }

  void pushJob(JobConsumer consumer, LeasedJob.Builder job) {
    consumer.lastLeaseNumber = ++leaseCount;
    consumer.pushJob(job);
  }

  /** Notes a new entry, which follows all others of its slot. */
  void addEntry(int slot, KeyValue entry) {
    SlotCursor cursor = cursors.get(slot);
    if (cursor != null) {
      cursor.hasGrownDuringScan = true;
    } else if (window.size() < WINDOW_SIZE / 2) {
      window.add(entry);
    } else {
      cursors.put(slot, new SlotCursor(slot, new KeyRange(entry.key(), getRange(slot).end())));
    }
    dispatchJobs();
  }

  /** Schedules a scan of the slot's whole backlog of this type. */
  void addSlot(int slot) {
    cursors.put(slot, new SlotCursor(slot, getRange(slot)));
  }

  void releaseSlots(SlotRange slots) {
    window.removeIf(
        entry -> Slots.containsSlot(slots, StorageKeys.getSlotOrNamespace(entry.key())));
    leasingKeys.removeIf(key -> Slots.containsSlot(slots, StorageKeys.getSlotOrNamespace(key)));
    cursors.keySet().removeIf(slot -> Slots.containsSlot(slots, slot));
    dispatchJobs();
  }

  /** Counts one job for each slot with entries beyond the window. */
  int estimateBacklog() {
    return window.size() + leasingKeys.size() + cursors.size();
  }

  /** Returns whether the consumers know if there is a backlog. */
  boolean isBacklogKnown() {
    return !window.isEmpty() || !leasingKeys.isEmpty() || cursors.isEmpty();
  }

  /** Spends credit on the window, refills the window, and reports changes of the backlog. */
  void dispatchJobs() {
    long taskLimit = Math.min(getCredit(), MAX_OUTSTANDING_TASKS);
    while (!window.isEmpty() && leasingKeys.size() < taskLimit) {
      submitLeaseTask(window.removeFirst());
    }
    if (!isScanning && !cursors.isEmpty() && window.size() < WINDOW_SIZE / 2) {
      refillWindow();
    }
    if (isBacklogKnown()) {
      boolean hasBacklog = !window.isEmpty() || !leasingKeys.isEmpty();
      consumers.forEach(consumer -> consumer.reportBacklog(hasBacklog));
    }
  }

  private long getCredit() {
    long credit = 0;
    for (JobConsumer consumer : consumers) {
      credit += consumer.getCredit();
    }
    return credit;
  }

  private void submitLeaseTask(KeyValue entry) {
    if (!leasingKeys.add(entry.key())) {
      return;
    }
    host.submitTask(
        StorageKeys.getSlotOrNamespace(entry.key()),
        new EngineHost.Task() {
          @Override
          public void executeTransaction(Transaction transaction) {
            JobConsumer consumer = selectConsumer(List.of());
            if (consumer != null) {
              handler.leaseJob(transaction, entry, consumer);
            }
            transaction.runAfterSuccess(() -> {
              if (leasingKeys.remove(entry.key()) && consumer == null) {
                window.addFirst(entry);
              }
              dispatchJobs();
            });
          }

          @Override
          public void onFailure(RuntimeException failure) {
            LOG.error("Leasing a job failed; it stays in the backlog until the next term", failure);
            leasingKeys.remove(entry.key());
            dispatchJobs();
          }
        });
  }

  private void refillWindow() {
    List<SlotCursor> batch = cursors.values().stream().limit(MAX_SLOTS_PER_SCAN).toList();
    batch.forEach(cursor -> cursor.hasGrownDuringScan = false);
    int pageSize = WINDOW_SIZE / 2 / batch.size();
    isScanning = true;
    host.scanRanges(
        batch.stream().map(cursor -> cursor.range).toList(),
        pageSize,
        pages -> {
          isScanning = false;
          for (int index = 0; index < batch.size(); index++) {
            addPage(batch.get(index), pages.get(index), pageSize);
          }
          dispatchJobs();
          onScanFinished.run();
        });
  }

  private void addPage(SlotCursor cursor, List<KeyValue> page, int pageSize) {
    if (!cursors.remove(cursor.slot, cursor)) {
      return;
    }
    window.addAll(page);
    if (!page.isEmpty()) {
      cursor.range = cursor.range.getRangeAfter(page.getLast().key());
    }
    if (page.size() == pageSize || cursor.hasGrownDuringScan) {
      cursors.put(cursor.slot, cursor);
    }
  }

  private KeyRange getRange(int slot) {
    return RecordKind.BACKLOG.startKey(slot).addString(type).buildRange();
  }
}
