package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.storage.state.RocksReader.Read;
import io.tierflow.storage.state.WriteBuffer.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reads of a store and of its snapshots, which combine write buffers with table files. */
abstract class LayeredReader implements KeyValueReader {
  /** A probe costs a further seek for each range that has records. */
  private static final int MIN_PROBED_RANGE_COUNT = 32;

  interface Query<T> {
    /**
     * Copies from {@code buffers}, newest first, and returns the read that completes the result.
     */
    Read<T> readBuffers(List<WriteBuffer> buffers);
  }

  /** Runs {@code query} on one consistent state, or returns {@code emptyResult}. */
  abstract <T> T runQuery(Query<T> query, T emptyResult);

  @Override
  public @Nullable ByteString get(ByteString key) {
    return getAll(List.of(key)).getFirst();
  }

  @Override
  public List<@Nullable ByteString> getAll(List<ByteString> keys) {
    return runQuery(
        buffers -> prepareLookups(buffers, keys),
        Collections.<@Nullable ByteString>nCopies(keys.size(), null));
  }

  @Override
  public List<List<KeyValue>> scan(List<KeyRange> ranges, int maxCount, int maxBytes) {
    return runQuery(
        buffers -> {
          List<RangeScan> scans = new ArrayList<>(ranges.size());
          ranges.forEach(range -> scans.add(new RangeScan(buffers, range, maxCount, maxBytes)));
          return (db, handle, options) -> {
            List<List<KeyValue>> results = new ArrayList<>(scans.size());
            try (TableProbe probe =
                scans.size() < MIN_PROBED_RANGE_COUNT
                    ? null
                    : new TableProbe(db, handle, options)) {
              for (RangeScan scan : scans) {
                results.add(scan.mergeTables(db, handle, options, probe));
              }
            }
            return results;
          };
        },
        Collections.nCopies(ranges.size(), List.of()));
  }

  static Read<List<@Nullable ByteString>> prepareLookups(
      List<WriteBuffer> buffers, List<ByteString> keys) {
    byte[][] keyBytes = new byte[keys.size()][];
    @Nullable Version[] versions = new Version[keys.size()];
    for (int index = 0; index < versions.length; index++) {
      keyBytes[index] = keys.get(index).toByteArray();
      for (int age = 0; age < buffers.size() && versions[index] == null; age++) {
        versions[index] = buffers.get(age).findVersion(keyBytes[index]);
      }
    }
    return (db, handle, options) -> {
      // multiGetAsList reports a failed read as an absent key, which would hide corruption.
      List<@Nullable ByteString> values = new ArrayList<>(versions.length);
      for (int index = 0; index < versions.length; index++) {
        Version version = versions[index];
        if (version == null) {
          byte[] value = db.get(handle, options, keyBytes[index]);
          values.add(value == null ? null : UnsafeByteOperations.unsafeWrap(value));
        } else {
          values.add(version.value());
        }
      }
      return values;
    };
  }
}
