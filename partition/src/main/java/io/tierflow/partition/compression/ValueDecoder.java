package io.tierflow.partition.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.protocol.ByteRange;

/** Decompresses the values of one dictionary. Thread-safe. */
final class ValueDecoder {
  /** Scratch memory, which holds no state between two calls. */
  private static final ThreadLocal<ZstdDecompressCtx> CONTEXTS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  static final ValueDecoder WITHOUT_DICTIONARY = new ValueDecoder(ValueEncoder.EMPTY_DICTIONARY);

  private final byte[] dictionary;
  private final ZstdDictDecompress tables;

  ValueDecoder(ByteString dictionary) {
    this.dictionary = dictionary.toByteArray();
    tables = new ZstdDictDecompress(this.dictionary);
  }

  ByteString decodeValue(ByteString compressedValue) {
    if (ValueFormat.isLz4(compressedValue)) {
      byte[] value = new byte[ValueFormat.getLz4ValueBytes(compressedValue)];
      Lz4Block.decompressValue(
          dictionary, ByteRange.of(compressedValue), ValueFormat.LZ4_HEADER_BYTES, value);
      return UnsafeByteOperations.unsafeWrap(value);
    }
    byte[] frame = compressedValue.toByteArray();
    ValueFormat.restoreMagic(frame);
    byte[] value = new byte[Math.toIntExact(Zstd.getFrameContentSize(frame))];
    CONTEXTS.get().loadDict(tables).decompress(value, frame);
    return UnsafeByteOperations.unsafeWrap(value);
  }
}
