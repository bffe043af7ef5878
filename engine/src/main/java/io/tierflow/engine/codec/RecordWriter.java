package io.tierflow.engine.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes the records that every message reads and writes: a sequence of varints and
 * length-prefixed byte strings, without tags. Rarely set fields go in one embedded protobuf
 * message. With protobuf throughout, these records were larger and their coding was the engine's
 * largest cost (journal/engine-cost.md).
 *
 * <p>Every record, and every section that can be copied without decoding, starts with a version
 * marker: the bytes {@code 0x80 | version} and 0. Version 1 had none. It starts with a varint of
 * minimal length, which never ends in a 0 after a continuation byte.
 *
 * <p>Half of all fields are 0 or empty. From version 4, the bytes 0 to 7 therefore stand for one to
 * eight such fields, the bytes 8 to 127 for the values 1 to 120, and any other value is a varint of
 * at least two bytes. That saves about as much as compressing the record would.
 */
public final class RecordWriter {
  /**
   * The highest feature level, even if that changes no layout: the next release marks its records
   * with this level until the upgrade is finalized. See {@link #getVersion}.
   */
  public static final int NEWEST_VERSION = 5;

  static final int MARKER_BYTES = 2;
  public static final int MAX_VARINT_BYTES = 10;

  /** Fits the length of most sections, which then need not move. */
  private static final int RESERVED_LENGTH_BYTES = 2;

  private static final int MAX_RUN_LENGTH = 8;

  private static final ThreadLocal<byte[]> SCRATCH_ARRAYS =
      ThreadLocal.withInitial(() -> new byte[8 << 10]);

  /** The offset of the marker. */
  private final int start;

  private final KeyBases keyBases;
  private final int maxRunLength;
  private final int smallValueBias;

  /** The offset after the last byte that stands for zeros. */
  private int runEnd;

  private byte[] array;
  private int length;

  public RecordWriter(int featureLevel, int capacityBytes) {
    this(featureLevel, capacityBytes, 0);
  }

  /** Keys are stored relative to {@code baseKey} or, if that is 0, to the first one written. */
  public RecordWriter(int featureLevel, int capacityBytes, long baseKey) {
    this(featureLevel, new byte[MARKER_BYTES + capacityBytes], baseKey);
  }

  private RecordWriter(int featureLevel, byte[] array, long baseKey) {
    this.array = array;
    this.array[0] = (byte) (0x80 | Math.min(featureLevel, NEWEST_VERSION));
    this.length = MARKER_BYTES;
    this.keyBases = new KeyBases(baseKey);
    this.start = 0;
    this.maxRunLength = getMaxRunLength(getVersion());
    this.smallValueBias = Math.max(0, maxRunLength - 1);
  }

  private RecordWriter(RecordWriter outer, long baseKey) {
    this.array = outer.array;
    this.start = outer.length + RESERVED_LENGTH_BYTES;
    this.length = start + MARKER_BYTES;
    this.keyBases = new KeyBases(baseKey);
    this.maxRunLength = outer.maxRunLength;
    this.smallValueBias = outer.smallValueBias;
    array[start] = array[0];
    array[start + 1] = 0;
  }

  /**
   * Returns a writer whose contents last until the thread's next call of this method. A copy of the
   * result has no spare capacity, which the cache of records would otherwise retain.
   */
  public static RecordWriter createTemporary(int featureLevel) {
    return new RecordWriter(featureLevel, SCRATCH_ARRAYS.get(), 0);
  }

  /** A field that version N adds is written only if this returns N or more. */
  public int getVersion() {
    return array[0] & 0x7F;
  }

  public void writeLong(long value) {
    int position = length;
    if (value == 0 && position == runEnd && array[position - 1] < smallValueBias) {
      array[position - 1]++;
      return;
    }
    if (!isSmall(value)) {
      writeMultiByteLong(value);
      return;
    }
    ensureCapacity(1);
    length = position + 1;
    if (value == 0) {
      array[position] = 0;
      runEnd = length;
    } else {
      array[position] = (byte) (value + smallValueBias);
    }
  }

  /** Writes a public key, or 0 for none. */
  public void writeKey(long key) {
    keyBases.writeKey(key, this);
  }

  public void writeSignedLong(long value) {
    writeLong(CodedOutputStream.encodeZigZag64(value));
  }

  /** Writes the low 16 bits of {@code value}. */
  public void writeFixedShort(int value) {
    ensureCapacity(Short.BYTES);
    array[length] = (byte) value;
    array[length + 1] = (byte) (value >>> 8);
    length += Short.BYTES;
  }

  public void writeFixedInt(int value) {
    ensureCapacity(Integer.BYTES);
    array[length] = (byte) value;
    array[length + 1] = (byte) (value >>> 8);
    array[length + 2] = (byte) (value >>> 16);
    array[length + 3] = (byte) (value >>> 24);
    length += Integer.BYTES;
  }

  public void writeString(String text) {
    int textLength = text.length();
    ensureCapacity(1 + textLength);
    if (isSmall(textLength) && Ascii.tryCopyText(text, array, length + 1)) {
      writeLong(textLength);
      length += textLength;
    } else {
      writeByteArray(text.getBytes(UTF_8));
    }
  }

  public void writeStrings(List<String> texts) {
    writeLong(texts.size());
    for (int index = 0; index < texts.size(); index++) {
      writeString(texts.get(index));
    }
  }

  public void writeByteArray(byte[] bytes) {
    writeRange(bytes, 0, bytes.length);
  }

  public void writeSection(RecordSection section) {
    writeRange(section.array, section.offset, section.length);
  }

  public void writeByteString(ByteString bytes) {
    int size = bytes.size();
    writeLong(size);
    ensureCapacity(size);
    bytes.copyTo(array, length);
    length += size;
  }

  public void writeMessage(MessageLite message) {
    int size = message.getSerializedSize();
    writeLong(size);
    if (size > 0) {
      ensureCapacity(size);
      try {
        message.writeTo(CodedOutputStream.newInstance(array, length, size));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      length += size;
    }
  }

  /**
   * Returns a writer for the next field, which is a section with a marker and a base key of its
   * own. It writes to this writer's array. Call no other method here until {@link #endSection}.
   */
  public RecordWriter beginSection(long sectionBaseKey) {
    ensureCapacity(RESERVED_LENGTH_BYTES + MARKER_BYTES);
    return new RecordWriter(this, sectionBaseKey);
  }

  /** Has the effect of {@link #writeSection} with all that {@code nested} has written. */
  public void endSection(RecordWriter nested) {
    int size = nested.length - nested.start;
    int lengthBytes =
        isSmall(size) ? 1 : Math.max(2, CodedOutputStream.computeUInt32SizeNoTag(size));
    array = nested.array;
    if (lengthBytes != RESERVED_LENGTH_BYTES) {
      ensureCapacity(lengthBytes + size);
      System.arraycopy(array, nested.start, array, length + lengthBytes, size);
    }
    writeLong(size);
    length += size;
  }

  /** Ends the section of {@code nested} as an empty one, whatever it has written. */
  public void discardSection(RecordWriter nested) {
    array = nested.array;
    writeLong(0);
  }

  public RecordSection toSection() {
    return new RecordSection(array, start, length - start);
  }

  static int getMaxRunLength(int version) {
    return version >= 4 ? MAX_RUN_LENGTH : 0;
  }

  private boolean isSmall(long value) {
    return value >= 0 && value <= Byte.MAX_VALUE - smallValueBias;
  }

  private void writeMultiByteLong(long value) {
    ensureCapacity(MAX_VARINT_BYTES);
    byte[] target = array;
    int position = length;
    long remaining = value;
    do {
      target[position++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    } while ((remaining & ~0x7FL) != 0);
    target[position] = (byte) remaining;
    length = position + 1;
  }

  private void writeRange(byte[] source, int offset, int count) {
    writeLong(count);
    ensureCapacity(count);
    System.arraycopy(source, offset, array, length, count);
    length += count;
  }

  private void ensureCapacity(int count) {
    if (count > array.length - length) {
      growArray(count);
    }
  }

  private void growArray(int count) {
    array = Arrays.copyOf(array, Math.max(2 * array.length, length + count + array.length / 2));
  }
}
