package io.tierflow.engine.codec;

/** Encodes the names and keys that every message handles, without a temporary array. */
final class Ascii {
  private Ascii() {}

  /** Overwrites as many bytes as {@code text} has chars. Returns false unless all are ASCII. */
  static boolean tryCopyText(String text, byte[] target, int offset) {
    int combinedBits = 0;
    for (int index = 0; index < text.length(); index++) {
      char unit = text.charAt(index);
      combinedBits |= unit;
      target[offset + index] = (byte) unit;
    }
    return combinedBits <= Byte.MAX_VALUE;
  }
}
