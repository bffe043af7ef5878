package io.tierflow.bpmn;

import io.tierflow.bpmn.decision.DecisionGraph;
import java.util.List;

/** The decisions of one resource. */
public final class CompiledDecisions extends CachedResource {
  private final DecisionGraph graph;

  CompiledDecisions(DecisionGraph graph, List<String> warnings) {
    super(graph.sizeBytes(), warnings);
    this.graph = graph;
  }

  public DecisionGraph getGraph() {
    return graph;
  }
}
