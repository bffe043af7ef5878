package io.tierflow.bpmn.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.bpmn.expression.Expression;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonDocumentsTest {
  @Test
  void keepsEveryValueByteForByte() throws Exception {
    String document =
        "{\"a\":123456789012345678901234567890,\"b\":1.10,\"ü\\\"\":\"\\u00e9 荷\",\"d\":[1, {\"e\" : null}],\"f\":true,\"g\":-1E+400}";

    assertThat(splitAndJoin(document)).isEqualTo(document);
  }

  @Test
  void dropsWhitespaceAroundValuesAndKeepsTheLastOfARepeatedName() throws Exception {
    assertThat(splitAndJoin(" {\"a\" : 1 ,\n\"b\"\t:  \"x\" , \"c\": null , \"a\" :\r\n2.5\n} "))
        .isEqualTo("{\"a\":2.5,\"b\":\"x\",\"c\":null}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "null", "{}"})
  void readsNoVariablesFromAnEmptyDocument(String document) throws Exception {
    assertThat(splitAndJoin(document)).isEqualTo("{}");
  }

  static Stream<String> createInvalidDocuments() {
    return Stream.of(
        "[]",
        "1",
        "{",
        "{\"a\":secret}",
        "{\"a\":1,}",
        "{} {}",
        "{\"a\":01}",
        "{\"a\":\"\\x\"}",
        "{\"a\":[\"\n\"]}",
        "{\"a\":\"secret",
        "{\"a\":" + "[".repeat(128) + "]".repeat(128) + "}",
        "{\"a\":" + "1".repeat(1001) + "}",
        "{\"" + "a".repeat(1025) + "\":1}",
        "{\"a\":\"" + "x".repeat(JsonDocuments.MAX_DOCUMENT_BYTES) + "\"}");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("createInvalidDocuments")
  void refusesInvalidDocumentsWithoutQuotingThem(String document) {
    assertThatThrownBy(() -> JsonDocuments.splitObject(document.getBytes(UTF_8)))
        .isInstanceOf(InvalidJsonException.class)
        .hasMessageNotContaining("secret");
    assertThatThrownBy(() -> JsonDocuments.validateObject(document.getBytes(UTF_8)))
        .isInstanceOf(InvalidJsonException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"c080", "eda080", "e282", "ff"})
  void refusesInvalidUtf8(String hex) {
    byte[] string = HexFormat.of().parseHex("22" + hex + "22");
    byte[] document = JsonDocuments.joinObject(List.of(new JsonVariable("a", string)));

    assertThatThrownBy(() -> JsonDocuments.validateObject(document)).hasMessageContaining("UTF-8");
  }

  @Test
  void splitsAndJoinsArrays() throws Exception {
    byte[] joined =
        JsonDocuments.joinArray(
            Expression.parse("=items")
                .evaluateList(_ -> "[ 1 , \"a\",[2],{\"b\":3} , null,4.0]".getBytes(UTF_8), 0));

    assertThat(joined).asString(UTF_8).isEqualTo("[1,\"a\",[2],{\"b\":3},null,4.0]");
  }

  private static String splitAndJoin(String document) throws InvalidJsonException {
    JsonDocuments.validateObject(document.getBytes(UTF_8));
    return new String(
        JsonDocuments.joinObject(JsonDocuments.splitObject(document.getBytes(UTF_8))), UTF_8);
  }
}
