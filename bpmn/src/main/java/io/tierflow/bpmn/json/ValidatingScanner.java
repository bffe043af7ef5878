package io.tierflow.bpmn.json;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks the syntax of a JSON object without a parser, whose set-up costs more than reading a small
 * document, and which reads strings byte by byte. It accepts a subset of what Jackson accepts.
 * Jackson decides on every other document, and describes its error.
 */
final class ValidatingScanner {
  private static final int MAX_NUMBER_LENGTH = 64;

  private final byte[] document;
  private int position;

  private ValidatingScanner(byte[] document) {
    this.document = document;
  }

  /**
   * Returns whether {@code document}, which must be UTF-8, is a valid object. Adds its properties
   * to {@code variables}, unless that is null; after a result of false, some may have been added.
   */
  static boolean scanObject(byte[] document, @Nullable List<JsonVariable> variables) {
    ValidatingScanner scanner = new ValidatingScanner(document);
    return scanner.skipSeparator('{')
        && scanner.skipProperties(1, variables)
        && scanner.skipWhitespace() == document.length;
  }

  /** Ends after the closing brace. {@code depth} counts this object and all that enclose it. */
  private boolean skipProperties(int depth, @Nullable List<JsonVariable> variables) {
    if (skipByte('}')) {
      return true;
    }
    int propertyCount = 0;
    do {
      int nameStart = position;
      if (!skipString(true)) {
        return false;
      }
      int nameEnd = position;
      if (nameEnd - nameStart > JsonDocuments.MAX_VARIABLE_NAME_LENGTH || !skipSeparator(':')) {
        return false;
      }
      int valueStart = position;
      if (!skipValue(depth) || (depth == 1 && ++propertyCount > JsonDocuments.MAX_VARIABLE_COUNT)) {
        return false;
      }
      if (variables != null) {
        variables.add(
            new JsonVariable(
                JsonScanner.decodeName(document, nameStart, nameEnd),
                Arrays.copyOfRange(document, valueStart, position)));
      }
    } while (skipSeparator(','));
    return skipByte('}');
  }

  private boolean skipItems(int depth) {
    if (skipByte(']')) {
      return true;
    }
    do {
      if (!skipValue(depth)) {
        return false;
      }
    } while (skipSeparator(','));
    return skipByte(']');
  }

  private boolean skipValue(int outerDepth) {
    boolean mayNest = outerDepth < JsonDocuments.MAX_NESTING_DEPTH;
    return switch (peekByte()) {
      case '"' -> skipString(false);
      case '{' -> mayNest && skipSeparator('{') && skipProperties(outerDepth + 1, null);
      case '[' -> mayNest && skipSeparator('[') && skipItems(outerDepth + 1);
      case 't' -> skipLiteral("true");
      case 'f' -> skipLiteral("false");
      case 'n' -> skipLiteral("null");
      default -> skipNumber();
    };
  }

  private boolean skipString(boolean isName) {
    if (!skipByte('"')) {
      return false;
    }
    do {
      position = ByteSearch.findStringDelimiter(document, position);
      if (skipByte('"')) {
        return true;
      }
    } while (skipByte('\\') && skipEscape(isName));
    return false;
  }

  /** Jackson refuses an unpaired surrogate in a name, so it gets each name with a surrogate. */
  private boolean skipEscape(boolean isName) {
    if (!skipByte('u')) {
      return "\"\\/bfnrt".indexOf(peekByte()) >= 0 && skipByte(peekByte());
    }
    int codeUnit = 0;
    for (int digitCount = 0; digitCount < 4; digitCount++) {
      if (!HexFormat.isHexDigit(peekByte())) {
        return false;
      }
      codeUnit = codeUnit << 4 | HexFormat.fromHexDigit(document[position++]);
    }
    return !isName || !Character.isSurrogate((char) codeUnit);
  }

  private boolean skipNumber() {
    int start = position;
    skipByte('-');
    return (skipByte('0') || skipDigits())
        && (!skipByte('.') || skipDigits())
        && skipOptionalExponent()
        && position - start <= MAX_NUMBER_LENGTH;
  }

  private boolean skipOptionalExponent() {
    if (!skipByte('e') && !skipByte('E')) {
      return true;
    }
    if (!skipByte('+')) {
      skipByte('-');
    }
    return skipDigits();
  }

  private boolean skipDigits() {
    int start = position;
    while (peekByte() >= '0' && peekByte() <= '9') {
      position++;
    }
    return position > start;
  }

  private boolean skipLiteral(String literal) {
    for (int index = 0; index < literal.length(); index++) {
      if (!skipByte(literal.charAt(index))) {
        return false;
      }
    }
    return true;
  }

  /** Skips {@code separator} with the whitespace around it. */
  private boolean skipSeparator(char separator) {
    skipWhitespace();
    boolean isFound = skipByte(separator);
    skipWhitespace();
    return isFound;
  }

  /** Returns the new position. */
  private int skipWhitespace() {
    for (byte unit = peekByte();
        unit == ' ' || unit == '\n' || unit == '\r' || unit == '\t';
        unit = peekByte()) {
      position++;
    }
    return position;
  }

  private boolean skipByte(int expected) {
    boolean isFound = peekByte() == expected;
    position += isFound ? 1 : 0;
    return isFound;
  }

  /** Returns 0, which no token contains, at the end of the document. */
  private byte peekByte() {
    return position < document.length ? document[position] : 0;
  }
}
