package io.tierflow.bpmn.model;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Map;

/** Waits for every token that can still arrive, then takes all eligible outgoing flows. */
public final class InclusiveGateway extends ConditionalGateway {
  /** For each incoming flow by its index, the indexes of the elements that can reach it. */
  Map<Integer, BitSet> upstreamIndexes = Map.of();

  BitSet downstreamIndexes = new BitSet(0);
  BitSet branchIndexes = new BitSet(0);

  /** The elements that a start event reaches without passing this gateway. */
  BitSet undominatedIndexes = new BitSet(0);

  /** The elements that reach an end without passing this gateway or a boundary event. */
  BitSet bypassingIndexes = new BitSet(0);

  InclusiveGateway(ElementHeader header) {
    super(header);
  }

  /**
   * Returns whether a token at {@code element}, a node or flow of this gateway's flow scope, can
   * arrive on {@code incomingFlow} in this iteration: without passing this gateway or a join that
   * needs its token, and without returning from behind it to one of its dominators. Paths include
   * boundary events and links, and a flow reaches itself.
   */
  public boolean canReach(BpmnElement element, SequenceFlow incomingFlow) {
    return requireNonNull(upstreamIndexes.get(incomingFlow.getIndex())).get(element.getIndex());
  }

  /**
   * Returns false if {@code node} reaches this gateway only through an element behind it that can
   * return into several of its branches.
   */
  public boolean isOnBranch(FlowNode node) {
    return branchIndexes.get(node.getIndex());
  }

  /** Returns whether a token that leaves this gateway can arrive on {@code flow}. */
  public boolean leadsTo(SequenceFlow flow) {
    return downstreamIndexes.get(flow.getIndex());
  }

  /** Returns whether every path from a start event to {@code flow} passes this gateway. */
  public boolean dominatesFlow(SequenceFlow flow) {
    return !undominatedIndexes.get(flow.getIndex());
  }

  /**
   * Returns whether every path from {@code node} to an end passes this gateway or a boundary event.
   */
  public boolean postdominatesNode(FlowNode node) {
    return !bypassingIndexes.get(node.getIndex());
  }
}
