package io.tierflow.engine;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.StateMiss;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.api.TransactionLimitException;
import io.tierflow.engine.api.WorkMeter;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.TimeOffset;
import io.tierflow.protocol.schema.UnverifiedDowntime;
import io.tierflow.runtime.KeyRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;

/** A transaction on a sorted map that buffers its writes and may miss on a key's first read. */
final class MemoryTransaction implements Transaction {
  final Set<ByteString> readKeys = new LinkedHashSet<>();

  /** A null value is a delete. */
  final Map<ByteString, ByteString> writes = new LinkedHashMap<>();

  final List<KeyRange> deletedRanges = new ArrayList<>();
  final List<Runnable> actions = new ArrayList<>();
  long nextCounter;
  boolean hasMissed;
  private final WorkMeter workMeter = new WorkMeter();
  private long writtenBytes;
  private long reservedBytes;
  private long pageBytes;
  private long prefetchedBytes;
  private final Set<ByteString> pageKeys = new LinkedHashSet<>();

  private final MemoryCluster cluster;
  private final int slot;
  private final Set<ByteString> loadedKeys;

  /** {@code loadedKeys} is shared by the runs of one task, so that each key misses at most once. */
  MemoryTransaction(MemoryCluster cluster, int slot, Set<ByteString> loadedKeys) {
    this.cluster = cluster;
    this.slot = slot;
    this.loadedKeys = loadedKeys;
    workMeter.setDeadline(cluster.transactionDeadline);
    this.nextCounter = cluster.nextCounter;
  }

  @Override
  public long getCheckpoint() {
    return 1;
  }

  @Override
  public int getFeatureLevel() {
    return cluster.featureLevel;
  }

  @Override
  public int getSlot() {
    return slot;
  }

  @Override
  public long getTimeMillis() {
    return cluster.nowMillis;
  }

  @Override
  public TimeOffset getTimeOffset() {
    return cluster.timeOffset;
  }

  @Override
  public UnverifiedDowntime getUnverifiedDowntime() {
    return UnverifiedDowntime.newBuilder().setTotalMillis(cluster.unverifiedDowntimeMillis).build();
  }

  @Override
  public OptionalInt getWorkLimit() {
    return OptionalInt.of(cluster.workLimit);
  }

  @Override
  public long generateKey() {
    return Keys.createKey(slot, nextCounter++);
  }

  @Override
  public ByteString get(ByteString key) {
    if (writes.containsKey(key)) {
      return countRead(writes.get(key));
    }
    if (StorageKeys.getSlotOrNamespace(key) != StorageKeys.DEFINITION_NAMESPACE) {
      checkSlot(key);
      readKeys.add(key);
    }
    if (!tryLoad(key)) {
      throw new StateMiss();
    }
    recordLoad(key);
    return countRead(cluster.values.get(key));
  }

  @Override
  public WorkMeter getWorkMeter() {
    return workMeter;
  }

  @Override
  public int getSuccessActionCount() {
    return actions.size();
  }

  @Override
  public void discardChanges(int keptActionCount) {
    writes.clear();
    deletedRanges.clear();
    actions.subList(keptActionCount, actions.size()).clear();
    nextCounter = cluster.nextCounter;
    writtenBytes = 0;
    workMeter.resetReadBytes();
  }

  @Override
  public boolean tryLoad(ByteString key) {
    hasMissed |= loadedKeys.add(key) && cluster.random.nextDouble() < cluster.missProbability;
    return !hasMissed;
  }

  @Override
  public void prefetchKey(ByteString key) {
    loadedKeys.add(key);
    recordLoad(key);
    prefetchedBytes += cluster.values.getOrDefault(key, ByteString.EMPTY).size();
    cluster.maxUnreservedPrefetchBytes =
        Math.max(cluster.maxUnreservedPrefetchBytes, prefetchedBytes - reservedBytes);
  }

  @Override
  public void reserveMemory(long byteCount) {
    reservedBytes = Math.max(reservedBytes, workMeter.getReadBytes() + byteCount);
  }

  @Override
  public <T> T getDecoded(ByteString key, Class<T> type, Function<ByteString, T> decoder) {
    ByteString value = get(key);
    return value == null
        ? null
        : type.cast(cluster.decoded.computeIfAbsent(key, _ -> decoder.apply(value)));
  }

  @Override
  public List<Integer> measureRecords(List<ByteString> keys) {
    return keys.stream()
        .map(key -> cluster.values.getOrDefault(key, ByteString.EMPTY).size())
        .toList();
  }

  @Override
  public void put(ByteString key, ByteString value) {
    checkSlot(key);
    cluster.writeInterceptor.accept(key);
    workMeter.addMutation(value == null ? 0 : value.size());
    writtenBytes += key.size() + (value == null ? 0 : value.size());
    if (writtenBytes > cluster.maxTransactionBytes) {
      throw new TransactionLimitException(
          "The step writes more than " + cluster.maxTransactionBytes + " bytes");
    }
    writes.put(key, value);
  }

  @Override
  public void delete(ByteString key) {
    put(key, null);
  }

  @Override
  public void deleteRange(ByteString start, ByteString end) {
    checkSlot(start);
    checkSlot(end);
    deletedRanges.add(new KeyRange(start, end));
  }

  @Override
  public void runAfterSuccess(Runnable action) {
    actions.add(action);
  }

  /** Measures the message pages that a parked transaction would pin beyond its reservation. */
  private void recordLoad(ByteString key) {
    if (RecordKind.MESSAGE_PAGE.isKindOf(key) && pageKeys.add(key)) {
      pageBytes += cluster.values.getOrDefault(key, ByteString.EMPTY).size();
      cluster.maxUnreservedPageBytes =
          Math.max(cluster.maxUnreservedPageBytes, pageBytes - reservedBytes);
    }
  }

  private ByteString countRead(ByteString value) {
    workMeter.addRead(value == null ? 0 : value.size());
    if (workMeter.getReadBytes() > Limits.MAX_TRANSACTION_READ_BYTES
        && slot != StorageKeys.DEFINITION_NAMESPACE) {
      throw new TransactionLimitException("The step reads " + workMeter.getReadBytes() + " bytes");
    }
    return value;
  }

  private void checkSlot(ByteString key) {
    if (StorageKeys.getSlotOrNamespace(key) != slot) {
      throw new AssertionError("A transaction of slot " + slot + " used a key of another slot");
    }
  }
}
