package io.tierflow.storage.state;

import io.tierflow.storage.state.table.PrefixDirectory;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists the records of a write buffer in key order. An insertion only appends to one array. A
 * listing moves the new records to the buckets of their keys' first two bytes, which are their
 * slots, and sorts the buckets that it visits. Listings may run concurrently with each other, but
 * not with an insertion.
 */
final class OrderedIndex {
  private static final int FAN_OUT = 256;

  private final IntFunction<byte[]> keyReader;
  private final IntConsumer prefetcher;
  private final @Nullable Bucket[] @Nullable [] buckets = new Bucket[FAN_OUT][];

  /** A prefix above an address, for each record that is in no bucket yet. */
  private long[] newRecords = new long[64];

  private int newRecordCount;

  OrderedIndex(IntFunction<byte[]> keyReader, IntConsumer prefetcher) {
    this.keyReader = keyReader;
    this.prefetcher = prefetcher;
  }

  /** Requires that {@code key} is absent. */
  void addRecord(byte[] key, int address) {
    if (newRecordCount == newRecords.length) {
      newRecords = Arrays.copyOf(newRecords, 2 * newRecordCount);
    }
    newRecords[newRecordCount++] = (long) PrefixDirectory.getPrefix(key) << Integer.SIZE | address;
  }

  /**
   * Passes the addresses of the records from {@code start} to {@code end} (exclusive, or null for
   * no limit) to {@code visitor}, until it returns false.
   */
  void visitRecords(byte[] start, byte @Nullable [] end, IntPredicate visitor) {
    fillBuckets();
    int firstPrefix = PrefixDirectory.getPrefix(start);
    int lastPrefix = end == null ? FAN_OUT * FAN_OUT - 1 : PrefixDirectory.getPrefix(end);
    for (int prefix = firstPrefix; prefix <= lastPrefix; prefix++) {
      @Nullable Bucket[] row = buckets[prefix / FAN_OUT];
      Bucket bucket = row == null ? null : row[prefix % FAN_OUT];
      if (bucket == null) {
        continue;
      }
      bucket.sortRecords();
      int count = bucket.recordCount;
      int fromIndex = prefix == firstPrefix ? bucket.countLowerKeys(start, count) : 0;
      int toIndex = prefix == lastPrefix && end != null ? bucket.countLowerKeys(end, count) : count;
      for (int index = fromIndex; index < toIndex; index++) {
        if (!visitor.test(bucket.addresses[index])) {
          return;
        }
      }
    }
  }

  /** In one short loop, the cache misses of successive records overlap. */
  private synchronized void fillBuckets() {
    for (int index = 0; index < newRecordCount; index++) {
      getOrCreateBucket((int) (newRecords[index] >>> Integer.SIZE))
          .addRecord((int) newRecords[index]);
    }
    newRecordCount = 0;
  }

  private Bucket getOrCreateBucket(int prefix) {
    @Nullable Bucket[] row = buckets[prefix / FAN_OUT];
    if (row == null) {
      row = new Bucket[FAN_OUT];
      buckets[prefix / FAN_OUT] = row;
    }
    Bucket bucket = row[prefix % FAN_OUT];
    if (bucket == null) {
      bucket = new Bucket();
      row[prefix % FAN_OUT] = bucket;
    }
    return bucket;
  }

  private static final class KeyedRecord {
    final byte[] key;
    final int address;

    KeyedRecord(byte[] key, int address) {
      this.key = key;
      this.address = address;
    }
  }

  private final class Bucket {
    private int[] addresses = new int[12];
    private int recordCount;

    /** The length of the prefix of {@link #addresses} that is in key order. */
    private int sortedCount;

    void addRecord(int address) {
      if (recordCount == addresses.length) {
        addresses = Arrays.copyOf(addresses, 2 * recordCount);
      }
      addresses[recordCount++] = address;
    }

    /** Merges from the highest key down, so that each sorted address moves at most once. */
    synchronized void sortRecords() {
      if (sortedCount == recordCount) {
        return;
      }
      for (int index = sortedCount; index < recordCount; index++) {
        prefetcher.accept(addresses[index]);
      }
      KeyedRecord[] added = new KeyedRecord[recordCount - sortedCount];
      for (int index = 0; index < added.length; index++) {
        int address = addresses[sortedCount + index];
        added[index] = new KeyedRecord(keyReader.apply(address), address);
      }
      Arrays.sort(added, (left, right) -> Arrays.compareUnsigned(left.key, right.key));
      int unmovedCount = sortedCount;
      for (int shift = added.length; shift > 0; shift--) {
        int index = countLowerKeys(added[shift - 1].key, unmovedCount);
        System.arraycopy(addresses, index, addresses, index + shift, unmovedCount - index);
        addresses[index + shift - 1] = added[shift - 1].address;
        unmovedCount = index;
      }
      sortedCount = recordCount;
    }

    /** Counts among the first {@code count} records, which are sorted. */
    int countLowerKeys(byte[] key, int count) {
      int low = 0;
      int high = count;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (Arrays.compareUnsigned(keyReader.apply(addresses[middle]), key) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
