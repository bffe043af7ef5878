package io.tierflow.engine.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.protocol.ByteRange;
import java.util.Arrays;

/** An immutable view of encoded fields. A section that is not used is copied without decoding. */
public final class RecordSection {
  public static final RecordSection EMPTY = new RecordSection(new byte[0], 0, 0);

  public final byte[] array;
  final int offset;
  public final int length;

  public RecordSection(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  /** Returns a view of {@code bytes}. */
  public static RecordSection of(ByteString bytes) {
    ByteRange range = ByteRange.of(bytes);
    return new RecordSection(range.array(), range.offset(), range.length());
  }

  public boolean isEmpty() {
    return length == 0;
  }

  public boolean hasSameBytes(RecordSection other) {
    return length == other.length
        && Arrays.equals(
            array, offset, offset + length, other.array, other.offset, other.offset + length);
  }

  /** Returns a view, which keeps the whole array alive. */
  public ByteString asByteString() {
    return isEmpty() ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(array, offset, length);
  }

  /** Returns a copy without spare capacity, for a value that stays in the cache. */
  public ByteString copyToByteString() {
    return ByteString.copyFrom(array, offset, length);
  }
}
