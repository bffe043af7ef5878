package io.tierflow.partition.compression;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.runtime.KeyRange;
import java.nio.ByteBuffer;

/**
 * A compressed value starts with a marker and the id of its dictionary, in two bytes each. Any
 * other value is stored as it is. No record of release 0.1.0 starts with a marker, which is neither
 * UTF-8 nor a minimal varint.
 */
final class ValueFormat {
  static final int LZ4_HEADER_BYTES = 6;

  /** Names the dictionary without contents, which is not stored. */
  static final int EMPTY_DICTIONARY_ID = 0;

  /** Only release 0.2.0 stored dictionaries. */
  private static final ByteString DICTIONARY_PREFIX =
      StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE).concat(ByteString.copyFromUtf8("d"));

  /** The size of the value follows in two bytes, and then an {@link Lz4Block}. */
  private static final short LZ4_MARKER = (short) 0xFE00;

  /** The marker and the id replace the magic bytes of a Zstandard frame. */
  private static final short ZSTANDARD_MARKER = (short) 0xFF00;

  private static final int ZSTANDARD_MAGIC = 0x28B52FFD;

  private ValueFormat() {}

  static boolean hasMarker(ByteString value) {
    return value.size() >= Short.BYTES
        && (isLz4(value) || (short) readShort(value, 0) == ZSTANDARD_MARKER);
  }

  static boolean isLz4(ByteString compressedValue) {
    return (short) readShort(compressedValue, 0) == LZ4_MARKER;
  }

  static int getLz4ValueBytes(ByteString compressedValue) {
    return readShort(compressedValue, LZ4_HEADER_BYTES - Short.BYTES);
  }

  static int getDictionaryId(ByteString compressedValue) {
    return readShort(compressedValue, Short.BYTES);
  }

  static void writeLz4Header(byte[] target, int offset, int dictionaryId, int valueBytes) {
    writeShort(target, offset, LZ4_MARKER);
    writeShort(target, offset + Short.BYTES, dictionaryId);
    writeShort(target, offset + 2 * Short.BYTES, valueBytes);
  }

  static void writeZstandardHeader(byte[] frame, int dictionaryId) {
    writeShort(frame, 0, ZSTANDARD_MARKER);
    writeShort(frame, Short.BYTES, dictionaryId);
  }

  static void restoreMagic(byte[] compressedValue) {
    ByteBuffer.wrap(compressedValue).putInt(ZSTANDARD_MAGIC);
  }

  static ByteString createDictionaryKey(int dictionaryId) {
    return DICTIONARY_PREFIX.concat(encodeId(dictionaryId));
  }

  static KeyRange getDictionaryRange() {
    return new KeyRange(DICTIONARY_PREFIX, createDictionaryKey(0xFFFF).concat(encodeId(0)));
  }

  private static ByteString encodeId(int dictionaryId) {
    return ByteString.copyFrom(new byte[] {(byte) (dictionaryId >>> 8), (byte) dictionaryId});
  }

  private static int readShort(ByteString bytes, int offset) {
    return (bytes.byteAt(offset) & 0xFF) << 8 | (bytes.byteAt(offset + 1) & 0xFF);
  }

  private static void writeShort(byte[] target, int offset, int value) {
    target[offset] = (byte) (value >>> Byte.SIZE);
    target[offset + 1] = (byte) value;
  }
}
