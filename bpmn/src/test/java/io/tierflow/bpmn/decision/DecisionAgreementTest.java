package io.tierflow.bpmn.decision;

import static io.tierflow.bpmn.decision.Decisions.createDecision;
import static io.tierflow.bpmn.decision.Decisions.createDocument;
import static io.tierflow.bpmn.decision.Decisions.createLiteral;
import static io.tierflow.bpmn.decision.Decisions.createModel;
import static io.tierflow.bpmn.decision.Decisions.createTable;
import static io.tierflow.bpmn.decision.Decisions.wrapText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.camunda.dmn.Audit;
import org.camunda.dmn.DmnEngine;
import org.camunda.dmn.parser.ParsedDecisionTable;
import org.camunda.dmn.parser.ParsedDmn;
import org.camunda.dmn.parser.ParsedRule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.util.Either;

/** Compares results, failures and matched rules with those of an unmodified {@link DmnEngine}. */
class DecisionAgreementTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final DmnEngine LIBRARY = new DmnEngine.Builder().build();

  private static final List<String> NUMBER_TESTS =
      List.of(
          "", "-", "1", "< 2", ">= 2", "[1..3)", "1, 3", "not(2)", "? > limit", "limit", "null");
  private static final List<String> TEXT_TESTS =
      List.of("", "-", "\"a\"", "\"a\", \"b\"", "not(\"b\")", "starts with(?, \"c\")", "names");
  private static final List<String> NUMBER_OUTPUTS = List.of("1", "2", "3", "0.5", "amount * 2");
  private static final List<String> OTHER_OUTPUTS =
      List.of("\"high\"", "\"low\"", "\"other\"", "kind", "null", "[1, amount]");

  private int failureCount;
  private int valueCount;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "hitPolicy='UNIQUE'",
        "hitPolicy='FIRST'",
        "hitPolicy='ANY'",
        "hitPolicy='PRIORITY'",
        "hitPolicy='RULE ORDER'",
        "hitPolicy='OUTPUT ORDER'",
        "hitPolicy='COLLECT'",
        "hitPolicy='COLLECT' aggregation='SUM'",
        "hitPolicy='COLLECT' aggregation='MIN'",
        "hitPolicy='COLLECT' aggregation='MAX'",
        "hitPolicy='COLLECT' aggregation='COUNT'"
      })
  void randomTablesAgree(String attributes) throws Exception {
    Random random = new Random(attributes.hashCode());
    for (int count = 0; count < 12; count++) {
      compareResults(
          createDocument(createDecision("table", createRandomTable(attributes, random))), random);
    }
    assertThat(valueCount).isGreaterThan(20);
    assertThat(failureCount).isPositive();
  }

  @Test
  void randomRequirementGraphsAgree() throws Exception {
    Random random = new Random(1);
    for (int count = 0; count < 12; count++) {
      List<String> decisions = new ArrayList<>();
      for (int index = 0; index < 6; index++) {
        String[] requiredIds =
            IntStream.range(0, index)
                .filter(_ -> random.nextBoolean())
                .mapToObj(required -> "d" + required)
                .toArray(String[]::new);
        String logic =
            index < 2
                ? createRandomTable("hitPolicy='FIRST'", random)
                : createLiteral("[amount, d0, d1, d%d]".formatted(random.nextInt(index)));
        decisions.add(random.nextInt(index + 1), createDecision("d" + index, logic, requiredIds));
      }
      compareResults(createDocument(decisions.toArray(String[]::new)), random);
    }
    assertThat(valueCount).isGreaterThan(200);
  }

  @Test
  void boxedExpressionsAndKnowledgeModelsAgree() throws Exception {
    String entry = "<contextEntry><variable name='%s'/>%s</contextEntry>";
    String function =
        "<functionDefinition><formalParameter name='x' typeRef='number'/>%s</functionDefinition>"
            .formatted(createLiteral("x + limit"));
    String entries =
        entry.formatted("add", function) + entry.formatted("sum", createLiteral("add(amount)"));
    String row = "<row>" + createLiteral("kind") + createLiteral("amount") + "</row>";
    Random random = new Random(2);
    compareResults(
        createDocument(
            createModel("modelDouble", "x", createLiteral("x * 2")),
            createModel("modelNested", "limit", createLiteral("modelDouble(limit)"), "modelDouble"),
            createModel("modelTable", "amount", createRandomTable("hitPolicy='COLLECT'", random)),
            createDecision("call", createLiteral("modelTable(amount + 1)"), "modelTable"),
            createDecision(
                "invocation",
                "<invocation>%s<binding><parameter name='x'/>%s</binding></invocation>"
                    .formatted(createLiteral("modelDouble"), createLiteral("amount")),
                "modelDouble"),
            createDecision(
                "unbound",
                "<invocation>" + createLiteral("modelNested") + "</invocation>",
                "modelNested"),
            createDecision(
                "context",
                "<context>%s<contextEntry>%s</contextEntry></context>"
                    .formatted(entries, createLiteral("{total: sum}"))),
            createDecision("list", "<list>" + createLiteral("kind").repeat(2) + "</list>"),
            createDecision(
                "relation", "<relation><column name='a'/><column name='b'/>" + row + "</relation>"),
            createDecision(
                "typed", "<variable name='text' typeRef='string'/>" + createLiteral("kind")),
            createDecision("renamed", createLiteral("text + \"!\""), "typed"),
            createDecision("asserted", createLiteral("assert(amount, amount > 1)"))),
        random);
    assertThat(valueCount).isGreaterThan(50);
    assertThat(failureCount).isPositive();
  }

  private static String createRandomTable(String attributes, Random random) {
    boolean isAggregated = attributes.contains("aggregation");
    // The library orders only a few listed values correctly. OutputPriorityTest has the others.
    boolean hasPriorities = attributes.matches(".*(PRIORITY|OUTPUT ORDER).*");
    List<String> numbers = hasPriorities ? NUMBER_OUTPUTS.subList(0, 3) : NUMBER_OUTPUTS;
    List<String> others = hasPriorities ? OTHER_OUTPUTS.subList(0, 2) : OTHER_OUTPUTS;
    List<String> outputs = new ArrayList<>();
    outputs.add(createOutput("fee", "3, 1, 2", random));
    if (!isAggregated && random.nextBoolean()) {
      outputs.add(createOutput("level", "\"low\", \"high\"", random));
    }
    List<String> rules = new ArrayList<>();
    for (int count = random.nextInt(7); count > 0; count--) {
      String numberTest =
          random.nextInt(15) == 0 ? "assert(?, ? != 3) < 9" : chooseItem(NUMBER_TESTS, random);
      rules.add(
          numberTest
              + "|"
              + chooseItem(TEXT_TESTS, random)
              + "|"
              + (random.nextInt(12) == 0 ? "assert(kind, false)" : chooseItem(numbers, random))
              + (outputs.size() > 1 ? "|" + chooseItem(others, random) : ""));
    }
    return createTable(attributes, List.of("amount", "kind"), outputs, rules);
  }

  private static String createOutput(String name, String priorities, Random random) {
    return "<output name='%s'>%s%s</output>"
        .formatted(
            name,
            wrapText("outputValues", priorities),
            random.nextInt(3) == 0 ? wrapText("defaultOutputEntry", "7") : "");
  }

  private static <T> T chooseItem(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }

  private void compareResults(String xml, Random random) throws Exception {
    DecisionGraph graph = Decisions.compileDocument(xml);
    ParsedDmn parsed =
        LIBRARY.parse(new ByteArrayInputStream(xml.getBytes(UTF_8))).toOption().get();
    for (int count = 0; count < 12; count++) {
      Map<String, Object> variables = new TreeMap<>();
      variables.put("amount", chooseItem(List.of(0, 1, 2, 3, 1.5, "text"), random));
      variables.put("kind", chooseItem(List.of("a", "b", "cc", 5), random));
      variables.put("names", List.of("a", "cc"));
      variables.put("limit", 1);
      variables.remove(chooseItem(List.of("amount", "limit", "", "", "", "", ""), random));
      for (Decision decision : graph.decisionsById().values()) {
        String json = MAPPER.writeValueAsString(variables);
        DecisionResult result = decision.traceEvaluation(Decisions.createLookup(json), 0);
        assertThat(describeResult(result))
            .as("%s with %s in %s", decision.getId(), json, xml)
            .isEqualTo(describeResult(LIBRARY.eval(parsed, decision.getId(), variables), graph));
      }
    }
  }

  private List<Object> describeResult(DecisionResult result) throws IOException {
    if (result.failure() != null) {
      failureCount++;
      return List.of();
    }
    Object value = MAPPER.readValue(result.outputJson(), Object.class);
    valueCount += value == null ? 0 : 1;
    List<Object> parts = new ArrayList<>(List.of(formatValue(value)));
    for (DecisionResult.EvaluatedDecision evaluated : result.evaluatedDecisions()) {
      parts.add(evaluated.decisionId());
      evaluated.matchedRules().forEach(rule -> parts.add(rule.index()));
    }
    return parts;
  }

  private static List<Object> describeResult(
      Either<DmnEngine.EvalFailure, DmnEngine.EvalResult> outcome, DecisionGraph graph) {
    if (outcome.isLeft()) {
      return List.of();
    }
    DmnEngine.EvalResult result = outcome.toOption().get();
    List<Object> parts =
        new ArrayList<>(List.of(formatValue(result.isNil() ? null : result.value())));
    for (Audit.AuditLogEntry entry : asJava(result.auditLog().entries())) {
      if (!graph.decisionsById().containsKey(entry.id())) {
        continue;
      }
      parts.add(entry.id());
      if (entry.result() instanceof Audit.DecisionTableEvaluationResult table) {
        List<ParsedRule> rules = new ArrayList<>();
        asJava(((ParsedDecisionTable) entry.decisionLogic()).rules()).forEach(rules::add);
        for (Audit.EvaluatedRule matched : asJava(table.matchedRules())) {
          IntStream.range(0, rules.size())
              .filter(index -> rules.get(index) == matched.rule())
              .forEach(index -> parts.add(index + 1));
        }
      }
    }
    return parts;
  }

  private static String formatValue(Object value) {
    return switch (value) {
      case null -> "null";
      case scala.collection.Map<?, ?> map -> formatValue(asJava(map));
      case scala.collection.Seq<?> items -> formatValue(asJava(items));
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(entry -> entry.getKey() + ":" + formatValue(entry.getValue()))
              .sorted()
              .toList()
              .toString();
      case List<?> items ->
          "list" + items.stream().map(DecisionAgreementTest::formatValue).toList();
      case Number number -> Double.toString(number.doubleValue());
      default -> "'" + value + "'";
    };
  }
}
