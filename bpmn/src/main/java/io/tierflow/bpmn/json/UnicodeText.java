package io.tierflow.bpmn.json;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Names, keys and ids are sequences of Unicode scalar values, and are identical if their UTF-8
 * bytes are. A Java string can also hold an unpaired surrogate, from a JSON escape or from FEEL.
 * UTF-8 encoders replace that with {@code ?}, which would give two strings one storage key.
 */
public final class UnicodeText {
  /** Completes a message that starts with the name of a field or value. */
  public static final String ILL_FORMED = "contains an unpaired UTF-16 surrogate";

  private UnicodeText() {}

  /** Returns whether {@code text} has no unpaired surrogate. */
  public static boolean isWellFormed(String text) {
    for (int index = 0; index < text.length(); index++) {
      char unit = text.charAt(index);
      if (Character.isSurrogate(unit)
          && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the UTF-8 bytes of {@code text}. Throws IllegalArgumentException if it has none. */
  public static byte[] encodeUtf8(String text) {
    if (!isWellFormed(text)) {
      throw new IllegalArgumentException("A name or key " + ILL_FORMED);
    }
    return text.getBytes(UTF_8);
  }

  /** Returns whether {@code text} takes more than {@code maxBytes} in UTF-8. */
  public static boolean exceedsUtf8Length(String text, int maxBytes) {
    // A char takes at least one byte and at most three.
    return text.length() > maxBytes
        || (text.length() > maxBytes / 3 && text.getBytes(UTF_8).length > maxBytes);
  }

  /**
   * Replaces each unpaired surrogate with {@code ?}, as the first release did on storing a name.
   */
  public static String replaceUnpairedSurrogates(String text) {
    return isWellFormed(text) ? text : new String(text.getBytes(UTF_8), UTF_8);
  }

  /**
   * Returns a well-formed prefix of at most {@code maxLength} chars, for text that is only shown.
   */
  public static String truncateText(String text, int maxLength) {
    int length = Math.min(text.length(), maxLength);
    boolean splitsPair =
        length < text.length() && Character.isHighSurrogate(text.charAt(length - 1));
    return replaceUnpairedSurrogates(text.substring(0, splitsPair ? length - 1 : length));
  }
}
