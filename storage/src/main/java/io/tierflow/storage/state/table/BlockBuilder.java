package io.tierflow.storage.state.table;

import static io.tierflow.storage.state.table.TableFormat.writeVarint;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Builds one block at a time, from entries in key order. {@link BlockCursor} has their format. */
final class BlockBuilder {
  /** For the keys of the index and of other meta blocks. */
  static final int NO_TRAILER = -1;

  /** Three varints and a key trailer. */
  private static final int MAX_ENTRY_OVERHEAD_BYTES = 15 + TableFormat.KEY_TRAILER_BYTES;

  private final int restartInterval;
  private final boolean hasValueSizes;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int[] restartOffsets = new int[16];
  private int restartCount;
  private int entryCount;
  private byte[] lastKey = {};

  /** One key in {@code restartInterval} is stored without reference to the previous one. */
  BlockBuilder(int restartInterval, boolean hasValueSizes) {
    this.restartInterval = restartInterval;
    this.hasValueSizes = hasValueSizes;
  }

  boolean isEmpty() {
    return entryCount == 0;
  }

  int getSizeBytes() {
    return buffer.position();
  }

  void addEntry(byte[] key, int type, byte[] value) {
    int valueOffset = reserveEntry(key, type, value.length);
    buffer.put(valueOffset, value);
  }

  /** Returns the offset in {@link #getArray} to which the caller must copy the value. */
  int reserveEntry(byte[] key, int type, int valueBytes) {
    ensureRemaining(MAX_ENTRY_OVERHEAD_BYTES + key.length + valueBytes);
    int sharedBytes = 0;
    if (entryCount++ % restartInterval == 0) {
      addRestart();
    } else {
      sharedBytes = Arrays.mismatch(lastKey, key);
    }
    lastKey = key;
    int trailerBytes = type == NO_TRAILER ? 0 : TableFormat.KEY_TRAILER_BYTES;
    writeVarint(writeVarint(buffer, sharedBytes), key.length - sharedBytes + trailerBytes);
    if (hasValueSizes) {
      writeVarint(buffer, valueBytes);
    }
    buffer.put(key, sharedBytes, key.length - sharedBytes);
    if (type != NO_TRAILER) {
      // The ingestion gives the whole file one sequence number.
      buffer.putLong(type);
    }
    int valueOffset = buffer.position();
    buffer.position(valueOffset + valueBytes);
    return valueOffset;
  }

  byte[] getArray() {
    return buffer.array();
  }

  /** Returns the block, which is valid until the next entry, and starts an empty one. */
  ByteBuffer finishBlock() {
    if (isEmpty()) {
      addRestart();
    }
    ensureRemaining(Integer.BYTES * (restartCount + 1));
    for (int index = 0; index < restartCount; index++) {
      buffer.putInt(restartOffsets[index]);
    }
    ByteBuffer block = buffer.putInt(restartCount).duplicate().flip();
    buffer.clear();
    restartCount = 0;
    entryCount = 0;
    return block;
  }

  private void addRestart() {
    if (restartCount == restartOffsets.length) {
      restartOffsets = Arrays.copyOf(restartOffsets, 2 * restartCount);
    }
    restartOffsets[restartCount++] = buffer.position();
  }

  private void ensureRemaining(int byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer =
          ByteBuffer.allocate(2 * buffer.position() + byteCount + TableFormat.DATA_BLOCK_BYTES)
              .order(LITTLE_ENDIAN)
              .put(buffer.flip());
    }
  }
}
