package io.tierflow.history.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The forms in which tables hold users' text. PostgreSQL refuses U+0000 and SQLite's functions stop
 * at it, so U+0000 and U+0001 are stored as U+0001 and a successor. That preserves the order.
 */
public final class StoredText {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(StoredText::createDigest);

  private StoredText() {}

  static String escapeText(String text) {
    return text.replace("\1", "\1\2").replace("\0", "\1\1");
  }

  static String unescapeText(String text) {
    return text.replace("\1\1", "\0").replace("\1\2", "\1");
  }

  /** Returns whether {@code character} can be part of an escape sequence. */
  public static boolean isReserved(int character) {
    return character <= 2;
  }

  /**
   * Returns SQL in which each escape sequence is one reserved character, as a pattern counts it.
   */
  public static String collapseEscapes(String expression) {
    return "replace(replace(" + expression + ", '\1\1', '\2'), '\1\2', '\2')";
  }

  /** Returns a JSON array, or null for no items. SQL decodes the items, so they are escaped too. */
  public static @Nullable String encodeList(List<String> items) {
    return items.isEmpty()
        ? null
        : MAPPER.valueToTree(items.stream().map(StoredText::escapeText).toList()).toString();
  }

  public static List<String> decodeList(@Nullable String json) {
    return json == null
        ? List.of()
        : parseJson(json).valueStream().map(item -> unescapeText(item.asText())).toList();
  }

  /** Returns a JSON object, or null for no entries. */
  public static @Nullable String encodeMap(Map<String, String> entries) {
    return entries.isEmpty() ? null : MAPPER.valueToTree(new TreeMap<>(entries)).toString();
  }

  public static JsonNode decodeMap(@Nullable String json) {
    return json == null ? MAPPER.createObjectNode() : parseJson(json);
  }

  /** Returns 63 bits of the SHA-256 of {@code text}. The result is part of the stored format. */
  public static long hashText(String text) {
    return ByteBuffer.wrap(SHA_256.get().digest(text.getBytes(UTF_8))).getLong() >>> 1;
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static JsonNode parseJson(String json) {
    try {
      return MAPPER.readTree(json);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
