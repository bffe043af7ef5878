package io.tierflow.storage.state;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A union of key ranges, each of which includes its start and excludes its end. */
final class DeletedRanges {
  /** The ranges are disjoint. */
  private final NavigableMap<byte[], byte[]> endsByStart = new TreeMap<>(Arrays::compareUnsigned);

  void addRange(byte[] start, byte[] end) {
    Map.Entry<byte[], byte[]> first = findRange(start);
    Map.Entry<byte[], byte[]> last = findRange(end);
    byte[] mergedStart = first == null ? start : first.getKey();
    byte[] mergedEnd = last == null ? end : last.getValue();
    endsByStart.subMap(mergedStart, mergedEnd).clear();
    endsByStart.put(mergedStart, mergedEnd);
  }

  /** Adds the ranges of {@code other} that overlap the range from {@code start} to {@code end}. */
  void addOverlappingRanges(DeletedRanges other, byte[] start, byte[] end) {
    Map.Entry<byte[], byte[]> first = other.findRange(start);
    other.endsByStart.subMap(first == null ? start : first.getKey(), end).forEach(this::addRange);
  }

  /** Returns the end of the range that contains {@code key}, or null if there is none. */
  byte @Nullable [] findEnd(byte[] key) {
    Map.Entry<byte[], byte[]> range = findRange(key);
    return range == null ? null : range.getValue();
  }

  void forEachRange(BiConsumer<byte[], byte[]> action) {
    endsByStart.forEach(action);
  }

  private Map.@Nullable Entry<byte[], byte[]> findRange(byte[] key) {
    Map.Entry<byte[], byte[]> range = endsByStart.floorEntry(key);
    return range != null && Arrays.compareUnsigned(key, range.getValue()) < 0 ? range : null;
  }
}
