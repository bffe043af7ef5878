package io.tierflow.storage.state.table;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The deleted ranges of one table. Two ranges are disjoint or equal, and they are in key order. */
final class RangeDeletions {
  static final long NOT_DELETED = -1;

  private final SearchableBlock ranges;
  private final RangeFilter filter = new RangeFilter();

  /** {@code cursor} is at the start of a copy of {@code block}. */
  RangeDeletions(ByteBuffer block, BlockCursor cursor) throws IOException {
    ranges = new SearchableBlock(block, TableFormat.KEY_TRAILER_BYTES, true);
    byte[] previousStart = {};
    byte[] previousEnd = {};
    int count = 0;
    for (; cursor.readNext(); count++) {
      byte[] start = cursor.copyKey();
      byte[] end = cursor.copyValue();
      if (Arrays.compareUnsigned(start, previousEnd) < 0
          && !(Arrays.equals(start, previousStart) && Arrays.equals(end, previousEnd))) {
        throw new IOException("The deleted ranges overlap");
      }
      filter.addRange(start, end);
      previousStart = start;
      previousEnd = end;
    }
    if (count != ranges.entryCount) {
      throw new IOException("The deleted ranges share key prefixes");
    }
  }

  /** Returns the highest sequence number of a range that contains {@code key}. */
  long findSequence(byte[] key) {
    if (!filter.mayContain(key)) {
      return NOT_DELETED;
    }
    long sequence = NOT_DELETED;
    for (int index = ranges.countKeys(key, true) - 1;
        index >= 0 && ranges.compareValue(index, key) > 0;
        index--) {
      sequence = Math.max(sequence, ranges.readSequence(index));
    }
    return sequence;
  }
}
