package io.tierflow.storage.state.table;

import static io.tierflow.storage.state.table.TableFormat.KEY_TRAILER_BYTES;
import static io.tierflow.storage.state.table.TableFormat.readVarint;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Visits the entries of a block. An entry is the length of the prefix that its key shares with the
 * previous key, the length of the rest, the length of the value, that rest, and the value.
 */
final class BlockCursor {
  private final ByteBuffer block;
  private final int entriesEnd;
  private byte[] key = new byte[64];
  private int keyBytes;
  private int valueOffset;
  private int valueBytes;

  /** Moves the position of {@code block}, which no other thread may use. */
  BlockCursor(ByteBuffer block) {
    this.block = block;
    entriesEnd = TableFormat.findEntriesEnd(block);
  }

  /** Makes the entry at {@code offset}, which shares no prefix, the next one. */
  BlockCursor seekRestart(int offset) {
    valueOffset = offset;
    valueBytes = 0;
    return this;
  }

  /** Returns false at the end of the block. */
  boolean readNext() {
    if (valueOffset + valueBytes >= entriesEnd) {
      return false;
    }
    block.position(valueOffset + valueBytes);
    int sharedBytes = (int) readVarint(block);
    int suffixBytes = (int) readVarint(block);
    valueBytes = (int) readVarint(block);
    keyBytes = sharedBytes + suffixBytes;
    if (keyBytes > key.length) {
      key = Arrays.copyOf(key, 2 * keyBytes);
    }
    block.get(key, sharedBytes, suffixBytes);
    valueOffset = block.position();
    return true;
  }

  /** For the entries of meta blocks, whose keys have no trailer. */
  byte[] copyName() {
    return Arrays.copyOf(key, keyBytes);
  }

  byte[] copyKey() {
    return Arrays.copyOf(key, keyBytes - KEY_TRAILER_BYTES);
  }

  int compareKey(byte[] other) {
    return Arrays.compareUnsigned(key, 0, keyBytes - KEY_TRAILER_BYTES, other, 0, other.length);
  }

  int getType() {
    return key[keyBytes - KEY_TRAILER_BYTES];
  }

  long getSequence() {
    return ByteBuffer.wrap(key).order(LITTLE_ENDIAN).getLong(keyBytes - KEY_TRAILER_BYTES)
        >>> Byte.SIZE;
  }

  byte[] copyValue() {
    byte[] value = new byte[valueBytes];
    block.get(valueOffset, value);
    return value;
  }
}
