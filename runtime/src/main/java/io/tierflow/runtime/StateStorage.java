package io.tierflow.runtime;

/** The key-value stores of one node, one per group. All methods block and are thread-safe. */
public interface StateStorage {
  /** Returns the group's current store, which is created empty if there is none. */
  KeyValueStore openStore(int groupId);

  /**
   * Returns an empty store that receives a snapshot. It discards the group's previous staging
   * store, whose later writes are ignored, and is itself discarded by a restart.
   */
  KeyValueStore createStagingStore(int groupId);

  /** Flushes the staging store, and atomically and durably makes it the group's current store. */
  KeyValueStore promoteStagingStore(int groupId);

  /** Durably deletes the group's current and staging stores. Later writes to them are ignored. */
  void deleteStores(int groupId);

  /** Returns the reservations of the disk that holds the stores. Does not block. */
  DiskSpace getDiskSpace();
}
