package io.tierflow.storage.state.transfer;

import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;

/** Maintains the list in which the Java binding keeps the handles of a database. */
public final class ColumnFamilyHandles {
  private ColumnFamilyHandles() {}

  /**
   * Closes {@code handle} and removes it from the list. No handle of an open database may be closed
   * otherwise, because the binding reads the native object of each one that it passes.
   */
  public static void closeHandle(RocksDB db, ColumnFamilyHandle handle) {
    // The list is not thread-safe.
    synchronized (db) {
      if (handle.isOwningHandle()) {
        db.destroyColumnFamilyHandle(handle);
      }
    }
  }
}
