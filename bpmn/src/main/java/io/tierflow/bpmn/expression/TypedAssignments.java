package io.tierflow.bpmn.expression;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.camunda.feel.context.Context;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValBoolean;
import org.camunda.feel.syntaxtree.ValContext;
import org.camunda.feel.syntaxtree.ValError;
import org.camunda.feel.syntaxtree.ValFunction;
import org.camunda.feel.syntaxtree.ValList;
import org.camunda.feel.syntaxtree.ValNull$;
import org.camunda.feel.syntaxtree.ValNumber;
import org.camunda.feel.syntaxtree.ValString;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Map$;
import scala.collection.immutable.VectorMap;
import scala.collection.immutable.VectorMap$;

/**
 * The results of an element's earlier mappings whose types JSON lacks, such as dates. A later
 * mapping reads a variable's JSON and repeats these assignments on it.
 */
final class TypedAssignments {
  /** {@code value} is null if {@code json} represents it. */
  private record Assignment(List<String> properties, byte[] json, @Nullable Val value) {}

  private final Map<String, List<Assignment>> assignmentsByName = new HashMap<>();

  private final Map<String, ValFunction> functionsByName = new HashMap<>();

  /** Returns whether an expression with these variables may depend on an assignment. */
  boolean mayAffect(List<String> variableNames) {
    return !functionsByName.isEmpty()
        || (!assignmentsByName.isEmpty()
            && variableNames.stream().anyMatch(assignmentsByName::containsKey));
  }

  @Nullable ValFunction findFunction(String name) {
    return functionsByName.get(name);
  }

  void addAssignment(List<String> path, byte[] json, @Nullable Val value) {
    String name = path.getFirst();
    if (path.size() == 1) {
      assignmentsByName.remove(name);
      functionsByName.compute(
          name, (_, _) -> value instanceof ValFunction function ? function : null);
    }
    Val typed = value != null && !hasJsonType(value) ? value : null;
    if (typed != null || assignmentsByName.containsKey(name)) {
      assignmentsByName
          .computeIfAbsent(name, _ -> new ArrayList<>())
          .add(new Assignment(path.subList(1, path.size()), json, typed));
    }
  }

  /** Returns the value of the variable {@code name}, whose JSON is {@code json}. */
  Val readVariable(String name, byte[] json, FeelJson converter) {
    Val variable = converter.readValue(json);
    for (Assignment assignment : assignmentsByName.getOrDefault(name, List.of())) {
      Val value =
          assignment.value() == null ? converter.readValue(assignment.json()) : assignment.value();
      variable = assignProperty(variable, assignment.properties(), value, converter);
    }
    return variable;
  }

  private static Val assignProperty(
      @Nullable Val owner, List<String> path, Val value, FeelJson converter) {
    if (path.isEmpty()) {
      return value;
    }
    Map<String, Val> previous =
        owner instanceof ValContext context ? FeelJson.getEntries(context) : Map.of();
    converter.chargeCost((previous.size() + 1L) * CostMeter.ENTRY_COST);
    VectorMap<String, Object> entries = VectorMap$.MODULE$.empty();
    for (Map.Entry<String, Val> entry : previous.entrySet()) {
      entries = entries.updated(entry.getKey(), entry.getValue());
    }
    Val property =
        assignProperty(
            previous.get(path.getFirst()), path.subList(1, path.size()), value, converter);
    return new ValContext(
        new Context.StaticContext(
            entries.updated(path.getFirst(), property), Map$.MODULE$.empty()));
  }

  private static boolean hasJsonType(Val value) {
    return switch (value) {
      case ValNull$ _, ValError _, ValBoolean _, ValNumber _, ValString _ -> true;
      case ValList list -> list.itemsAsSeq().forall(TypedAssignments::hasJsonType);
      case ValContext context ->
          context.context() instanceof JsonObject
              || FeelJson.getEntries(context).values().stream()
                  .allMatch(TypedAssignments::hasJsonType);
      default -> false;
    };
  }
}
