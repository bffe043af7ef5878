package io.tierflow.bpmn.json;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches arrays eight bytes at a time. With a node's JIT options, C2 vectorizes no byte loop. */
final class ByteSearch {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private ByteSearch() {}

  /**
   * Returns the index of the first quote, backslash or control character from {@code start}, or the
   * length of {@code json}.
   */
  static int findStringDelimiter(byte[] json, int start) {
    int index = start;
    for (; index <= json.length - Long.BYTES; index += Long.BYTES) {
      long word = (long) WORDS.get(json, index);
      long matches =
          markBytesBelow(word, ' ')
              | markBytesBelow(word ^ '"' * LOW_BITS, 1)
              | markBytesBelow(word ^ '\\' * LOW_BITS, 1);
      if (matches != 0) {
        return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (index < json.length
        && json[index] != '"'
        && json[index] != '\\'
        && (json[index] < 0 || json[index] >= ' ')) {
      index++;
    }
    return index;
  }

  static boolean isAscii(byte[] bytes) {
    long combinedBits = 0;
    int index = 0;
    for (; index <= bytes.length - Long.BYTES; index += Long.BYTES) {
      combinedBits |= (long) WORDS.get(bytes, index);
    }
    for (; index < bytes.length; index++) {
      combinedBits |= bytes[index];
    }
    return (combinedBits & HIGH_BITS) == 0;
  }

  /** Sets the high bit of the first byte below {@code bound}. Later bytes may be marked wrongly. */
  private static long markBytesBelow(long word, int bound) {
    return (word - bound * LOW_BITS) & ~word & HIGH_BITS;
  }
}
