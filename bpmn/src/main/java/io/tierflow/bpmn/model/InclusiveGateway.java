package io.tierflow.bpmn.model;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Map;

/** Waits for every token that can still arrive, then takes all eligible outgoing flows. */
public final class InclusiveGateway extends ConditionalGateway {
  /** For each incoming flow by its index, the indexes of the elements that can reach it. */
  Map<Integer, BitSet> upstreamIndexes = Map.of();

  /** The subsets of {@link #upstreamIndexes} that reach the flow in this iteration. */
  Map<Integer, BitSet> iterationIndexes = Map.of();

  BitSet downstreamIndexes = new BitSet(0);
  BitSet branchIndexes = new BitSet(0);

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

  /**
   * As {@link #canReach}, but also without passing a join that needs this gateway's token, and
   * without returning from behind this gateway to one of its dominators.
   */
  public boolean canReachInIteration(BpmnElement element, SequenceFlow incomingFlow) {
    return requireNonNull(iterationIndexes.get(incomingFlow.getIndex())).get(element.getIndex());
  }

  /**
   * Returns whether {@code node} reaches this gateway in this iteration, and not only through an
   * element behind it that can return into several of its branches.
   */
  public boolean isOnBranch(FlowNode node) {
    return branchIndexes.get(node.getIndex());
  }

  /** Returns whether a token that leaves this gateway can arrive on {@code flow}. */
  public boolean leadsTo(SequenceFlow flow) {
    return downstreamIndexes.get(flow.getIndex());
  }
}
