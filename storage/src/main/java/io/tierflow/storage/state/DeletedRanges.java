package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import io.tierflow.storage.state.table.RangeFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A union of key ranges, each of which includes its start and excludes its end. */
final class DeletedRanges {
  private static final int SAMPLE_COUNT = 64;

  /** A range that stands for {@code weight} ranges. */
  record Sample(ByteString start, ByteString end, int weight) {}

  /** The ranges are disjoint. */
  private final NavigableMap<byte[], byte[]> endsByStart = new TreeMap<>(Arrays::compareUnsigned);

  private final RangeFilter filter = new RangeFilter();

  void addRange(byte[] start, byte[] end) {
    filter.addRange(start, end);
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
    Map.Entry<byte[], byte[]> range = filter.mayContain(key) ? findRange(key) : null;
    return range == null ? null : range.getValue();
  }

  /** Returns all ranges of whole slots, and a bounded sample of the others. */
  List<Sample> sampleRanges() {
    int interval = Math.ceilDiv(endsByStart.size(), SAMPLE_COUNT);
    List<Sample> samples = new ArrayList<>();
    int index = 0;
    for (Map.Entry<byte[], byte[]> range : endsByStart.entrySet()) {
      boolean hasWholeSlots = coversWholeSlots(range.getKey());
      if (hasWholeSlots || index++ % interval == 0) {
        samples.add(
            new Sample(
                ByteString.copyFrom(range.getKey()),
                ByteString.copyFrom(range.getValue()),
                hasWholeSlots ? 1 : interval));
      }
    }
    return samples;
  }

  static boolean coversWholeSlots(byte[] start) {
    return start.length <= Short.BYTES;
  }

  void forEachRange(BiConsumer<byte[], byte[]> action) {
    endsByStart.forEach(action);
  }

  private Map.@Nullable Entry<byte[], byte[]> findRange(byte[] key) {
    Map.Entry<byte[], byte[]> range = endsByStart.floorEntry(key);
    return range != null && Arrays.compareUnsigned(key, range.getValue()) < 0 ? range : null;
  }
}
