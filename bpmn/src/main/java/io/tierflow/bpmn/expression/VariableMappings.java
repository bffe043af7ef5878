package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.InvalidJsonException;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonScanner;
import io.tierflow.bpmn.json.JsonVariable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.camunda.feel.syntaxtree.ValFunction;
import org.jspecify.annotations.Nullable;

/** The input or the output mappings of one element. Immutable and thread-safe. */
public final class VariableMappings {
  /** No mappings. */
  public static final VariableMappings NONE = new VariableMappings(List.of());

  /**
   * One assignment.
   *
   * @param targetPath a variable name followed by any property names
   */
  public record Mapping(Expression source, List<String> targetPath) {}

  private final List<Mapping> mappings;

  /** The indexes of the mappings whose variable a later source reads. */
  private final BitSet chainedIndexes = new BitSet();

  /** Creates mappings that apply in the given order. */
  public VariableMappings(List<Mapping> mappings) {
    this.mappings = List.copyOf(mappings);
    Set<String> laterNames = new HashSet<>();
    for (int index = mappings.size() - 1; index >= 0; index--) {
      Mapping mapping = mappings.get(index);
      chainedIndexes.set(index, laterNames.contains(mapping.targetPath().getFirst()));
      laterNames.addAll(mapping.source().getVariableNames());
    }
  }

  public boolean isEmpty() {
    return mappings.isEmpty();
  }

  /** Returns whether a mapping assigns the variable {@code name} or one of its properties. */
  public boolean assignsVariable(String name) {
    for (Mapping mapping : mappings) {
      if (mapping.targetPath().getFirst().equals(name)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Evaluates the mappings in order, and returns the top-level variables to write, each name once.
   *
   * @param lookup the variables of the sources. Each source sees them with the earlier assignments
   *     applied, so a dotted target hides none of its object's other properties.
   * @param destination the objects that dotted targets extend; empty for input mappings
   */
  public List<JsonVariable> evaluateMappings(
      VariableLookup lookup, VariableLookup destination, long nowMillis)
      throws EvaluationException {
    try {
      return TrialEvaluation.evaluateOrDetach(
          lookup,
          sources -> applyMappings(sources, destination, nowMillis),
          () -> createSnapshot(lookup, destination, nowMillis));
    } catch (LimitExceededException e) {
      throw new EvaluationException("The mappings failed: " + e.getMessage());
    }
  }

  private TrialEvaluation.Snapshot<List<JsonVariable>> createSnapshot(
      VariableLookup lookup, VariableLookup destination, long nowMillis) {
    Set<String> sourceNames = new LinkedHashSet<>();
    Set<String> extendedNames = new LinkedHashSet<>();
    Set<String> replacedNames = new HashSet<>();
    for (Mapping mapping : mappings) {
      mapping.source().getVariableNames().stream()
          .filter(name -> !replacedNames.contains(name))
          .forEach(sourceNames::add);
      String name = mapping.targetPath().getFirst();
      if (mapping.targetPath().size() == 1) {
        replacedNames.add(name);
      } else if (!replacedNames.contains(name)) {
        extendedNames.add(name);
      }
    }
    List<JsonVariable> extended = FeelEvaluation.fetchVariables(extendedNames, destination);
    return new TrialEvaluation.Snapshot<>(
        List.of(this, extended),
        FeelEvaluation.fetchVariables(sourceNames, lookup),
        sources -> applyMappings(sources, VariableLookup.of(extended), nowMillis));
  }

  private List<JsonVariable> applyMappings(
      VariableLookup lookup, VariableLookup destination, long nowMillis)
      throws EvaluationException {
    List<JsonVariable> results = new ArrayList<>(mappings.size());
    List<JsonVariable> assigned = new ArrayList<>();
    VariableLookup targets = destination.withOverlay(results);
    VariableLookup sources = lookup;
    TypedAssignments typed = null;
    long totalBytes = 0;
    for (int index = 0; index < mappings.size(); index++) {
      Mapping mapping = mappings.get(index);
      String name = mapping.targetPath().getFirst();
      boolean readsTyped = typed != null && typed.mayAffect(mapping.source().getVariableNames());
      Expression.Result result =
          mapping
              .source()
              .evaluateResult(
                  sources, readsTyped ? typed : null, chainedIndexes.get(index), nowMillis);
      if (chainedIndexes.get(index) || result.value() instanceof ValFunction) {
        if (typed == null) {
          sources = lookup.withOverlay(assigned);
          typed = new TypedAssignments();
        }
        putVariable(assigned, name, assignPath(mapping, sources, result.json(), lookup));
        typed.addAssignment(mapping.targetPath(), result.json(), result.value());
      }
      byte[] value = assignPath(mapping, targets, result.json(), lookup);
      totalBytes += value.length - putVariable(results, name, value);
      if (totalBytes > JsonDocuments.MAX_DOCUMENT_BYTES) {
        throw mapping
            .source()
            .createFailure(
                "makes the mapped variables exceed " + JsonDocuments.MAX_DOCUMENT_BYTES + " bytes");
      }
    }
    return results;
  }

  /**
   * Returns the target's variable in {@code scope} after the assignment; charges {@code lookup}.
   */
  private static byte[] assignPath(
      Mapping mapping, VariableLookup scope, byte[] value, VariableLookup lookup)
      throws EvaluationException {
    List<String> path = mapping.targetPath();
    if (path.size() == 1) {
      return value;
    }
    try {
      byte[] root = scope.getVariable(path.getFirst());
      byte[] updated = assignProperty(root, path.subList(1, path.size()), value, lookup);
      // A mapping in a loop could otherwise nest a variable without bound.
      lookup.chargeCost(CostMeter.getScanCost(updated.length));
      JsonDocuments.checkVariableDepth(updated);
      return updated;
    } catch (InvalidJsonException | LimitExceededException e) {
      throw mapping
          .source()
          .createFailure(
              "cannot be assigned to '" + String.join(".", path) + "': " + e.getMessage());
    }
  }

  private static byte[] assignProperty(
      byte @Nullable [] owner, List<String> path, byte[] value, VariableLookup lookup) {
    if (path.isEmpty()) {
      return value;
    }
    List<JsonVariable> properties = new ArrayList<>();
    if (owner != null && RawJson.getType(owner) == RawJson.Type.CONTEXT) {
      lookup.chargeCost(CostMeter.getScanCost(owner.length));
      for (JsonScanner scanner = new JsonScanner(owner, 0); scanner.advance(); ) {
        lookup.chargeCost(2 * CostMeter.ENTRY_COST);
      }
      properties.addAll(JsonDocuments.splitValidObject(owner));
    }
    byte[] previous = VariableLookup.of(properties).getVariable(path.getFirst());
    putVariable(
        properties,
        path.getFirst(),
        assignProperty(previous, path.subList(1, path.size()), value, lookup));
    lookup.chargeCost(CostMeter.getCopyCost(value.length));
    return JsonDocuments.joinObject(properties);
  }

  /** Adds or replaces a variable, and returns the length of the replaced value. */
  private static int putVariable(List<JsonVariable> variables, String name, byte[] value) {
    JsonVariable variable = new JsonVariable(name, value);
    for (int index = 0; index < variables.size(); index++) {
      if (variables.get(index).name().equals(name)) {
        return variables.set(index, variable).value().length;
      }
    }
    variables.add(variable);
    return 0;
  }
}
