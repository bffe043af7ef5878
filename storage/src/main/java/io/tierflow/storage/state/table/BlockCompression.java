package io.tierflow.storage.state.table;

import io.tierflow.storage.disk.Lz4;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Compresses data blocks as RocksDB does. A compressed block is its original size as a varint,
 * followed by LZ4 sequences. An instance compresses, on one thread at a time. See
 * journal/block-compression.md.
 */
final class BlockCompression {
  private static final int MAX_HEADER_BYTES = 5;

  private byte[] output = {};

  /**
   * Returns the compressed form of {@code block}, which is valid until the next call. Returns null
   * if that saves less than an eighth, which does not repay the decompression in each read.
   */
  @Nullable ByteBuffer compressBlock(ByteBuffer block) {
    int maxBytes = block.remaining() - block.remaining() / 8;
    if (output.length < MAX_HEADER_BYTES + maxBytes) {
      output = new byte[MAX_HEADER_BYTES + 2 * maxBytes];
    }
    int headerBytes = TableFormat.writeVarint(output, 0, block.remaining());
    int sequenceBytes =
        Lz4.compressBytes(
            MemorySegment.ofBuffer(block),
            MemorySegment.ofArray(output).asSlice(headerBytes, maxBytes - headerBytes));
    return sequenceBytes > 0 ? ByteBuffer.wrap(output, 0, headerBytes + sequenceBytes) : null;
  }

  /** Returns the original size of the compressed block that begins at {@code start}. */
  static int readOriginalSize(byte[] array, int start) {
    return Math.toIntExact(TableFormat.readVarint(ByteBuffer.wrap(array), start));
  }

  /** Returns false unless the sequences yield exactly the block's original size. */
  static boolean decompressBlock(byte[] array, int start, int sizeBytes, byte[] target) {
    int originalBytes = readOriginalSize(array, start);
    int sequencesStart = TableFormat.skipVarint(ByteBuffer.wrap(array), start);
    return Lz4.decompressBytes(
        MemorySegment.ofArray(array).asSlice(sequencesStart, start + sizeBytes - sequencesStart),
        MemorySegment.ofArray(target).asSlice(0, originalBytes),
        MemorySegment.NULL);
  }
}
