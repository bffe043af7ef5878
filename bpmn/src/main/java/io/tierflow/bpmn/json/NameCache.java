package io.tierflow.bpmn.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/**
 * Decodes the short names that recur in every message, such as those of its variables, to shared
 * strings, which keep their hash codes. Threads may race on the table, because strings are
 * immutable and each hit is verified.
 */
public final class NameCache {
  private static final int MAX_NAME_BYTES = 32;
  private static final int TABLE_SIZE = 1_024;
  private static final @Nullable String[] NAMES = new String[TABLE_SIZE];

  private NameCache() {}

  /** Returns the text of {@code length} UTF-8 bytes. */
  public static String decodeName(byte[] bytes, int offset, int length) {
    if (length > MAX_NAME_BYTES) {
      return new String(bytes, offset, length, UTF_8);
    }
    int hash = 0;
    for (int index = offset; index < offset + length; index++) {
      hash = 31 * hash + bytes[index];
    }
    int position = (hash ^ hash >>> 16) & (TABLE_SIZE - 1);
    String name = NAMES[position];
    if (name == null || !isAsciiOf(name, bytes, offset, length)) {
      name = new String(bytes, offset, length, UTF_8);
      NAMES[position] = name;
    }
    return name;
  }

  /** A byte that is not ASCII is negative, and equals no char. */
  private static boolean isAsciiOf(String name, byte[] bytes, int offset, int length) {
    if (name.length() != length) {
      return false;
    }
    int index = 0;
    while (index < length && name.charAt(index) == bytes[offset + index]) {
      index++;
    }
    return index == length;
  }
}
