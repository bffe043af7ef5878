package io.tierflow.engine.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.runtime.KeyRange;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** Builds a storage key from prefix-free parts. Non-negative numbers sort numerically. */
public final class KeyBuilder {
  /** The length of the slot and the kind, which start every key. */
  public static final int HEADER_BYTES = 3;

  private static final int MAX_LITERAL_BYTES = 64;
  private static final int HASHED_MARKER = 0xFE;
  private static final int COMPACT_LONG_MARKER = 0x80;

  private byte[] bytes = new byte[40];
  private int length;

  KeyBuilder(int slotOrNamespace, int kindCode) {
    addByte(slotOrNamespace >>> Byte.SIZE);
    addByte(slotOrNamespace);
    addByte(kindCode);
  }

  public KeyBuilder addLong(long value) {
    ensureCapacity(Long.BYTES);
    writeLong(value, bytes, length);
    length += Long.BYTES;
    return this;
  }

  /**
   * Adds a non-negative number as 0x80 plus the count of its significant bytes, and those bytes.
   * The numeric order holds, and the part differs from every string.
   */
  public KeyBuilder addCompactLong(long value) {
    int byteCount = Long.BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
    addByte(COMPACT_LONG_MARKER | byteCount);
    for (int index = byteCount - 1; index >= 0; index--) {
      addByte((int) (value >>> (Byte.SIZE * index)));
    }
    return this;
  }

  /** Throws IllegalArgumentException for ill-formed text, which would alias another key. */
  public KeyBuilder addString(String text) {
    int textLength = text.length();
    if (textLength <= MAX_LITERAL_BYTES) {
      ensureCapacity(1 + textLength);
      if (Ascii.tryCopyText(text, bytes, length + 1)) {
        bytes[length] = (byte) textLength;
        length += 1 + textLength;
        return this;
      }
    }
    return addBytes(UnicodeText.encodeUtf8(text));
  }

  /** Adds a short value with its length, and a long one as its SHA-256 digest. */
  public KeyBuilder addBytes(byte[] value) {
    boolean isLiteral = value.length <= MAX_LITERAL_BYTES;
    addByte(isLiteral ? value.length : HASHED_MARKER);
    byte[] part = isLiteral ? value : computeDigest(value);
    ensureCapacity(part.length);
    System.arraycopy(part, 0, bytes, length, part.length);
    length += part.length;
    return this;
  }

  /** The result shares this builder's array, to which later calls only append. */
  public ByteString build() {
    return UnsafeByteOperations.unsafeWrap(bytes, 0, length);
  }

  /** Returns the range of all keys that start with the parts added so far. */
  public KeyRange buildRange() {
    int last = length - 1;
    while (bytes[last] == (byte) 0xFF) {
      last--;
    }
    byte[] end = Arrays.copyOf(bytes, last + 1);
    end[last]++;
    return new KeyRange(build(), ByteString.copyFrom(end));
  }

  /** Writes {@code value} in big-endian order. */
  public static void writeLong(long value, byte[] target, int offset) {
    for (int index = 0; index < Long.BYTES; index++) {
      target[offset + index] = (byte) (value >>> (Long.SIZE - Byte.SIZE * (index + 1)));
    }
  }

  /** Reads the number that {@link #addLong} wrote at {@code offset}. */
  public static long readLong(ByteString key, int offset) {
    long value = 0;
    for (int index = offset; index < offset + Long.BYTES; index++) {
      value = value << Byte.SIZE | (key.byteAt(index) & 0xFF);
    }
    return value;
  }

  /** Reads the number that ends {@code key}. */
  public static long readLastLong(ByteString key) {
    return readLong(key, key.size() - Long.BYTES);
  }

  private void addByte(int value) {
    ensureCapacity(1);
    bytes[length++] = (byte) value;
  }

  private void ensureCapacity(int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + count));
    }
  }

  private static byte[] computeDigest(byte[] value) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(value);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK lacks SHA-256", e);
    }
  }
}
