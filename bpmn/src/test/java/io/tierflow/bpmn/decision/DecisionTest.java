package io.tierflow.bpmn.decision;

import static io.tierflow.bpmn.decision.Decisions.compileDocument;
import static io.tierflow.bpmn.decision.Decisions.createDecision;
import static io.tierflow.bpmn.decision.Decisions.createDocument;
import static io.tierflow.bpmn.decision.Decisions.createLiteral;
import static io.tierflow.bpmn.decision.Decisions.createLookup;
import static io.tierflow.bpmn.decision.Decisions.createModel;
import static io.tierflow.bpmn.decision.Decisions.createTable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.bpmn.expression.DetachedEvaluation;
import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.VariableLookup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What a caller of a decision relies on besides its result: messages, metering and threads. */
class DecisionTest {
  private static final List<String> OUTPUT = List.of("<output/>");

  /** Records what an event loop would see. */
  private static final class RecordingLookup implements VariableLookup {
    final VariableLookup variables;
    final List<String> readNames = new ArrayList<>();
    final List<DetachedEvaluation> detached = new ArrayList<>();
    long callerCost;

    RecordingLookup(String json) {
      variables = createLookup(json);
    }

    @Override
    public byte[] getVariable(String name) {
      readNames.add(name);
      return variables.getVariable(name);
    }

    @Override
    public void chargeCost(long cost) {
      callerCost += cost;
    }

    @Override
    public DetachedEvaluation.Result runDetached(DetachedEvaluation evaluation) {
      detached.add(evaluation);
      return evaluation.run(0);
    }
  }

  @Test
  void aTableOfManyRulesHasNoTrialOnTheCallersThread() throws Exception {
    RecordingLookup lookup =
        new RecordingLookup("{\"zone\": \"zone-1\", \"service\": \"express\", \"weight\": 3}");
    Decision decision = compileDocument(Decisions.createRateTable(1_000)).getDecision("rate");

    assertThat(decision.evaluateJson(lookup, 0)).asString(UTF_8).isEqualTo("15.5");
    assertThat(lookup.detached).hasSize(1);
    assertThat(lookup.callerCost).isLessThan(100);
  }

  @Test
  void aSmallTableRunsOnTheCallersThreadAndALargeOneOnAnother() throws Exception {
    String json = "{\"zone\": \"zone-0\", \"service\": \"express\", \"weight\": 12}";
    RecordingLookup lookup = new RecordingLookup(json);
    assertThat(
            compileDocument(Decisions.createRateTable(10))
                .getDecision("rate")
                .evaluateJson(lookup, 0))
        .asString(UTF_8)
        .isEqualTo("6.5");
    assertThat(lookup.detached).isEmpty();
    assertThat(lookup.callerCost).isPositive();

    Decision large = compileDocument(Decisions.createRateTable(10_000)).getDecision("rate");
    lookup = new RecordingLookup(json);
    assertThat(large.evaluateJson(lookup, 0)).asString(UTF_8).isEqualTo("6.5");
    assertThat(lookup.callerCost).isLessThan(Expression.MAX_TRIAL_COST + 100);
    large.evaluateJson(lookup, 0);
    // A step that runs again finds the result of its first run by equality.
    assertThat(lookup.detached).hasSize(2).containsOnly(lookup.detached.getFirst());
  }

  @Test
  void readsOnlyTheVariablesOfTheDecisionsThatItRequires() throws Exception {
    DecisionGraph graph =
        compileDocument(
            createDocument(
                createDecision("first", createLiteral("a")),
                createDecision("second", createLiteral("first + b"), "first"),
                createDecision("other", createLiteral("c"))));
    RecordingLookup lookup = new RecordingLookup("{\"a\": 1, \"b\": 2, \"first\": 9}");

    assertThat(graph.getDecision("second").evaluateJson(lookup, 0)).asString(UTF_8).isEqualTo("3");
    assertThat(lookup.readNames).containsExactly("a", "b", "first");
  }

  @Test
  void anExceptionOfTheLookupReachesTheCaller() throws Exception {
    Decision decision =
        compileDocument(createDocument(createDecision("d", createLiteral("a")))).getDecision("d");
    IllegalStateException miss = new IllegalStateException();
    VariableLookup lookup =
        _ -> {
          throw miss;
        };
    assertThatThrownBy(() -> decision.evaluateJson(lookup, 0)).isSameAs(miss);
  }

  @Test
  void usesTheCallersTimeAndKeepsTypesBetweenDecisions() throws Exception {
    DecisionGraph graph =
        compileDocument(
            createDocument(
                createDecision("day", createLiteral("today()")),
                createDecision("next", createLiteral("day + duration(\"P1D\")"), "day")));
    assertThat(graph.getDecision("next").evaluateJson(VariableLookup.EMPTY, 86_400_000))
        .asString(UTF_8)
        .isEqualTo("\"1970-01-03\"");
  }

  @Test
  void aFailureNamesTheDecisionAndItsRulesButNoValue() throws Exception {
    DecisionGraph graph =
        compileDocument(
            createDocument(
                createDecision(
                    "inner", createTable("", List.of("a"), OUTPUT, List.of("-|a", "1|1", "-|2"))),
                createDecision("outer", createLiteral("inner"), "inner"),
                createDecision(
                    "typed", "<variable name='v' typeRef='number'/>" + createLiteral("a"))));
    VariableLookup lookup = createLookup("{\"a\": \"secret\"}");

    assertThatThrownBy(() -> graph.getDecision("outer").evaluateJson(lookup, 0))
        .isInstanceOf(EvaluationException.class)
        .hasMessage(
            "Decision 'inner', which 'outer' requires, failed: rules 1, 3: multiple values aren't"
                + " allowed for UNIQUE hit policy");
    assertThatThrownBy(() -> graph.getDecision("typed").evaluateJson(lookup, 0))
        .hasMessage("Decision 'typed' failed: expected 'number'");
    DecisionResult result = graph.getDecision("outer").traceEvaluation(lookup, 0);
    assertThat(result.failure().decisionId()).isEqualTo("inner");
    assertThat(result.evaluatedDecisions().getFirst().matchedRules())
        .extracting(DecisionResult.MatchedRule::index)
        .containsExactly(1, 3);
  }

  static Stream<Arguments> createCostlyDocuments() {
    List<String> diamond = new ArrayList<>(List.of(createModel("model0", "x", createLiteral("x"))));
    for (int index = 1; index < 14; index++) {
      String previous = "model" + (index - 1);
      diamond.add(createModel("model" + index, "x", createLiteral("x"), previous, previous));
    }
    diamond.add(
        createDecision(
            "d",
            "<list>%s</list>"
                .formatted(
                    ("<invocation>" + createLiteral("model13") + "</invocation>").repeat(99)),
            "model13"));
    List<String> rules = IntStream.range(0, 5_000).mapToObj(_ -> "-|x").toList();
    return Stream.of(
        Arguments.of(
            "a loop", createDecision("d", createLiteral("for i in 1..1000000 return i")), "cost"),
        Arguments.of(
            "many matches",
            createDecision("d", createTable("hitPolicy='COLLECT'", List.of("1"), OUTPUT, rules)),
            "cost"),
        Arguments.of(
            "a long list",
            createDecision("d", "<list>" + createLiteral("1").repeat(20_000) + "</list>"),
            "cost"),
        Arguments.of("knowledge paths", String.join("", diamond), "cost"),
        Arguments.of(
            "recursion",
            createModel("model", "f", "<list><list>" + createLiteral("f(f)") + "</list></list>")
                + createDecision("d", createLiteral("model(model)"), "model"),
            "too deep"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("createCostlyDocuments")
  void unboundedWorkFailsWithTheLimit(String name, String elements, String limit) throws Exception {
    Decision decision = compileDocument(createDocument(elements)).getDecision("d");
    assertThatThrownBy(() -> decision.evaluateJson(createLookup("{\"x\": 1}"), 0))
        .isInstanceOf(EvaluationException.class)
        .hasMessageContainingAll("Decision 'd' failed", limit);
  }

  @Test
  void aTestOfOnePropertyIsNotChargedForTheWholeInput() throws Exception {
    List<String> rules =
        IntStream.range(0, 2_000).mapToObj(index -> "?.k1 = " + index + "|" + index).toList();
    String entries =
        IntStream.range(0, 200).mapToObj(index -> "\"k" + index + "\": 7").collect(joining(","));
    Decision decision =
        compileDocument(
                createDocument(createDecision("d", createTable("", List.of("a"), OUTPUT, rules))))
            .getDecision("d");

    assertThat(decision.evaluateJson(createLookup("{\"a\": {" + entries + "}}"), 0))
        .asString(UTF_8)
        .isEqualTo("7");
  }

  @Test
  void aTraceIsLimitedButTheResultAloneIsNot() throws Exception {
    Decision decision =
        compileDocument(
                createDocument(
                    createDecision("d", createTable("", List.of("a"), OUTPUT, List.of("-|1")))))
            .getDecision("d");
    VariableLookup lookup = createLookup("{\"a\": \"" + "x".repeat(3 << 20) + "\"}");

    assertThat(decision.evaluateJson(lookup, 0)).asString(UTF_8).isEqualTo("1");
    assertThat(decision.traceEvaluation(lookup, 0).failure().message())
        .contains("its inputs, rules and outputs exceed");
  }

  @Test
  void concurrentEvaluationsOfANewGraphAgree() throws Exception {
    List<String> decisions = new ArrayList<>(List.of(createDecision("d0", createLiteral("a"))));
    for (int index = 1; index < 100; index++) {
      String previous = "d" + (index - 1);
      decisions.add(createDecision("d" + index, createLiteral(previous + " + 1"), previous));
    }
    Decision last = compileDocument(createDocument(String.join("", decisions))).getDecision("d99");

    assertThat(
            IntStream.range(0, 200)
                .parallel()
                .filter(input -> {
                  DecisionResult result =
                      last.traceEvaluation(createLookup("{\"a\":" + input + "}"), 0);
                  return !new String(result.outputJson(), UTF_8)
                      .equals(Integer.toString(input + 99));
                }))
        .isEmpty();
    assertThat(last.getParsed().requiredDecisions())
        .isInstanceOf(scala.collection.immutable.List.class);
  }
}
