package io.tierflow.bpmn.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the elements from which a token can still arrive at an inclusive gateway. */
final class Reachability {
  private Reachability() {}

  /** Returns, for each incoming flow by its index, the indexes of the elements that reach it. */
  static Map<Integer, BitSet> findUpstreamIndexes(
      InclusiveGateway gateway, FlowContainer container) {
    Map<BpmnElement, List<ThrowEvent>> linkSources = new HashMap<>();
    for (FlowNode node : container.getChildren()) {
      if (node instanceof ThrowEvent event && event.linkTarget != null) {
        linkSources.computeIfAbsent(event.linkTarget, _ -> new ArrayList<>()).add(event);
      }
    }
    Map<Integer, BitSet> upstreamIndexes = new HashMap<>();
    for (SequenceFlow flow : gateway.getIncoming()) {
      upstreamIndexes.put(flow.getIndex(), searchBackwards(flow, gateway, linkSources));
    }
    return Map.copyOf(upstreamIndexes);
  }

  private static BitSet searchBackwards(
      SequenceFlow start,
      InclusiveGateway gateway,
      Map<BpmnElement, List<ThrowEvent>> linkSources) {
    BitSet visited = new BitSet();
    Deque<BpmnElement> pending = new ArrayDeque<>(List.of(start));
    while (!pending.isEmpty()) {
      BpmnElement element = pending.pop();
      if (element.equals(gateway) || visited.get(element.getIndex())) {
        continue;
      }
      visited.set(element.getIndex());
      switch (element) {
        case SequenceFlow flow -> pending.add(flow.getSource());
        case BoundaryEvent event -> pending.add(event.getAttachedTo());
        case FlowNode node -> {
          pending.addAll(node.getIncoming());
          pending.addAll(linkSources.getOrDefault(node, List.of()));
        }
      }
    }
    return visited;
  }
}
