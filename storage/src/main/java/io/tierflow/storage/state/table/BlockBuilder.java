package io.tierflow.storage.state.table;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Builds one block at a time, from entries in key order. {@link BlockCursor} has their format. */
final class BlockBuilder {
  /** For the keys of the index and of other meta blocks. */
  static final long NO_TRAILER = -1;

  /** Three varints and a key trailer. */
  private static final int MAX_ENTRY_OVERHEAD_BYTES = 15 + TableFormat.KEY_TRAILER_BYTES;

  private final int restartInterval;
  private final boolean hasValueSizes;
  private byte[] array = {};
  private int sizeBytes;
  private int[] restartOffsets = new int[16];
  private int restartCount;
  private int entriesUntilRestart;

  /** One key in {@code restartInterval} is stored without reference to the previous one. */
  BlockBuilder(int restartInterval, boolean hasValueSizes) {
    this.restartInterval = restartInterval;
    this.hasValueSizes = hasValueSizes;
  }

  boolean isEmpty() {
    return sizeBytes == 0;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  void addEntry(byte[] key, long trailer, byte[] value) {
    int valueOffset = reserveEntry(key, key.length, 0, trailer, value.length);
    System.arraycopy(value, 0, array, valueOffset, value.length);
  }

  /**
   * Returns the offset in {@link #getArray} to which the caller must copy the value.
   *
   * @param commonBytes at most the length of the prefix that the previous key shares
   */
  int reserveEntry(byte[] key, int keyBytes, int commonBytes, long trailer, int valueBytes) {
    ensureRemaining(MAX_ENTRY_OVERHEAD_BYTES + keyBytes + valueBytes);
    int sharedBytes = commonBytes;
    if (entriesUntilRestart == 0) {
      addRestart();
      sharedBytes = 0;
    }
    entriesUntilRestart--;
    int suffixBytes = keyBytes - sharedBytes;
    writeVarint(sharedBytes);
    writeVarint(suffixBytes + (trailer == NO_TRAILER ? 0 : TableFormat.KEY_TRAILER_BYTES));
    if (hasValueSizes) {
      writeVarint(valueBytes);
    }
    System.arraycopy(key, sharedBytes, array, sizeBytes, suffixBytes);
    sizeBytes += suffixBytes;
    if (trailer != NO_TRAILER) {
      TableFormat.LONGS.set(array, sizeBytes, trailer);
      sizeBytes += TableFormat.KEY_TRAILER_BYTES;
    }
    sizeBytes += valueBytes;
    return sizeBytes - valueBytes;
  }

  byte[] getArray() {
    return array;
  }

  /** Returns the block, which is valid until the next entry, and starts an empty one. */
  ByteBuffer finishBlock() {
    if (isEmpty()) {
      addRestart();
    }
    ensureRemaining(Integer.BYTES * (restartCount + 1));
    for (int index = 0; index < restartCount; index++) {
      writeInt(restartOffsets[index]);
    }
    writeInt(restartCount);
    ByteBuffer block = ByteBuffer.wrap(array, 0, sizeBytes);
    sizeBytes = 0;
    restartCount = 0;
    entriesUntilRestart = 0;
    return block;
  }

  private void addRestart() {
    if (restartCount == restartOffsets.length) {
      restartOffsets = Arrays.copyOf(restartOffsets, 2 * restartCount);
    }
    restartOffsets[restartCount++] = sizeBytes;
    entriesUntilRestart = restartInterval;
  }

  private void writeVarint(int number) {
    sizeBytes = TableFormat.writeVarint(array, sizeBytes, number);
  }

  private void writeInt(int number) {
    TableFormat.INTS.set(array, sizeBytes, number);
    sizeBytes += Integer.BYTES;
  }

  private void ensureRemaining(int byteCount) {
    if (array.length - sizeBytes < byteCount) {
      array = Arrays.copyOf(array, 2 * sizeBytes + byteCount + TableFormat.DATA_BLOCK_BYTES);
    }
  }
}
