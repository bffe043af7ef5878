package io.tierflow.gateway.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.bpmn.json.InvalidJsonException;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonScanner;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.InvalidRequestException;
import io.tierflow.protocol.Wildcards;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object of a request. Variables keep their exact text. A field that is null counts as
 * absent. The methods throw InvalidRequestException.
 */
final class JsonBody {
  private static final byte[] ABSENT_VALUE = {};

  private static final Pattern INTEGER = Pattern.compile("-?[0-9]+");

  /** Values that clients send for the features that they don't use. */
  private static final Set<String> EMPTY_VALUES = Set.of("[]", "{}", "false", "\"\"");

  /** Above the limit of every list, whose own check has a more specific message. */
  private static final int MAX_ITEM_COUNT = 10_000;

  /** The Java client sends these lists in every filter. Empty, they exclude nothing. */
  private static final List<String> DEFAULT_FILTER_LISTS =
      List.of("$or", "localVariables", "processInstanceVariables", "tags", "variables");

  private final String prefix;
  private final Map<String, byte[]> unreadFields = new LinkedHashMap<>();
  private final List<JsonBody> children = new ArrayList<>();

  /** In a filter, an empty value is a condition too. */
  private boolean isFilter;

  private @Nullable String nullFieldName;

  JsonBody(byte[] document) {
    this("", document);
  }

  private JsonBody(String prefix, byte[] document) {
    this.prefix = prefix;
    try {
      for (JsonVariable field : JsonDocuments.splitObject(document)) {
        if (field.value()[0] != 'n') {
          unreadFields.put(field.name(), field.value());
        } else {
          nullFieldName = field.name();
        }
      }
    } catch (InvalidJsonException e) {
      throw new InvalidRequestException(
          (prefix.isEmpty() ? "The body" : prefix.substring(0, prefix.length() - 1))
              + " is not a valid JSON object: "
              + e.getMessage());
    }
  }

  boolean hasField(String name) {
    return unreadFields.containsKey(name);
  }

  boolean hasAnyField() {
    return !unreadFields.isEmpty() || nullFieldName != null;
  }

  /** Returns the field's JSON text, which is empty if the field is absent. */
  ByteString takeJson(String name) {
    return UnsafeByteOperations.unsafeWrap(takeValue(name));
  }

  private byte[] takeValue(String name) {
    return requireNonNullElse(unreadFields.remove(name), ABSENT_VALUE);
  }

  JsonBody takeObject(String name) {
    JsonBody child = new JsonBody(prefix + name + ".", takeValue(name));
    children.add(child);
    return child;
  }

  /** Like {@link #takeObject}, but {@link #rejectUnreadFields} does not cover the result. */
  JsonBody detachObject(String name) {
    return new JsonBody(prefix + name + ".", takeValue(name));
  }

  boolean hasValue(String name, String json) {
    return Arrays.equals(unreadFields.get(name), json.getBytes(UTF_8));
  }

  JsonBody takeFilter() {
    return takeObject("filter").markAsFilter();
  }

  /** Makes {@link #rejectUnreadFields} refuse empty values too, and returns this object. */
  JsonBody markAsFilter() {
    isFilter = true;
    DEFAULT_FILTER_LISTS.stream().filter(this::hasEmptyList).forEach(this::takeValue);
    return this;
  }

  boolean hasObject(String name) {
    return hasField(name) && requireNonNull(unreadFields.get(name))[0] == '{';
  }

  /**
   * Returns the value of a search condition, which is a string or <code>{"$eq": string}</code>, or
   * null if there is no condition.
   */
  @Nullable String takeCondition(String name) {
    byte[] value = unreadFields.get(name);
    if (value == null || value[0] != '{') {
      return value == null ? null : takeString(name);
    }
    JsonBody operators = takeObject(name);
    operators.isFilter = true;
    requireType(name, operators.hasField("$eq"), "a string, or an object with the operator $eq");
    // The Java client adds these lists to every condition, so there they cannot be one themselves.
    Stream.of("$in", "$notIn").filter(operators::hasEmptyList).forEach(operators::takeValue);
    return operators.takeString("$eq");
  }

  /** Like {@link #takeCondition}, and also accepts {@code $in}. Empty without a condition. */
  List<String> takeAlternatives(String name) {
    byte[] value = unreadFields.get(name);
    if (value == null || value[0] != '{' || new JsonBody(value).hasField("$eq")) {
      String condition = takeCondition(name);
      return condition == null ? List.of() : List.of(condition);
    }
    JsonBody operators = takeObject(name);
    operators.isFilter = true;
    List<String> alternatives = operators.takeStrings("$in");
    requireType(
        name, !alternatives.isEmpty(), "a string, or an object with $eq or a non-empty $in");
    Stream.of("$notIn").filter(operators::hasEmptyList).forEach(operators::takeValue);
    return alternatives;
  }

  /** Returns the test of a condition with any of the operators for text. An absent value is "". */
  Predicate<String> takeTextTest(String name) {
    byte[] value = unreadFields.get(name);
    if (value == null || value[0] != '{') {
      return value == null ? _ -> true : takeString(name)::equals;
    }
    JsonBody operators = takeObject(name);
    operators.isFilter = true;
    Stream.of("$in", "$notIn").filter(operators::hasEmptyList).forEach(operators::takeValue);
    requireType(name, !operators.unreadFields.isEmpty(), "a string, or an object with an operator");
    Predicate<String> test = _ -> true;
    for (String operator : List.copyOf(operators.unreadFields.keySet())) {
      test = test.and(operators.takeOperator(operator));
    }
    return test;
  }

  private Predicate<String> takeOperator(String operator) {
    return switch (operator) {
      case "$eq" -> takeString(operator)::equals;
      case "$neq" -> Predicate.not(takeString(operator)::equals);
      case "$in" -> Set.copyOf(takeStrings(operator))::contains;
      case "$notIn" -> Predicate.not(Set.copyOf(takeStrings(operator))::contains);
      case "$exists" -> takeBoolean(operator) ? Predicate.not(String::isEmpty) : String::isEmpty;
      case "$like" -> new Wildcards(Checks.checkLength(prefix + operator, takeString(operator)));
      default ->
          throw new InvalidRequestException("The field " + prefix + operator + " is not supported");
    };
  }

  /** Returns the only item of an array of objects, or null if the array is absent or empty. */
  @Nullable JsonBody takeSingleItem(String name) {
    List<JsonBody> items = takeItems(name, 1);
    return items.isEmpty() ? null : items.getFirst();
  }

  /** Returns the items of an array of at most {@code maxCount} objects. */
  List<JsonBody> takeItems(String name, int maxCount) {
    byte[] array = unreadFields.remove(name);
    List<JsonBody> items = new ArrayList<>();
    if (array == null) {
      return items;
    }
    try (JsonParser parser = JsonDocuments.createParser(array)) {
      requireType(name, parser.nextToken() == JsonToken.START_ARRAY, "an array");
      while (parser.nextToken() == JsonToken.START_OBJECT && items.size() < maxCount) {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        int end = (int) parser.skipChildren().currentLocation().getByteOffset();
        String itemPrefix = prefix + name + "[" + items.size() + "].";
        items.add(new JsonBody(itemPrefix, Arrays.copyOfRange(array, start, end)));
      }
      Checks.requireCondition(
          parser.currentToken() == JsonToken.END_ARRAY,
          prefix
              + name
              + " must have at most "
              + (maxCount == 1 ? "one object" : maxCount + " objects"));
    } catch (IOException e) {
      throw new InvalidRequestException(prefix + name + " is not valid JSON");
    }
    children.addAll(items);
    return items;
  }

  boolean hasEmptyList(String name) {
    return hasField(name) && removeWhitespace(requireNonNull(unreadFields.get(name))).equals("[]");
  }

  /** Keeps the text of a string, so that a blank one does not look empty. */
  private static String removeWhitespace(byte[] json) {
    String text = new String(json, UTF_8);
    return json[0] == '"' ? text : text.replaceAll("\\s", "");
  }

  /** Also accepts a number, as correlation keys and entity keys may be written as one. */
  String takeString(String name) {
    return checkWellFormed(name, takeDisplayText(name));
  }

  /** Returns a string that identifies nothing, and may therefore have an unpaired surrogate. */
  String takeDisplayText(String name) {
    byte[] value = takeValue(name);
    if (value.length == 0) {
      return "";
    }
    if (value[0] == '"') {
      return decodeScalar(value);
    }
    String number = decodeScalar(value);
    requireType(name, INTEGER.matcher(number).matches(), "a string");
    return number.equals("-0") ? "0" : number;
  }

  /** Returns 0 if the field is absent. */
  long takeLong(String name) {
    byte[] value = takeValue(name);
    if (value.length == 0) {
      return 0;
    }
    requireType(name, value[0] != '[' && value[0] != '{', "an integer");
    return Checks.parseLong(prefix + name, decodeScalar(value));
  }

  int takeInt(String name) {
    long value = takeLong(name);
    requireType(name, value == (int) value, "a 32-bit integer");
    return (int) value;
  }

  boolean takeBoolean(String name) {
    byte[] value = takeValue(name);
    requireType(name, value.length == 0 || value[0] == 't' || value[0] == 'f', "a boolean");
    return value.length > 0 && value[0] == 't';
  }

  List<String> takeStrings(String name) {
    byte[] value = unreadFields.remove(name);
    List<String> items = new ArrayList<>();
    if (value == null) {
      return items;
    }
    try (JsonParser parser = JsonDocuments.createParser(value)) {
      requireType(name, parser.nextToken() == JsonToken.START_ARRAY, "an array of strings");
      // A filter's operand can be an integer, as a single one can.
      while (parser.nextToken() == JsonToken.VALUE_STRING
          || (isFilter && parser.currentToken() == JsonToken.VALUE_NUMBER_INT)) {
        items.add(checkWellFormed(name, parser.getText()));
        requireType(
            name,
            items.size() <= MAX_ITEM_COUNT,
            "an array of at most " + MAX_ITEM_COUNT + " strings");
      }
      requireType(name, parser.currentToken() == JsonToken.END_ARRAY, "an array of strings");
      return items;
    } catch (IOException e) {
      throw new InvalidRequestException(prefix + name + " is not valid JSON");
    }
  }

  /** Refuses the request if it sets a field that nothing has read. */
  void rejectUnreadFields() {
    unreadFields.forEach((name, value) ->
        Checks.requireCondition(
            !isFilter && EMPTY_VALUES.contains(removeWhitespace(value)),
            "The field " + prefix + name + " is not supported"));
    children.forEach(JsonBody::rejectUnreadFields);
  }

  /** Refuses the request if this object, or one that was taken from it, has a null field. */
  void rejectNullFields() {
    Checks.requireCondition(
        nullFieldName == null, prefix + nullFieldName + " is null. Give it a value, or omit it");
    children.forEach(JsonBody::rejectNullFields);
  }

  private String checkWellFormed(String name, String text) {
    if (!UnicodeText.isWellFormed(text)) {
      throw new InvalidRequestException(prefix + name + " " + UnicodeText.ILL_FORMED);
    }
    return text;
  }

  /** Returns the content of a string, and the JSON text of any other value. */
  private static String decodeScalar(byte[] json) {
    return json[0] == '"'
        ? JsonScanner.decodeString(json, 0, json.length)
        : new String(json, UTF_8);
  }

  private void requireType(String name, boolean condition, String expectedType) {
    if (!condition) {
      throw new InvalidRequestException(prefix + name + " must be " + expectedType);
    }
  }
}
