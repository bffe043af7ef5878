package io.tierflow.partition.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/** Compresses values with one dictionary. Thread-safe. */
final class ValueEncoder {
  /** The lowest level with entropy coding. See journal/value-compression.md. */
  static final int LEVEL = 1;

  /** A shorter value gains less than the frame's header and the call cost. */
  static final int MIN_VALUE_BYTES = 96;

  /** Zstandard needs at least eight bytes of content. */
  static final ByteString EMPTY_DICTIONARY = ByteString.copyFrom(new byte[Long.BYTES]);

  /** Scratch memory, which holds no state between two calls. */
  private static final ThreadLocal<ZstdCompressCtx> CONTEXTS =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL).setDictID(false));

  static final ValueEncoder WITHOUT_DICTIONARY =
      new ValueEncoder(ValueFormat.EMPTY_DICTIONARY_ID, EMPTY_DICTIONARY);

  final int dictionaryId;
  final ByteString dictionary;
  private final ZstdDictCompress tables;

  ValueEncoder(int dictionaryId, ByteString dictionary) {
    this.dictionaryId = dictionaryId;
    this.dictionary = dictionary;
    tables = new ZstdDictCompress(dictionary.toByteArray(), LEVEL);
  }

  /** Returns {@code value} itself unless it gets shorter, or would be mistaken as compressed. */
  ByteString encodeValue(ByteString value) {
    boolean isAmbiguous = ValueFormat.hasMarker(value);
    if (value.size() < MIN_VALUE_BYTES && !isAmbiguous) {
      return value;
    }
    byte[] frame = new byte[Math.toIntExact(Zstd.compressBound(value.size()))];
    int frameBytes = CONTEXTS.get().loadDict(tables).compress(frame, value.toByteArray());
    if (frameBytes >= value.size() && !isAmbiguous) {
      return value;
    }
    ValueFormat.writeHeader(frame, dictionaryId);
    return UnsafeByteOperations.unsafeWrap(frame, 0, frameBytes);
  }
}
