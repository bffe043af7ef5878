package io.tierflow.runtime;

/** The key-value stores of one node, one per group. All methods block and are thread-safe. */
public interface StateStorage {
  /** Returns the group's current store, which is created empty if there is none. */
  KeyValueStore openStore(int groupId);

  /** Does not block. Close a group's previous import first. */
  StoreImport createImport(int groupId);

  /** Durably deletes the group's current and staging stores. Later writes to them are ignored. */
  void deleteStores(int groupId);

  /** Returns the reservations of the disk that holds the stores. Does not block. */
  DiskSpace getDiskSpace();

  /**
   * Increases with each write to a store, and while a flush advances for which writes may be
   * waiting. Does not block.
   */
  long getProgressCount();
}
