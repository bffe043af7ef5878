package io.tierflow.partition.compression;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.StorageKeys;
import java.nio.ByteBuffer;

/**
 * A compressed value is a Zstandard frame whose four magic bytes are replaced by {@code FF 00} and
 * the id of its dictionary. Any other value is stored as it is. No record of release 0.1.0 starts
 * with these two bytes, which are neither UTF-8 nor a minimal varint.
 */
final class ValueFormat {
  /** Names the dictionary without contents, which is not stored. */
  static final int EMPTY_DICTIONARY_ID = 0;

  static final int MAX_DICTIONARY_ID = 0xFFFF;

  /** Holds the highest dictionary id of the partition. */
  static final ByteString LATEST_ID_KEY =
      StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE).concat(ByteString.copyFromUtf8("d"));

  private static final short MARKER = (short) 0xFF00;
  private static final int ZSTANDARD_MAGIC = 0x28B52FFD;

  private ValueFormat() {}

  static boolean hasMarker(ByteString value) {
    return value.size() >= Short.BYTES && (short) readShort(value, 0) == MARKER;
  }

  static int getDictionaryId(ByteString compressedValue) {
    return readShort(compressedValue, Short.BYTES);
  }

  static void writeHeader(byte[] frame, int dictionaryId) {
    ByteBuffer.wrap(frame).putShort(MARKER).putShort((short) dictionaryId);
  }

  static void restoreMagic(byte[] compressedValue) {
    ByteBuffer.wrap(compressedValue).putInt(ZSTANDARD_MAGIC);
  }

  static ByteString createDictionaryKey(int dictionaryId) {
    return LATEST_ID_KEY.concat(encodeId(dictionaryId));
  }

  static ByteString encodeId(int dictionaryId) {
    return ByteString.copyFrom(new byte[] {(byte) (dictionaryId >>> 8), (byte) dictionaryId});
  }

  static int decodeId(ByteString encodedId) {
    return readShort(encodedId, 0);
  }

  private static int readShort(ByteString bytes, int offset) {
    return (bytes.byteAt(offset) & 0xFF) << 8 | (bytes.byteAt(offset + 1) & 0xFF);
  }
}
