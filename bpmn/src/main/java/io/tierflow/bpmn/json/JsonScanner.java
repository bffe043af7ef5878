package io.tierflow.bpmn.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * Iterates over the items or properties of an array or object that is known to be valid. It finds
 * their bounds without decoding them, so its time depends only on the number of bytes.
 */
public final class JsonScanner {
  private final byte[] json;
  private final boolean isObject;
  private int position;
  private int nameStart;
  private int nameEnd;
  private int valueStart;
  private int valueDepth;

  /** {@code start} is the index of the opening bracket or brace. */
  public JsonScanner(byte[] json, int start) {
    this.json = json;
    this.isObject = json[start] == '{';
    this.position = start + 1;
  }

  /** Moves to the next item or property. Returns false at the end of the container. */
  public boolean advance() {
    skipSeparators();
    if (json[position] == ']' || json[position] == '}') {
      return false;
    }
    if (isObject) {
      nameStart = position;
      position = findStringEnd(json, position);
      nameEnd = position;
      skipSeparators();
    }
    valueStart = position;
    valueDepth = 0;
    switch (json[position]) {
      case '"' -> position = findStringEnd(json, position);
      case '[', '{' -> skipContainer();
      default -> skipLiteral();
    }
    return true;
  }

  public String decodeName() {
    return decodeName(json, nameStart, nameEnd);
  }

  /** Like {@link #decodeString}, for text that many documents have in common. */
  static String decodeName(byte[] json, int start, int end) {
    String name = NameCache.decodeName(json, start + 1, end - start - 2);
    return name.indexOf('\\') < 0 ? name : decodeString(json, start, end);
  }

  public int getValueStart() {
    return valueStart;
  }

  public int getValueEnd() {
    return position;
  }

  /** Returns the nesting of the current value, which is 0 for a scalar. */
  public int getValueDepth() {
    return valueDepth;
  }

  public byte[] copyValue() {
    return Arrays.copyOfRange(json, valueStart, position);
  }

  /**
   * Decodes the string literal from its opening quote at {@code start} to {@code end} exclusive.
   */
  public static String decodeString(byte[] json, int start, int end) {
    String literal = new String(json, start + 1, end - start - 2, UTF_8);
    int escape = literal.indexOf('\\');
    if (escape < 0) {
      return literal;
    }
    StringBuilder text = new StringBuilder(literal.length());
    int copied = 0;
    for (; escape >= 0; escape = literal.indexOf('\\', copied)) {
      char code = literal.charAt(escape + 1);
      text.append(literal, copied, escape);
      copied = escape + (code == 'u' ? 6 : 2);
      text.append(
          switch (code) {
            case 'u' -> (char) HexFormat.fromHexDigits(literal, escape + 2, copied);
            case 'b' -> '\b';
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            default -> code;
          });
    }
    return text.append(literal, copied, literal.length()).toString();
  }

  /**
   * Returns the text of the value from {@code start} to {@code end} without optional whitespace.
   */
  public static String decodeCompactly(byte[] json, int start, int end) {
    byte[] compact = new byte[end - start];
    int length = 0;
    for (int index = start; index < end; ) {
      if (json[index] == '"') {
        int stringEnd = findStringEnd(json, index);
        System.arraycopy(json, index, compact, length, stringEnd - index);
        length += stringEnd - index;
        index = stringEnd;
      } else if (json[index++] > ' ') {
        compact[length++] = json[index - 1];
      }
    }
    return new String(compact, 0, length, UTF_8);
  }

  private void skipSeparators() {
    while (json[position] <= ' ' || json[position] == ',' || json[position] == ':') {
      position++;
    }
  }

  private void skipLiteral() {
    byte unit;
    do {
      unit = json[++position];
    } while (unit > ' ' && unit != ',' && unit != ']' && unit != '}');
  }

  private void skipContainer() {
    int index = position;
    int depth = 0;
    do {
      byte unit = json[index];
      index = unit == '"' ? findStringEnd(json, index) : index + 1;
      if (unit == '[' || unit == '{') {
        valueDepth = Math.max(valueDepth, ++depth);
      } else if (unit == ']' || unit == '}') {
        depth--;
      }
    } while (depth > 0);
    position = index;
  }

  private static int findStringEnd(byte[] json, int start) {
    int index = ByteSearch.findStringDelimiter(json, start + 1);
    while (json[index] != '"') {
      index = ByteSearch.findStringDelimiter(json, index + (json[index] == '\\' ? 2 : 1));
    }
    return index + 1;
  }
}
