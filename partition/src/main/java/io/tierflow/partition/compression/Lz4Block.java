package io.tierflow.partition.compression;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.ByteRange;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The sequences of LZ4's block format, with a dictionary, which LZ4's Java bindings lack. A
 * sequence is a byte with two lengths, that many literal bytes, and the distance of a match in two
 * bytes. The last sequence has no match. An instance compresses, on one thread at a time.
 */
final class Lz4Block {
  /** Beyond this size, Zstandard's entropy coding repays its cache misses. */
  static final int MAX_VALUE_BYTES = 1536;

  private static final int MIN_MATCH_BYTES = 4;
  private static final int MAX_SHORT_LENGTH = 15;
  private static final int HASH_BITS = 11;
  private static final int HASH_MULTIPLIER = 0x9E3779B1;

  /** The search skips one more byte after each 2^n bytes without a match. */
  private static final int SKIP_SHIFT = 5;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final int dictionaryBytes;

  /** The dictionary, followed by the current value. */
  private final byte[] window;

  /** The last offset in the dictionary for each hash of four bytes. */
  private final char[] dictionaryOffsets = new char[1 << HASH_BITS];

  private final char[] offsets = new char[1 << HASH_BITS];

  Lz4Block(byte[] dictionary) {
    dictionaryBytes = dictionary.length;
    window = Arrays.copyOf(dictionary, dictionaryBytes + MAX_VALUE_BYTES);
    for (int offset = 0; offset + MIN_MATCH_BYTES <= dictionaryBytes; offset++) {
      dictionaryOffsets[hashBytes(offset)] = (char) offset;
    }
  }

  static int getMaxCompressedBytes(int valueBytes) {
    return valueBytes + valueBytes / 255 + 2;
  }

  /** Writes to {@code target} from {@code targetOffset} on, and returns the end there. */
  int compressValue(ByteString value, byte[] target, int targetOffset) {
    value.copyTo(window, dictionaryBytes);
    System.arraycopy(dictionaryOffsets, 0, offsets, 0, offsets.length);
    int end = dictionaryBytes + value.size();
    int written = targetOffset;
    int literalStart = dictionaryBytes;
    int position = dictionaryBytes;
    while (position + MIN_MATCH_BYTES <= end) {
      int hash = hashBytes(position);
      int match = offsets[hash];
      offsets[hash] = (char) position;
      if ((int) INTS.get(window, match) != (int) INTS.get(window, position)) {
        position += 1 + ((position - literalStart) >>> SKIP_SHIFT);
        continue;
      }
      while (position > literalStart && match > 0 && window[match - 1] == window[position - 1]) {
        position--;
        match--;
      }
      // The second range is shorter, so the two always differ.
      int matchBytes = Arrays.mismatch(window, match, end, window, position, end);
      written =
          writeLiterals(literalStart, position, matchBytes - MIN_MATCH_BYTES, target, written);
      target[written++] = (byte) (position - match);
      target[written++] = (byte) ((position - match) >>> Byte.SIZE);
      written = writeLengthExtension(matchBytes - MIN_MATCH_BYTES, target, written);
      position += matchBytes;
      literalStart = position;
    }
    return writeLiterals(literalStart, end, 0, target, written);
  }

  /** Fills {@code value} from the sequences that follow {@code headerBytes} in {@code block}. */
  static void decompressValue(byte[] dictionary, ByteRange block, int headerBytes, byte[] value) {
    byte[] source = block.array();
    int sourceEnd = block.offset() + block.length();
    int read = block.offset() + headerBytes;
    int written = 0;
    while (true) {
      int lengths = source[read++] & 0xFF;
      int literalBytes = readLength(lengths >>> 4, source, read);
      read += countExtensionBytes(literalBytes);
      System.arraycopy(source, read, value, written, literalBytes);
      read += literalBytes;
      written += literalBytes;
      if (read >= sourceEnd) {
        return;
      }
      int match = written - ((source[read] & 0xFF) | (source[read + 1] & 0xFF) << Byte.SIZE);
      int excessBytes = readLength(lengths & MAX_SHORT_LENGTH, source, read + Short.BYTES);
      read += Short.BYTES + countExtensionBytes(excessBytes);
      // A match can continue from the dictionary into the value, and into its own output.
      for (int end = written + MIN_MATCH_BYTES + excessBytes; written < end; ) {
        int byteCount = Math.min(end - written, match < 0 ? -match : written - match);
        if (match < 0) {
          System.arraycopy(dictionary, dictionary.length + match, value, written, byteCount);
          match = 0;
        } else if (byteCount == 0) {
          throw new IllegalArgumentException("A match has the distance 0");
        } else {
          System.arraycopy(value, match, value, written, byteCount);
        }
        written += byteCount;
      }
    }
  }

  private int hashBytes(int offset) {
    return ((int) INTS.get(window, offset) * HASH_MULTIPLIER) >>> (Integer.SIZE - HASH_BITS);
  }

  private int writeLiterals(int start, int end, int excessMatchBytes, byte[] target, int offset) {
    int literalBytes = end - start;
    target[offset] =
        (byte)
            (Math.min(literalBytes, MAX_SHORT_LENGTH) << 4
                | Math.min(excessMatchBytes, MAX_SHORT_LENGTH));
    int literalOffset = writeLengthExtension(literalBytes, target, offset + 1);
    System.arraycopy(window, start, target, literalOffset, literalBytes);
    return literalOffset + literalBytes;
  }

  /** A length of 15 or more continues in bytes that are added, up to the first one below 255. */
  private static int writeLengthExtension(int length, byte[] target, int offset) {
    int end = offset;
    for (int rest = length - MAX_SHORT_LENGTH; rest >= 0; rest -= 255) {
      target[end++] = (byte) Math.min(rest, 255);
    }
    return end;
  }

  private static int readLength(int shortLength, byte[] source, int extensionOffset) {
    int length = shortLength;
    boolean continues = shortLength == MAX_SHORT_LENGTH;
    for (int offset = extensionOffset; continues; offset++) {
      length += source[offset] & 0xFF;
      continues = source[offset] == -1;
    }
    return length;
  }

  private static int countExtensionBytes(int length) {
    return length < MAX_SHORT_LENGTH ? 0 : (length - MAX_SHORT_LENGTH) / 255 + 1;
  }
}
