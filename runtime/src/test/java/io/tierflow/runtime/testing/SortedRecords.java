package io.tierflow.runtime.testing;

import com.google.protobuf.ByteString;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads from a sorted map in memory. */
abstract class SortedRecords implements KeyValueReader {
  final TreeMap<byte[], KeyValue> records = new TreeMap<>(Arrays::compareUnsigned);

  @Override
  public @Nullable ByteString get(ByteString key) {
    KeyValue record = records.get(key.toByteArray());
    return record == null ? null : record.value();
  }

  @Override
  public List<@Nullable ByteString> getAll(List<ByteString> keys) {
    List<@Nullable ByteString> values = new ArrayList<>(keys.size());
    keys.forEach(key -> values.add(get(key)));
    return values;
  }

  @Override
  public List<List<KeyValue>> scan(List<KeyRange> ranges, int maxCount, int maxBytes) {
    List<List<KeyValue>> pages = new ArrayList<>(ranges.size());
    for (KeyRange range : ranges) {
      List<KeyValue> page = new ArrayList<>();
      long byteCount = 0;
      for (KeyValue record : getRange(range.start(), range.end())) {
        if (page.size() >= maxCount || byteCount >= maxBytes) {
          break;
        }
        page.add(record);
        byteCount += getSizeBytes(record);
      }
      pages.add(page);
    }
    return pages;
  }

  Collection<KeyValue> getRange(ByteString start, ByteString end) {
    byte[] startBytes = start.toByteArray();
    byte[] endBytes = end.toByteArray();
    return Arrays.compareUnsigned(startBytes, endBytes) >= 0
        ? List.of()
        : records.subMap(startBytes, endBytes).values();
  }

  static int getSizeBytes(KeyValue record) {
    return record.key().size() + record.value().size();
  }
}
