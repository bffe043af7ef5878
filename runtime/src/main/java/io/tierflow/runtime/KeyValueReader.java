package io.tierflow.runtime;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Blocking, thread-safe reads. A reader whose store was deleted or replaced appears empty. */
public interface KeyValueReader {
  @Nullable ByteString get(ByteString key);

  /** Returns one element per key, null where the key is absent. */
  List<@Nullable ByteString> getAll(List<ByteString> keys);

  /**
   * Returns, for each range, its first records in key order: at most {@code maxCount}, and no more
   * once their keys and values total {@code maxBytes}. The limits apply to each range.
   */
  List<List<KeyValue>> scan(List<KeyRange> ranges, int maxCount, int maxBytes);
}
