package io.tierflow.protocol;

import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One spelling of a JSON text, in which searches and batches compare the values of variables: no
 * whitespace between tokens, and only the escapes that a string needs. Numbers keep their digits.
 */
public final class CanonicalJson {
  /** A surrogate pair, another escape, a quote, or whitespace. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?i)\\\\ud[89ab]\\p{XDigit}{2}\\\\ud[c-f]\\p{XDigit}{2}|\\\\u\\p{XDigit}{4}|\\\\.|\"|[ \t\r\n]");

  private static final Map<Character, String> SHORT_ESCAPES =
      Map.of(
          '"', "\\\"", '\\', "\\\\", '\b', "\\b", '\f', "\\f", '\n', "\\n", '\r', "\\r", '\t',
          "\\t");

  private boolean isInString;

  private CanonicalJson() {}

  /** {@code json} may be truncated or invalid, as the operand of a filter can be. */
  public static String respellText(String json) {
    CanonicalJson scanner = new CanonicalJson();
    return TOKEN
        .matcher(json)
        .replaceAll(match -> Matcher.quoteReplacement(scanner.respellToken(match)));
  }

  private String respellToken(MatchResult match) {
    String token = match.group();
    isInString ^= token.equals("\"");
    return switch (token.length()) {
      case 1 -> isInString || token.equals("\"") ? token : "";
      case 6 -> spellCharacter(parseEscape(token, 0));
      case 12 -> "" + parseEscape(token, 0) + parseEscape(token, 6);
      default -> token.equals("\\/") ? "/" : token;
    };
  }

  private static char parseEscape(String token, int offset) {
    return (char) Integer.parseInt(token, offset + 2, offset + 6, 16);
  }

  private static String spellCharacter(char character) {
    return SHORT_ESCAPES.getOrDefault(
        character,
        character < ' ' || Character.isSurrogate(character)
            ? "\\u%04x".formatted((int) character)
            : String.valueOf(character));
  }
}
