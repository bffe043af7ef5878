package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.ReadResult;
import io.tierflow.runtime.StoreDamage;
import io.tierflow.runtime.StoreExport;
import io.tierflow.storage.state.RocksReader.Read;
import io.tierflow.storage.state.RocksStore.RocksSnapshot;
import io.tierflow.storage.state.WriteBuffer.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A group's state: write buffers above a column family. Writes go to the active buffer. A frozen
 * buffer becomes one table file, atomically and in order, so the files hold a prefix of the writes.
 * The monitor guards the buffers, and is never held during I/O.
 */
final class BufferedStore extends LayeredReader implements KeyValueStore {
  private final RocksStore tables;
  private final FlushScheduler scheduler;

  /** Newest first. The first one is active and the others are frozen. */
  private final List<WriteBuffer> buffers = new ArrayList<>();

  /**
   * Every change of the buffers also holds this lock for writing. It lets the read of one key skip
   * the monitor, for which an event loop must not wait.
   */
  private final StampedLock changeLock = new StampedLock();

  /** Increases when the active buffer is replaced. */
  private volatile long generation;

  private volatile long activeBytes;
  private DeletedKeySample activeDeletions = new DeletedKeySample();
  private boolean closed;

  BufferedStore(RocksStore tables, FlushScheduler scheduler) {
    this.tables = tables;
    this.scheduler = scheduler;
    buffers.add(scheduler.createBuffer());
  }

  long getActiveBytes() {
    return activeBytes;
  }

  RocksStore getTables() {
    return tables;
  }

  /** Whether a frozen buffer awaits its ingestion. */
  synchronized boolean isFlushing() {
    return buffers.size() > 1;
  }

  /** {@code rangeBytes} is the size of the table data in the deleted ranges. */
  record Deletions(long count, long rangeBytes) {}

  /** Describes the deletions in the active buffer. */
  Deletions estimateBufferedDeletions() {
    long count;
    List<DeletedRanges.Sample> ranges;
    synchronized (this) {
      count = activeDeletions.getDeletionCount();
      ranges = buffers.getFirst().deletedRanges.sampleRanges();
    }
    return new Deletions(count, tables.estimateBytes(ranges));
  }

  /**
   * Returns the size of the large records that the active buffer deletes. It reads some of them.
   */
  long estimateBufferedLargeDeletions() {
    DeletedKeySample deletions;
    synchronized (this) {
      deletions = activeDeletions.copySample();
    }
    return deletions.estimateLargeRecordBytes(tables);
  }

  @Override
  public void setDamageListener(Consumer<StoreDamage> listener) {
    tables.setDamageListener(listener);
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    ReadResult result = findDirectly(key, true);
    return result == null ? super.get(key) : result.value();
  }

  @Override
  public @Nullable ReadResult getIfCached(ByteString key) {
    ReadResult result = findDirectly(key, false);
    LoopReadCounts counts = tables.getLoopReadCounts();
    (result == null ? counts.misses() : counts.hits()).increment();
    return result;
  }

  @Override
  public void write(List<MutationBatch> batches) {
    scheduler.awaitCapacity();
    synchronized (this) {
      requireNotClosed();
      if (tables.isDeleted()) {
        return;
      }
      WriteBuffer active = buffers.getFirst();
      List<Mutation> mutations = new ArrayList<>();
      for (MutationBatch batch : batches) {
        for (Mutation mutation : batch.getMutationsList()) {
          mutations.add(mutation);
          if (!mutation.hasValue()) {
            activeDeletions.addKey(mutation.getKey());
          }
        }
      }
      changeBuffers(() -> active.applyMutations(mutations));
      scheduler.addActiveBytes(active.getSizeBytes() - activeBytes);
      activeBytes = active.getSizeBytes();
    }
    scheduler.startDueFlush(this);
  }

  @Override
  public void flush() {
    CompletableFuture<Boolean> completion;
    synchronized (this) {
      requireNotClosed();
      startFlush();
      completion = scheduler.submitTask(() -> true);
    }
    FlushScheduler.awaitResult(completion);
  }

  @Override
  public @Nullable ByteString getFlushed(ByteString key) {
    return tables
        .runRead(
            prepareLookups(List.of(), List.of(key)),
            Collections.<@Nullable ByteString>singletonList(null))
        .getFirst();
  }

  @Override
  public StoreExport createExport() throws IOException {
    return tables.createExport(this::flush);
  }

  @Override
  public long estimateSizeBytes() {
    return tables.getLayout().getSizeBytes() + activeBytes;
  }

  @Override
  public long estimateSavedBytes() {
    return tables.estimateSavedBytes();
  }

  @Override
  public synchronized Snapshot createSnapshot() {
    requireNotClosed();
    startFlush();
    return new BufferedSnapshot(generation, scheduler.submitTask(tables::createSnapshot));
  }

  @Override
  <T> T runQuery(Query<T> query, T emptyResult) {
    while (true) {
      long startGeneration;
      Read<T> read;
      synchronized (this) {
        requireNotClosed();
        startGeneration = generation;
        read = query.readBuffers(buffers);
      }
      T result = tables.runRead(read, emptyResult);
      // Otherwise the tables may have received writes that are newer than what was copied.
      if (generation == startGeneration) {
        return result;
      }
    }
  }

  /** Freezes the active buffer and schedules its ingestion, unless it is empty. */
  synchronized void startFlush() {
    if (activeBytes == 0) {
      return;
    }
    WriteBuffer frozen = buffers.getFirst();
    changeBuffers(() -> buffers.addFirst(scheduler.createBuffer()));
    generation++;
    activeBytes = 0;
    DeletedKeySample deletions = activeDeletions;
    activeDeletions = new DeletedKeySample();
    scheduler.scheduleIngestion(frozen, deletions, tables, () -> removeBuffer(frozen));
  }

  /** Waits for the calls in progress, and durably deletes the data. */
  void deleteData() {
    synchronized (this) {
      tables.markDeleted();
      startFlush();
    }
    tables.dropColumnFamily();
  }

  /** Rejects further calls, and starts the last flush. */
  synchronized void startClose() {
    changeBuffers(() -> closed = true);
    startFlush();
  }

  /** Call after the scheduler has stopped. */
  void finishClose() {
    tables.closeColumnFamily();
  }

  private synchronized void removeBuffer(WriteBuffer buffer) {
    changeBuffers(() -> buffers.remove(buffer));
  }

  private void changeBuffers(Runnable change) {
    long stamp = changeLock.writeLock();
    try {
      change.run();
    } finally {
      changeLock.unlockWrite(stamp);
    }
  }

  /**
   * Reads without RocksDB, or returns null. A buffer leaves only after the tables have its records,
   * so the result is at least as new as the writes that preceded the call.
   */
  private @Nullable ReadResult findDirectly(ByteString key, boolean mayBlock) {
    byte[] keyBytes = key.toByteArray();
    long stamp = mayBlock ? changeLock.readLock() : changeLock.tryReadLock();
    if (stamp == 0) {
      return null;
    }
    try {
      if (closed || tables.isDeleted()) {
        return null;
      }
      for (WriteBuffer buffer : buffers) {
        Version version = buffer.findVersion(keyBytes);
        if (version != null) {
          return new ReadResult(version.value());
        }
      }
    } finally {
      changeLock.unlockRead(stamp);
    }
    return tables.findDirectly(keyBytes, mayBlock);
  }

  private void requireNotClosed() {
    if (closed) {
      throw tables.createClosedException();
    }
  }

  /** Reads the frozen buffers until they are ingested, and then a snapshot of the tables. */
  private final class BufferedSnapshot extends LayeredReader implements Snapshot {
    /** The buffers from this generation on hold later writes. */
    private final long endGeneration;

    /** Completes before any later write is ingested. */
    private final CompletableFuture<RocksSnapshot> tableSnapshot;

    BufferedSnapshot(long endGeneration, CompletableFuture<RocksSnapshot> tableSnapshot) {
      this.endGeneration = endGeneration;
      this.tableSnapshot = tableSnapshot;
    }

    @Override
    <T> T runQuery(Query<T> query, T emptyResult) {
      if (!tableSnapshot.isDone()) {
        T result = tables.runRead(readFrozenBuffers(query), emptyResult);
        if (!tableSnapshot.isDone()) {
          return result;
        }
      }
      return FlushScheduler.awaitResult(tableSnapshot)
          .runRead(query.readBuffers(List.of()), emptyResult);
    }

    private <T> Read<T> readFrozenBuffers(Query<T> query) {
      synchronized (BufferedStore.this) {
        requireNotClosed();
        int laterCount = (int) Math.min(generation - endGeneration + 1, buffers.size());
        return query.readBuffers(buffers.subList(laterCount, buffers.size()));
      }
    }

    @Override
    public void close() {
      var _ = tableSnapshot.thenAccept(RocksSnapshot::close);
    }
  }
}
