package io.tierflow.storage.state.table;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The deleted ranges of one table. Two ranges are disjoint or equal, and they are in key order. */
final class RangeDeletions {
  static final long NOT_DELETED = -1;

  private final SearchableBlock ranges;
  private final RangeFilter filter = new RangeFilter();

  RangeDeletions(ByteBuffer block) throws IOException {
    ranges = new SearchableBlock(block, TableFormat.KEY_TRAILER_BYTES, true);
    byte[] previousStart = {};
    byte[] previousEnd = {};
    int count = 0;
    for (BlockCursor cursor = new BlockCursor(ranges.createView()); cursor.readNext(); count++) {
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
    ByteBuffer view = ranges.createView();
    BlockCursor cursor = new BlockCursor(view);
    long sequence = NOT_DELETED;
    for (int index = ranges.countKeys(view, key, true) - 1; index >= 0; index--) {
      cursor.seekRestart(ranges.getEntryOffset(index)).readNext();
      if (Arrays.compareUnsigned(key, cursor.copyValue()) >= 0) {
        break;
      }
      sequence = Math.max(sequence, cursor.getSequence());
    }
    return sequence;
  }
}
