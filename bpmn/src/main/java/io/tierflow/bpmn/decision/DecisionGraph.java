package io.tierflow.bpmn.decision;

import java.util.SequencedMap;

/**
 * The decision requirements graph of one resource. Immutable.
 *
 * @param decisionsById in document order
 * @param sizeBytes an estimate of the heap that it occupies
 */
public record DecisionGraph(
    String id, String name, SequencedMap<String, Decision> decisionsById, long sizeBytes) {
  /** Returns a decision that the graph defines. */
  public Decision getDecision(String decisionId) {
    Decision decision = decisionsById.get(decisionId);
    if (decision == null) {
      throw new IllegalArgumentException("The graph '" + id + "' lacks decision " + decisionId);
    }
    return decision;
  }
}
