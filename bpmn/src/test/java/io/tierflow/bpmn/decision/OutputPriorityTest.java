package io.tierflow.bpmn.decision;

import static io.tierflow.bpmn.decision.Decisions.createDecision;
import static io.tierflow.bpmn.decision.Decisions.createDocument;
import static io.tierflow.bpmn.decision.Decisions.createTable;
import static io.tierflow.bpmn.decision.Decisions.wrapText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table with priorities equals one in rule order whose rules are sorted by hand. */
class OutputPriorityTest {
  private static final List<String> VALUES =
      List.of(
          "\"A\"",
          "\"AA\"",
          "\"Decline, fraud\"",
          "\"Don't ship\"",
          "\"a \\\"b\\\", c\"",
          "\"\"",
          "\"1\"",
          "\"CORP\\Admins\"",
          "\"a\\\\b\"",
          "\"Pr\\u00fcfen\"",
          "\"a\\tb\\nc\"",
          "\"a\\\\nb\"",
          "\"null\"",
          "\"true\"",
          "true",
          "false",
          "null",
          "1",
          "1.50",
          "-2",
          "10",
          "100");

  @Test
  void randomTablesEqualTheirSortedRules() throws Exception {
    Random random = new Random(1);
    for (int count = 0; count < 40; count++) {
      List<String> first = chooseOutputValues(random);
      List<String> second = random.nextInt(4) == 0 ? List.of() : chooseOutputValues(random);
      List<String> outputs = List.of(createOutput("a", first), createOutput("b", second));
      List<List<String>> rules =
          Stream.generate(() -> List.of(chooseValue(random), chooseValue(random)))
              .limit(1 + random.nextInt(12))
              .toList();
      List<List<String>> sortedRules =
          rules.stream()
              .sorted(
                  Comparator.comparing((List<String> rule) -> getRank(first, rule.getFirst()))
                      .thenComparing(rule -> getRank(second, rule.getLast())))
              .toList();

      assertThat(evaluateTable("OUTPUT ORDER", outputs, rules))
          .isEqualTo(evaluateTable("RULE ORDER", outputs, sortedRules))
          .contains("\"a\":");
      assertThat(evaluateTable("PRIORITY", outputs, rules))
          .isEqualTo(evaluateTable("FIRST", outputs, sortedRules));
    }
  }

  @Test
  void rangeOfAllowedValuesLeavesTheOrderToOtherColumnsAndRules() throws Exception {
    String grade = createOutput("a", List.of("\"A\"", "\"B\""));
    String score = createOutput("b", List.of("[0..100]"));
    List<String> low = List.of("\"B\"", "1");
    List<String> high = List.of("\"A\"", "70");
    List<String> laterHigh = List.of("\"A\"", "5");

    assertThat(evaluateTable("OUTPUT ORDER", List.of(grade, score), List.of(low, high, laterHigh)))
        .isEqualTo(
            evaluateTable("RULE ORDER", List.of(grade, score), List.of(high, laterHigh, low)));
    assertThat(
            evaluateTable(
                "PRIORITY", List.of(score, grade), List.of(low.reversed(), high.reversed())))
        .isEqualTo(evaluateTable("FIRST", List.of(score, grade), List.of(high.reversed())));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "1","2","3"           | 3       | 1
          1,2,3                 | "3"     | "1"
          "1.5","2.5"           | 2.5     | 1.5
          "CORP\\Admins","Users" | "Users" | "CORP\\Admins"
          [5..9], <5             | 1       | 7
          ]5..9[, (0..5], 20     | 20      | 5
          [5..9], "none"         | "none"  | 7
          [5..9]                 | "none"  | 7
          >limit, <=limit        | 1       | 7
          - 1, 2                 | 2       | -1
          HIGH, LOW              | LOW     | HIGH
          HIGH, LOW              | "LOW"   | "HIGH"
          Decline, Accept        | null    | "Accept"
          N/A, A+, 100%          | "A+"    | "N/A"
          date(2020,2,2), "none" | "none"  | date("2020-02-02")
          date(2020,2,2), 1, >1  | 2       | 1
          express, standard      | "manual" | "standard"
          express, 1             | 1       | true
          true, false, unknown   | "manual" | false
          [1, 2, 4], 6, HIGH     | 3       | 6
          [1, 2, 4], 6, HIGH     | 6       | 4
          ]1..2[, ]5..9], 20     | 20      | 7
          ? > 5, 1               | 1       | 7
          """)
  void outputIsRankedByItsText(String outputValues, String lowOutput, String highOutput)
      throws Exception {
    List<String> outputs = List.of(createOutput("a", List.of(outputValues)));

    String expected = evaluateTable("FIRST", outputs, List.of(List.of(highOutput)));
    List<List<String>> rules = List.of(List.of(lowOutput), List.of(highOutput));

    assertThat(evaluateTable("PRIORITY", outputs, rules)).isEqualTo(expected);
    assertThat(evaluateTable("PRIORITY", outputs, rules.reversed())).isEqualTo(expected);
  }

  private static int getRank(List<String> outputValues, String value) {
    String otherSpelling = value.startsWith("\"") ? value.replace("\"", "") : "\"" + value + "\"";
    return Stream.of(value, otherSpelling)
        .filter(outputValues::contains)
        .map(outputValues::indexOf)
        .findFirst()
        .orElse(VALUES.size());
  }

  private static String chooseValue(Random random) {
    return VALUES.get(random.nextInt(VALUES.size()));
  }

  private static List<String> chooseOutputValues(Random random) {
    List<String> values = new ArrayList<>(VALUES);
    Collections.shuffle(values, random);
    return values.subList(random.nextInt(4), values.size());
  }

  private static String createOutput(String name, List<String> values) {
    return "<output name='%s'>%s</output>"
        .formatted(
            name, values.isEmpty() ? "" : wrapText("outputValues", String.join(", ", values)));
  }

  private static String evaluateTable(String policy, List<String> outputs, List<List<String>> rules)
      throws Exception {
    String table =
        createTable(
            "hitPolicy='" + policy + "'",
            List.of("1"),
            outputs,
            rules.stream().map(rule -> "-|" + String.join("|", rule)).toList());
    DecisionResult result =
        Decisions.compileDocument(createDocument(createDecision("d", table)))
            .decisionsById()
            .get("d")
            .traceEvaluation(
                Decisions.createLookup(
                    "{\"HIGH\": 3, \"LOW\": 8, \"limit\": 5, \"express\": true}"),
                0);
    return result.failure() == null
        ? new String(result.outputJson(), UTF_8)
        : result.failure().message();
  }
}
