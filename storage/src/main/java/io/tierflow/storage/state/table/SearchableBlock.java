package io.tierflow.storage.state.table;

import io.tierflow.runtime.Prefetches;
import io.tierflow.storage.state.table.BlockReader.Handle;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A block in which every entry is a restart point, and so has its whole key. Thread-safe. */
final class SearchableBlock {
  private static final int MAX_PREFETCH_COUNT = 128;

  final int entryCount;
  private final ByteBuffer block;
  private final int restartsOffset;
  private final int keyTrailerBytes;
  private final boolean hasValueSizes;
  private final PrefixDirectory directory;

  /** {@code block} is little-endian. */
  SearchableBlock(ByteBuffer block, int keyTrailerBytes, boolean hasValueSizes) throws IOException {
    this.block = block;
    this.keyTrailerBytes = keyTrailerBytes;
    this.hasValueSizes = hasValueSizes;
    entryCount = TableFormat.decodeRestartCount(block.getInt(block.limit() - Integer.BYTES));
    BlockReader.requirePlainLayout(TableFormat.hasPlainLayout(entryCount));
    restartsOffset = TableFormat.findEntriesEnd(block.limit(), entryCount);
    directory = new PrefixDirectory(entryCount, this::readPrefix);
  }

  /** Returns the number of keys below {@code key}, or with {@code includesEqual}, up to it. */
  int countKeys(byte[] key, boolean includesEqual) {
    int bucket = directory.findBucket(PrefixDirectory.getPrefix(key));
    int low = directory.countKeysBelow(bucket);
    int high = directory.countKeysBelow(bucket + 1);
    boolean isPrefetched = false;
    while (low < high) {
      if (!isPrefetched && high - low <= MAX_PREFETCH_COUNT) {
        isPrefetched = true;
        prefetchEntries(low, high);
      }
      int middle = (low + high) >>> 1;
      int entry = findEntry(middle);
      int order = compareBytes(findKey(entry), (int) readVarint(entry) - keyTrailerBytes, key);
      if (order < 0 || (order == 0 && includesEqual)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** For the entries of an index. */
  Handle readHandle(int index) {
    return Handle.read(block, findValue(findEntry(index)));
  }

  /** Requires that the keys have trailers. */
  long readSequence(int index) {
    return block.getLong(findValue(findEntry(index)) - keyTrailerBytes) >>> Byte.SIZE;
  }

  /** Requires that the entries have value sizes. */
  int compareValue(int index, byte[] other) {
    int entry = findEntry(index);
    return compareBytes(findValue(entry), (int) readVarint(skipVarint(entry)), other);
  }

  /** The misses of a short loop overlap, whereas each step of a search waits for two in series. */
  private void prefetchEntries(int start, int end) {
    int bits = 0;
    for (int index = start; index < end; index += FilterBlock.LINE_BYTES / Integer.BYTES) {
      bits |= findEntry(index);
    }
    int lastEntry = findEntry(end - 1);
    for (int offset = findEntry(start); offset < lastEntry; offset += FilterBlock.LINE_BYTES) {
      bits |= block.get(offset);
    }
    Prefetches.consumeBits(bits);
  }

  /** Returns the offset of the key's length, which follows the shared prefix's length of 0. */
  private int findEntry(int index) {
    return block.getInt(restartsOffset + Integer.BYTES * index) + 1;
  }

  private int findKey(int entry) {
    return hasValueSizes ? skipVarint(skipVarint(entry)) : skipVarint(entry);
  }

  private int findValue(int entry) {
    return findKey(entry) + (int) readVarint(entry);
  }

  private int readPrefix(int index) {
    int entry = findEntry(index);
    byte[] start = new byte[Math.clamp(readVarint(entry) - keyTrailerBytes, 0, Short.BYTES)];
    block.get(findKey(entry), start);
    return PrefixDirectory.getPrefix(start);
  }

  private long readVarint(int offset) {
    return TableFormat.readVarint(block, offset);
  }

  private int skipVarint(int offset) {
    return TableFormat.skipVarint(block, offset);
  }

  private int compareBytes(int offset, int sizeBytes, byte[] other) {
    int commonBytes = Math.min(sizeBytes, other.length);
    for (int index = 0; index < commonBytes; index++) {
      int order = Byte.compareUnsigned(block.get(offset + index), other[index]);
      if (order != 0) {
        return order;
      }
    }
    return sizeBytes - other.length;
  }
}
