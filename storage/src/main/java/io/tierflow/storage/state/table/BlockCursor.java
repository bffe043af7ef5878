package io.tierflow.storage.state.table;

import static io.tierflow.storage.state.table.TableFormat.KEY_TRAILER_BYTES;

import java.util.Arrays;

/**
 * Visits the entries of one block at a time. An entry is the length of the prefix that its key
 * shares with the previous key, the length of the rest, the length of the value, that rest, and the
 * value.
 */
final class BlockCursor {
  /** A larger buffer is not kept for the next block. */
  private static final int MAX_REUSED_BYTES = 64 << 10;

  private byte[] decompressed = {};
  private byte[] block = {};
  private int entriesEnd;
  private int offset;
  private byte[] key = new byte[64];
  private int keyBytes;
  private int valueBytes;

  /** Returns the size of the entries and restart points of a block for {@link #openBlock}. */
  static int readPlainSize(byte[] array, int start, int sizeBytes) {
    return array[start + sizeBytes] == TableFormat.LZ4_BLOCK_TYPE
        ? BlockCompression.readOriginalSize(array, start)
        : sizeBytes;
  }

  /**
   * Returns false if the block in this part of {@code array} has another layout or compression. Its
   * trailer follows that part, and has been verified.
   */
  boolean openBlock(byte[] array, int start, int sizeBytes) {
    byte type = array[start + sizeBytes];
    if (type != TableFormat.LZ4_BLOCK_TYPE) {
      return type == TableFormat.PLAIN_BLOCK_TYPE && openPlainBlock(array, start, sizeBytes);
    }
    int plainBytes = BlockCompression.readOriginalSize(array, start);
    if (decompressed.length < plainBytes || decompressed.length > MAX_REUSED_BYTES) {
      decompressed = new byte[Math.max(plainBytes, 2 * TableFormat.DATA_BLOCK_BYTES)];
    }
    return BlockCompression.decompressBlock(array, start, sizeBytes, decompressed)
        && openPlainBlock(decompressed, 0, plainBytes);
  }

  private boolean openPlainBlock(byte[] array, int start, int sizeBytes) {
    int restartCount =
        TableFormat.decodeRestartCount(
            (int) TableFormat.INTS.get(array, start + sizeBytes - Integer.BYTES));
    block = array;
    offset = start;
    entriesEnd = start + TableFormat.findEntriesEnd(sizeBytes, restartCount);
    return TableFormat.hasPlainLayout(restartCount);
  }

  /** Returns false at the end of the block. */
  boolean readNext() {
    if (offset >= entriesEnd) {
      return false;
    }
    int sharedBytes = readLength();
    int suffixBytes = readLength();
    valueBytes = readLength();
    keyBytes = sharedBytes + suffixBytes;
    if (keyBytes > key.length) {
      key = Arrays.copyOf(key, 2 * keyBytes);
    }
    System.arraycopy(block, offset, key, sharedBytes, suffixBytes);
    offset += suffixBytes + valueBytes;
    return true;
  }

  /** For the entries of meta blocks, whose keys have no trailer. */
  byte[] copyName() {
    return Arrays.copyOf(key, keyBytes);
  }

  byte[] copyKey() {
    return Arrays.copyOf(key, getKeyBytes());
  }

  /** Returns an array that starts with the key, until the next entry is read. */
  byte[] getKeyArray() {
    return key;
  }

  int getKeyBytes() {
    return keyBytes - KEY_TRAILER_BYTES;
  }

  int compareKey(byte[] other, int otherBytes) {
    return Arrays.compareUnsigned(key, 0, getKeyBytes(), other, 0, otherBytes);
  }

  int getType() {
    return key[getKeyBytes()];
  }

  long getSequence() {
    return (long) TableFormat.LONGS.get(key, getKeyBytes()) >>> Byte.SIZE;
  }

  int getValueBytes() {
    return valueBytes;
  }

  byte[] copyValue() {
    byte[] value = new byte[valueBytes];
    copyValue(value, 0);
    return value;
  }

  void copyValue(byte[] target, int targetOffset) {
    System.arraycopy(block, offset - valueBytes, target, targetOffset, valueBytes);
  }

  private int readLength() {
    int length = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = block[offset++];
      length |= (next & 0x7F) << shift;
      if (next >= 0) {
        return length;
      }
    }
  }
}
