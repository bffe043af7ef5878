package io.tierflow.partition.handoff;

import io.tierflow.engine.definition.Definitions;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.commit.SlotDirectory;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.KeyValueStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The contents of some slots as a sequence of mutation batches: a snapshot, then every mutation
 * that committed since before that snapshot. Mutations are idempotent, so the overlap is safe.
 */
final class SlotCopyStream {
  private final PartitionState state;
  private final SlotRange slots;
  private final Consumer<MutationBatch> commitListener = this::collectMutations;
  private final Runnable onReadable;
  private final ArrayDeque<Mutation> laterMutations = new ArrayDeque<>();
  private long laterMutationBytes;
  private KeyValueStore.@Nullable Snapshot snapshot;

  /** Empty once the whole snapshot has been read. */
  private final ArrayDeque<KeyRange> unreadRanges = new ArrayDeque<>();

  private @Nullable MutationBatch readBatch;
  private boolean closed;

  SlotCopyStream(PartitionState state, SlotRange slots, Runnable onReadable) {
    this.state = state;
    this.slots = slots;
    this.onReadable = onReadable;
    if (state.counters.retainsDefinitions) {
      unreadRanges.add(Definitions.IMMUTABLE_RANGE);
    }
    unreadRanges.add(SlotDirectory.getKeyRange(slots));
  }

  void openSnapshot() {
    state.pipeline.addCommitListener(commitListener);
    state.pipeline.runAfterApply(() -> {
      if (!closed) {
        snapshot = state.session.getStore().createSnapshot();
        readAhead();
      }
    });
  }

  /** Returns null if nothing is available now. */
  @Nullable MutationBatch pollBatch() {
    MutationBatch batch = readBatch;
    if (batch != null) {
      readBatch = null;
      readAhead();
      return batch;
    }
    if (!unreadRanges.isEmpty() || laterMutations.isEmpty()) {
      return null;
    }
    MutationBatch.Builder builder = MutationBatch.newBuilder();
    long remainingBytes = laterMutationBytes - state.environment.settings.handoffChunkBytes();
    while (!laterMutations.isEmpty() && laterMutationBytes > remainingBytes) {
      Mutation mutation = laterMutations.removeFirst();
      laterMutationBytes -= mutation.getSerializedSize();
      builder.addMutations(mutation);
    }
    return builder.build();
  }

  boolean isSnapshotConsumed() {
    return unreadRanges.isEmpty();
  }

  /** The size of the committed mutations that have not been polled. */
  long getBacklogBytes() {
    return laterMutationBytes;
  }

  void close() {
    closed = true;
    state.pipeline.removeCommitListener(commitListener);
    closeSnapshot();
  }

  private void closeSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }

  private void readAhead() {
    KeyValueReader reader = Objects.requireNonNull(snapshot);
    KeyRange range = unreadRanges.getFirst();
    int maxBytes = state.environment.settings.handoffChunkBytes();
    state.runInBackground(
        () -> state.reader.scanSnapshot(reader, range, maxBytes),
        records -> {
          // A closed snapshot appears empty, which must not be taken for the end of the range.
          if (!closed) {
            completeRead(range, records);
          }
        });
  }

  private void completeRead(KeyRange range, List<KeyValue> records) {
    unreadRanges.removeFirst();
    if (records.isEmpty() && unreadRanges.isEmpty()) {
      closeSnapshot();
    } else if (records.isEmpty()) {
      readAhead();
    } else {
      unreadRanges.addFirst(range.getRangeAfter(records.getLast().key()));
      MutationBatch.Builder batch = MutationBatch.newBuilder();
      for (KeyValue record : records) {
        batch.addMutations(Mutation.newBuilder().setKey(record.key()).setValue(record.value()));
      }
      readBatch = batch.build();
    }
    onReadable.run();
  }

  private void collectMutations(MutationBatch batch) {
    for (Mutation mutation : batch.getMutationsList()) {
      if (Slots.containsSlot(slots, StorageKeys.getSlotOrNamespace(mutation.getKey()))) {
        laterMutations.add(mutation);
        laterMutationBytes += mutation.getSerializedSize();
      }
    }
  }
}
