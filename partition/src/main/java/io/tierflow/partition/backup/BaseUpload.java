package io.tierflow.partition.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.commit.PartitionCounters;
import io.tierflow.partition.commit.SlotDirectory;
import io.tierflow.partition.compression.BatchCompressor;
import io.tierflow.partition.host.ByteBudget;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.KeyValueStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stores the records of one snapshot, one object at a time. The values keep their stored form. */
final class BaseUpload {
  private final PartitionState state;
  private final ObjectWriter writer;
  private final long bytesPerSecond;
  private final Runnable onStored;
  private final BatchCompressor compressor = new BatchCompressor();
  private final PartitionBackup.Builder result = PartitionBackup.newBuilder();

  /** Empty once the whole snapshot is stored. */
  private final ArrayDeque<KeyRange> remainingRanges = new ArrayDeque<>();

  private KeyValueStore.@Nullable Snapshot snapshot;
  private ByteBudget.@Nullable Reservation reservation;
  private long copiedBytes;

  /** {@code lastKey} is null if the range has no further record. */
  private record Page(MutationBatch records, @Nullable ByteString lastKey) {}

  BaseUpload(
      PartitionState state,
      ObjectWriter writer,
      boolean includesDefinitions,
      long bytesPerSecond,
      Runnable onStored) {
    this.state = state;
    this.writer = writer;
    this.bytesPerSecond = bytesPerSecond;
    this.onStored = onStored;
    if (includesDefinitions) {
      remainingRanges.add(Definitions.IMMUTABLE_RANGE);
    }
    remainingRanges.add(SlotDirectory.getKeyRange(Slots.createRange(0, Slots.COUNT)));
  }

  /** The snapshot holds at least the mutations that precede this call. */
  void start() {
    state.pipeline.runAfterApply(() -> {
      if (!writer.getArchive().isClosed()) {
        KeyValueStore.Snapshot opened = state.session.getStore().createSnapshot();
        snapshot = opened;
        readInBackground(
            () -> opened.getAll(List.of(PartitionCounters.STORAGE_KEY, SlotDirectory.STORAGE_KEY)),
            records -> {
              result
                  .setHeader(
                      Records.parseRecord(PartitionHeader.parser(), requireNonNull(records.get(0))))
                  .setDirectory(
                      Records.parseRecord(
                          SlotDirectoryRecord.parser(), requireNonNull(records.get(1))));
              copyNextPage();
            });
      }
    });
  }

  boolean isStored() {
    return remainingRanges.isEmpty();
  }

  /** Returns the checkpoint of the snapshot's last entry. Requires {@link #isStored}. */
  long getCheckpoint() {
    return result.getHeader().getCheckpoint();
  }

  /** Has the snapshot's header and directory, and no log. Requires {@link #isStored}. */
  PartitionBackup getResult() {
    return result.build();
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  void close() {
    releaseReservation();
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }

  private void copyNextPage() {
    if (isStored()) {
      close();
      onStored.run();
      return;
    }
    KeyValueReader reader = requireNonNull(snapshot);
    KeyRange range = remainingRanges.getFirst();
    int maxBytes = state.environment.settings.getBackupObjectBytes();
    reservation =
        state.environment.backupBudget.reserveBytes(
            maxBytes,
            () -> readInBackground(() -> readPage(reader, range, maxBytes), this::storePage));
  }

  /** A closed snapshot appears empty, which must not be taken for the end of its records. */
  private <T> void readInBackground(Supplier<T> read, Consumer<T> continuation) {
    state.runInBackground(
        read,
        value -> {
          if (!writer.getArchive().isClosed()) {
            continuation.accept(value);
          }
        });
  }

  /** Blocks. A backup has no dictionaries, so it stores their values in the current form. */
  private Page readPage(KeyValueReader reader, KeyRange range, int maxBytes) {
    List<KeyValue> records = reader.scan(List.of(range), Integer.MAX_VALUE, maxBytes).getFirst();
    MutationBatch.Builder stored = MutationBatch.newBuilder();
    MutationBatch.Builder decoded = MutationBatch.newBuilder();
    for (KeyValue record : records) {
      ByteString original = state.reader.decodeDictionaryValue(record.value());
      Mutation.Builder put = Mutation.newBuilder().setKey(record.key());
      if (original == null) {
        stored.addMutations(put.setValue(record.value()));
      } else {
        decoded.addMutations(put.setValue(original));
      }
    }
    return new Page(
        stored.mergeFrom(compressor.compressBatch(decoded.build())).build(),
        records.isEmpty() ? null : records.getLast().key());
  }

  private void storePage(Page page) {
    KeyRange range = remainingRanges.removeFirst();
    if (page.lastKey() == null) {
      releaseReservation();
      copyNextPage();
      return;
    }
    remainingRanges.addFirst(range.getRangeAfter(page.lastKey()));
    boolean isDefinitions = range.end().equals(Definitions.IMMUTABLE_RANGE.end());
    int sizeBytes = page.records().getSerializedSize();
    EventLoop loop = state.environment.context.loop();
    long nextPageNanos =
        state.environment.archives.reserveCopyTime(
            loop.getMonotonicNanos(),
            state.environment.copyThrottle.chargeBytes(sizeBytes, bytesPerSecond));
    writer.writeObject(
        "base",
        page::records,
        object -> {
          if (isDefinitions) {
            result.addDefinitions(object);
          } else {
            result.addBase(object);
          }
          copiedBytes += sizeBytes;
          releaseReservation();
          writer
              .getArchive()
              .runLater(Math.max(0, nextPageNanos - loop.getMonotonicNanos()), this::copyNextPage);
        });
  }

  private void releaseReservation() {
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
  }
}
