package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.camunda.feel.context.Context;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValContext;
import org.camunda.feel.syntaxtree.ValList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.collection.immutable.Map$;
import scala.collection.immutable.VectorMap;
import scala.collection.immutable.VectorMap$;

/** Compares direct evaluation with feel-engine on seeded random expressions and variables. */
class DirectEvaluationTest {
  private static final int EXPRESSION_COUNT = Integer.getInteger("expressionCount", 12_000);
  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final List<String> LITERALS =
      List.of(
          "0",
          "1",
          "2",
          "31",
          "1000000007",
          "9223372036854775807",
          "3037000500",
          "2.0",
          "0.19",
          "40.50",
          "3",
          "\"Ab c\"",
          "true",
          "false",
          "null",
          "\"x\"",
          "\"\"",
          "\"é\"",
          "\"a\\\"b\"");
  private static final List<String> VALUES =
      List.of(
          "0",
          "-0",
          "1",
          "-1",
          "2",
          "-7",
          "31",
          "999999999999999999",
          "-9223372036854775808",
          "9223372036854775807",
          "1.0",
          "2.5",
          "1e1",
          "true",
          "false",
          "null",
          "\"x\"",
          "\"\\u0078\"",
          "\"é\"",
          "\"\"",
          "\"1\"",
          "\"a\\\"b\"",
          "[]",
          "[{\"p\":1}]",
          "{}",
          "{\"p\":2,\"q\":{\"p\":true}}",
          "{\"p\":1,\"p\":\"x\"}",
          "{\"p\": null}",
          "0.125",
          "-2.50",
          "100.00",
          "99999999.99999999",
          "0.000000000000001",
          "\"abC\"",
          "\"b\"",
          "[1, 2.50, -3]",
          "[0.1,0.2,31]",
          "[\"x\",null,[2]]",
          "[{\"p\":2,\"a\":1},{\"p\":0.5},{\"b\":3}]",
          "[{\"item\":1}]");
  private static final List<String> FORMS =
      List.of(
          "(# + #)",
          "(# - #)",
          "(# * #)",
          "(-(#))",
          "modulo(#, #)",
          "(# = #)",
          "(# != #)",
          "(# < #)",
          "(# <= #)",
          "(# > #)",
          "(# >= #)",
          "(# and #)",
          "(# or #)",
          "not(#)",
          "count(#)",
          "is defined(#)",
          "(if # then # else #)",
          "(#).p",
          "((#) between # and #)",
          "(# / #)",
          "[#, #]",
          "[]",
          "{x: #, p: #}",
          "(#)[1]",
          "(#)[2]",
          "(#)[item > #]",
          "(#)[p <= #]",
          "(#)[item.p = #]",
          "(#)[a = #]",
          "append(#, #)",
          "sublist(#, #)",
          "sum(#)",
          "decimal(#, #)",
          "string(a)",
          "string(b.p)",
          "substring(#, #, #)",
          "string length(#)",
          "upper case(#)",
          "lower case(#)",
          "contains(#, #)",
          "starts with(#, #)",
          "ends with(#, #)");

  @Test
  void agreesWithFeelEngine() throws Exception {
    Random random = new Random(20_300_131);
    int comparedCount = 0;
    for (int expressionIndex = 0; expressionIndex < EXPRESSION_COUNT; expressionIndex++) {
      String source = generateExpression(random, 1 + expressionIndex % 3);
      FeelSyntax syntax = FeelSyntax.parse(source);
      DirectNode node = DirectCompiler.compileExpression(syntax);
      if (node == null) {
        assertThat(source).as("string() within a filter").containsPattern("\\)\\[.*string\\(");
        continue;
      }
      for (int trial = 0; trial < 25; trial++) {
        List<JsonVariable> variables = generateVariables(random);
        byte[] actual = node.evaluateJson(VariableLookup.of(variables));
        if (actual != null) {
          byte[] expected =
              FeelEvaluation.evaluateExpression(
                      syntax, new CostMeter(VariableLookup.of(variables)), null, 0)
                  .json();
          assertThat(normalizeJson(actual))
              .as(() -> source + " with " + new String(JsonDocuments.joinObject(variables), UTF_8))
              .isEqualTo(normalizeJson(expected));
          comparedCount++;
        }
      }
    }
    System.out.println("Compared " + comparedCount + " results");
    assertThat(comparedCount).isGreaterThan(30_000);
  }

  @Test
  void contextWithInterpretedEntriesAgreesWithFeelEngine() throws Exception {
    List<String> interpretedForms =
        List.of(
            "now()",
            "date and time(\"2030-01-31T12:00:00Z\") + duration(\"P2D\") * #",
            "for i in 1..2 return #",
            "sqrt(#)",
            "(#) ** 2 / 3",
            "date(#)",
            "function(x) #",
            "sum(1, #)",
            "assert(#, # = 1)",
            "count(for i in 1..900 return #)");
    Random random = new Random(1);
    int comparedCount = 0;
    for (int expressionIndex = 0; expressionIndex < EXPRESSION_COUNT / 4; expressionIndex++) {
      List<String> entries = new ArrayList<>();
      for (int count = 0; count < 3; count++) {
        String form = count == 0 ? pickItem(random, interpretedForms) : "#";
        entries.add(
            random.nextInt(count + 1),
            pickItem(random, List.of("x", "y", "z", "sum", "a"))
                + ": "
                + form.replace("#", generateExpression(random, random.nextInt(2))));
      }
      String source = "{" + String.join(", ", entries) + "}";
      FeelSyntax syntax = FeelSyntax.parse(source);
      MixedContext context = MixedContext.compileContext(syntax);
      for (int trial = 0; context != null && trial < 8; trial++) {
        VariableLookup variables = VariableLookup.of(generateVariables(random));
        byte[] actual = context.evaluateJson(variables, 1_000);
        if (actual != null) {
          byte[] expected =
              FeelEvaluation.evaluateExpression(syntax, new CostMeter(variables), null, 1_000)
                  .json();
          assertThat(normalizeJson(actual)).as(source).isEqualTo(normalizeJson(expected));
          comparedCount++;
        }
      }
    }
    assertThat(comparedCount).isGreaterThan(1_000);
  }

  @Test
  void laterMappingReadsTheDateOfAContextWithDirectEntries() throws Exception {
    VariableMappings mappings =
        new VariableMappings(
            List.of(
                new VariableMappings.Mapping(
                    Expression.parse("={id: 1, due: date(\"2030-01-31\")}"), List.of("order")),
                new VariableMappings.Mapping(
                    Expression.parse("=order.due.year"), List.of("year"))));

    assertThat(
            mappings
                .evaluateMappings(VariableLookup.EMPTY, VariableLookup.EMPTY, 0)
                .getLast()
                .value())
        .asString(UTF_8)
        .isEqualTo("2030");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "shipmentId",
        "count + 1",
        "modulo(checksum * 31 + count, 1000000007)",
        "kind = \"NOTIFY\"",
        "count < checksum",
        "a and count >= 1",
        "decimal(count * 0.19, 2) > 0.5",
        "{id: upper case(shipmentId), codes: append([1], count)[item > 1]}",
        "\"job-\" + kind"
      })
  void evaluatesCommonExpressionsWithoutFeelEngine(String source) throws Exception {
    byte[] variables =
        "{\"shipmentId\":\"s-1\",\"count\":3,\"checksum\":999999999,\"kind\":\"SCAN\",\"a\":true}"
            .getBytes(UTF_8);

    assertThat(
            DirectCompiler.compileExpression(FeelSyntax.parse(source))
                .evaluateJson(VariableLookup.of(JsonDocuments.splitObject(variables))))
        .isNotNull();
  }

  @Test
  void findsAnItemOfALongListWithoutADetachedEvaluation() throws Exception {
    String parcels =
        IntStream.range(0, 1_000)
            .mapToObj(id -> "{\"id\":%d,\"barcode\":\"b-%d\",\"weight\":1}".formatted(id, id))
            .collect(Collectors.joining(",", "[", "]"));
    VariableLookup variables =
        VariableLookup.of(
            JsonDocuments.splitObject(
                ("{\"parcelId\":999,\"parcels\":" + parcels + "}").getBytes(UTF_8)));
    CostMeter meter = new CostMeter(variables);

    assertThat(Expression.parse("=parcels[id = parcelId][1].barcode").evaluateString(meter, 0))
        .isEqualTo("b-999");
    assertThat(meter.getSpentCost()).isLessThan(Expression.MAX_TRIAL_COST);
  }

  @Test
  void contextEntryShadowsAVariableForTheLaterEntries() throws Exception {
    VariableLookup variables =
        VariableLookup.of(JsonDocuments.splitObject("{\"a\":1}".getBytes(UTF_8)));

    assertThat(Expression.parse("={b: a, a: 2, c: [a]}").evaluateJson(variables, 0))
        .asString(UTF_8)
        .isEqualTo("{\"b\":1,\"a\":2,\"c\":[2]}");
  }

  /** Removes the differences in escapes and whitespace that only direct evaluation preserves. */
  private static String normalizeJson(byte[] json) throws IOException {
    FeelJson converter = new FeelJson(new CostMeter(VariableLookup.EMPTY));
    return json == null
        ? "failure"
        : new String(converter.writeValue(copyContexts(converter.readValue(json))), UTF_8);
  }

  /** A variable's object would be written with its original text. */
  private static Val copyContexts(Val value) {
    return switch (value) {
      case ValList list ->
          new ValList(list.itemsAsSeq().toList().map(DirectEvaluationTest::copyContexts));
      case ValContext context -> {
        VectorMap<String, Object> entries = VectorMap$.MODULE$.empty();
        for (Map.Entry<String, Val> entry : FeelJson.getEntries(context).entrySet()) {
          entries = entries.updated(entry.getKey(), copyContexts(entry.getValue()));
        }
        yield new ValContext(new Context.StaticContext(entries, Map$.MODULE$.empty()));
      }
      default -> value;
    };
  }

  private static String generateExpression(Random random, int depth) {
    if (depth == 0) {
      return switch (random.nextInt(6)) {
        case 0, 1 -> pickItem(random, LITERALS);
        case 2 -> pickItem(random, NAMES) + pickItem(random, List.of(".p", ".q.p"));
        default -> pickItem(random, NAMES);
      };
    }
    return Pattern.compile("#")
        .matcher(pickItem(random, FORMS))
        .replaceAll(
            _ -> Matcher.quoteReplacement(generateExpression(random, random.nextInt(depth))));
  }

  /** Favours the integers at the start of {@link #VALUES}, and leaves some variables undefined. */
  private static List<JsonVariable> generateVariables(Random random) {
    List<String> values = random.nextBoolean() ? VALUES.subList(0, 8) : VALUES;
    return NAMES.stream()
        .filter(_ -> random.nextInt(10) > 0)
        .map(name -> new JsonVariable(name, pickItem(random, values).getBytes(UTF_8)))
        .toList();
  }

  private static String pickItem(Random random, List<String> items) {
    return items.get(random.nextInt(items.size()));
  }
}
