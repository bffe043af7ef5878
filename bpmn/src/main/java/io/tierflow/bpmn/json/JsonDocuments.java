package io.tierflow.bpmn.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Splits and joins JSON documents without re-serialising their values, so that every number and
 * string comes back byte for byte.
 */
public final class JsonDocuments {
  /** The largest accepted document, and the largest value that an expression may compute. */
  public static final int MAX_DOCUMENT_BYTES = 4 * 1024 * 1024;

  /** The deepest accepted nesting of objects and arrays, counting the document itself. */
  public static final int MAX_NESTING_DEPTH = 128;

  /** The longest accepted number literal. */
  public static final int MAX_NUMBER_LENGTH = 1000;

  /** The longest accepted variable name. */
  public static final int MAX_VARIABLE_NAME_LENGTH = 1024;

  /** The most variables of one document, and of one scope. */
  public static final int MAX_VARIABLE_COUNT = 10_000;

  private static final int LINEAR_SEARCH_LIMIT = 16;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_NESTING_DEPTH)
                  .maxNumberLength(MAX_NUMBER_LENGTH)
                  .build())
          .build();

  private JsonDocuments() {}

  /**
   * Validates a JSON object and returns its properties in document order. An empty document and
   * {@code null} have no variables. A repeated name keeps its first position and its last value.
   */
  public static List<JsonVariable> splitObject(byte[] document) throws InvalidJsonException {
    List<JsonVariable> variables = new ArrayList<>();
    checkObject(document, variables);
    return removeRepeatedNames(variables);
  }

  /** Checks a variable document as {@link #splitObject} does, without copying values. */
  public static void validateObject(byte[] document) throws InvalidJsonException {
    checkObject(document, null);
  }

  /** Returns the object with the given properties, whose names must be distinct. */
  public static byte[] joinObject(Collection<JsonVariable> variables) {
    byte[][] names = new byte[variables.size()][];
    int sizeBytes = variables.isEmpty() ? 2 : 1;
    int index = 0;
    for (JsonVariable variable : variables) {
      names[index] = encodeString(variable.name());
      sizeBytes += names[index++].length + variable.value().length + 2;
    }
    byte[] object = new byte[sizeBytes];
    int position = 0;
    index = 0;
    for (JsonVariable variable : variables) {
      object[position] = ',';
      position = appendBytes(names[index++], object, position + 1);
      object[position] = ':';
      position = appendBytes(variable.value(), object, position + 1);
    }
    object[0] = '{';
    object[sizeBytes - 1] = '}';
    return object;
  }

  /** Returns the position after the copy. */
  private static int appendBytes(byte[] source, byte[] target, int position) {
    System.arraycopy(source, 0, target, position, source.length);
    return position + source.length;
  }

  /** Returns the result of {@link #splitObject} for a document that is known to be valid. */
  public static List<JsonVariable> splitValidObject(byte[] document) {
    return splitValidObject(document, 0, document.length);
  }

  /** The same for the document from {@code offset} to {@code end} exclusive. */
  public static List<JsonVariable> splitValidObject(byte[] document, int offset, int end) {
    int start = offset;
    while (start < end && document[start] != '{') {
      start++;
    }
    List<JsonVariable> variables = new ArrayList<>(4);
    if (start < end) {
      for (JsonScanner properties = new JsonScanner(document, start); properties.advance(); ) {
        variables.add(new JsonVariable(properties.decodeName(), properties.copyValue()));
      }
    }
    return removeRepeatedNames(variables);
  }

  /** Checks that a document could hold {@code object}, which must be valid, as a variable. */
  public static void checkVariableDepth(byte[] object) throws InvalidJsonException {
    for (JsonScanner properties = new JsonScanner(object, 0); properties.advance(); ) {
      if (properties.getValueDepth() + 2 > MAX_NESTING_DEPTH) {
        throw new InvalidJsonException(
            "The nesting depth exceeds the limit of " + MAX_NESTING_DEPTH);
      }
    }
  }

  /** Returns the array of the given raw items. */
  public static byte[] joinArray(List<byte[]> items) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write('[');
    for (byte[] item : items) {
      if (output.size() > 1) {
        output.write(',');
      }
      output.writeBytes(item);
    }
    output.write(']');
    return output.toByteArray();
  }

  /** Returns {@code text} as a JSON string, with an escape for each unpaired surrogate. */
  public static byte[] encodeString(String text) {
    byte[] json = new byte[text.length() + 2];
    for (int index = 0; index < text.length(); index++) {
      char unit = text.charAt(index);
      if (unit < ' ' || unit > '~' || unit == '"' || unit == '\\') {
        return encodeEscapedString(text);
      }
      json[index + 1] = (byte) unit;
    }
    json[0] = '"';
    json[json.length - 1] = '"';
    return json;
  }

  private static byte[] encodeEscapedString(String text) {
    StringBuilder quoted = new StringBuilder(text.length() + 2).append('"');
    JsonStringEncoder.getInstance().quoteAsString(text, quoted);
    quoted.append('"');
    return (UnicodeText.isWellFormed(text) ? quoted.toString() : escapeSurrogates(quoted))
        .getBytes(UTF_8);
  }

  private static String escapeSurrogates(CharSequence json) {
    StringBuilder escaped = new StringBuilder();
    json.chars()
        .forEach(unit ->
            escaped.append(
                Character.isSurrogate((char) unit)
                    ? "\\u" + Integer.toHexString(unit)
                    : Character.toString(unit)));
    return escaped.toString();
  }

  /** Returns {@code number} as a JSON number. */
  public static byte[] encodeLong(long number) {
    if (number < 0) {
      return Long.toString(number).getBytes(UTF_8);
    }
    int digitCount = 1;
    for (long rest = number; rest >= 10; rest /= 10) {
      digitCount++;
    }
    byte[] digits = new byte[digitCount];
    for (long rest = number; digitCount > 0; rest /= 10) {
      digits[--digitCount] = (byte) ('0' + rest % 10);
    }
    return digits;
  }

  /** Returns the JSON value {@code null}. */
  public static byte[] encodeNull() {
    return new byte[] {'n', 'u', 'l', 'l'};
  }

  /** Returns a parser of UTF-8 bytes that enforces the limits of this class. */
  public static JsonParser createParser(byte[] json) throws IOException {
    return FACTORY.createParser(json);
  }

  private static void checkObject(byte[] document, @Nullable List<JsonVariable> variables)
      throws InvalidJsonException {
    if (document.length > MAX_DOCUMENT_BYTES) {
      throw new InvalidJsonException(
          "The variables have " + document.length + " bytes; the limit is " + MAX_DOCUMENT_BYTES);
    }
    checkEncoding(document);
    if (!ValidatingScanner.scanObject(document, variables)) {
      if (variables != null) {
        variables.clear();
      }
      readObject(document, variables);
    }
  }

  /** Jackson refuses an unpaired surrogate in a property's name. */
  static void readObject(byte[] document, @Nullable List<JsonVariable> variables)
      throws InvalidJsonException {
    try (JsonParser parser = createParser(document)) {
      JsonToken first = parser.nextToken();
      if (first == JsonToken.START_OBJECT) {
        readProperties(parser, document, variables);
      } else if (first != null && first != JsonToken.VALUE_NULL) {
        throw new InvalidJsonException("The variables must be a JSON object");
      }
      if (parser.nextToken() != null) {
        throw new InvalidJsonException("The variables have content after the JSON object");
      }
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  /** Jackson accepts overlong sequences, and does not fully validate the strings that it skips. */
  private static void checkEncoding(byte[] document) throws InvalidJsonException {
    if (!ByteSearch.isAscii(document)
        && !Arrays.equals(new String(document, UTF_8).getBytes(UTF_8), document)) {
      throw new InvalidJsonException("The variables are not valid UTF-8");
    }
  }

  private static void readProperties(
      JsonParser parser, byte[] document, @Nullable List<JsonVariable> variables)
      throws IOException, InvalidJsonException {
    int count = 0;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (name.length() > MAX_VARIABLE_NAME_LENGTH) {
        throw new InvalidJsonException(
            "A variable name has "
                + name.length()
                + " characters; the limit is "
                + MAX_VARIABLE_NAME_LENGTH);
      }
      if (++count > MAX_VARIABLE_COUNT) {
        throw new InvalidJsonException(
            "The number of variables exceeds the limit of " + MAX_VARIABLE_COUNT);
      }
      parser.nextToken();
      if (variables == null) {
        parser.skipChildren();
      } else {
        variables.add(new JsonVariable(name, sliceValue(parser, document)));
      }
    }
  }

  private static byte[] sliceValue(JsonParser parser, byte[] source) throws IOException {
    int start = (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren();
    parser.finishToken();
    return Arrays.copyOfRange(source, start, (int) parser.currentLocation().getByteOffset());
  }

  private static List<JsonVariable> removeRepeatedNames(List<JsonVariable> variables) {
    if (variables.size() <= LINEAR_SEARCH_LIMIT && !hasRepeatedName(variables)) {
      return variables;
    }
    Map<String, JsonVariable> byName = new LinkedHashMap<>();
    variables.forEach(variable -> byName.put(variable.name(), variable));
    return new ArrayList<>(byName.values());
  }

  private static boolean hasRepeatedName(List<JsonVariable> variables) {
    for (int later = 1; later < variables.size(); later++) {
      for (int earlier = 0; earlier < later; earlier++) {
        if (variables.get(earlier).name().equals(variables.get(later).name())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Jackson's syntax messages quote the input, so only their location is kept. */
  private static InvalidJsonException describeFailure(IOException failure) {
    if (failure instanceof StreamConstraintsException limit) {
      return new InvalidJsonException(
          "The JSON exceeds a limit: "
              + limit.getOriginalMessage().replaceFirst(", from `.*`", ""));
    }
    JsonLocation location =
        failure instanceof JsonProcessingException syntax ? syntax.getLocation() : null;
    return new InvalidJsonException(
        location == null
            ? "Malformed JSON"
            : "Malformed JSON at line "
                + location.getLineNr()
                + ", column "
                + location.getColumnNr());
  }
}
