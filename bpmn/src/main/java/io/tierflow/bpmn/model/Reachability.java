package io.tierflow.bpmn.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the elements from which a token can still arrive at an inclusive gateway. */
final class Reachability {
  private final Map<BpmnElement, List<ThrowEvent>> linkSources = new HashMap<>();

  /** The flows and link throw events that return to the start of a loop. */
  private final BitSet backEdges = new BitSet();

  private final Map<Integer, BpmnElement> loopStartByBackEdge = new HashMap<>();

  private final Dominators dominators;

  private record Visit(BpmnElement element, Iterator<? extends BpmnElement> successors) {}

  Reachability(FlowContainer container) {
    for (FlowNode node : container.getChildren()) {
      if (node instanceof ThrowEvent event && event.linkTarget != null) {
        linkSources.computeIfAbsent(event.linkTarget, _ -> new ArrayList<>()).add(event);
      }
    }
    List<BpmnElement> postorder = findBackEdges(container.getStartEvents());
    dominators = new Dominators(postorder, this::listPredecessors);
  }

  /** Sets, for each incoming flow of {@code gateway}, the indexes of the elements that reach it. */
  void linkGateway(InclusiveGateway gateway) {
    BitSet repeatingEdges = findRepeatingEdges(gateway);
    // In a loop with two entries, the order of the search decides which edge is the back edge.
    BpmnElement split = dominators.findImmediateDominator(gateway);
    if (split != null
        && searchGraph(gateway, _ -> true, Reachability::listSuccessors).get(split.getIndex())) {
      listPredecessors(split).forEach(entry -> repeatingEdges.set(entry.getIndex()));
    }
    gateway.upstreamIndexes = findUpstreamIndexes(gateway, new BitSet());
    gateway.iterationIndexes =
        repeatingEdges.isEmpty()
            ? gateway.upstreamIndexes
            : findUpstreamIndexes(gateway, repeatingEdges);
  }

  /**
   * Returns the back edges that follow {@code gateway}, and those of the loops around their loops.
   * An inner loop may exit before the gateway, so an outer one's edge can lie behind its own.
   */
  private BitSet findRepeatingEdges(InclusiveGateway gateway) {
    BitSet reached = new BitSet();
    BitSet repeatingEdges = new BitSet();
    Deque<BpmnElement> starts = new ArrayDeque<>(List.of(gateway));
    while (!starts.isEmpty()) {
      BpmnElement start = starts.pop();
      BitSet added =
          searchGraph(
              start,
              element -> !reached.get(element.getIndex()),
              element -> backEdges.get(element.getIndex()) ? List.of() : listSuccessors(element));
      reached.or(added);
      added.and(backEdges);
      added.stream()
          .forEach(edge -> {
            BpmnElement loopStart = requireNonNull(loopStartByBackEdge.get(edge));
            if (start.equals(gateway) || !reached.get(loopStart.getIndex())) {
              repeatingEdges.set(edge);
              starts.add(loopStart);
            }
          });
    }
    return repeatingEdges;
  }

  private Map<Integer, BitSet> findUpstreamIndexes(InclusiveGateway gateway, BitSet excluded) {
    Map<Integer, BitSet> upstreamIndexes = new HashMap<>();
    for (SequenceFlow flow : gateway.getIncoming()) {
      upstreamIndexes.put(
          flow.getIndex(),
          searchGraph(
              flow,
              element -> !element.equals(gateway) && !excluded.get(element.getIndex()),
              this::listPredecessors));
    }
    return Map.copyOf(upstreamIndexes);
  }

  /**
   * A depth-first search, with its own stack because a path can have thousands of elements. Returns
   * the elements in postorder.
   */
  private List<BpmnElement> findBackEdges(List<StartEvent> startEvents) {
    List<BpmnElement> postorder = new ArrayList<>();
    BitSet visited = new BitSet();
    BitSet onPath = new BitSet();
    Deque<Visit> path = new ArrayDeque<>();
    startEvents.forEach(start -> path.add(new Visit(start, start.getOutgoing().iterator())));
    while (!path.isEmpty()) {
      Visit visit = path.getFirst();
      if (!visit.successors().hasNext()) {
        postorder.add(visit.element());
        onPath.clear(path.pop().element().getIndex());
        continue;
      }
      BpmnElement next = visit.successors().next();
      if (onPath.get(next.getIndex())) {
        backEdges.set(visit.element().getIndex());
        loopStartByBackEdge.put(visit.element().getIndex(), next);
      } else if (!visited.get(next.getIndex())) {
        visited.set(next.getIndex());
        onPath.set(next.getIndex());
        path.push(new Visit(next, listSuccessors(next).iterator()));
      }
    }
    return postorder;
  }

  private static BitSet searchGraph(
      BpmnElement start,
      Predicate<BpmnElement> isIncluded,
      Function<BpmnElement, List<? extends BpmnElement>> listNeighbors) {
    BitSet visited = new BitSet();
    Deque<BpmnElement> pending = new ArrayDeque<>(List.of(start));
    while (!pending.isEmpty()) {
      BpmnElement element = pending.pop();
      if (isIncluded.test(element) && !visited.get(element.getIndex())) {
        visited.set(element.getIndex());
        pending.addAll(listNeighbors.apply(element));
      }
    }
    return visited;
  }

  private static List<? extends BpmnElement> listSuccessors(BpmnElement element) {
    return switch (element) {
      case SequenceFlow flow -> List.of(flow.getTarget());
      case ThrowEvent event when event.linkTarget != null -> List.of(event.linkTarget);
      case FlowNode node -> concatenateLists(node.getOutgoing(), node.getBoundaryEvents());
    };
  }

  private List<? extends BpmnElement> listPredecessors(BpmnElement element) {
    return switch (element) {
      case SequenceFlow flow -> List.of(flow.getSource());
      case BoundaryEvent event -> List.of(event.getAttachedTo());
      case FlowNode node ->
          concatenateLists(node.getIncoming(), linkSources.getOrDefault(node, List.of()));
    };
  }

  private static List<? extends BpmnElement> concatenateLists(
      List<? extends BpmnElement> first, List<? extends BpmnElement> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }
}
