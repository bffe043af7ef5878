package io.tierflow.protocol;

import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The patterns of $like: {@code *} is any text, {@code ?} any character, and a backslash quotes.
 */
public final class Wildcards implements Predicate<String> {
  private static final int ANY_TEXT = -1;
  private static final int ANY_CHARACTER = -2;

  /** Code points, and the two constants. */
  private final int[] parts;

  public Wildcards(String pattern) {
    IntStream.Builder parsed = IntStream.builder();
    for (var rest = pattern.codePoints().iterator(); rest.hasNext(); ) {
      int codePoint = rest.nextInt();
      parsed.add(
          switch (codePoint) {
            case '*' -> ANY_TEXT;
            case '?' -> ANY_CHARACTER;
            case '\\' -> rest.hasNext() ? rest.nextInt() : codePoint;
            default -> codePoint;
          });
    }
    parts = parsed.build().toArray();
  }

  /** It backtracks only to the last {@code *}, so the product of both lengths bounds its time. */
  @Override
  public boolean test(String text) {
    int partIndex = 0;
    int retryPartIndex = -1;
    int retryOffset = 0;
    for (int offset = 0; offset < text.length(); ) {
      int codePoint = text.codePointAt(offset);
      if (partIndex < parts.length && parts[partIndex] == ANY_TEXT) {
        retryPartIndex = ++partIndex;
        retryOffset = offset;
      } else if (partIndex < parts.length
          && (parts[partIndex] == codePoint || parts[partIndex] == ANY_CHARACTER)) {
        partIndex++;
        offset += Character.charCount(codePoint);
      } else if (retryPartIndex < 0) {
        return false;
      } else {
        partIndex = retryPartIndex;
        retryOffset = text.offsetByCodePoints(retryOffset, 1);
        offset = retryOffset;
      }
    }
    return IntStream.range(partIndex, parts.length).allMatch(index -> parts[index] == ANY_TEXT);
  }
}
