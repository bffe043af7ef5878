package io.tierflow.engine.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.bpmn.json.NameCache;
import io.tierflow.protocol.UnknownFormatException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decodes what a {@link RecordWriter} wrote. An unknown version, or reading beyond the end, throws.
 */
public final class RecordReader {

  private final byte[] array;
  private final int limit;
  private final int version;
  private final KeyBases keyBases;

  /** The bytes below this value stand for runs of zeros. See {@link RecordWriter}. */
  private final int maxRunLength;

  private final int smallValueBias;

  /** The zeros that remain of the run which was read last. */
  private int pendingZeroCount;

  private int position;

  public RecordReader(RecordSection section) {
    this(section, 0);
  }

  /** An empty section is a new record, in which every field is 0 or empty. */
  public RecordReader(RecordSection section, long baseKey) {
    this.array = section.array;
    this.position = section.offset;
    this.limit = section.offset + section.length;
    this.keyBases = new KeyBases(baseKey);
    this.pendingZeroCount = section.isEmpty() ? Integer.MAX_VALUE : 0;
    this.version = section.isEmpty() ? RecordWriter.NEWEST_VERSION : readVersion();
    this.maxRunLength = RecordWriter.getMaxRunLength(version);
    this.smallValueBias = Math.max(0, maxRunLength - 1);
  }

  /** A field that version N added is read only if this returns N or more. */
  public int getVersion() {
    return version;
  }

  public boolean hasRemaining() {
    return position < limit || pendingZeroCount > 0;
  }

  public long readLong() {
    if (pendingZeroCount > 0) {
      pendingZeroCount--;
      return 0;
    }
    int offset = position;
    int first = offset < limit ? array[offset] : -1;
    if (first < 0) {
      return readMultiByteLong();
    }
    position = offset + 1;
    if (first < maxRunLength) {
      pendingZeroCount = first;
      return 0;
    }
    return (long) first - smallValueBias;
  }

  public int readInt() {
    long value = readLong();
    if (value != (int) value) {
      throw new IllegalStateException("A stored count or index is " + value);
    }
    return (int) value;
  }

  public long readKey() {
    return keyBases.readKey(this);
  }

  public long readSignedLong() {
    return CodedInputStream.decodeZigZag64(readLong());
  }

  public short readFixedShort() {
    int offset = advance(Short.BYTES);
    return (short) ((array[offset] & 0xFF) | array[offset + 1] << 8);
  }

  public int readFixedInt() {
    int offset = advance(Integer.BYTES);
    return (array[offset] & 0xFF)
        | (array[offset + 1] & 0xFF) << 8
        | (array[offset + 2] & 0xFF) << 16
        | array[offset + 3] << 24;
  }

  public void skipBytes(int count) {
    advance(count);
  }

  public String readString() {
    int length = readInt();
    return length == 0 ? "" : new String(array, advance(length), length, UTF_8);
  }

  /** Like {@link #readString}, for text that many records have in common. */
  public String readName() {
    int length = readInt();
    return length == 0 ? "" : NameCache.decodeName(array, advance(length), length);
  }

  /** Returns an immutable list. */
  public List<String> readStrings() {
    int count = readInt();
    return count == 0 ? List.of() : Stream.generate(this::readString).limit(count).toList();
  }

  public byte[] readByteArray() {
    int length = readInt();
    int offset = advance(length);
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  public RecordSection readSection() {
    int length = readInt();
    return length == 0 ? RecordSection.EMPTY : new RecordSection(array, advance(length), length);
  }

  public ByteString readByteString() {
    int length = readInt();
    return length == 0
        ? ByteString.EMPTY
        : UnsafeByteOperations.unsafeWrap(array, advance(length), length);
  }

  private int readVersion() {
    if (limit - position < RecordWriter.MARKER_BYTES
        || array[position] >= 0
        || array[position + 1] != 0) {
      return 1;
    }
    int storedVersion = array[advance(RecordWriter.MARKER_BYTES)] & 0x7F;
    if (storedVersion < 2 || storedVersion > RecordWriter.NEWEST_VERSION) {
      throw new UnknownFormatException("an engine record of version " + storedVersion);
    }
    return storedVersion;
  }

  private long readMultiByteLong() {
    long value = 0;
    for (int offset = position, shift = 0; offset < limit; shift += 7) {
      byte part = array[offset++];
      value |= (part & 0x7FL) << shift;
      if (part >= 0) {
        position = offset;
        return value;
      }
    }
    throw new IllegalStateException("A stored record ends within a number");
  }

  /** Consumes {@code count} bytes and returns the offset of the first. */
  private int advance(int count) {
    if (count < 0 || count > limit - position) {
      throw new IllegalStateException("A stored record ends within a field of " + count + " bytes");
    }
    position += count;
    return position - count;
  }
}
