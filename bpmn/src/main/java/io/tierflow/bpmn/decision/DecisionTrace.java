package io.tierflow.bpmn.decision;

import static java.util.Objects.requireNonNullElse;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.tierflow.bpmn.decision.DecisionResult.ColumnValue;
import io.tierflow.bpmn.decision.DecisionResult.EvaluatedDecision;
import io.tierflow.bpmn.decision.DecisionResult.MatchedRule;
import io.tierflow.bpmn.expression.FeelSession;
import io.tierflow.bpmn.json.JsonDocuments;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.camunda.dmn.DmnEngine.Failure;
import org.camunda.dmn.parser.FeelExpression;
import org.camunda.dmn.parser.ParsedContext;
import org.camunda.dmn.parser.ParsedDecision;
import org.camunda.dmn.parser.ParsedDecisionTable;
import org.camunda.dmn.parser.ParsedInput;
import org.camunda.dmn.parser.ParsedInvocation;
import org.camunda.dmn.parser.ParsedList;
import org.camunda.dmn.parser.ParsedOutput;
import org.camunda.dmn.parser.ParsedRelation;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValNull$;
import org.jspecify.annotations.Nullable;
import scala.util.Either;

/**
 * Records the decisions of one evaluation. Values become JSON only at its end, because the digits
 * of a number depend on all operations of the session.
 */
final class DecisionTrace {
  /** The response also repeats the last output, and must fit a client's limit of 4 MiB. */
  private static final int MAX_TRACE_BYTES = JsonDocuments.MAX_DOCUMENT_BYTES / 2 - (16 << 10);

  private static final String SIZE_PROBLEM =
      "its inputs, rules and outputs exceed " + MAX_TRACE_BYTES + " bytes";

  /** The field names, keys and numbers of one entry in a response. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** A char takes at most this many bytes in UTF-8. */
  private static final int BYTES_PER_CHARACTER = 3;

  private record Entry(ParsedDecision decision, @Nullable TableEvaluation table, Val output) {}

  private final FeelSession session;
  private final List<Entry> entries = new ArrayList<>();
  private long sizeBytes;

  DecisionTrace(FeelSession session) {
    this.session = session;
  }

  void addDecision(
      ParsedDecision decision, @Nullable TableEvaluation table, Either<Failure, Val> result) {
    entries.add(new Entry(decision, table, result.getOrElse(() -> ValNull$.MODULE$)));
  }

  List<EvaluatedDecision> describeDecisions() {
    return entries.stream().map(this::describeDecision).toList();
  }

  private EvaluatedDecision describeDecision(Entry entry) {
    ParsedDecision decision = entry.decision();
    TableEvaluation table = entry.table();
    DecisionResult.Type type =
        switch (decision.logic()) {
          case ParsedDecisionTable _ -> DecisionResult.Type.DECISION_TABLE;
          case ParsedContext _ -> DecisionResult.Type.CONTEXT;
          case ParsedInvocation _ -> DecisionResult.Type.INVOCATION;
          case ParsedList _ -> DecisionResult.Type.LIST;
          case ParsedRelation _ -> DecisionResult.Type.RELATION;
          default -> DecisionResult.Type.LITERAL_EXPRESSION;
        };
    return new EvaluatedDecision(
        decision.id(),
        type,
        describeValue(decision.id(), decision.name(), entry.output()).json(),
        table == null ? List.of() : describeInputs(table),
        table == null ? List.of() : describeMatches(table));
  }

  private List<ColumnValue> describeInputs(TableEvaluation table) {
    List<ColumnValue> inputs = new ArrayList<>();
    Iterator<ParsedInput> columns = asJava(table.table.inputs().iterator());
    for (Val value : table.inputValues) {
      ParsedInput input = columns.next();
      String text = ((FeelExpression) input.expression()).expression().text();
      inputs.add(describeValue(input.id(), requireNonNullElse(input.name(), text), value));
    }
    return inputs;
  }

  private List<MatchedRule> describeMatches(TableEvaluation table) {
    List<MatchedRule> rules = new ArrayList<>();
    Iterator<Val> values = table.outputValues.iterator();
    for (TableEvaluation.Match match : table.matches) {
      String ruleId = requireNonNullElse(match.rule().id(), "");
      List<ColumnValue> outputs = new ArrayList<>();
      Iterator<ParsedOutput> columns = asJava(table.table.outputs().iterator());
      while (outputs.size() < match.rule().outputEntries().size() && values.hasNext()) {
        ParsedOutput output = columns.next();
        addSize(ruleId, 0);
        outputs.add(
            describeValue(
                output.id(),
                output.label() == null ? output.name() : output.label(),
                values.next()));
      }
      addSize(ruleId, ENTRY_OVERHEAD_BYTES);
      rules.add(new MatchedRule(ruleId, match.index(), outputs));
    }
    return rules;
  }

  private ColumnValue describeValue(@Nullable String id, @Nullable String name, Val value) {
    ColumnValue column =
        new ColumnValue(
            requireNonNullElse(id, ""), requireNonNullElse(name, ""), session.writeValue(value));
    addSize(column.id(), ENTRY_OVERHEAD_BYTES);
    addSize(column.name(), column.json().length);
    return column;
  }

  private void addSize(String text, long furtherBytes) {
    sizeBytes += (long) BYTES_PER_CHARACTER * text.length() + furtherBytes;
    session.requireCondition(sizeBytes <= MAX_TRACE_BYTES, SIZE_PROBLEM);
  }
}
