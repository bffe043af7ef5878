package io.tierflow.bpmn;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormSchemaTest {
  private static final String FORM =
      "{\"components\": [{\"id\": \"field\", \"label\": \"Größe\"}],\r\n\"id\": \"size\", \"versionTag\": \"v1\"}";

  @Test
  void readsTheFormsOwnIdWithOrWithoutAByteOrderMark() throws Exception {
    for (String prefix : List.of("", "\uFEFF")) {
      assertThat(FormSchema.parseResource("a.form", (prefix + FORM).getBytes(UTF_8)))
          .isEqualTo(new FormSchema("size", "v1", FORM));
    }
  }

  @Test
  void namesAnotherEncoding() {
    for (byte[] content : List.of(FORM.getBytes(UTF_16), FORM.getBytes(ISO_8859_1))) {
      assertThatThrownBy(() -> FormSchema.parseResource("a.form", content))
          .hasMessageContaining("not valid UTF-8");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          []                            | must be a JSON object
          {"components": [{"id": "a"}]} | must have the property 'id'
          {"id": 5}                     | property 'id' must be a string
          {"id": "\\ud800"}             | unpaired
          {"id": "a",}                  | line 1, column 12: the JSON is invalid
          {"id": "a", "b": ["\\x"]}     | the JSON is invalid
          {"id": "a"} {}                | line 1, column 13: text follows
          """)
  void namesTheProblem(String json, String problem) {
    assertThatThrownBy(() -> FormSchema.parseResource("a.form", json.getBytes(UTF_8)))
        .isInstanceOf(InvalidModelException.class)
        .hasMessageContainingAll("'a.form'", problem);
  }

  @Test
  void refusesDeepNesting() {
    byte[] json =
        ("{\"id\": \"a\", \"b\": " + "[".repeat(200) + "]".repeat(200) + "}").getBytes(UTF_8);
    assertThatThrownBy(() -> FormSchema.parseResource("a.form", json)).hasMessageContaining("128");
  }
}
