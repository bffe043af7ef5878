package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** The reads of a store and of its snapshots. */
abstract class RocksReader implements KeyValueReader {
  interface Read<T> {
    T apply(RocksDB db, ColumnFamilyHandle handle, ReadOptions options) throws RocksDBException;
  }

  /** Runs {@code read} while its arguments are valid, or returns {@code emptyResult}. */
  abstract <T> T runRead(Read<T> read, T emptyResult);

  @Override
  public @Nullable ByteString get(ByteString key) {
    return getAll(List.of(key)).getFirst();
  }

  @Override
  public List<@Nullable ByteString> getAll(List<ByteString> keys) {
    if (keys.isEmpty()) {
      return new ArrayList<>();
    }
    return runRead(
        (db, handle, options) -> readValues(db, handle, options, keys),
        Collections.<@Nullable ByteString>nCopies(keys.size(), null));
  }

  private static List<@Nullable ByteString> readValues(
      RocksDB db, ColumnFamilyHandle handle, ReadOptions options, List<ByteString> keys)
      throws RocksDBException {
    // multiGetAsList reports a failed read as an absent key, which would hide corruption.
    List<@Nullable ByteString> values = new ArrayList<>(keys.size());
    for (ByteString key : keys) {
      byte[] value = db.get(handle, options, key.toByteArray());
      values.add(value == null ? null : UnsafeByteOperations.unsafeWrap(value));
    }
    return values;
  }

  @Override
  public List<List<KeyValue>> scan(List<KeyRange> ranges, int maxCount, int maxBytes) {
    return runRead(
        (db, handle, options) -> {
          List<List<KeyValue>> results = new ArrayList<>(ranges.size());
          for (KeyRange range : ranges) {
            // The upper bound stops the iterator from skipping tombstones beyond the range.
            try (Slice end = new Slice(range.end().toByteArray());
                ReadOptions bounded = new ReadOptions(options);
                RocksIterator iterator =
                    db.newIterator(handle, bounded.setIterateUpperBound(end))) {
              iterator.seek(range.start().toByteArray());
              results.add(readRecords(iterator, maxCount, maxBytes));
            }
          }
          return results;
        },
        Collections.nCopies(ranges.size(), List.of()));
  }

  private static List<KeyValue> readRecords(RocksIterator iterator, int maxCount, int maxBytes)
      throws RocksDBException {
    List<KeyValue> records = new ArrayList<>();
    long totalBytes = 0;
    while (maxCount > 0 && iterator.isValid()) {
      byte[] key = iterator.key();
      byte[] value = iterator.value();
      records.add(
          new KeyValue(
              UnsafeByteOperations.unsafeWrap(key), UnsafeByteOperations.unsafeWrap(value)));
      totalBytes += key.length + value.length;
      // Checked before the step, which may skip any number of tombstones.
      if (records.size() == maxCount || totalBytes >= maxBytes) {
        break;
      }
      iterator.next();
    }
    iterator.status();
    return records;
  }
}
