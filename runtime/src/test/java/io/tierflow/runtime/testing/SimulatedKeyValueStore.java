package io.tierflow.runtime.testing;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.ReadResult;
import io.tierflow.runtime.StoreDamage;
import io.tierflow.runtime.StoreExport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A key-value store in memory that can lose its unflushed writes. */
public class SimulatedKeyValueStore extends SortedRecords implements KeyValueStore {
  /** Like the real store, this one flushes by itself when its buffer is full. */
  private static final int MAX_UNFLUSHED_WRITES = 200;

  private record Undo(ByteString key, @Nullable ByteString value) {}

  private final ArrayDeque<List<Undo>> unflushedWrites = new ArrayDeque<>();
  private final List<SimulatedExport> exports = new ArrayList<>();
  private Consumer<List<MutationBatch>> batchListener = _ -> {};
  private Runnable writeListener = () -> {};
  private long stateHash;
  private long sizeBytes;
  private boolean discarded;
  private Consumer<StoreDamage> damageListener = _ -> {};
  private boolean damaged;
  private boolean areSnapshotsUnreadable;
  private int cachedInterval;
  private int createdSnapshotCount;
  private int openSnapshotCount;

  @Override
  public void write(List<MutationBatch> batches) {
    if (discarded) {
      return;
    }
    batchListener.accept(batches);
    List<Undo> undoLog = new ArrayList<>();
    for (MutationBatch batch : batches) {
      for (Mutation mutation : batch.getMutationsList()) {
        if (mutation.hasRangeEnd()) {
          List.copyOf(getRange(mutation.getKey(), mutation.getRangeEnd()))
              .forEach(record -> undoLog.add(setValue(record.key(), null)));
        } else {
          undoLog.add(
              setValue(mutation.getKey(), mutation.hasValue() ? mutation.getValue() : null));
        }
      }
    }
    unflushedWrites.add(undoLog);
    exports.forEach(export -> export.onWrite(batches));
    if (unflushedWrites.size() > MAX_UNFLUSHED_WRITES) {
      flush();
    }
    writeListener.run();
  }

  /** Which records are cached changes with each write. */
  @Override
  public @Nullable ReadResult getIfCached(ByteString key) {
    boolean isCached =
        cachedInterval > 0 && (hashRecord(key, key) + stateHash) % cachedInterval == 0;
    return isCached ? new ReadResult(get(key)) : null;
  }

  /** Lets one read in {@code cachedInterval} run on an event loop. Without this call, none can. */
  public void enableCache(int cachedInterval) {
    this.cachedInterval = cachedInterval;
  }

  @Override
  public void flush() {
    unflushedWrites.clear();
    exports.forEach(SimulatedExport::onFlush);
  }

  @Override
  public StoreExport createExport() {
    exports.add(new SimulatedExport(this));
    return exports.getLast();
  }

  void removeExport(SimulatedExport export) {
    exports.remove(export);
  }

  @Override
  public @Nullable ByteString getFlushed(ByteString key) {
    for (List<Undo> undoLog : unflushedWrites) {
      for (Undo undo : undoLog) {
        if (undo.key.equals(key)) {
          return undo.value;
        }
      }
    }
    return get(key);
  }

  @Override
  public Snapshot createSnapshot() {
    createdSnapshotCount++;
    openSnapshotCount++;
    return new SnapshotView();
  }

  public int getCreatedSnapshotCount() {
    return createdSnapshotCount;
  }

  public int getOpenSnapshotCount() {
    return openSnapshotCount;
  }

  @Override
  public long estimateSavedBytes() {
    return 0;
  }

  @Override
  public long estimateSizeBytes() {
    return sizeBytes;
  }

  @Override
  public void setDamageListener(Consumer<StoreDamage> listener) {
    damageListener = listener;
    if (damaged) {
      listener.accept(new StoreDamage("simulated damage", false));
    }
  }

  /** Marks the store as damaged, for later processes too. */
  public void simulateDamage(boolean hasFailedRead) {
    damaged = true;
    damageListener.accept(new StoreDamage("simulated damage", hasFailedRead));
  }

  /** Makes each scan of a snapshot report damage and find nothing, as a corrupt block does. */
  public void failSnapshotScans() {
    areSnapshotsUnreadable = true;
  }

  public boolean isDamaged() {
    return damaged;
  }

  /** Returns all records in key order. */
  public List<KeyValue> getRecords() {
    return List.copyOf(records.values());
  }

  /** Returns a hash of the records outside the Raft namespace, in constant time. */
  public long getStateHash() {
    return stateHash;
  }

  /** Reverts a random suffix of the unflushed writes: most often all of them. */
  public void simulateCrash(RandomGenerator random) {
    damageListener = _ -> {};
    exports.clear();
    int keptCount = random.nextBoolean() ? 0 : random.nextInt(unflushedWrites.size() + 1);
    while (unflushedWrites.size() > keptCount) {
      unflushedWrites.removeLast().reversed().forEach(undo -> setValue(undo.key, undo.value));
    }
    flush();
  }

  void setBatchListener(Consumer<List<MutationBatch>> listener) {
    batchListener = listener;
  }

  void setWriteListener(Runnable listener) {
    writeListener = listener;
  }

  void discardStore() {
    discarded = true;
    records.clear();
    unflushedWrites.clear();
    stateHash = 0;
    sizeBytes = 0;
  }

  SimulatedKeyValueStore createCopy() {
    SimulatedKeyValueStore copy = new SimulatedKeyValueStore();
    copy.records.putAll(records);
    copy.unflushedWrites.addAll(unflushedWrites);
    copy.stateHash = stateHash;
    copy.sizeBytes = sizeBytes;
    copy.damaged = damaged;
    return copy;
  }

  private Undo setValue(ByteString key, @Nullable ByteString value) {
    KeyValue previous =
        value == null
            ? records.remove(key.toByteArray())
            : records.put(key.toByteArray(), new KeyValue(key, value));
    ByteString previousValue = previous == null ? null : previous.value();
    sizeBytes += value == null ? 0 : key.size() + value.size();
    sizeBytes -= previous == null ? 0 : getSizeBytes(previous);
    if (key.size() < 2 || StorageKeys.getSlotOrNamespace(key) != StorageKeys.RAFT_NAMESPACE) {
      stateHash += hashRecord(key, value) - hashRecord(key, previousValue);
    }
    return new Undo(key, previousValue);
  }

  private static long hashRecord(ByteString key, @Nullable ByteString value) {
    if (value == null) {
      return 0;
    }
    long hash = (((long) key.hashCode() << 32) + value.hashCode()) * 0x9E3779B97F4A7C15L;
    return hash ^ (hash >>> 31);
  }

  private final class SnapshotView extends SortedRecords implements Snapshot {
    SnapshotView() {
      records.putAll(SimulatedKeyValueStore.this.records);
    }

    @Override
    public @Nullable ByteString get(ByteString key) {
      return discarded ? null : super.get(key);
    }

    @Override
    Collection<KeyValue> getRange(ByteString start, ByteString end) {
      if (areSnapshotsUnreadable) {
        simulateDamage(true);
        return List.of();
      }
      return discarded ? List.of() : super.getRange(start, end);
    }

    /** A read that is still queued finds the snapshot empty, so its result must be ignored. */
    @Override
    public void close() {
      openSnapshotCount--;
      records.clear();
    }
  }
}
