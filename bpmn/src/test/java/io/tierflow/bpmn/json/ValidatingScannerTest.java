package io.tierflow.bpmn.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValidatingScannerTest {
  /** Each char stands for one byte. */
  private static final String REPLACEMENTS = "{}[]\":,. \t\n\r\\/-+019eEtfnuDx\0\37\177\303\251";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"a\":-10.50, \"\" : \"x y\",\"b\":true,\"c\":false,\"d\":null,\"e\":0 }",
        " {\"a\":[1e5,-0.1E-2,[],{},{\"b\":[null, \"]\"]}] ,\n\"c\":{\"d\":{}}}\n",
        "{\"\\u00e9\\n\\ud7ff\":\"more than a word \\\" \\\\ \\ud800 \\/\",\"é😀\":{\"\\u0800\":\"é😀\"}}"
      })
  void acceptsOnlyWhatJacksonAcceptsAndGivesTheSameVariables(String original)
      throws InvalidJsonException {
    assertThat(ValidatingScanner.scanObject(original.getBytes(UTF_8), null)).isTrue();
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int round = 0; round < 200_000; round++) {
      byte[] document = mutateDocument(original, random);
      List<JsonVariable> scanned = new ArrayList<>();
      if (isUtf8(document) && ValidatingScanner.scanObject(document, scanned)) {
        acceptedCount++;
        List<JsonVariable> parsed = new ArrayList<>();
        JsonDocuments.readObject(document, parsed);
        assertThat(JsonDocuments.joinObject(scanned)).isEqualTo(JsonDocuments.joinObject(parsed));
      }
    }

    assertThat(acceptedCount).isBetween(5_000, 100_000);
  }

  @Test
  void leavesADocumentBeyondALimitToJackson() throws InvalidJsonException {
    int maxArrayDepth = JsonDocuments.MAX_NESTING_DEPTH - 1;
    for (byte[] document :
        List.of(createNested(maxArrayDepth), createFlat(JsonDocuments.MAX_VARIABLE_COUNT))) {
      assertThat(ValidatingScanner.scanObject(document, null)).isTrue();
      JsonDocuments.readObject(document, null);
    }
    for (byte[] document :
        List.of(
            createNested(maxArrayDepth + 1), createFlat(JsonDocuments.MAX_VARIABLE_COUNT + 1))) {
      assertThatThrownBy(() -> JsonDocuments.splitObject(document)).hasMessageContaining("limit");
    }
  }

  @Test
  void refusesInvalidUtf8AtEachIndex() {
    for (int index = 0; index < 20; index++) {
      byte[] document = ("{\"a\":\"" + "x".repeat(20) + "\"}").getBytes(UTF_8);
      document[6 + index] = (byte) 0x80;

      assertThatThrownBy(() -> JsonDocuments.validateObject(document))
          .hasMessageContaining("UTF-8");
    }
  }

  private static byte[] createNested(int arrayDepth) {
    return ("{\"a\":" + "[".repeat(arrayDepth) + "]".repeat(arrayDepth) + "}").getBytes(UTF_8);
  }

  private static byte[] createFlat(int variableCount) {
    return IntStream.range(0, variableCount)
        .mapToObj(index -> "\"v" + index + "\":0")
        .collect(joining(",", "{", "}"))
        .getBytes(UTF_8);
  }

  private static boolean isUtf8(byte[] document) {
    return Arrays.equals(new String(document, UTF_8).getBytes(UTF_8), document);
  }

  private static byte[] mutateDocument(String original, Random random) {
    StringBuilder text = new StringBuilder(new String(original.getBytes(UTF_8), ISO_8859_1));
    for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
      int start = random.nextInt(text.length() + 1);
      int replacement = random.nextInt(REPLACEMENTS.length());
      text.replace(
          start,
          start + random.nextInt(3),
          REPLACEMENTS.substring(replacement, replacement + random.nextInt(2)));
    }
    return text.toString().getBytes(ISO_8859_1);
  }
}
