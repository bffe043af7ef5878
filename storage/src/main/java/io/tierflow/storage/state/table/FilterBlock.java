package io.tierflow.storage.state.table;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A Bloom filter in which the bits of a key share one cache line. */
final class FilterBlock {
  static final int LINE_BYTES = 64;

  /** The bytes {@code FF 00} for this kind of filter, the number of probes, and two zeros. */
  private static final int METADATA_BYTES = 5;

  private static final int PROBE_MULTIPLIER = 0x9E3779B9;
  private static final int BIT_INDEX_SHIFT = 23;

  private final ByteBuffer bits;
  private final int lineCount;
  private final int probeCount;

  FilterBlock(ByteBuffer block) throws IOException {
    int bitsBytes = block.limit() - METADATA_BYTES;
    if (bitsBytes < LINE_BYTES
        || block.get(bitsBytes) != -1
        || block.get(bitsBytes + 1) != 0
        || (block.get(bitsBytes + 2) & 0xE0) != 0) {
      throw new IOException("The filter has an unknown kind");
    }
    bits = block;
    lineCount = bitsBytes / LINE_BYTES;
    probeCount = block.get(bitsBytes + 2);
  }

  /** Returns the block for the first {@code count} of {@code hashes}. */
  static byte[] buildBlock(long[] hashes, int count, int bitsPerKey) {
    int lineCount = Math.ceilDiv(count, LINE_BYTES * Byte.SIZE / bitsPerKey);
    int probeCount = bitsPerKey * 3 / 5;
    byte[] block = new byte[lineCount * LINE_BYTES + METADATA_BYTES];
    for (int index = 0; index < count; index++) {
      int lineOffset = selectLineOffset(hashes[index], lineCount);
      int probe = (int) (hashes[index] >>> Integer.SIZE);
      for (int round = 0; round < probeCount; round++, probe *= PROBE_MULTIPLIER) {
        int bitIndex = probe >>> BIT_INDEX_SHIFT;
        block[lineOffset + (bitIndex >>> 3)] |= (byte) (1 << (bitIndex & 7));
      }
    }
    block[lineCount * LINE_BYTES] = -1;
    block[lineCount * LINE_BYTES + 2] = (byte) probeCount;
    return block;
  }

  /** Returns a byte of the line that {@link #mayContain} reads. */
  int loadLine(long hash) {
    return bits.get(selectLineOffset(hash, lineCount));
  }

  boolean mayContain(long hash) {
    int lineOffset = selectLineOffset(hash, lineCount);
    int probe = (int) (hash >>> Integer.SIZE);
    // Without a branch per probe, the processor can start the next table's cache miss meanwhile.
    int allSet = 1;
    for (int round = 0; round < probeCount; round++, probe *= PROBE_MULTIPLIER) {
      int bitIndex = probe >>> BIT_INDEX_SHIFT;
      allSet &= bits.get(lineOffset + (bitIndex >>> 3)) >>> (bitIndex & 7);
    }
    return allSet != 0;
  }

  private static int selectLineOffset(long hash, int lineCount) {
    return (int) (((hash & 0xFFFF_FFFFL) * lineCount) >>> Integer.SIZE) * LINE_BYTES;
  }
}
