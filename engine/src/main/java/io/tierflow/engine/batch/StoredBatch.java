package io.tierflow.engine.batch;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.schema.BatchDirectory;
import io.tierflow.engine.schema.BatchMessage;
import io.tierflow.engine.schema.BatchRecord;
import io.tierflow.engine.schema.SlotCursor;
import io.tierflow.protocol.BatchFilterLevels;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.BatchChange;
import io.tierflow.protocol.schema.BatchMode;
import io.tierflow.protocol.schema.BatchView;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The record of one batch in a transaction of the home slot, and its changes of state. */
final class StoredBatch {
  private static final long RETENTION_MILLIS = Duration.ofDays(7).toMillis();

  private final Transaction transaction;
  private final DueIndex index;
  private final BatchRecord.Builder record;

  private StoredBatch(Transaction transaction, DueIndex index, BatchRecord.Builder record) {
    this.transaction = transaction;
    this.index = index;
    this.record = record;
  }

  /** Also finds a batch that is being deleted. */
  static @Nullable StoredBatch findBatch(Transaction transaction, DueIndex index, long batchKey) {
    BatchRecord record =
        batchKey <= 0 || Keys.getSlot(batchKey) != Batches.HOME_SLOT
            ? null
            : Records.readRecord(
                transaction, BatchKeys.createRecordKey(batchKey), BatchRecord.parser());
    return record == null ? null : new StoredBatch(transaction, index, record.toBuilder());
  }

  static StoredBatch createBatch(
      Transaction transaction,
      DueIndex index,
      BatchView.Builder view,
      BatchChange.Creation creation,
      BitSet slots) {
    view.setBatchKey(transaction.generateKey())
        .setStartTimeMillis(transaction.getCalendarMillis())
        .setSlotCount(slots.cardinality());
    transaction.put(BatchKeys.createCreationKey(view.getBatchKey()), creation.toByteString());
    putDirectory(
        transaction,
        Stream.concat(listKeys(transaction).stream(), Stream.of(view.getBatchKey())).toList());
    StoredBatch batch =
        new StoredBatch(
            transaction,
            index,
            BatchRecord.newBuilder()
                .setView(view)
                .setUnfinishedSlots(BatchKeys.encodeSlots(slots)));
    batch.setMode(BatchMode.RUN);
    return batch;
  }

  /** Returns the keys of the batches that are not being deleted, the oldest first. */
  static List<Long> listKeys(Transaction transaction) {
    BatchDirectory directory =
        Records.readRecord(transaction, BatchKeys.DIRECTORY, BatchDirectory.parser());
    return directory == null ? List.of() : directory.getBatchKeysList();
  }

  /** Returns why a batch must not run yet. A gateway of version 0.4.0 does not check that. */
  static Optional<String> findRefusal(Transaction transaction, BatchChange.Creation creation) {
    return BatchFilterLevels.findRefusal(
        creation.getDefinition(),
        transaction.getFeatureLevel(),
        ids -> {
          List<ByteString> keys =
              ids.stream()
                  .map(id -> Definitions.createNameKey(RecordKind.LATEST_VERSION, id))
                  .toList();
          keys.forEach(transaction::prefetchKey);
          return keys.stream().anyMatch(key -> transaction.get(key) != null);
        });
  }

  long getKey() {
    return record.getView().getBatchKey();
  }

  BatchMode getMode() {
    return record.getMode();
  }

  boolean hasEnded() {
    return Batches.hasEnded(record.getView());
  }

  BitSet getPendingSlots() {
    return BatchKeys.parseSlots(record.getPendingSlots());
  }

  long getTaskDueMillis() {
    return record.getTaskDueMillis();
  }

  /** Returns the serialized {@link BatchChange.Creation}. */
  ByteString readCreation() {
    return requireNonNull(transaction.get(BatchKeys.createCreationKey(getKey())));
  }

  BatchChange.Creation parseCreation() {
    return Records.parseRecord(BatchChange.Creation.parser(), readCreation());
  }

  BatchView describeBatch() {
    BatchView.Builder view = record.getView().toBuilder();
    record.getPartialCountsList().forEach(cursor -> addCounts(view, cursor));
    return view.build();
  }

  void setMode(BatchMode mode) {
    record.setMode(mode).setPendingSlots(record.getUnfinishedSlots());
    if (mode == BatchMode.DELETE) {
      BitSet slots = BatchKeys.parseSlots(record.getItemSlots());
      // A round ends the deletion, also of a batch without items.
      slots.set(Batches.HOME_SLOT);
      record.setPendingSlots(BatchKeys.encodeSlots(slots));
      putDirectory(
          transaction, listKeys(transaction).stream().filter(key -> key != getKey()).toList());
    } else if (mode == BatchMode.RUN) {
      record.getViewBuilder().setState(BatchView.State.ACTIVE);
    }
    scheduleTask(transaction.getTimeMillis());
    saveRecord();
  }

  /** {@code reports} answer orders of the present mode. A slot may be in several. */
  void applyReports(List<BatchMessage.Report> reports) {
    BatchRecord before = record.build();
    BitSet pendingSlots = getPendingSlots();
    Map<Integer, SlotCursor> cursorsBySlot = new TreeMap<>();
    record.getPartialCountsList().forEach(cursor -> cursorsBySlot.put(cursor.getSlot(), cursor));
    for (BatchMessage.Report report : reports) {
      report.getCursorsList().stream()
          .filter(cursor -> pendingSlots.get(cursor.getSlot()))
          .forEach(cursor -> cursorsBySlot.put(cursor.getSlot(), cursor));
      pendingSlots.andNot(BatchKeys.parseSlots(report.getDoneSlots()));
    }
    BitSet itemSlots = BatchKeys.parseSlots(record.getItemSlots());
    cursorsBySlot.keySet().forEach(itemSlots::set);
    record.setItemSlots(BatchKeys.encodeSlots(itemSlots));
    record.setPendingSlots(BatchKeys.encodeSlots(pendingSlots)).clearPartialCounts();
    BatchView.Builder view = record.getViewBuilder();
    boolean isRunning = getMode() == BatchMode.RUN;
    for (SlotCursor cursor : cursorsBySlot.values()) {
      if (isRunning && !pendingSlots.get(cursor.getSlot())) {
        addCounts(view, cursor);
      } else {
        record.addPartialCounts(cursor);
      }
    }
    if (isRunning) {
      record.setUnfinishedSlots(record.getPendingSlots());
      view.setFinishedSlotCount(view.getSlotCount() - pendingSlots.cardinality());
    }
    if (pendingSlots.isEmpty()) {
      finishMode();
    } else if (!record.build().equals(before)) {
      saveRecord();
    }
  }

  private void finishMode() {
    if (getMode() == BatchMode.DELETE) {
      scheduleTask(0);
      transaction.delete(BatchKeys.createRecordKey(getKey()));
      transaction.delete(BatchKeys.createCreationKey(getKey()));
      return;
    }
    if (getMode() == BatchMode.SUSPEND) {
      record.getViewBuilder().setState(BatchView.State.SUSPENDED);
      scheduleTask(0);
    } else {
      BatchView view = describeBatch();
      BatchView.State completion =
          view.getFailedCount() == 0
              ? BatchView.State.COMPLETED
              : BatchView.State.PARTIALLY_COMPLETED;
      record
          .clearPartialCounts()
          .clearUnfinishedSlots()
          .setView(
              view.toBuilder()
                  .setState(getMode() == BatchMode.CANCEL ? BatchView.State.CANCELED : completion)
                  .setEndTimeMillis(transaction.getCalendarMillis()));
      scheduleTask(transaction.getTimeMillis() + RETENTION_MILLIS);
    }
    saveRecord();
  }

  /** Replaces the batch's entry. That of a busy batch stays due, so that a new leader finds it. */
  private void scheduleTask(long dueMillis) {
    if (record.getTaskDueMillis() != 0) {
      transaction.delete(createTaskKey());
    }
    record.setTaskDueMillis(dueMillis);
    if (dueMillis != 0) {
      index.putEntry(transaction, createTaskKey(), BatchDirectory.getDefaultInstance());
    }
  }

  private ByteString createTaskKey() {
    return index.startKey(Batches.HOME_SLOT, record.getTaskDueMillis()).addLong(getKey()).build();
  }

  private void saveRecord() {
    transaction.put(BatchKeys.createRecordKey(getKey()), record.build().toByteString());
  }

  private static void addCounts(BatchView.Builder view, SlotCursor cursor) {
    view.setCompletedCount(view.getCompletedCount() + cursor.getCompletedCount())
        .setFailedCount(view.getFailedCount() + cursor.getFailedCount());
  }

  private static void putDirectory(Transaction transaction, List<Long> batchKeys) {
    if (batchKeys.isEmpty()) {
      transaction.delete(BatchKeys.DIRECTORY);
    } else {
      transaction.put(
          BatchKeys.DIRECTORY,
          BatchDirectory.newBuilder().addAllBatchKeys(batchKeys).build().toByteString());
    }
  }
}
