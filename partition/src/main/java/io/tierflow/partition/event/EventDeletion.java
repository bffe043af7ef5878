package io.tierflow.partition.event;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.EventLogHeader;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes the pages up to the control group's checkpoint, a few slots per tick. The header has that
 * checkpoint before the first deletion, which is how a reader learns of its gap. What a failover or
 * a move leaves behind is deleted with the next checkpoint.
 */
final class EventDeletion {
  private static final int SLOTS_PER_STEP = 8;

  /** From this many pages on, one range deletion is cheaper. */
  private static final int MAX_SCANNED_COUNT = 32;

  private static final int MAX_SCANNED_BYTES = 32 << 10;

  private final PartitionState state;
  private final EngineHost host;
  private int nextSlot;

  /** The slots that remain to be visited, from {@link #nextSlot} on and around. */
  private int remainingSlotCount;

  /** The last checkpoint for which this or an earlier term has begun to delete. */
  private long passCheckpoint;

  private boolean isScanning;

  EventDeletion(PartitionState state, EngineHost host) {
    this.state = state;
    this.host = host;
    passCheckpoint = state.counters.eventLog.getDeletedCheckpoint();
    // Frequent failovers must not keep the highest slots from their turn.
    nextSlot = Math.floorMod(state.leader.getTerm() * 0x9E3779B9L, Slots.COUNT);
  }

  void onTick() {
    EventLogHeader header = state.counters.eventLog;
    long checkpoint = state.environment.metadata.getHistory().getDeletedCheckpoint();
    if (checkpoint > passCheckpoint) {
      passCheckpoint = checkpoint;
      remainingSlotCount = Slots.COUNT;
      state.counters.eventLog =
          header.toBuilder()
              .setDeletedCheckpoint(Math.max(checkpoint, header.getDeletedCheckpoint()))
              .build();
      state.pipeline.requestHeaderWrite();
    }
    if (remainingSlotCount > 0 && !isScanning) {
      scanNextSlots();
    }
  }

  private void scanNextSlots() {
    List<KeyRange> ranges = new ArrayList<>();
    for (; remainingSlotCount > 0 && ranges.size() < SLOTS_PER_STEP; remainingSlotCount--) {
      if (host.ownsSlot(nextSlot)) {
        ranges.add(
            new KeyRange(
                EventPages.createKey(nextSlot, 0, 0),
                EventPages.createKey(nextSlot, passCheckpoint + 1, 0)));
      }
      nextSlot = (nextSlot + 1) % Slots.COUNT;
    }
    isScanning = true;
    state.environment.searchScans.submitScan(
        () -> !state.ended,
        () -> state.reader.scan(ranges, MAX_SCANNED_COUNT, MAX_SCANNED_BYTES),
        pages -> {
          isScanning = false;
          for (int index = 0; index < ranges.size(); index++) {
            deletePages(ranges.get(index), pages.get(index));
          }
        });
  }

  private void deletePages(KeyRange range, List<KeyValue> firstPages) {
    if (firstPages.isEmpty()) {
      return;
    }
    boolean mayHaveMore =
        firstPages.size() == MAX_SCANNED_COUNT
            || KeyValue.sumSizeBytes(firstPages) >= MAX_SCANNED_BYTES;
    host.submitTask(
        StorageKeys.getSlotOrNamespace(range.start()),
        transaction -> {
          if (mayHaveMore) {
            transaction.deleteRange(range.start(), range.end());
          } else {
            firstPages.forEach(page -> transaction.delete(page.key()));
          }
        });
  }
}
