package io.tierflow.bpmn.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Compares the scanner with Jackson on seeded random documents. */
class JsonScannerTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final List<String> SCALARS = List.of("0", "-1.5e3", "true", "false", "null");
  private static final List<String> STRING_PARTS =
      List.of(
          "a",
          "é",
          "😀",
          "]",
          "}",
          "[",
          ",",
          ":",
          " ",
          "\\\\",
          "\\\"",
          "\\/",
          "\\n",
          "\\b\\f\\r\\t",
          "\\u0000",
          "\\ud83d\\uDE00");

  private final Random random = new Random(1);

  @Test
  void findsThePropertiesThatJacksonFinds() throws Exception {
    for (int index = 0; index < 5_000; index++) {
      String text = generateSpace() + generateContainer(true, 3) + generateSpace();
      byte[] document = text.getBytes(UTF_8);

      assertThat(JsonDocuments.splitValidObject(document))
          .as(text)
          .isEqualTo(JsonDocuments.splitObject(document));
    }
  }

  @Test
  void findsTheItemsThatJacksonFinds() throws Exception {
    for (int index = 0; index < 5_000; index++) {
      String text = generateContainer(false, 3);
      ArrayNode items = MAPPER.createArrayNode();
      for (JsonScanner scanner = new JsonScanner(text.getBytes(UTF_8), 0); scanner.advance(); ) {
        JsonNode item = MAPPER.readTree(scanner.copyValue());
        items.add(item);
        assertThat(scanner.getValueDepth() > 0).as(text).isEqualTo(item.isContainerNode());
      }

      assertThat((JsonNode) items).as(text).isEqualTo(MAPPER.readTree(text));
    }
  }

  private String generateContainer(boolean isObject, int depth) {
    StringJoiner container =
        isObject ? new StringJoiner(",", "{", "}") : new StringJoiner(",", "[", "]");
    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
      String name = isObject ? generateString() + generateSpace() + ":" + generateSpace() : "";
      String value =
          switch (random.nextInt(depth == 0 ? 2 : 4)) {
            case 0 -> SCALARS.get(random.nextInt(SCALARS.size()));
            case 1 -> generateString();
            default -> generateContainer(random.nextBoolean(), depth - 1);
          };
      container.add(generateSpace() + name + value + generateSpace());
    }
    return container.toString();
  }

  private String generateString() {
    return random
        .ints(random.nextInt(4), 0, STRING_PARTS.size())
        .mapToObj(STRING_PARTS::get)
        .collect(Collectors.joining("", "\"", "\""));
  }

  private String generateSpace() {
    return random.nextBoolean() ? "" : " \t\r\n".substring(random.nextInt(4));
  }
}
