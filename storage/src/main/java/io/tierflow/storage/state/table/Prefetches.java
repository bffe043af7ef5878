package io.tierflow.storage.state.table;

/** Java has no prefetch instruction, so a prefetch is a load whose result is of no use. */
public final class Prefetches {
  /** Only its loads matter, which the compiler cannot fold. No prefetch returns it. */
  @SuppressWarnings("FieldCanBeFinal")
  private static int impossibleBits = Integer.MIN_VALUE;

  private Prefetches() {}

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
