package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierflow.bpmn.json.JsonVariable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import org.camunda.feel.api.EvaluationResult;
import org.camunda.feel.api.FeelEngineApi;
import org.camunda.feel.api.FeelEngineBuilder;
import org.junit.jupiter.api.Test;

/**
 * Compares seeded random expressions with feel-engine's public API. The values come from JSON
 * variables, or from equal literals, and pass through functions and operators.
 */
class LibraryAgreementTest {
  private static final int EXPRESSION_COUNT = Integer.getInteger("expressionCount", 6_000);
  private static final FeelEngineApi LIBRARY = FeelEngineBuilder.forJava().build();
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private static final Map<String, String> VARIABLES =
      Map.of(
          "one", "{\"p\":1}",
          "two", "{\"p\":1,\"q\":[{\"p\":2}]}",
          "swapped", "{\"q\":[{\"p\":2.0}],\"p\":1}",
          "ones", "[{\"p\":1},{\"p\":1}]",
          "mixed", "[{\"p\":2},{\"p\":1,\"q\":[{\"p\":2}]},{\"p\":1}]");

  /** C stands for a context, L for a list of contexts, and B for a boolean. */
  private static final Map<Character, List<String>> FORMS =
      Map.of(
          'C',
          List.of(
              "((L)[1])",
              "((L)[-1])",
              "context put(C, \"p\", 1)",
              "context put(C, \"q\", L)",
              "context merge(C, C)",
              "context(get entries(C))",
              "get value(context put(C, \"r\", C), \"r\")",
              "get or else(C, C)",
              "(if B then C else C)"),
          'L',
          List.of(
              "[C, C]",
              "append(L, C)",
              "concatenate(L, L)",
              "union(L, L)",
              "distinct values(L)",
              "duplicate values(L)",
              "reverse(L)",
              "sublist(L, 1, 2)",
              "insert before(L, 1, C)",
              "flatten([L, C])",
              "((L)[item in L])",
              "((L)[item != C])",
              "((L)[p = 1])",
              "(for x in L return x)",
              "(for x in L return context put(x, \"p\", 2))"),
          'B',
          List.of(
              "(C in L)",
              "(C in (C, C))",
              "(C in (L, L))",
              "(C in C)",
              "(L in [L, L])",
              "(L in L)",
              "(C in (? = C))",
              "(C = C)",
              "(L = L)",
              "(L != L)",
              "list contains(L, C)",
              "list contains([L], L)",
              "(count(index of(L, C)) > 1)",
              "(some x in L satisfies x in L)",
              "(every x in L satisfies x = C)"));

  @Test
  void resultDependsOnNoRepresentation() throws Exception {
    Random random = new Random(20_300_201);
    Map<String, Object> values = new HashMap<>();
    List<JsonVariable> variables = new ArrayList<>();
    for (Map.Entry<String, String> variable : VARIABLES.entrySet()) {
      values.put(variable.getKey(), MAPPER.readValue(variable.getValue(), Object.class));
      variables.add(new JsonVariable(variable.getKey(), variable.getValue().getBytes(UTF_8)));
    }
    int comparedCount = 0;
    for (int index = 0; index < EXPRESSION_COUNT; index++) {
      String source = generateExpression(random, "BBLC".charAt(index % 4), 1 + index % 3);
      EvaluationResult expected = LIBRARY.evaluateExpression(source, values);
      if (expected.isFailure()) {
        // The grammar takes the parentheses behind `in` for the whole right operand.
        assertThatThrownBy(() -> Expression.parse("=" + source))
            .isInstanceOf(InvalidExpressionException.class);
        continue;
      }
      comparedCount++;

      for (String variant : List.of(source, inlineVariables(random, source))) {
        byte[] actual =
            Expression.parse("=" + variant).evaluateJson(VariableLookup.of(variables), 0);
        assertThat(parseJson(actual))
            .as(variant)
            .isEqualTo(parseJson(MAPPER.writeValueAsBytes(expected.result())));
      }
    }
    assertThat(comparedCount).isGreaterThan(EXPRESSION_COUNT * 3 / 4);
  }

  /** All numbers are integers, whatever their text. */
  private static Object parseJson(byte[] json) throws IOException {
    return MAPPER.readValue(new String(json, UTF_8).replace(".0", ""), Object.class);
  }

  private static String inlineVariables(Random random, String source) {
    return Pattern.compile("\\b(" + String.join("|", VARIABLES.keySet()) + ")\\b")
        .matcher(source)
        .replaceAll(name -> random.nextBoolean() ? name.group() : VARIABLES.get(name.group()));
  }

  private static String generateExpression(Random random, char type, int depth) {
    List<String> forms =
        switch (depth > 0 ? 'B' : type) {
          case 'C' -> List.of("one", "two", "swapped");
          case 'L' -> List.of("ones", "mixed");
          default -> FORMS.get(type);
        };
    return Pattern.compile("[CLB]")
        .matcher(forms.get(random.nextInt(forms.size())))
        .replaceAll(operand ->
            generateExpression(
                random, operand.group().charAt(0), random.nextInt(Math.max(1, depth))));
  }
}
