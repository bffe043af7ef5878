package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeelFunctionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          upper case("invoice")                        | "INVOICE"
          lower case(string: "INVOICE")                | "invoice"
          decimal(1.21, 1, "ceiling")                  | 1.3
          from json("0.12345678901234567890123")       | 0.12345678901234567890123
          from json(" [1e-400, 2.50, true] ")          | [1e-400,2.50,true]
          from json("{\\"a\\": 0.1}").a * 3            | 0.3
          from json("12 ")                             | 12
          from json("{")                               | null
          from json(null)                              | null
          list contains(cars, context put({}, "id", 2))     | true
          list contains(cars, from json("{\\"id\\":2.0}"))  | true
          index of(cars, context merge({id: 1}, {id: 2}))   | [2]
          count(distinct values(append(cars, context([{key: "id", value: 1}])))) | 2
          cycle(4294967297, duration("PT1S"))          | "R4294967297/PT1S"
          """)
  void resultIsExactInATurkishLocale(String expression, String expected) throws Exception {
    VariableLookup lookup =
        VariableLookup.of(
            List.of(new JsonVariable("cars", "[{\"id\":1},{\"id\":2}]".getBytes(UTF_8))));
    Locale original = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag("tr-TR"));
    try {
      assertThat(Expression.parse("=" + expression).evaluateJson(lookup, 0))
          .asString(UTF_8)
          .isEqualTo(expected);
    } finally {
      Locale.setDefault(original);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          weight / 3                            | 3.3333333333333335
          {share: [weight / 3 - 3.3]}           | {"share":[0.03333333333333333]}
          weight / 3 * 3                        | 10
          mean([1, 2, 2])                       | 1.6666666666666667
          3 ** -1                               | 0.3333333333333333
          decimal(weight / 3, 20)               | 3.33333333333333333333
          string(weight / 3)                    | "3.333333333333333333333333333333333"
          1.23456789012 * 1.23456789012         | 1.5241578753153483936144
          0.012345678901234567 + 1000           | 1000.012345678901234567
          1 / 1073741824                        | 0.000000000931322574615478515625
          [exact, weight / 4]                   | [0.12345678901234567890123,2.5]
          exact / 7                             | 0.01763668414462081127160428571428571
          [{a: 0.1234567890123456789}, 1 / 3]   | [{"a":0.1234567890123456789},0.3333333333333333333333333333333333]
          """)
  void onlyAnInexactResultOfShortNumbersIsStoredAsADouble(String expression, String expected)
      throws Exception {
    byte[] variables = "{\"weight\":10,\"exact\":0.12345678901234567890123}".getBytes(UTF_8);
    VariableLookup lookup = VariableLookup.of(JsonDocuments.splitObject(variables));

    assertThat(Expression.parse("=" + expression).evaluateJson(lookup, 0))
        .asString(UTF_8)
        .isEqualTo(expected);
  }
}
