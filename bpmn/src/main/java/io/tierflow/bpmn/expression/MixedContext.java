package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.camunda.feel.syntaxtree.ConstContext;
import org.camunda.feel.syntaxtree.Exp;
import org.camunda.feel.syntaxtree.ValFunction;
import org.jspecify.annotations.Nullable;
import scala.Tuple2;
import scala.jdk.javaapi.CollectionConverters;

/**
 * A context literal of which only some entries need feel-engine, typically for a date. No entry
 * reads another, and each is converted to JSON anyway, so they are evaluated one by one. Like a
 * {@link DirectNode}, it gives feel-engine's result or none.
 */
final class MixedContext {
  /** Bounds the cost that an attempt adds to that of the whole expression. */
  private static final int MAX_INTERPRETED_COST = 2_000;

  private static final int MAX_ENTRY_COUNT = 16;

  private record Entry(String name, FeelSyntax syntax, @Nullable DirectNode directNode) {}

  private final List<Entry> entries;

  private MixedContext(List<Entry> entries) {
    this.entries = entries;
  }

  /** Returns null unless {@code syntax} is such a context, with at least one direct entry. */
  static @Nullable MixedContext compileContext(FeelSyntax syntax) {
    if (!(syntax.root() instanceof ConstContext context)
        || context.entries().size() > MAX_ENTRY_COUNT) {
      return null;
    }
    List<Entry> entries = new ArrayList<>();
    Set<String> earlierNames = new HashSet<>();
    for (Tuple2<String, Exp> entry : CollectionConverters.asJava(context.entries())) {
      FeelSyntax value = FeelSyntax.scanTree(entry._2());
      if (!Collections.disjoint(earlierNames, value.variableNames())
          || !earlierNames.add(entry._1())) {
        return null;
      }
      entries.add(new Entry(entry._1(), value, DirectCompiler.compileExpression(value)));
    }
    return entries.stream().anyMatch(entry -> entry.directNode() != null)
        ? new MixedContext(entries)
        : null;
  }

  byte @Nullable [] evaluateJson(VariableLookup lookup, long nowMillis) {
    List<JsonVariable> properties = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      DirectNode directNode = entry.directNode();
      byte[] value =
          directNode == null
              ? interpretEntry(entry.syntax(), lookup, nowMillis)
              : directNode.evaluateJson(lookup);
      if (value == null || !DirectContainers.isSmall(value)) {
        return null;
      }
      properties.add(new JsonVariable(entry.name(), value));
    }
    return DirectContainers.checkContainer(JsonDocuments.joinObject(properties), lookup);
  }

  /** A later entry could call a function. A problem or an inexact number can affect all entries. */
  private static byte @Nullable [] interpretEntry(
      FeelSyntax syntax, VariableLookup lookup, long nowMillis) {
    CostMeter meter = new CostMeter(lookup);
    meter.beginTrial(MAX_INTERPRETED_COST);
    FeelEvaluation.Outcome outcome =
        FeelEvaluation.evaluateExpression(syntax, meter, null, nowMillis);
    return meter.endTrial()
            && outcome.problem() == null
            && !outcome.isInexact()
            && !(outcome.value() instanceof ValFunction)
        ? outcome.json()
        : null;
  }
}
