package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.storage.state.WriteBuffer.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** One scan of one range. It copies from the write buffers, and then merges in the table files. */
final class RangeScan {
  private final byte[] start;
  private final int maxCount;
  private final int maxBytes;
  private final NavigableMap<byte[], Version> buffered = new TreeMap<>(Arrays::compareUnsigned);
  private final DeletedRanges deletedRanges = new DeletedRanges();
  private final List<KeyValue> records = new ArrayList<>();

  /** Moves down once the buffers alone fill the result. */
  private byte[] end;

  private int recordCount;
  private long recordBytes;

  /** {@code buffers} are ordered from the newest to the oldest. */
  RangeScan(List<WriteBuffer> buffers, KeyRange range, int maxCount, int maxBytes) {
    this.start = range.start().toByteArray();
    this.end = maxCount > 0 ? range.end().toByteArray() : start;
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
    if (!isEmpty()) {
      buffers.forEach(this::copyRecords);
    }
  }

  List<KeyValue> mergeTables(
      RocksDB db, ColumnFamilyHandle handle, ReadOptions options, @Nullable TableProbe probe)
      throws RocksDBException {
    if (isEmpty()) {
      return records;
    }
    if (probe != null && probe.isEmpty(start, end)) {
      resetCounts();
      addBufferedRecords(start, end);
      return records;
    }
    // The upper bound stops the iterator from skipping tombstones beyond the range.
    try (Slice bound = new Slice(end);
        ReadOptions bounded = new ReadOptions(options);
        RocksIterator iterator = db.newIterator(handle, bounded.setIterateUpperBound(bound))) {
      resetCounts();
      iterator.seek(start);
      mergeRecords(iterator);
      iterator.status();
    }
    return records;
  }

  private boolean isEmpty() {
    return Arrays.compareUnsigned(start, end) >= 0;
  }

  private void copyRecords(WriteBuffer buffer) {
    resetCounts();
    buffer.visitRecords(
        start,
        end,
        record -> {
          byte[] key = buffer.readKey(record);
          if (isOverridden(key)) {
            return true;
          }
          Version version = buffer.readVersion(record);
          buffered.put(key, version);
          ByteString value = version.value();
          if (value == null || countRecord(key, value)) {
            return true;
          }
          end = Arrays.copyOf(key, key.length + 1);
          return false;
        });
    deletedRanges.addOverlappingRanges(buffer.deletedRanges, start, end);
  }

  private boolean isOverridden(byte[] key) {
    return buffered.containsKey(key) || deletedRanges.findEnd(key) != null;
  }

  /** Stops at a full result before the iterator's step, which may skip any number of tombstones. */
  private void mergeRecords(RocksIterator iterator) {
    byte[] mergedEnd = start;
    while (iterator.isValid()) {
      byte[] key = iterator.key();
      if (!addBufferedRecords(mergedEnd, key)) {
        return;
      }
      mergedEnd = key;
      byte[] deletedEnd = deletedRanges.findEnd(key);
      if (deletedEnd != null) {
        iterator.seek(deletedEnd);
      } else if (buffered.containsKey(key)
          || addRecord(key, UnsafeByteOperations.unsafeWrap(iterator.value()))) {
        iterator.next();
      } else {
        return;
      }
    }
    addBufferedRecords(mergedEnd, end);
  }

  /** Returns whether the result has capacity left, as do the next two methods. */
  private boolean addBufferedRecords(byte[] fromKey, byte[] toKey) {
    for (Map.Entry<byte[], Version> record : buffered.subMap(fromKey, toKey).entrySet()) {
      ByteString value = record.getValue().value();
      if (value != null && !addRecord(record.getKey(), value)) {
        return false;
      }
    }
    return true;
  }

  private boolean addRecord(byte[] key, ByteString value) {
    records.add(new KeyValue(UnsafeByteOperations.unsafeWrap(key), value));
    return countRecord(key, value);
  }

  private boolean countRecord(byte[] key, ByteString value) {
    recordCount++;
    recordBytes += key.length + value.size();
    return recordCount < maxCount && recordBytes < maxBytes;
  }

  private void resetCounts() {
    recordCount = 0;
    recordBytes = 0;
  }
}
