package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.InvalidJsonException;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonScanner;
import io.tierflow.bpmn.json.JsonVariable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The input or the output mappings of one element. Immutable and thread-safe. */
public final class VariableMappings {
  /** No mappings. */
  public static final VariableMappings NONE = new VariableMappings(List.of(), false);

  /**
   * One assignment.
   *
   * @param targetPath a variable name followed by any property names
   */
  public record Mapping(Expression source, List<String> targetPath) {}

  private final List<Mapping> mappings;
  private final boolean keepsSiblings;

  /**
   * Creates mappings that apply in the given order.
   *
   * @param keepsSiblings true for output mappings; see {@link #evaluateMappings}
   */
  public VariableMappings(List<Mapping> mappings, boolean keepsSiblings) {
    this.mappings = List.copyOf(mappings);
    this.keepsSiblings = keepsSiblings;
  }

  public boolean isEmpty() {
    return mappings.isEmpty();
  }

  /**
   * Evaluates the mappings in order; each can read the earlier targets. Returns the top-level
   * variables to write, each name once. A dotted output target keeps the other properties of the
   * object that {@code lookup} holds; a dotted input target starts from an empty object.
   */
  public List<JsonVariable> evaluateMappings(VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    if (mappings.isEmpty()) {
      return List.of();
    }
    List<JsonVariable> results = new ArrayList<>(mappings.size());
    VariableLookup scope = lookup.withOverlay(results);
    long totalBytes = 0;
    for (Mapping mapping : mappings) {
      String name = mapping.targetPath().getFirst();
      byte[] value = mapping.source().evaluateJson(scope, nowMillis);
      if (mapping.targetPath().size() > 1) {
        value =
            assignPath(
                mapping,
                (keepsSiblings ? scope : VariableLookup.of(results)).getVariable(name),
                value,
                lookup);
      }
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

  private static byte[] assignPath(
      Mapping mapping, byte @Nullable [] root, byte[] value, VariableLookup lookup)
      throws EvaluationException {
    List<String> path = mapping.targetPath();
    try {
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
