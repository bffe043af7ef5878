package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Without its limit, each of these inputs would run for hours or exhaust the heap or the stack. */
class ExpressionLimitsTest {
  private static final String LONG_TEXT =
      "string join(for i in 1..5000 return \"aaaaaaaaaaaaaaaaaaaa\")";

  private static final String WIDE_CONTEXT =
      "context(for i in 1..2000 return {key: \"k\" + string(i), value: i})";

  static Stream<Arguments> createExpensiveExpressions() {
    return Stream.of(
        Arguments.of("for i in 1..1000000000 return i", "cost"),
        Arguments.of("for i in 10 ** 30..1 return i", "cost"),
        Arguments.of("for a in 1..1000, b in 1..1000, c in 1..1000 return 1", "cost"),
        Arguments.of(
            "some a in 1..1000 satisfies every b in 1..1000 satisfies some c in 1..1000 satisfies false",
            "cost"),
        Arguments.of(
            "sort([1, 2], function(a, b) count(for i in 1..1000000000 return i) > 0)", "cost"),
        Arguments.of("sort([#, #], #)".replace("#", "function(a, b) sort([a, b], a)"), "recursion"),
        Arguments.of(
            "for i in 1..60 return if i = 1 then \"aaaaaaaa\" else partial[-1] + partial[-1]",
            "limit"),
        Arguments.of("for i in 1..60 return [partial, partial]", "size limit"),
        Arguments.of("for i in 1..1000 return [partial[-1]]", "nested deeper"),
        Arguments.of("{c: " + WIDE_CONTEXT + ", r: for i in 1..9000 return c.k5}.r", "cost"),
        Arguments.of(
            "{c: " + WIDE_CONTEXT + ", r: for i in 1..9000 return count([c][k5 = 0])}.r", "cost"),
        Arguments.of(WIDE_CONTEXT + " in (" + "{a: 1}, ".repeat(200) + "{a: 2})", "cost"),
        Arguments.of(WIDE_CONTEXT + " in (" + "1, ".repeat(50) + "2)", "cost"),
        Arguments.of(WIDE_CONTEXT + " in (" + "< 1, ".repeat(50) + "2)", "cost"),
        Arguments.of("for i in 1..15000 return 1.0001 ** 999999", "cost"),
        Arguments.of("10 ** 999999999", "exponent"),
        Arguments.of("decimal(1, 999999999)", "scale"),
        Arguments.of("floor(number(\"1e999999999\"))", "exponent"),
        Arguments.of("number(" + LONG_TEXT + ")", "number()"),
        Arguments.of("duplicate values(for i in 1..10000 return i)", "cost"),
        Arguments.of("string join(for i in 1..10000 return \"a\", " + LONG_TEXT + ")", "cost"),
        Arguments.of("replace(" + LONG_TEXT + ", \"a\", " + LONG_TEXT + ")", "cost"),
        Arguments.of("matches(\"" + "a".repeat(60) + "\", \"(.*a){20}b\")", "cost"),
        Arguments.of("matches(\"\", \"" + "(|)".repeat(60) + "(?!)\")", "cost"),
        Arguments.of("split(\"\", \"" + "(a?|b?)".repeat(60) + "(?!)\")", "cost"),
        Arguments.of("matches(" + LONG_TEXT + ", \"(?<=^ba{0,99999})\")", "cost"),
        Arguments.of("extract(\"\", \"" + "^?".repeat(60) + "(?!)\")", "cost"),
        Arguments.of(
            "replace(\"\", \"# [\\n" + "( | )".repeat(60) + "(?!)\", \"\", \"x\")", "cost"),
        Arguments.of("matches(\"\", \"(((){9999}){9999}){9999}\")", "cost"),
        Arguments.of("matches(" + LONG_TEXT + ", \"(?:){2000000000}b\")", "cost"),
        Arguments.of("matches(\"\", \"(?x)#[\\n" + "(|)".repeat(60) + "(?!)\")", "inline flag x"));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("createExpensiveExpressions")
  void failsAnExpensiveEvaluation(String source, String expectedMessage) throws Exception {
    Expression expression = Expression.parse("=" + source);

    assertThatThrownBy(() -> expression.evaluateJson(VariableLookup.EMPTY, 0))
        .isInstanceOf(EvaluationException.class)
        .extracting(failure -> failure.getMessage().replaceFirst(".*' failed: ", ""))
        .asString()
        .contains(expectedMessage);
  }

  static Stream<Arguments> createRefusedExpressions() {
    return Stream.of(
        Arguments.of("\"" + "a".repeat(70_000) + "\"", "the limit is 65536"),
        Arguments.of("(".repeat(5_000) + "1" + ")".repeat(5_000), "nested too deeply"),
        Arguments.of("1" + "+1".repeat(5_000), "nested too deeply"),
        Arguments.of("a" + "[1].b".repeat(12_000), "nested too deeply"),
        Arguments.of("(".repeat(30), "malformed"),
        Arguments.of("(".repeat(20) + "a" + " between 1 and 2)".repeat(20), "operations"),
        Arguments.of(
            "function(a) external {java: {class: \"java.lang.Math\", method signature: \"abs(double)\"}}",
            "Java"));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("createRefusedExpressions")
  void refusesAnExpressionAtParsing(String source, String expectedMessage) {
    assertThatThrownBy(() -> Expression.parse("=" + source))
        .isInstanceOf(InvalidExpressionException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for i in 1..50000 return i",
        "count(items)",
        "items[1].id",
        "count(items[quantity > 0])",
        "sum(items.quantity)",
        "for item in items return {id: item.id, label: item.sku + \"!\"}",
        "list contains(items, {id: 7, sku: \"s7\", quantity: 1})"
      })
  void acceptsAndChargesWorkOnTenThousandObjects(String source) throws Exception {
    CountingLookup lookup = new CountingLookup(createItems(10_000));

    byte[] result = Expression.parse("=" + source).evaluateJson(lookup, 0);

    assertThat(result).asString(UTF_8).isNotIn("null", "false");
    assertThat(lookup.cost).isBetween(10_000L, (long) Expression.MAX_COST);
  }

  @Test
  void limitsTheDirectEvaluator() throws Exception {
    Expression expression = Expression.parse("=" + "count(items) + ".repeat(20) + "0");
    CountingLookup lookup = new CountingLookup(createItems(90_000));

    assertThatThrownBy(() -> expression.evaluateJson(lookup, 0)).hasMessageContaining("cost");
    assertThat(lookup.cost).isLessThanOrEqualTo(Expression.MAX_COST + Expression.MAX_TRIAL_COST);
  }

  private static byte[] createItems(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "{\"id\":%d,\"sku\":\"s%d\",\"quantity\":1}".formatted(index, index))
        .collect(Collectors.joining(",", "[", "]"))
        .getBytes(UTF_8);
  }

  private static final class CountingLookup implements VariableLookup {
    private final byte[] items;
    private long cost;

    CountingLookup(byte[] items) {
      this.items = items;
    }

    @Override
    public byte[] getVariable(String name) {
      return name.equals("items") ? items : null;
    }

    @Override
    public void chargeCost(long addedCost) {
      cost += addedCost;
    }
  }

  @Test
  void acceptsLargeOrdinaryExpressions() throws Exception {
    for (String source :
        List.of(
            "if false then 0 else ".repeat(150) + "1",
            "{a: [".repeat(12) + "1" + "]}".repeat(12),
            "[" + "{a: 1, b: string(2)}, ".repeat(2_000) + "1]",
            "flatten([".repeat(5) + "1" + "])".repeat(5))) {
      assertThat(Expression.parse("=" + source).evaluateJson(VariableLookup.EMPTY, 0))
          .asString(UTF_8)
          .contains("1");
    }
  }
}
