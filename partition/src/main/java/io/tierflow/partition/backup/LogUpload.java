package io.tierflow.partition.backup;

import com.google.protobuf.ByteString;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.engine.codec.Records;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.commit.PartitionCounters;
import io.tierflow.partition.commit.SlotDirectory;
import io.tierflow.partition.compression.BatchCompressor;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the committed mutations of slots, in objects that end where the checkpoint rises. Commits
 * never wait for it: if the store is too slow, the upload overflows and is useless.
 */
final class LogUpload {
  /** For all partitions of an event loop. */
  private static final long MAX_BACKLOG_BYTES = 64 << 20;

  /** The log before one entry. A null record has not changed since the start. */
  private record Position(
      int objectCount, @Nullable PartitionHeader header, @Nullable ByteString directory) {}

  private final PartitionState state;
  private final ObjectWriter writer;
  private final Consumer<MutationBatch> commitListener = this::collectMutations;
  private final BatchCompressor compressor = new BatchCompressor();
  private final List<StoredObject> storedObjects = new ArrayList<>();

  private final ArrayDeque<MutationBatch> sealedBatches = new ArrayDeque<>();

  /** The position before the first entry of each checkpoint. */
  private final NavigableMap<Long, Position> startByCheckpoint = new TreeMap<>();

  private MutationBatch.Builder openBatch = MutationBatch.newBuilder();
  private long openBytes;
  private @Nullable PartitionHeader header;
  private @Nullable ByteString directory;
  private long cutCheckpoint;
  private boolean isStoring;
  private boolean hasOverflowed;

  LogUpload(PartitionState state, ObjectWriter writer) {
    this.state = state;
    this.writer = writer;
  }

  void start() {
    state.pipeline.addCommitListener(commitListener);
  }

  boolean hasOverflowed() {
    return hasOverflowed;
  }

  /**
   * Holds back the objects after the cut of {@code checkpoint}, or none if that is 0. A backup that
   * has completed thus gets no further files.
   */
  void setCut(long checkpoint) {
    cutCheckpoint = checkpoint;
    storeNextBatch();
  }

  /**
   * Returns the log up to the last entry with at most {@code checkpoint}, with the header and the
   * directory if it has changed them. Returns null until that entry is known and stored.
   */
  @Nullable PartitionBackup findCut(long checkpoint) {
    Map.Entry<Long, Position> next = startByCheckpoint.higherEntry(checkpoint);
    if (next == null || isStoring || next.getValue().objectCount() > storedObjects.size()) {
      return null;
    }
    Position end = next.getValue();
    PartitionBackup.Builder cut =
        PartitionBackup.newBuilder().addAllLog(storedObjects.subList(0, end.objectCount()));
    if (end.header() != null) {
      cut.setHeader(end.header());
    }
    if (end.directory() != null) {
      cut.setDirectory(Records.parseRecord(SlotDirectoryRecord.parser(), end.directory()));
    }
    return cut.build();
  }

  void close() {
    state.pipeline.removeCommitListener(commitListener);
    while (!sealedBatches.isEmpty()) {
      removeSealedBatch();
    }
  }

  private void collectMutations(MutationBatch entry) {
    for (Mutation mutation : entry.getMutationsList().reversed()) {
      if (mutation.getKey().equals(PartitionCounters.STORAGE_KEY)) {
        recordHeader(Records.parseRecord(PartitionHeader.parser(), mutation.getValue()));
        break;
      }
    }
    for (Mutation mutation : entry.getMutationsList()) {
      if (StorageKeys.getSlotOrNamespace(mutation.getKey()) < Slots.COUNT) {
        openBatch.addMutations(mutation);
        openBytes += mutation.getSerializedSize();
      } else if (mutation.getKey().equals(SlotDirectory.STORAGE_KEY)) {
        directory = mutation.getValue();
      }
      if (openBytes >= state.environment.settings.getBackupObjectBytes()) {
        sealBatch();
      }
    }
  }

  private void recordHeader(PartitionHeader next) {
    if (header == null || next.getCheckpoint() > header.getCheckpoint()) {
      sealBatch();
      startByCheckpoint.put(
          next.getCheckpoint(),
          new Position(storedObjects.size() + sealedBatches.size(), header, directory));
    }
    header = next;
  }

  private void sealBatch() {
    if (openBytes == 0) {
      return;
    }
    MutationBatch batch = openBatch.build();
    openBatch = MutationBatch.newBuilder();
    openBytes = 0;
    hasOverflowed |=
        !sealedBatches.isEmpty() && state.environment.backupBacklogBytes > MAX_BACKLOG_BYTES;
    state.environment.backupBacklogBytes += batch.getSerializedSize();
    sealedBatches.add(batch);
    storeNextBatch();
  }

  private void storeNextBatch() {
    Map.Entry<Long, Position> cutEnd =
        cutCheckpoint == 0 ? null : startByCheckpoint.higherEntry(cutCheckpoint);
    if (isStoring
        || sealedBatches.isEmpty()
        || (cutEnd != null && cutEnd.getValue().objectCount() <= storedObjects.size())) {
      return;
    }
    isStoring = true;
    MutationBatch batch = sealedBatches.getFirst();
    writer.writeObject(
        "log",
        () -> compressor.compressBatch(batch),
        object -> {
          storedObjects.add(object);
          removeSealedBatch();
          isStoring = false;
          storeNextBatch();
        });
  }

  private void removeSealedBatch() {
    state.environment.backupBacklogBytes -= sealedBatches.removeFirst().getSerializedSize();
  }
}
