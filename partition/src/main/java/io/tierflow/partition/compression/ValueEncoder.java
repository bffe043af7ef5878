package io.tierflow.partition.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/** Compresses values with one dictionary, on one thread at a time. */
final class ValueEncoder {
  /** The lowest level with entropy coding. See journal/value-compression.md. */
  static final int LEVEL = 1;

  /** A shorter value gains less than its header costs. */
  static final int MIN_VALUE_BYTES = 64;

  /** Holds the values of a typical entry. */
  private static final int OUTPUT_BYTES = 32 << 10;

  /** Zstandard needs at least eight bytes of content. */
  static final ByteString EMPTY_DICTIONARY = ByteString.copyFrom(new byte[Long.BYTES]);

  /** Scratch memory, which holds no state between two calls. */
  private static final ThreadLocal<ZstdCompressCtx> CONTEXTS =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL).setDictID(false));

  private final int dictionaryId;
  private final ZstdDictCompress tables;
  private final Lz4Block lz4;

  /** Holds the results of LZ4 up to {@link #outputEnd}. A full array is replaced, not reused. */
  private byte[] output = {};

  private int outputEnd;

  ValueEncoder(int dictionaryId, ByteString dictionary) {
    this.dictionaryId = dictionaryId;
    tables = new ZstdDictCompress(dictionary.toByteArray(), LEVEL);
    lz4 = new Lz4Block(dictionary.toByteArray());
  }

  static ValueEncoder createWithoutDictionary() {
    return new ValueEncoder(ValueFormat.EMPTY_DICTIONARY_ID, EMPTY_DICTIONARY);
  }

  /** Returns {@code value} itself unless it gets shorter, or would be mistaken as compressed. */
  ByteString encodeValue(ByteString value) {
    boolean isAmbiguous = ValueFormat.hasMarker(value);
    if (value.size() < MIN_VALUE_BYTES && !isAmbiguous) {
      return value;
    }
    ByteString compressed =
        value.size() <= Lz4Block.MAX_VALUE_BYTES
            ? compressWithLz4(value)
            : compressWithZstandard(value);
    return compressed.size() < value.size() || isAmbiguous ? compressed : value;
  }

  /** Reuses the memory of all results so far, which the caller must no longer reference. */
  void recycleResults() {
    outputEnd = 0;
  }

  private ByteString compressWithLz4(ByteString value) {
    int maxBytes = ValueFormat.LZ4_HEADER_BYTES + Lz4Block.getMaxCompressedBytes(value.size());
    if (maxBytes > output.length - outputEnd) {
      output = new byte[OUTPUT_BYTES];
      outputEnd = 0;
    }
    int start = outputEnd;
    ValueFormat.writeLz4Header(output, start, dictionaryId, value.size());
    outputEnd = lz4.compressValue(value, output, start + ValueFormat.LZ4_HEADER_BYTES);
    return UnsafeByteOperations.unsafeWrap(output, start, outputEnd - start);
  }

  private ByteString compressWithZstandard(ByteString value) {
    byte[] frame = new byte[Math.toIntExact(Zstd.compressBound(value.size()))];
    int frameBytes = CONTEXTS.get().loadDict(tables).compress(frame, value.toByteArray());
    ValueFormat.writeZstandardHeader(frame, dictionaryId);
    return UnsafeByteOperations.unsafeWrap(frame, 0, frameBytes);
  }
}
