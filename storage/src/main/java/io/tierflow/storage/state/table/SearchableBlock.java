package io.tierflow.storage.state.table;

import static io.tierflow.storage.state.table.TableFormat.readVarint;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;

/** A block in which every entry is a restart point, and so has its whole key. Thread-safe. */
final class SearchableBlock {
  final int entryCount;
  private final ByteBuffer block;
  private final int restartsOffset;
  private final int keyTrailerBytes;
  private final boolean hasValueSizes;
  private final PrefixDirectory directory;

  SearchableBlock(ByteBuffer block, int keyTrailerBytes, boolean hasValueSizes) {
    this.block = block;
    this.keyTrailerBytes = keyTrailerBytes;
    this.hasValueSizes = hasValueSizes;
    entryCount = TableFormat.getRestartCount(block);
    restartsOffset = TableFormat.findEntriesEnd(block);
    ByteBuffer view = createView();
    directory = new PrefixDirectory(entryCount, index -> readPrefix(view, index));
  }

  /** Returns a buffer over the block with a position of its own. */
  ByteBuffer createView() {
    return block.duplicate().order(LITTLE_ENDIAN);
  }

  /** Returns the number of keys below {@code key}, or with {@code includesEqual}, up to it. */
  int countKeys(ByteBuffer view, byte[] key, boolean includesEqual) {
    int bucket = directory.findBucket(PrefixDirectory.getPrefix(key));
    int low = directory.countKeysBelow(bucket);
    int high = directory.countKeysBelow(bucket + 1);
    while (low < high) {
      int middle = (low + high) >>> 1;
      int keyBytes = seekKey(view, middle) - keyTrailerBytes;
      int order = compareKey(view.position(), keyBytes, key);
      if (order < 0 || (order == 0 && includesEqual)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int getEntryOffset(int index) {
    return block.getInt(restartsOffset + Integer.BYTES * index);
  }

  void seekValue(ByteBuffer view, int index) {
    int keyBytes = seekKey(view, index);
    view.position(view.position() + keyBytes);
  }

  /** Returns the size of the key with its trailer. */
  private int seekKey(ByteBuffer view, int index) {
    // The first byte is the shared prefix's length of 0.
    int keyBytes = (int) readVarint(view.position(getEntryOffset(index) + 1));
    if (hasValueSizes) {
      readVarint(view);
    }
    return keyBytes;
  }

  private int readPrefix(ByteBuffer view, int index) {
    byte[] start = new byte[Math.clamp(seekKey(view, index) - keyTrailerBytes, 0, Short.BYTES)];
    view.get(start);
    return PrefixDirectory.getPrefix(start);
  }

  private int compareKey(int offset, int keyBytes, byte[] other) {
    int commonBytes = Math.min(keyBytes, other.length);
    for (int index = 0; index < commonBytes; index++) {
      int order = Byte.compareUnsigned(block.get(offset + index), other[index]);
      if (order != 0) {
        return order;
      }
    }
    return keyBytes - other.length;
  }
}
