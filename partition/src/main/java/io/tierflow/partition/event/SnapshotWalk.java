package io.tierflow.partition.event;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Engine;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.EventLogHeader;
import io.tierflow.protocol.schema.History;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the engine write a snapshot of each running instance, in the order of the slots and at most
 * one batch per tick. The header has the slot from which a new leader continues.
 */
final class SnapshotWalk {
  private static final int MAX_BATCH_SLOTS = 64;
  private static final int MAX_BATCH_RECORDS = 128;
  private static final int MAX_BATCH_BYTES = 64 << 10;

  /** An instance can have megabytes of events, and a full disk stops only those that follow. */
  private static final int MAX_RUNNING_SNAPSHOTS = 4;

  /** The snapshots in the owned slots from {@code startSlot} to {@code endSlot} exclusive. */
  private static final class Batch {
    final int startSlot;
    int endSlot;

    /** If set, the batch ends with this key, in the slot before {@link #endSlot}. */
    @Nullable ByteString lastKey;

    /** The scan, and then the snapshots. */
    int pendingCount = 1;

    /** The records of the pending snapshots that have not started. */
    final Deque<KeyValue> waitingRecords = new ArrayDeque<>();

    Batch(int startSlot) {
      this.startSlot = startSlot;
      this.endSlot = startSlot;
    }
  }

  private final PartitionState state;
  private final EngineHost host;
  private final Engine engine;
  private @Nullable Batch batch;

  /** If it is in the header's walk_slot, the records up to this key are done. */
  private @Nullable ByteString resumeKey;

  SnapshotWalk(PartitionState state, EngineHost host, Engine engine) {
    this.state = state;
    this.host = host;
    this.engine = engine;
  }

  /** The host drops the tasks of released slots, and a batch has skipped acquired ones. */
  void onOwnerChanged(SlotRange slots) {
    if (batch != null && slots.getStart() < batch.endSlot && slots.getEnd() > batch.startSlot) {
      batch = null;
    }
    if (resumeKey != null && Slots.containsSlot(slots, StorageKeys.getSlotOrNamespace(resumeKey))) {
      resumeKey = null;
    }
  }

  void onTick() {
    if (batch != null) {
      if (batch.pendingCount > 0) {
        startSnapshots(batch);
        return;
      }
      finishBatch(batch);
      batch = null;
    }
    EventLogHeader header = state.counters.eventLog;
    long requested = state.environment.metadata.getHistory().getSnapshotCheckpoint();
    if (header.getWalkCheckpoint() > header.getSnapshotCheckpoint()) {
      if (!isPausedForConsumers(header)) {
        startBatch(header.getWalkSlot());
      }
    } else if (requested > header.getWalkCheckpoint()
        && requested < state.counters.causalContext.getCheckpoint()) {
      writeHeader(header.toBuilder().setWalkCheckpoint(requested).clearWalkSlot());
    }
  }

  private boolean isPausedForConsumers(EventLogHeader header) {
    History history = state.environment.metadata.getHistory();
    return history.getPausesSnapshots()
        && history.getAwaitedSnapshotCheckpoint() <= header.getSnapshotCheckpoint();
  }

  private void startBatch(int startSlot) {
    Batch started = new Batch(startSlot);
    List<KeyRange> ranges = new ArrayList<>();
    for (; started.endSlot < Slots.COUNT && ranges.size() < MAX_BATCH_SLOTS; started.endSlot++) {
      if (state.directory.isServing(started.endSlot)) {
        KeyRange range = engine.getInstanceRange(started.endSlot);
        boolean isResumed =
            resumeKey != null && StorageKeys.getSlotOrNamespace(resumeKey) == started.endSlot;
        ranges.add(resumeKey != null && isResumed ? range.getRangeAfter(resumeKey) : range);
      } else if (state.directory.isOwner(started.endSlot)) {
        // The store does not hold the records of this acquired slot yet.
        break;
      }
    }
    batch = started;
    host.scanRanges(
        ranges,
        MAX_BATCH_RECORDS,
        MAX_BATCH_BYTES,
        records -> {
          if (started.equals(batch)) {
            submitSnapshots(started, records.stream().flatMap(List::stream).toList());
          }
        });
  }

  private void submitSnapshots(Batch scanned, List<KeyValue> records) {
    List<KeyValue> taken = records.subList(0, Math.min(records.size(), MAX_BATCH_RECORDS));
    if (taken.size() == MAX_BATCH_RECORDS || KeyValue.sumSizeBytes(taken) >= MAX_BATCH_BYTES) {
      scanned.lastKey = taken.getLast().key();
      scanned.endSlot = StorageKeys.getSlotOrNamespace(taken.getLast().key()) + 1;
    }
    scanned.pendingCount = taken.size();
    scanned.waitingRecords.addAll(taken);
    startSnapshots(scanned);
  }

  private void startSnapshots(Batch scanned) {
    while (scanned.equals(batch)
        && !scanned.waitingRecords.isEmpty()
        && scanned.pendingCount - scanned.waitingRecords.size() < MAX_RUNNING_SNAPSHOTS
        && !state.environment.hasNearlyFullDisk(state.getPartitionId())) {
      engine.writeSnapshot(
          scanned.waitingRecords.remove(),
          () -> {
            scanned.pendingCount--;
            startSnapshots(scanned);
          });
    }
  }

  private void finishBatch(Batch finished) {
    EventLogHeader.Builder header = state.counters.eventLog.toBuilder();
    resumeKey = null;
    // Otherwise an acquisition has moved the walk back.
    if (header.getWalkSlot() == finished.startSlot) {
      resumeKey = finished.lastKey;
      header.setWalkSlot(resumeKey == null ? finished.endSlot : finished.endSlot - 1);
      if (header.getWalkSlot() == Slots.COUNT) {
        header.setSnapshotCheckpoint(header.getWalkCheckpoint());
      }
      writeHeader(header);
    }
  }

  private void writeHeader(EventLogHeader.Builder header) {
    EventLogHeader updated = header.build();
    if (!updated.equals(state.counters.eventLog)) {
      state.counters.eventLog = updated;
      state.pipeline.requestHeaderWrite();
    }
  }
}
