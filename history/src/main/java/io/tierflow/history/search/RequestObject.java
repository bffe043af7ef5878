package io.tierflow.history.search;

import static io.tierflow.history.search.SearchException.createRefusal;
import static io.tierflow.history.search.SearchException.requireCondition;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierflow.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A JSON object of a request. A property that is null counts as absent. */
final class RequestObject {
  static final int MAX_BODY_BYTES = Limits.MAX_SEARCH_BYTES;

  private static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(16).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** Ends with a dot, or is empty for the body. */
  private final String prefix;

  private final Map<String, JsonNode> unreadValues = new LinkedHashMap<>();

  RequestObject(String path, @Nullable JsonNode value) {
    this.prefix = path.isEmpty() ? "" : path + ".";
    if (value != null && !value.isMissingNode()) {
      requireCondition(
          value.isObject(), (path.isEmpty() ? "The body" : path) + " must be an object");
      value.forEachEntry((name, child) -> {
        if (!child.isNull()) {
          unreadValues.put(name, child);
        }
      });
    }
  }

  /** An empty body is an empty object. */
  static RequestObject parseBody(byte[] body) {
    requireCondition(
        body.length <= MAX_BODY_BYTES, "The body of a search exceeds " + MAX_BODY_BYTES + " bytes");
    return new RequestObject("", parseJson(body, "The body is not valid JSON"));
  }

  static JsonNode parseJson(byte[] json, String refusal) {
    try {
      return MAPPER.readTree(json);
    } catch (IOException e) {
      throw createRefusal(
          refusal
              + ": "
              + (e instanceof JsonProcessingException cause
                  ? cause.getOriginalMessage()
                  : e.getMessage()));
    }
  }

  String getPath(String name) {
    return prefix + name;
  }

  List<String> getUnreadNames() {
    return List.copyOf(unreadValues.keySet());
  }

  @Nullable JsonNode peekValue(String name) {
    return unreadValues.get(name);
  }

  @Nullable JsonNode takeValue(String name) {
    return unreadValues.remove(name);
  }

  JsonNode takeRequiredValue(String name) {
    JsonNode value = takeValue(name);
    if (value == null) {
      throw createRefusal(getPath(name) + " is missing");
    }
    return value;
  }

  RequestObject takeObject(String name) {
    return new RequestObject(getPath(name), takeValue(name));
  }

  List<JsonNode> takeArray(String name) {
    JsonNode value = takeValue(name);
    requireCondition(value == null || value.isArray(), getPath(name) + " must be an array");
    return value == null ? List.of() : value.valueStream().toList();
  }

  List<RequestObject> takeObjects(String name) {
    List<RequestObject> objects = new ArrayList<>();
    for (JsonNode value : takeArray(name)) {
      objects.add(new RequestObject(getPath(name) + "[" + objects.size() + "]", value));
    }
    return objects;
  }

  @Nullable String takeString(String name) {
    JsonNode value = takeValue(name);
    requireCondition(value == null || value.isTextual(), getPath(name) + " must be a string");
    return value == null ? null : value.asText();
  }

  @Nullable Boolean takeBoolean(String name) {
    JsonNode value = takeValue(name);
    requireCondition(value == null || value.isBoolean(), getPath(name) + " must be a boolean");
    return value == null ? null : value.asBoolean();
  }

  int takeCount(String name, int defaultValue, int maxValue) {
    JsonNode value = takeValue(name);
    requireCondition(
        value == null || (value.isInt() && value.asInt() >= 0 && value.asInt() <= maxValue),
        getPath(name) + " must be an integer from 0 to " + maxValue);
    return value == null ? defaultValue : value.asInt();
  }

  void rejectUnreadValues() {
    if (!unreadValues.isEmpty()) {
      throw createRefusal(
          "The field " + getPath(getUnreadNames().getFirst()) + " is not supported");
    }
  }
}
