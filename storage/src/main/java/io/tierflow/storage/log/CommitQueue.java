package io.tierflow.storage.log;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Group commit: everything that sessions submit during one fsync shares the next. The queue holds
 * no more than Raft's flow control admits, because an entry is acknowledged only after its fsync.
 */
final class CommitQueue {
  private final Executor writer;
  private final LogIndex index;
  private final BatchWriter batchWriter;
  private final LogCompactor compactor;
  private final LogRetention retention;

  // Guarded by this.
  private List<LogRecord> queuedRecords = new ArrayList<>();
  private List<Runnable> queuedCallbacks = new ArrayList<>();

  CommitQueue(
      Executor writer,
      LogIndex index,
      BatchWriter batchWriter,
      LogCompactor compactor,
      LogRetention retention) {
    this.retention = retention;
    this.writer = writer;
    this.index = index;
    this.batchWriter = batchWriter;
    this.compactor = compactor;
  }

  /** Thread-safe. Copies {@code records}, and runs {@code onDurable} on the writer. */
  void submitRecords(List<LogRecord> records, Runnable onDurable) {
    boolean wasEmpty;
    synchronized (this) {
      wasEmpty = queuedCallbacks.isEmpty();
      queuedRecords.addAll(records);
      queuedCallbacks.add(onDurable);
    }
    if (wasEmpty) {
      writer.execute(this::commitQueuedRecords);
    }
  }

  /** Thread-safe. See {@link io.tierflow.raft.spi.GroupLog#setRetainedIndex}. */
  void setRetainedIndex(int groupId, long retainedIndex) {
    if (retention.setRetainedIndex(groupId, retainedIndex)) {
      writer.execute(compactor::requestCompaction);
    }
  }

  private void commitQueuedRecords() {
    List<LogRecord> records;
    List<Runnable> callbacks;
    synchronized (this) {
      records = queuedRecords;
      callbacks = queuedCallbacks;
      queuedRecords = new ArrayList<>();
      queuedCallbacks = new ArrayList<>();
    }
    long previousSequence = index.getLastSegment().getSequence();
    batchWriter.writeRecords(records);
    callbacks.forEach(Runnable::run);
    if (index.getLastSegment().getSequence() != previousSequence || releasesEntries(records)) {
      compactor.requestCompaction();
    }
  }

  private static boolean releasesEntries(List<LogRecord> records) {
    for (LogRecord record : records) {
      if (record.type() != RecordType.ENTRY && record.type() != RecordType.HARD_STATE) {
        return true;
      }
    }
    return false;
  }
}
