package io.tierflow.protocol;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The contents of a byte string as a part of an array, which must not be modified. */
public record ByteRange(byte[] array, int offset, int length) {
  /** Shares the array of {@code bytes}, and copies only if no single array holds them. */
  public static ByteRange of(ByteString bytes) {
    LastRange output = new LastRange();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteRange range = output.range;
    return range != null && range.length == bytes.size()
        ? range
        : new ByteRange(bytes.toByteArray(), 0, bytes.size());
  }

  /** Returns exactly the contents, which must not be modified. Copies only a part of an array. */
  public byte[] toArray() {
    return length == array.length ? array : Arrays.copyOfRange(array, offset, offset + length);
  }

  /** Keeps the last part that is passed as an immutable array, and discards all others. */
  private static final class LastRange extends ByteOutput {
    private @Nullable ByteRange range;

    @Override
    public void writeLazy(byte[] array, int offset, int length) {
      range = new ByteRange(array, offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer buffer) {}

    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] array, int offset, int length) {}

    @Override
    public void write(ByteBuffer buffer) {}
  }
}
