package io.tierflow.bpmn;

import io.tierflow.bpmn.decision.DecisionGraph;
import io.tierflow.bpmn.xml.ModelReport;

/** The decisions of one resource. */
public final class CompiledDecisions extends CachedResource {
  private final DecisionGraph graph;

  CompiledDecisions(DecisionGraph graph, ModelReport report) {
    super(graph.sizeBytes(), report);
    this.graph = graph;
  }

  public DecisionGraph getGraph() {
    return graph;
  }
}
