package io.tierflow.storage.state.table;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The lowest and the highest keys and sequence numbers of a table that is being written. */
final class TableBounds {
  /** The newer of two versions of a key comes first. */
  private static final Comparator<Bound> ORDER =
      Comparator.comparing(Bound::key, Arrays::compareUnsigned)
          .thenComparing(Bound::trailer, (left, right) -> Long.compareUnsigned(right, left));

  @SuppressWarnings("ArrayRecordComponent") // Only ORDER compares it.
  private record Bound(byte[] key, long trailer) {
    ByteString encodeKey() {
      byte[] encoded = Arrays.copyOf(key, key.length + TableFormat.KEY_TRAILER_BYTES);
      TableFormat.LONGS.set(encoded, key.length, trailer);
      return ByteString.copyFrom(encoded);
    }
  }

  private @Nullable Bound smallest;
  private @Nullable Bound largest;
  private long smallestSequence = Long.MAX_VALUE;
  private long largestSequence;

  void addKey(byte[] key, long trailer) {
    Bound bound = new Bound(key, trailer);
    if (smallest == null || ORDER.compare(bound, smallest) < 0) {
      smallest = bound;
    }
    if (largest == null || ORDER.compare(bound, largest) > 0) {
      largest = bound;
    }
  }

  void addSequence(long sequence) {
    smallestSequence = Math.min(smallestSequence, sequence);
    largestSequence = Math.max(largestSequence, sequence);
  }

  ByteString encodeSmallestKey() {
    return requireNonNull(smallest).encodeKey();
  }

  ByteString encodeLargestKey() {
    return requireNonNull(largest).encodeKey();
  }

  long getSmallestSequence() {
    return smallestSequence;
  }

  long getLargestSequence() {
    return largestSequence;
  }
}
