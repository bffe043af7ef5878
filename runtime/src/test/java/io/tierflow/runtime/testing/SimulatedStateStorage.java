package io.tierflow.runtime.testing;

import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.StorePart;
import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.StateStorage;
import io.tierflow.runtime.StoreImport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The key-value stores of one machine. Call {@link #simulateCrash} whenever its process ends. */
public final class SimulatedStateStorage implements StateStorage {
  /** Receives the batches of a group's current store before that store holds them. */
  public interface BatchListener {
    void beforeWrite(int groupId, SimulatedKeyValueStore store, List<MutationBatch> batches);
  }

  private final RandomGenerator random;
  private final TreeMap<Integer, SimulatedKeyValueStore> stores = new TreeMap<>();
  private final TreeMap<Integer, SimulatedKeyValueStore> stagingStores = new TreeMap<>();
  private BatchListener batchListener = (_, _, _) -> {};
  private ObjIntConsumer<SimulatedKeyValueStore> writeListener = (_, _) -> {};
  private long capacityBytes = Long.MAX_VALUE;
  private long minFreeBytes;
  private long writeCount;
  private DiskSpace diskSpace = new DiskSpace(this::getUsableBytes, 0);

  public SimulatedStateStorage(RandomGenerator random) {
    this.random = random;
  }

  /** The listener receives a group's current store and id after each write and promotion. */
  public void setWriteListener(ObjIntConsumer<SimulatedKeyValueStore> listener) {
    writeListener = listener;
  }

  /**
   * Makes the disk finite. Call before the process starts, or restart it. The records count as its
   * contents.
   */
  public void setCapacity(long capacityBytes, long minFreeBytes) {
    this.capacityBytes = capacityBytes;
    this.minFreeBytes = minFreeBytes;
    diskSpace = new DiskSpace(this::getUsableBytes, minFreeBytes);
  }

  /** Resizes the disk, also under a running process. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns the size of the current and the staging stores. */
  public long getUsedBytes() {
    return Stream.concat(stores.values().stream(), stagingStores.values().stream())
        .mapToLong(SimulatedKeyValueStore::estimateSizeBytes)
        .sum();
  }

  /** A write that makes this negative fails, like one to a full disk. */
  public long getUsableBytes() {
    return capacityBytes - getUsedBytes();
  }

  @Override
  public DiskSpace getDiskSpace() {
    return diskSpace;
  }

  @Override
  public long getProgressCount() {
    return writeCount;
  }

  /** Returns the current stores by group id. */
  public SortedMap<Integer, SimulatedKeyValueStore> getStores() {
    return Collections.unmodifiableSortedMap(stores);
  }

  /** Each store keeps a prefix of its writes that includes its last flush. */
  public void simulateCrash() {
    diskSpace = new DiskSpace(this::getUsableBytes, minFreeBytes);
    discardAll(stagingStores);
    stores.values().forEach(store -> store.simulateCrash(random));
  }

  public void wipeStores() {
    discardAll(stagingStores);
    discardAll(stores);
  }

  /** Returns a backup, which like a crash holds a prefix of each store's unflushed writes. */
  public SimulatedStateStorage createCopy() {
    SimulatedStateStorage copy = new SimulatedStateStorage(random);
    copy.restoreFrom(this);
    copy.simulateCrash();
    return copy;
  }

  public void restoreFrom(SimulatedStateStorage backup) {
    wipeStores();
    backup.stores.forEach((groupId, store) -> installStore(groupId, store.createCopy()));
  }

  @Override
  public SimulatedKeyValueStore openStore(int groupId) {
    if (!stores.containsKey(groupId)) {
      installStore(groupId, new SimulatedKeyValueStore());
    }
    return stores.get(groupId);
  }

  @Override
  public StoreImport createImport(int groupId) {
    return new StoreImport() {
      @Override
      public long writePart(StorePart part) throws IOException {
        SimulatedKeyValueStore store = completeImport();
        store.write(List.of(MutationBatch.parseFrom(part.getData())));
        return store.estimateSizeBytes();
      }

      @Override
      public SimulatedKeyValueStore completeImport() {
        return stagingStores.computeIfAbsent(groupId, _ -> createStagingStore());
      }

      @Override
      public SimulatedKeyValueStore promoteStore() {
        return promoteStagingStore(groupId);
      }

      @Override
      public void close() {
        discardStore(stagingStores, groupId);
      }
    };
  }

  public void setBatchListener(BatchListener listener) {
    batchListener = listener;
  }

  private SimulatedKeyValueStore createStagingStore() {
    SimulatedKeyValueStore store = new SimulatedKeyValueStore();
    store.setWriteListener(this::checkCapacity);
    return store;
  }

  private SimulatedKeyValueStore promoteStagingStore(int groupId) {
    SimulatedKeyValueStore store = stagingStores.remove(groupId);
    if (store == null) {
      throw new IllegalStateException("Group " + groupId + " has no staging store");
    }
    store.flush();
    discardStore(stores, groupId);
    installStore(groupId, store);
    writeListener.accept(store, groupId);
    return store;
  }

  @Override
  public void deleteStores(int groupId) {
    discardStore(stagingStores, groupId);
    discardStore(stores, groupId);
  }

  private void checkCapacity() {
    if (getUsableBytes() < 0) {
      throw new UncheckedIOException(
          new IOException("The stores exceed the disk's capacity of " + capacityBytes + " bytes"));
    }
  }

  private void installStore(int groupId, SimulatedKeyValueStore store) {
    store.enableCache(2);
    store.setBatchListener(batches -> batchListener.beforeWrite(groupId, store, batches));
    store.setWriteListener(() -> {
      writeCount++;
      checkCapacity();
      writeListener.accept(store, groupId);
    });
    stores.put(groupId, store);
  }

  private static void discardStore(Map<Integer, SimulatedKeyValueStore> from, int groupId) {
    SimulatedKeyValueStore store = from.remove(groupId);
    if (store != null) {
      store.discardStore();
    }
  }

  private static void discardAll(Map<Integer, SimulatedKeyValueStore> from) {
    from.values().forEach(SimulatedKeyValueStore::discardStore);
    from.clear();
  }
}
