package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.bpmn.json.InvalidJsonException;
import io.tierflow.bpmn.json.JsonDocuments;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionTest {
  private static final long NOW = Instant.parse("2030-01-31T23:30:00Z").toEpochMilli();
  private static final String VARIABLES =
      """
      {"n": 41, "big": 123456789012345678901234567890123456789012, "price": 1.10, "text": "größe\\n",
       "order": {"id": "o-1", "items": [{"count": 1}, {"count": 5}]}, "largeExponent": 1e999999999}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          plain                                        | "plain"
          =n + 1                                       | 42
          =missing                                     | null
          =big                                         | 123456789012345678901234567890123456789012
          ={big: big, price: price}                    | {"big":123456789012345678901234567890123456789012,"price":1.10}
          =price * 10                                  | 11
          =9223372036854775807 + 1                     | 9223372036854775808
          =largeExponent                               | 1e999999999
          =order.id + "/" + string(n)                  | "o-1/41"
          =order.items.count                           | [1,5]
          =order.items[count > 2]                      | [{"count":5}]
          =some i in order.items satisfies i.count = 5 | true
          =context put(order.items[1], "a", [])        | {"count":1,"a":[]}
          =now()                                       | "2030-01-31T23:30:00Z"
          =today() + duration("P1D")                   | "2030-02-01"
          =replace("A-b", "(a)-", "$1$1", "i")         | "AAb"
          =replace("ab", "(?<=a) b # note", "c", "x")  | "ac"
          =sort([2, 1], function(a, b) a < b)          | [1,2]
          =count(for i in 1..30000 return i)           | 30000
          ={f: function(k) if k = 0 then 0 else k, r: f(3)}.r | 3
          """)
  void evaluatesToJson(String text, String expected) throws Exception {
    assertThat(Expression.parse(text).evaluateJson(createLookup(), NOW))
        .asString(UTF_8)
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "=42,42",
    "='42',42",
    "=42.0,42",
    "=n + 1,42",
    "=price,1.1",
    "=100 * 1.0,100",
    "='荷',荷",
    "=big,123456789012345678901234567890123456789012"
  })
  void givesCanonicalCorrelationKeys(String text, String expected) throws Exception {
    assertThat(
            Expression.parse(text.replace('\'', '"')).evaluateCorrelationKey(createLookup(), NOW))
        .isEqualTo(expected);
  }

  @Test
  void convertsTypedResults() throws Exception {
    assertThat(Expression.parse("=text").evaluateString(createLookup(), NOW)).isEqualTo("größe\n");
    assertThat(Expression.parse("=n").evaluateInteger(createLookup(), NOW)).isEqualTo(41);
    assertThat(Expression.parse("=n < 41").evaluateBoolean(createLookup(), NOW)).isFalse();
    assertThat(Expression.parse("=order.items").evaluateList(createLookup(), NOW))
        .map(item -> new String(item, UTF_8))
        .containsExactly("{\"count\": 1}", "{\"count\": 5}");
  }

  @Test
  void explainsAWrongTypeWithoutQuotingValues() {
    assertThatThrownBy(() -> Expression.parse("=missing > 1").evaluateBoolean(createLookup(), NOW))
        .hasMessage(
            "Expression '=missing > 1' must be a boolean, but is null (No variable found with name 'missing')");
    assertThatThrownBy(
            () -> Expression.parse("=order.id + 1").evaluateCorrelationKey(createLookup(), NOW))
        .hasMessage(
            "Expression '=order.id + 1' must be a string or a number, but is null (INVALID_TYPE)");
    assertThatThrownBy(() -> Expression.parse("=price").evaluateInteger(createLookup(), NOW))
        .hasMessageContaining("32-bit integer");
    assertThatThrownBy(() ->
            Expression.parse("=[assert(n, n < 0, \"n is positive\")]")
                .evaluateJson(createLookup(), NOW))
        .hasMessageContaining("n is positive");
  }

  @ParameterizedTest
  @ValueSource(strings = {"=a", "=sort([2, 1], function(x, y) a)", "={a: a}"})
  void propagatesAnExceptionOfTheLookupUnchanged(String text) {
    RuntimeException cacheMiss = new IllegalStateException("cache miss");
    VariableLookup lookup =
        name -> {
          throw cacheMiss;
        };

    assertThatThrownBy(() -> Expression.parse(text).evaluateJson(lookup, NOW)).isSameAs(cacheMiss);
  }

  @Test
  void takesRandomValuesFromTheLookup() throws Exception {
    Expression expression = Expression.parse("=[uuid(), random number()]");

    assertThat(expression.evaluateJson(createSeededLookup(1), NOW))
        .isEqualTo(expression.evaluateJson(createSeededLookup(1), NOW))
        .isNotEqualTo(expression.evaluateJson(createSeededLookup(2), NOW));
  }

  @Test
  void appliesMappingsInOrderAndKeepsSiblingsOnlyForOutputs() throws Exception {
    List<VariableMappings.Mapping> mappings = new ArrayList<>();
    for (String assignment :
        List.of("n=n + 1", "order.id=n", "order.a.b=missing", "copy=order.id")) {
      int split = assignment.indexOf('=');
      mappings.add(
          new VariableMappings.Mapping(
              Expression.parse(assignment.substring(split)),
              List.of(assignment.substring(0, split).split("\\."))));
    }

    assertThat(
            JsonDocuments.joinObject(
                new VariableMappings(mappings)
                    .evaluateMappings(createLookup(), VariableLookup.EMPTY, NOW)))
        .asString(UTF_8)
        .isEqualTo("{\"n\":42,\"order\":{\"id\":42,\"a\":{\"b\":null}},\"copy\":42}");
    assertThat(
            JsonDocuments.joinObject(
                new VariableMappings(mappings)
                    .evaluateMappings(createLookup(), createLookup(), NOW)))
        .asString(UTF_8)
        .isEqualTo(
            "{\"n\":42,\"order\":{\"id\":42,\"items\":[{\"count\": 1}, {\"count\": 5}],\"a\":{\"b\":null}},\"copy\":42}");
  }

  @Test
  void refusesAMappingThatNestsAVariableTooDeeply() throws Exception {
    List<VariableMappings.Mapping> mappings =
        Collections.nCopies(
            200, new VariableMappings.Mapping(Expression.parse("=a"), List.of("a", "b")));

    assertThatThrownBy(() ->
            new VariableMappings(mappings)
                .evaluateMappings(VariableLookup.EMPTY, VariableLookup.EMPTY, NOW))
        .hasMessageContaining("cannot be assigned to 'a.b'");
  }

  private static VariableLookup createLookup() throws InvalidJsonException {
    return VariableLookup.of(JsonDocuments.splitObject(VARIABLES.getBytes(UTF_8)));
  }

  private static VariableLookup createSeededLookup(long seed) {
    Random random = new Random(seed);
    return new VariableLookup() {
      @Override
      public byte[] getVariable(String name) {
        return null;
      }

      @Override
      public long nextRandomLong() {
        return random.nextLong();
      }
    }.withOverlay(List.of());
  }
}
