package io.tierflow.history.store;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierflow.protocol.CanonicalJson;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CanonicalJsonTest {
  /** With # for a backslash. */
  private static final List<String> PARTS =
      List.of(
          "ö",
          "#u00f6",
          "#u00F6",
          "/",
          "#/",
          "#n",
          "#u000A",
          "#u001f",
          "#u001F",
          "#\"",
          "#u0022",
          "##",
          "#u005c",
          "u00f6",
          " ",
          "#u0020",
          "😀",
          "#ud83d#uDE00",
          "#ud83d",
          "$1");

  @Test
  void equalValuesGetOneSpellingThatKeepsTheirValue() throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    Map<JsonNode, String> spellingByValue = new HashMap<>();
    Random random = new Random(1);
    for (int round = 0; round < 5_000; round++) {
      String text =
          random.ints(random.nextInt(4), 0, PARTS.size()).mapToObj(PARTS::get).collect(joining());
      String json =
          "[%s\"%s\",%s1.50]"
              .formatted(
                  " ".repeat(random.nextInt(2)),
                  text.replace('#', '\\'),
                  "\n".repeat(random.nextInt(2)));

      String spelling = CanonicalJson.respellText(json);

      JsonNode value = mapper.readTree(json);
      assertThat(mapper.readTree(spelling)).as(json).isEqualTo(value);
      assertThat(spelling)
          .as(json)
          .endsWith(",1.50]")
          .isEqualTo(spellingByValue.computeIfAbsent(value, _ -> spelling));
    }
  }

  @Test
  void invalidEscapesOfAnOperandStayUnchanged() {
    for (String text : List.of("*\\😀*", "\"\\😀\"", "\\k", "\\u12", "\\")) {
      assertThat(CanonicalJson.respellText(text)).isEqualTo(text);
    }
  }
}
