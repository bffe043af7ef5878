package io.tierflow.runtime;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Blocking, thread-safe reads. A reader whose store was deleted or replaced appears empty. */
public interface KeyValueReader {
  @Nullable ByteString get(ByteString key);

  /**
   * Never blocks, so an event loop may call it. Returns null unless the answer is in memory; {@link
   * #get} then has it.
   */
  default @Nullable ReadResult getIfCached(ByteString key) {
    return null;
  }

  /** Returns one element per key, null where the key is absent. */
  List<@Nullable ByteString> getAll(List<ByteString> keys);

  /**
   * Returns, for each range, its first records in key order: at most {@code maxCount}, and no more
   * once their keys and values total {@code maxBytes}. The limits apply to each range.
   */
  List<List<KeyValue>> scan(List<KeyRange> ranges, int maxCount, int maxBytes);

  /**
   * Like {@link #scan}, but {@code maxTotalBytes} applies to all ranges together. The ranges that
   * it leaves unread get no list.
   */
  default List<List<KeyValue>> scanUpToBytes(
      List<KeyRange> ranges, int maxCount, int maxTotalBytes) {
    if (maxTotalBytes == Integer.MAX_VALUE) {
      return scan(ranges, maxCount, maxTotalBytes);
    }
    List<List<KeyValue>> pages = new ArrayList<>();
    for (long remaining = maxTotalBytes; remaining > 0 && pages.size() < ranges.size(); ) {
      pages.addAll(scan(List.of(ranges.get(pages.size())), maxCount, (int) remaining));
      remaining -= KeyValue.sumSizeBytes(pages.getLast());
    }
    return pages;
  }
}
