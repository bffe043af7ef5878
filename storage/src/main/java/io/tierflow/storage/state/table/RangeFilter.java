package io.tierflow.storage.state.table;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Rules out most keys for a set of key ranges, by the record kind that follows a key's slot. The
 * engine deletes thousands of ranges, but of few kinds.
 */
public final class RangeFilter {
  private static final int KIND_OFFSET = 2;
  private static final int KIND_COUNT = 256;

  private final BitSet coveredKinds = new BitSet(KIND_COUNT);

  public void addRange(byte[] start, byte[] end) {
    if (start.length > KIND_OFFSET
        && end.length > KIND_OFFSET
        && Arrays.equals(start, 0, KIND_OFFSET, end, 0, KIND_OFFSET)
        && Byte.compareUnsigned(start[KIND_OFFSET], end[KIND_OFFSET]) <= 0) {
      coveredKinds.set(start[KIND_OFFSET] & 0xFF, (end[KIND_OFFSET] & 0xFF) + 1);
    } else {
      coveredKinds.set(0, KIND_COUNT);
    }
  }

  public boolean mayContain(byte[] key) {
    return key.length <= KIND_OFFSET || coveredKinds.get(key[KIND_OFFSET] & 0xFF);
  }
}
