package io.tierflow.bpmn.model;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Map;

/** Waits for every token that can still arrive, then takes all eligible outgoing flows. */
public final class InclusiveGateway extends ConditionalGateway {
  /** For each incoming flow by its index, the indexes of the elements that can reach it. */
  Map<Integer, BitSet> upstreamIndexes = Map.of();

  /** The same, without the paths that repeat a loop behind this gateway. */
  Map<Integer, BitSet> iterationIndexes = Map.of();

  InclusiveGateway(ElementHeader header) {
    super(header);
  }

  /**
   * Returns whether a token at {@code element}, a node or flow of this gateway's flow scope, can
   * arrive on {@code incomingFlow} without passing this gateway. Paths include boundary events and
   * links, and a flow reaches itself.
   */
  public boolean canReach(BpmnElement element, SequenceFlow incomingFlow) {
    return requireNonNull(upstreamIndexes.get(incomingFlow.getIndex())).get(element.getIndex());
  }

  /** Like {@link #canReach}, without returning to the start of a loop from behind this gateway. */
  public boolean canReachInIteration(BpmnElement element, SequenceFlow incomingFlow) {
    return requireNonNull(iterationIndexes.get(incomingFlow.getIndex())).get(element.getIndex());
  }
}
