package io.tierflow.storage.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;

/**
 * Finds the ranges without a record in the table files, with one iterator for all. A listing scans
 * a range in every slot, most of which are empty, and an iterator costs several times a seek.
 */
final class TableProbe implements AutoCloseable {
  /**
   * The iterator has no upper bound, so this limits the tombstones that it skips beyond a range.
   */
  private static final int MAX_SKIPPED_KEY_COUNT = 64;

  private final ReadOptions options;
  private final RocksIterator iterator;

  /** No record is from emptyStart to before emptyEnd, which is null for the end of the keys. */
  private byte @Nullable [] emptyStart;

  private byte @Nullable [] emptyEnd;

  TableProbe(RocksDB db, ColumnFamilyHandle handle, ReadOptions readOptions) {
    options = new ReadOptions(readOptions).setMaxSkippableInternalKeys(MAX_SKIPPED_KEY_COUNT);
    iterator = db.newIterator(handle, options);
  }

  /** Returns true only if no record is from {@code start} to before {@code end}. */
  boolean isEmpty(byte[] start, byte[] end) throws RocksDBException {
    if (emptyStart == null
        || Arrays.compareUnsigned(start, emptyStart) < 0
        || (emptyEnd != null && Arrays.compareUnsigned(start, emptyEnd) > 0)) {
      seekKey(start);
    }
    return emptyEnd == null || Arrays.compareUnsigned(end, emptyEnd) <= 0;
  }

  private void seekKey(byte[] start) throws RocksDBException {
    iterator.seek(start);
    emptyStart = start;
    emptyEnd = iterator.isValid() ? iterator.key() : null;
    try {
      iterator.status();
    } catch (RocksDBException e) {
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
        throw e;
      }
      emptyEnd = start;
    }
  }

  @Override
  public void close() {
    iterator.close();
    options.close();
  }
}
