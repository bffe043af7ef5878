package io.tierflow.storage.state;

import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The table files of a store, or a snapshot of them. */
interface RocksReader {
  interface Read<T> {
    T apply(RocksDB db, ColumnFamilyHandle handle, ReadOptions options) throws RocksDBException;
  }

  /** Runs {@code read} while its arguments are valid, or returns {@code emptyResult}. */
  <T> T runRead(Read<T> read, T emptyResult);
}
