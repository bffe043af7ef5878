package io.tierflow.bpmn.decision;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.tierflow.bpmn.expression.FeelSession;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.camunda.bpm.model.dmn.HitPolicy;
import org.camunda.dmn.DmnEngine.EvalContext;
import org.camunda.dmn.DmnEngine.Failure;
import org.camunda.dmn.evaluation.DecisionTableEvaluator;
import org.camunda.dmn.parser.ParsedDecisionTable;
import org.camunda.dmn.parser.ParsedExpression;
import org.camunda.dmn.parser.ParsedInput;
import org.camunda.dmn.parser.ParsedOutput;
import org.camunda.dmn.parser.ParsedRule;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValBoolean;
import org.camunda.feel.syntaxtree.ValNull$;
import org.jspecify.annotations.Nullable;
import scala.Function2;
import scala.Option;
import scala.collection.Iterator;
import scala.collection.immutable.HashMap;
import scala.collection.immutable.List$;
import scala.collection.immutable.Map;
import scala.util.Either;
import scala.util.Left;
import scala.util.Right;

/**
 * One evaluation of a decision table. It selects the matching rules itself, because the library
 * takes time quadratic in the number of rules for that. The library computes the outputs and
 * applies the hit policy to a table of only those rules. Its order of priorities is wrong for most
 * output values, so it gets the rules in their order, and no output values.
 */
final class TableEvaluation {
  private static final int MAX_NAMED_RULE_COUNT = 10;
  private static final int OUTPUT_VALUE_CHARACTERS_PER_OPERATION = 4;

  /** {@code index} counts from 1. */
  record Match(ParsedRule rule, int index) {}

  final ParsedDecisionTable table;
  final List<Val> inputValues = new ArrayList<>();
  final List<Match> matches = new ArrayList<>();

  /** Those of the first match, followed by those of the next. A failure leaves it incomplete. */
  final List<Val> outputValues = new ArrayList<>();

  private final FeelSession session;

  TableEvaluation(FeelSession session, ParsedDecisionTable table) {
    this.session = session;
    this.table = table;
  }

  Either<Failure, Val> evaluateTable(EvalContext context) {
    HashMap<String, Object> scope = HashMap.from(context.variables());
    List<Map<String, Object>> columnScopes = new ArrayList<>();
    for (ParsedInput input : asJava(table.inputs())) {
      Either<Failure, Val> result =
          DecisionEvaluation.evaluateExpression(session, input.expression(), scope);
      if (!(result instanceof Right<Failure, Val> value)) {
        return result;
      }
      inputValues.add(value.value());
      columnScopes.add(
          scope.updated(FeelSession.INPUT_VARIABLE, session.prepareOperand(value.value())));
    }
    // As in the library, a rule behind the first hit can still fail the table.
    int index = 0;
    for (ParsedRule rule : asJava(table.rules())) {
      String problem = testRule(rule, ++index, columnScopes);
      if (problem != null) {
        matches.clear();
        return new Left<>(new Failure("rule " + index + ": " + problem));
      }
    }
    return applyHitPolicy(context);
  }

  /** Adds the rule to the matches if it is one. Returns why it cannot be tested, or null. */
  private @Nullable String testRule(
      ParsedRule rule, int index, List<Map<String, Object>> columnScopes) {
    session.chargeOperations(1);
    Iterator<ParsedExpression> entries = rule.inputEntries().iterator();
    for (int column = 0; column < columnScopes.size() && entries.hasNext(); column++) {
      Either<Failure, Val> result =
          DecisionEvaluation.evaluateExpression(session, entries.next(), columnScopes.get(column));
      if (result instanceof Left<Failure, Val> failure) {
        return failure.value().message();
      }
      Val value = ((Right<Failure, Val>) result).value();
      if (!(value instanceof ValBoolean isMet)) {
        return value instanceof ValNull$ ? null : "an input entry must be true, false or null";
      }
      if (!isMet.value()) {
        return null;
      }
    }
    if (matches.isEmpty() || table.hitPolicy() != HitPolicy.FIRST) {
      matches.add(new Match(rule, index));
    }
    return null;
  }

  private Either<Failure, Val> applyHitPolicy(EvalContext context) {
    chargeHitPolicy();
    Either<Failure, Val> result =
        evaluateRules(
            matches,
            context,
            (expression, scope) -> {
              Either<Failure, Val> output =
                  DecisionEvaluation.evaluateValue(session, expression, scope);
              if (output instanceof Right<Failure, Val> value) {
                addOutput(value.value());
              }
              return output;
            });
    if (result.isRight() && hasPriorities() && matches.size() > 1) {
      result = applyPriorities(context);
    }
    return result instanceof Left<Failure, Val> failure && !matches.isEmpty()
        ? new Left<>(new Failure(describeMatches() + ": " + failure.value().message()))
        : result;
  }

  private Either<Failure, Val> evaluateRules(
      List<Match> orderedMatches,
      EvalContext context,
      Function2<ParsedExpression, EvalContext, Either<Failure, Val>> outputEvaluator) {
    List<ParsedRule> rules =
        orderedMatches.stream()
            .map(Match::rule)
            .map(rule -> new ParsedRule(rule.id(), List$.MODULE$.empty(), rule.outputEntries()))
            .toList();
    return new DecisionTableEvaluator(outputEvaluator)
        .eval(
            new ParsedDecisionTable(
                List$.MODULE$.empty(),
                hasPriorities() ? removeOutputValues() : table.outputs(),
                asScala(rules),
                table.hitPolicy(),
                table.aggregation()),
            context);
  }

  private boolean hasPriorities() {
    return table.hitPolicy() == HitPolicy.PRIORITY || table.hitPolicy() == HitPolicy.OUTPUT_ORDER;
  }

  private scala.collection.immutable.Iterable<ParsedOutput> removeOutputValues() {
    List<ParsedOutput> outputs = new ArrayList<>();
    for (ParsedOutput output : asJava(table.outputs())) {
      outputs.add(
          new ParsedOutput(
              output.id(), output.name(), output.label(), Option.empty(), output.defaultValue()));
    }
    return asScala(outputs).toList();
  }

  /** Sorts the matches by their {@link #outputValues}, from the left column to the right. */
  private Either<Failure, Val> applyPriorities(EvalContext context) {
    record RankedMatch(Match match, List<Val> values, int[] ranks) {}
    List<OutputPriorities> columns = new ArrayList<>();
    for (ParsedOutput output : asJava(table.outputs())) {
      columns.add(new OutputPriorities(output.value().getOrElse(() -> "")));
    }
    List<RankedMatch> ranked = new ArrayList<>();
    int offset = 0;
    for (Match match : matches) {
      int[] ranks = new int[Math.min(columns.size(), match.rule().outputEntries().size())];
      List<Val> values = outputValues.subList(offset, offset + ranks.length);
      Arrays.setAll(
          ranks, column -> columns.get(column).getRank(values.get(column), session, context));
      ranked.add(new RankedMatch(match, values, ranks));
      offset += ranks.length;
    }
    ranked.sort(Comparator.comparing(RankedMatch::ranks, Arrays::compare));
    java.util.Iterator<Val> sortedValues =
        ranked.stream().flatMap(each -> each.values().stream()).iterator();
    return evaluateRules(
        ranked.stream().map(RankedMatch::match).toList(),
        context,
        (_, _) -> new Right<>(sortedValues.next()));
  }

  /** These two policies compare several matches, and print them if they fail. */
  private void addOutput(Val value) {
    outputValues.add(value);
    if (matches.size() > 1
        && (table.hitPolicy() == HitPolicy.UNIQUE || table.hitPolicy() == HitPolicy.ANY)) {
      session.chargeEntries(value);
    }
  }

  private void chargeHitPolicy() {
    // The library builds up to three lists of the matches, and one of the outputs of each.
    DecisionEvaluation.chargeList(session, 2L * matches.size());
    for (int count = 0; count <= matches.size(); count++) {
      DecisionEvaluation.chargeList(session, table.outputs().size());
    }
    if (hasPriorities()) {
      long comparisonCount =
          (long) matches.size() * (Integer.SIZE - Integer.numberOfLeadingZeros(matches.size()));
      for (ParsedOutput output : asJava(table.outputs())) {
        int length = output.value().isEmpty() ? 0 : output.value().get().length();
        session.chargeOperations(comparisonCount + length / OUTPUT_VALUE_CHARACTERS_PER_OPERATION);
      }
    }
  }

  private String describeMatches() {
    return matches.stream()
        .limit(MAX_NAMED_RULE_COUNT)
        .map(match -> Integer.toString(match.index()))
        .collect(
            Collectors.joining(
                ", ",
                matches.size() == 1 ? "rule " : "rules ",
                matches.size() > MAX_NAMED_RULE_COUNT ? " and others" : ""));
  }
}
