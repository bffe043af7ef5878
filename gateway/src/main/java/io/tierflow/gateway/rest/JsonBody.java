package io.tierflow.gateway.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierflow.bpmn.json.InvalidJsonException;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.gateway.api.Checks;
import io.tierflow.gateway.api.InvalidRequestException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A JSON object of a request. Variables keep their exact text. A field that is null counts as
 * absent. The methods throw InvalidRequestException.
 */
final class JsonBody {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Values that clients send for the features that they don't use. */
  private static final Set<String> EMPTY_VALUES = Set.of("[]", "{}", "false", "\"\"");

  /** Above the limit of every list, whose own check has a more specific message. */
  private static final int MAX_ITEM_COUNT = 10_000;

  private final String prefix;
  private final Map<String, byte[]> unreadFields = new LinkedHashMap<>();
  private final List<JsonBody> children = new ArrayList<>();

  JsonBody(byte[] document) {
    this("", document);
  }

  private JsonBody(String prefix, byte[] document) {
    this.prefix = prefix;
    try {
      // Unlike splitting, validation limits the number of fields, each of which needs over 4 bytes.
      if (document.length > 4 * JsonDocuments.MAX_VARIABLE_COUNT) {
        JsonDocuments.validateObject(document);
      }
      for (JsonVariable field : JsonDocuments.splitObject(document)) {
        if (field.value()[0] != 'n') {
          unreadFields.put(field.name(), field.value());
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

  /** Returns the field's JSON text, or "" if it is absent. */
  String takeJson(String name) {
    byte[] value = unreadFields.remove(name);
    return value == null ? "" : new String(value, UTF_8);
  }

  JsonBody takeObject(String name) {
    JsonBody child = new JsonBody(prefix + name + ".", takeJson(name).getBytes(UTF_8));
    children.add(child);
    return child;
  }

  /** Returns the value of a search condition, which is a string or <code>{"$eq": string}</code>. */
  String takeCondition(String name) {
    byte[] value = unreadFields.get(name);
    return value != null && value[0] == '{' ? takeObject(name).takeString("$eq") : takeString(name);
  }

  /** Also accepts a number, as correlation keys and entity keys may be written as one. */
  String takeString(String name) {
    return checkWellFormed(name, takeDisplayText(name));
  }

  /** Returns a string that identifies nothing, and may therefore have an unpaired surrogate. */
  String takeDisplayText(String name) {
    JsonNode value = takeNode(name);
    requireType(
        name, value.isMissingNode() || value.isTextual() || value.isIntegralNumber(), "a string");
    return value.asText();
  }

  /** Returns 0 if the field is absent. */
  long takeLong(String name) {
    return hasField(name) ? Checks.parseLong(prefix + name, takeString(name, "an integer")) : 0;
  }

  private String takeString(String name, String expectedType) {
    JsonNode value = takeNode(name);
    requireType(name, value.isValueNode(), expectedType);
    return value.asText();
  }

  int takeInt(String name) {
    long value = takeLong(name);
    requireType(name, value == (int) value, "a 32-bit integer");
    return (int) value;
  }

  boolean takeBoolean(String name) {
    JsonNode value = takeNode(name);
    requireType(name, value.isMissingNode() || value.isBoolean(), "a boolean");
    return value.asBoolean();
  }

  List<String> takeStrings(String name) {
    byte[] value = unreadFields.remove(name);
    List<String> items = new ArrayList<>();
    if (value == null) {
      return items;
    }
    try (JsonParser parser = JsonDocuments.createParser(value)) {
      requireType(name, parser.nextToken() == JsonToken.START_ARRAY, "an array of strings");
      while (parser.nextToken() == JsonToken.VALUE_STRING) {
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
            EMPTY_VALUES.contains(new String(value, UTF_8).replaceAll("\\s", "")),
            "The field " + prefix + name + " is not supported"));
    children.forEach(JsonBody::rejectUnreadFields);
  }

  private String checkWellFormed(String name, String text) {
    if (!UnicodeText.isWellFormed(text)) {
      throw new InvalidRequestException(prefix + name + " " + UnicodeText.ILL_FORMED);
    }
    return text;
  }

  /**
   * Returns a scalar. An array or object, whose tree could fill the heap, becomes an empty array.
   */
  private JsonNode takeNode(String name) {
    String json = takeJson(name);
    try {
      return json.startsWith("[") || json.startsWith("{")
          ? MAPPER.createArrayNode()
          : MAPPER.readTree(json);
    } catch (IOException e) {
      throw new InvalidRequestException(prefix + name + " is not valid JSON");
    }
  }

  private void requireType(String name, boolean condition, String expectedType) {
    if (!condition) {
      throw new InvalidRequestException(prefix + name + " must be " + expectedType);
    }
  }
}
