package io.tierflow.runtime;

import com.google.protobuf.ByteString;
import java.util.List;

/** One record of a key-value store. */
public record KeyValue(ByteString key, ByteString value) {
  public static long sumSizeBytes(List<KeyValue> records) {
    return records.stream().mapToLong(record -> record.key.size() + record.value.size()).sum();
  }
}
