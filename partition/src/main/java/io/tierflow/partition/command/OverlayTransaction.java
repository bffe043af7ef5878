package io.tierflow.partition.command;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.StateMiss;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.api.TransactionLimitException;
import io.tierflow.engine.api.WorkMeter;
import io.tierflow.partition.commit.PartitionCounters;
import io.tierflow.partition.commit.PendingEntry;
import io.tierflow.partition.commit.StateOverlay;
import io.tierflow.partition.host.CommandResources;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Mutations;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.TimeOffset;
import io.tierflow.protocol.schema.UnverifiedDowntime;
import io.tierflow.runtime.SmallMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One attempt at a command. Nothing outside it changes before {@link #commitTo}. */
final class OverlayTransaction implements Transaction {
  /** Bounds the time for which one attempt reads the store; further records load on the pool. */
  private static final int MAX_READS_ON_LOOP = 64;

  private record RecordSizes(List<Integer> byteCounts) {}

  private final StateOverlay overlay;
  private final DecodedRecordCache decodedRecords;
  private final PartitionCounters counters;
  private final Command command;
  private final int slot;
  private final TimeOffset timeOffset;
  private final long timeMillis;
  private final Consumer<Command> onMissResolved;
  private final @Nullable Function<Command, CommandResources> resources;
  private final List<StateOverlay.Cell> readCells = new ArrayList<>(2);

  /** In the order of their last writes. A range deletion is its own map key. */
  private SmallMap<Object, Mutation> lastMutationByKey = new SmallMap<>();

  private List<ByteString> prefetchKeys = List.of();
  private final List<Runnable> successActions = new ArrayList<>(2);
  private final WorkMeter workMeter = new WorkMeter();
  private long nextKeyCounter;
  private long writtenBytes;
  private int computationCount;
  private int storeReadCount;
  private boolean missed;

  /**
   * @param onMissResolved called once, in a later task, if the transaction misses a record
   * @param resources null for an attempt that only prefetches, and stops where it would need them
   */
  OverlayTransaction(
      StateOverlay overlay,
      DecodedRecordCache decodedRecords,
      PartitionCounters counters,
      Command command,
      Consumer<Command> onMissResolved,
      @Nullable Function<Command, CommandResources> resources) {
    this.resources = resources;
    this.overlay = overlay;
    this.decodedRecords = decodedRecords;
    this.counters = counters;
    this.command = command;
    this.slot = command.slot;
    this.timeOffset = counters.timeOffsets.getOffset(slot);
    this.timeMillis = counters.timeMillis + timeOffset.getMillis();
    this.onMissResolved = onMissResolved;
    this.nextKeyCounter = counters.nextKeyCounter;
  }

  @Override
  public int getFeatureLevel() {
    return counters.causalContext.getFeatureLevel();
  }

  @Override
  public long getCheckpoint() {
    return counters.causalContext.getCheckpoint();
  }

  @Override
  public int getSlot() {
    return slot;
  }

  @Override
  public long getTimeMillis() {
    return timeMillis;
  }

  @Override
  public TimeOffset getTimeOffset() {
    return timeOffset;
  }

  @Override
  public long getDeploymentSequence() {
    return counters.deploymentSequence;
  }

  @Override
  public UnverifiedDowntime getUnverifiedDowntime() {
    return counters.unverifiedDowntime;
  }

  @Override
  public long generateKey() {
    return Keys.createKey(slot, nextKeyCounter++);
  }

  @Override
  public boolean precedesRestore(long key) {
    return Keys.getCounter(key) < counters.restoredKeyCounter;
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    Mutation written = lastMutationByKey.findValue(key);
    if (written != null) {
      return countRead(written.hasValue() ? written.getValue() : null);
    }
    if (StorageKeys.getSlotOrNamespace(key) != StorageKeys.DEFINITION_NAMESPACE) {
      checkSlot(key);
    }
    StateOverlay.Cell cell = readCell(key);
    if (!cell.isLoaded()) {
      registerMiss(cell::awaitLoad);
      throw new StateMiss();
    }
    return countRead(cell.getValue());
  }

  @Override
  public boolean tryLoad(ByteString key) {
    checkSlot(key);
    StateOverlay.Cell cell = readCell(key);
    if (!cell.isLoaded()) {
      registerMiss(cell::awaitLoad);
    }
    return cell.isLoaded();
  }

  @Override
  public void prefetchKey(ByteString key) {
    prefetchKeys = prefetchKeys.isEmpty() ? new ArrayList<>() : prefetchKeys;
    prefetchKeys.add(key);
  }

  @Override
  public <T> T getDecoded(ByteString key, Class<T> type, Function<ByteString, T> decoder) {
    Object decoded = decodedRecords.getDecoded(key, command.pinnedDecodedRecords);
    if (decoded != null) {
      return type.cast(decoded);
    }
    registerMiss(waiter ->
        decodedRecords.decodeRecord(
            key,
            overlay.createReader(key),
            decoder,
            result -> {
              command.pinDecodedRecord(key, result);
              waiter.run();
            }));
    throw new StateMiss();
  }

  /** A record can be deleted during the read. The next attempt then asks for other keys. */
  @Override
  public List<Integer> measureRecords(List<ByteString> keys) {
    List<Supplier<@Nullable ByteString>> readers = new ArrayList<>(keys.size());
    keys.forEach(key -> readers.add(overlay.createReader(key)));
    return computeInBackground(
            keys,
            RecordSizes.class,
            _ -> new RecordSizes(readers.stream().map(OverlayTransaction::readSize).toList()))
        .byteCounts();
  }

  private static int readSize(Supplier<@Nullable ByteString> reader) {
    ByteString value = reader.get();
    return value == null ? 0 : value.size();
  }

  @Override
  public void put(ByteString key, ByteString value) {
    addMutation(Mutation.newBuilder().setKey(key).setValue(value).build());
  }

  @Override
  public void delete(ByteString key) {
    addMutation(Mutations.createDelete(key));
  }

  @Override
  public void deleteRange(ByteString start, ByteString end) {
    checkSlot(end);
    addMutation(Mutation.newBuilder().setKey(start).setRangeEnd(end).build());
  }

  @Override
  public void runAfterSuccess(Runnable action) {
    successActions.add(action);
  }

  @Override
  public void reserveMemory(long byteCount) {
    if (missed
        || resources == null
        || !resources.apply(command).tryReserveMemory(workMeter.getReadBytes() + byteCount)) {
      missed = true;
      throw new StateMiss();
    }
  }

  @Override
  public <T> T computeInBackground(Object key, Class<T> type, LongFunction<T> computation) {
    Object result =
        missed || resources == null
            ? null
            : resources.apply(command).findOrCompute(computationCount++, key, computation);
    if (result == null) {
      missed = true;
      throw new StateMiss();
    }
    return type.cast(result);
  }

  @Override
  public WorkMeter getWorkMeter() {
    return workMeter;
  }

  @Override
  public int getSuccessActionCount() {
    return successActions.size();
  }

  @Override
  public void discardChanges(int keptActionCount) {
    lastMutationByKey = new SmallMap<>();
    successActions.subList(keptActionCount, successActions.size()).clear();
    nextKeyCounter = counters.nextKeyCounter;
    writtenBytes = 0;
    computationCount = 0;
    workMeter.resetReadBytes();
  }

  /** True even if the command has caught the miss, whose result would rest on a missing record. */
  boolean hasMissed() {
    return missed;
  }

  List<StateOverlay.Cell> getReadCells() {
    return readCells;
  }

  void commitTo(PendingEntry entry) {
    for (int index = 0; index < lastMutationByKey.getSize(); index++) {
      overlay.writeMutation(lastMutationByKey.getValue(index), entry);
    }
    counters.nextKeyCounter = nextKeyCounter;
    for (int index = 0; index < successActions.size(); index++) {
      successActions.get(index).run();
    }
  }

  private @Nullable ByteString countRead(@Nullable ByteString value) {
    workMeter.addRead(value == null ? 0 : value.size());
    if (workMeter.getReadBytes() > Limits.MAX_TRANSACTION_READ_BYTES
        && slot != StorageKeys.DEFINITION_NAMESPACE) {
      throw new TransactionLimitException(
          "The step reads more than " + Limits.MAX_TRANSACTION_READ_BYTES + " bytes");
    }
    return value;
  }

  private StateOverlay.Cell readCell(ByteString key) {
    // The records that earlier attempts have loaded do not count, or else each further one misses.
    StateOverlay.Cell cell = overlay.findCell(key);
    if (cell == null) {
      cell = overlay.loadCell(key, storeReadCount++ < MAX_READS_ON_LOOP);
    }
    readCells.add(cell);
    return cell;
  }

  private void registerMiss(Consumer<Runnable> awaitResolution) {
    if (!missed) {
      missed = true;
      awaitResolution.accept(() -> onMissResolved.accept(command));
      prefetchKeys.forEach(this::readCell);
    }
  }

  private void addMutation(Mutation mutation) {
    checkSlot(mutation.getKey());
    Object mapKey = mutation.hasRangeEnd() ? mutation : mutation.getKey();
    Mutation replaced = lastMutationByKey.findValue(mapKey);
    if (replaced != null) {
      lastMutationByKey.removeKey(mapKey);
    }
    writtenBytes +=
        mutation.getSerializedSize() - (replaced == null ? 0 : replaced.getSerializedSize());
    if (writtenBytes > Limits.MAX_TRANSACTION_BYTES) {
      throw new TransactionLimitException(
          "The step writes more than " + Limits.MAX_TRANSACTION_BYTES + " bytes");
    }
    workMeter.addMutation(mutation.getSerializedSize());
    lastMutationByKey.addEntry(mapKey, mutation);
  }

  private void checkSlot(ByteString key) {
    int keySlot = StorageKeys.getSlotOrNamespace(key);
    if (keySlot != slot) {
      throw new IllegalArgumentException(
          "A transaction on slot " + slot + " used a key of slot " + keySlot);
    }
  }
}
