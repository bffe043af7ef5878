package io.tierflow.bpmn.decision;

import io.tierflow.bpmn.json.JsonDocuments;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of an evaluation. All values are raw JSON.
 *
 * @param outputJson JSON null after a failure
 * @param evaluatedDecisions in the order of their evaluation; empty if a limit was exceeded
 */
public record DecisionResult(
    byte[] outputJson, @Nullable Failure failure, List<EvaluatedDecision> evaluatedDecisions) {
  /** {@code decisionId} names the requested decision or one that it requires. */
  public record Failure(String decisionId, String message) {}

  /** The kinds of decision logic. */
  public enum Type {
    DECISION_TABLE,
    LITERAL_EXPRESSION,
    CONTEXT,
    INVOCATION,
    LIST,
    RELATION
  }

  /** Only a decision table has inputs and rules. */
  public record EvaluatedDecision(
      String decisionId,
      Type type,
      byte[] outputJson,
      List<ColumnValue> inputs,
      List<MatchedRule> matchedRules) {}

  /** {@code index} counts from 1. */
  public record MatchedRule(String id, int index, List<ColumnValue> outputs) {}

  /** The value of an input or output. An absent id or name is the empty string. */
  public record ColumnValue(String id, String name, byte[] json) {}

  static DecisionResult createFailure(
      String requestedId, String failedId, String cause, List<EvaluatedDecision> evaluated) {
    String requirement =
        requestedId.equals(failedId) ? "" : ", which '" + requestedId + "' requires,";
    return new DecisionResult(
        JsonDocuments.encodeNull(),
        new Failure(failedId, "Decision '%s'%s failed: %s".formatted(failedId, requirement, cause)),
        evaluated);
  }
}
