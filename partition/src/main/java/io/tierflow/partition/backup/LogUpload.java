package io.tierflow.partition.backup;

import com.google.protobuf.ByteString;
import io.tierflow.archive.ArchiveClient;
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

  private static final ThreadLocal<BatchCompressor> COMPRESSORS =
      ThreadLocal.withInitial(BatchCompressor::new);

  /** The log before one entry. A null record has not changed since the start. */
  private record Position(
      int objectCount,
      @Nullable PartitionHeader header,
      @Nullable ByteString directory,
      long nextTimeMillis) {}

  private final PartitionState state;
  private final ObjectWriter writer;
  private final Consumer<MutationBatch> commitListener = this::collectMutations;
  private final NavigableMap<Integer, StoredObject> objectByIndex = new TreeMap<>();

  private final ArrayDeque<MutationBatch> sealedBatches = new ArrayDeque<>();

  /** The position before the first entry of each checkpoint. */
  private final NavigableMap<Long, Position> startByCheckpoint = new TreeMap<>();

  private MutationBatch.Builder openBatch = MutationBatch.newBuilder();
  private long openBytes;
  private @Nullable PartitionHeader header;
  private @Nullable ByteString directory;
  private long cutCheckpoint;
  private int startedCount;
  private long backlogBytes;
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
    storeBatches();
  }

  /**
   * Returns the log up to the last entry with at most {@code checkpoint}, with the header and the
   * directory if it has changed them. Returns null until that entry is known and stored.
   */
  @Nullable PartitionBackup findCut(long checkpoint) {
    Map.Entry<Long, Position> next = startByCheckpoint.higherEntry(checkpoint);
    if (next == null
        || objectByIndex.size() < Math.max(startedCount, next.getValue().objectCount())) {
      return null;
    }
    Position end = next.getValue();
    PartitionBackup.Builder cut =
        PartitionBackup.newBuilder()
            .addAllLog(objectByIndex.headMap(end.objectCount()).values())
            .setNextTimeMillis(end.nextTimeMillis());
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
    addBacklogBytes(-backlogBytes);
  }

  private void collectMutations(MutationBatch entry) {
    PartitionHeader next = PartitionCounters.findHeader(entry.getMutationsList());
    if (next != null) {
      recordHeader(next);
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
          new Position(
              startedCount + sealedBatches.size(), header, directory, next.getTimeMillis()));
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
    hasOverflowed |= backlogBytes > 0 && state.environment.backupBacklogBytes > MAX_BACKLOG_BYTES;
    addBacklogBytes(batch.getSerializedSize());
    sealedBatches.add(batch);
    storeBatches();
  }

  private void storeBatches() {
    Map.Entry<Long, Position> cutEnd =
        cutCheckpoint == 0 ? null : startByCheckpoint.higherEntry(cutCheckpoint);
    int maxObjectCount = cutEnd == null ? Integer.MAX_VALUE : cutEnd.getValue().objectCount();
    while (!sealedBatches.isEmpty()
        && startedCount < maxObjectCount
        && startedCount - objectByIndex.size() < ArchiveClient.MAX_CONCURRENT_CALL_COUNT) {
      MutationBatch batch = sealedBatches.removeFirst();
      int index = startedCount++;
      writer.writeObject(
          "log",
          () -> COMPRESSORS.get().compressBatch(batch),
          object -> {
            objectByIndex.put(index, object);
            addBacklogBytes(-batch.getSerializedSize());
            storeBatches();
          });
    }
  }

  private void addBacklogBytes(long byteCount) {
    backlogBytes += byteCount;
    state.environment.backupBacklogBytes += byteCount;
  }
}
