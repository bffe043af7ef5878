package io.tierflow.storage.state.table;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;

/**
 * Compresses data blocks as RocksDB does, with the LZ4 functions of its library. A compressed block
 * is its original size as a varint, followed by LZ4 sequences. An instance compresses, on one
 * thread at a time. See journal/block-compression.md.
 */
final class BlockCompression {
  private static final MethodHandle COMPRESS = findFunction("LZ4_compress_default");
  private static final MethodHandle DECOMPRESS = findFunction("LZ4_decompress_safe");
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
        callFunction(
            COMPRESS,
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
    return originalBytes
        == callFunction(
            DECOMPRESS,
            MemorySegment.ofArray(array)
                .asSlice(sequencesStart, start + sizeBytes - sequencesStart),
            MemorySegment.ofArray(target).asSlice(0, originalBytes));
  }

  /** Neither function accesses memory outside of {@code source} and {@code target}. */
  private static int callFunction(
      MethodHandle function, MemorySegment source, MemorySegment target) {
    try {
      return (int)
          function.invokeExact(source, target, (int) source.byteSize(), (int) target.byteSize());
    } catch (Throwable e) {
      throw new IllegalStateException("A call to LZ4 has failed", e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name) {
    RocksDB.loadLibrary();
    return Linker.nativeLinker()
        .downcallHandle(
            SymbolLookup.loaderLookup().findOrThrow(name),
            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT),
            Linker.Option.critical(true));
  }
}
