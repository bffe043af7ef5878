package io.tierflow.runtime;

import com.google.protobuf.ByteString;

/** Java has no prefetch instruction, so a prefetch is a load whose result is of no use. */
public final class Prefetches {
  public static final int LINE_BYTES = 64;

  /** Only its loads matter, which the compiler cannot fold. No prefetch returns it. */
  @SuppressWarnings("FieldCanBeFinal")
  private static int impossibleBits = Integer.MIN_VALUE;

  private Prefetches() {}

  /** These misses overlap, whereas a parser finds each field only after the previous one's miss. */
  public static void prefetchBytes(ByteString bytes) {
    int bits = 0;
    for (int offset = 0; offset < bytes.size(); offset += LINE_BYTES) {
      bits |= bytes.byteAt(offset);
    }
    consumeBits(bits);
  }

  /**
   * Keeps the compiler from removing the loads of {@code bits}, which is not {@link
   * Integer#MIN_VALUE}. A store would move a cache line between the threads that prefetch.
   */
  public static void consumeBits(int bits) {
    if (bits == impossibleBits) {
      throw new IllegalArgumentException("bits is " + bits);
    }
  }
}
