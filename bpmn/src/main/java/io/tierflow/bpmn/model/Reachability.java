package io.tierflow.bpmn.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the elements from which a token can still arrive at an inclusive gateway. */
final class Reachability {
  private final Map<BpmnElement, List<ThrowEvent>> linkSources = new HashMap<>();

  private final List<FlowNode> nodes;
  private final List<StartEvent> startEvents;
  private final List<FlowNode> endNodes;
  private final List<FlowNode> joins;
  private final BitSet joinIndexes = new BitSet();
  private final Dominators dominators;

  private record Visit(BpmnElement element, Iterator<? extends BpmnElement> successors) {}

  Reachability(FlowContainer container) {
    for (FlowNode node : container.getChildren()) {
      if (node instanceof ThrowEvent event && event.linkTarget != null) {
        linkSources.computeIfAbsent(event.linkTarget, _ -> new ArrayList<>()).add(event);
      }
    }
    nodes = container.getChildren();
    startEvents = container.getStartEvents();
    endNodes = nodes.stream().filter(node -> listSuccessors(node).isEmpty()).toList();
    joins =
        nodes.stream()
            .filter(node -> node instanceof ParallelGateway || node instanceof InclusiveGateway)
            .filter(node -> node.getIncoming().size() > 1)
            .toList();
    joins.forEach(join -> joinIndexes.set(join.getIndex()));
    dominators = new Dominators(listPostorder(), this::listPredecessors);
  }

  /** Sets the indexes of {@code gateway}, none of which depends on the order of the document. */
  void linkGateway(InclusiveGateway gateway) {
    BitSet ownIndex = new BitSet();
    ownIndex.set(gateway.getIndex());
    gateway.downstreamIndexes =
        searchGraph(gateway.getOutgoing(), ownIndex, Reachability::listSuccessors);
    gateway.undominatedIndexes = searchGraph(startEvents, ownIndex, Reachability::listSuccessors);
    gateway.bypassingIndexes =
        searchGraph(
            endNodes,
            ownIndex,
            element -> element instanceof BoundaryEvent ? List.of() : listPredecessors(element));

    BitSet excluded = findLoopReturns(gateway);
    excluded.set(gateway.getIndex());
    BitSet loopIndexes = searchGraph(gateway.getOutgoing(), excluded, Reachability::listSuccessors);
    excluded.or(findDependentJoins(gateway));
    Map<Integer, BitSet> upstreamIndexes = new HashMap<>();
    for (SequenceFlow flow : gateway.getIncoming()) {
      upstreamIndexes.put(
          flow.getIndex(), searchGraph(List.of(flow), excluded, this::listPredecessors));
    }
    gateway.upstreamIndexes = Map.copyOf(upstreamIndexes);

    // What remains are the elements behind the gateway that can return into several branches.
    loopIndexes.andNot(findBranchElements(gateway, loopIndexes, excluded));
    loopIndexes.and(findSharedIndexes(upstreamIndexes.values()));
    excluded.or(loopIndexes);
    gateway.branchIndexes = searchGraph(gateway.getIncoming(), excluded, this::listPredecessors);
  }

  /**
   * Returns the elements that are on a branch of {@code gateway} even if a loop enters them. Each
   * follows one of its splits, and dominates one of its flows or reaches an end only through it. A
   * fork in {@code loopIndexes} lies behind {@code gateway} and ends a branch, unless it dominates
   * several of those flows, or is both reachable without {@code gateway} and postdominated by it.
   */
  private BitSet findBranchElements(InclusiveGateway gateway, BitSet loopIndexes, BitSet excluded) {
    List<BitSet> flowDominators = new ArrayList<>();
    for (SequenceFlow flow : gateway.getIncoming()) {
      BitSet indexes = new BitSet();
      dominators.listDominators(flow).forEach(dominator -> indexes.set(dominator.getIndex()));
      indexes.and(gateway.undominatedIndexes);
      // A later join dominates a flow that returns from it, but merges unrelated branches.
      indexes.andNot(joinIndexes);
      flowDominators.add(indexes);
    }
    BitSet sharedDominators = findSharedIndexes(flowDominators);
    BitSet upstream = searchGraph(gateway.getIncoming(), excluded, this::listPredecessors);
    List<FlowNode> splits = new ArrayList<>();
    BitSet branchEnds = (BitSet) excluded.clone();
    for (FlowNode node : nodes) {
      if (countConcurrentSuccessors(node, upstream) < 2) {
        continue;
      }
      int index = node.getIndex();
      if (!loopIndexes.get(index)
          || sharedDominators.get(index)
          || (gateway.undominatedIndexes.get(index) && gateway.postdominatesNode(node))) {
        splits.add(node);
      } else {
        branchEnds.set(index);
      }
    }

    BitSet optionalIndexes = (BitSet) gateway.bypassingIndexes.clone();
    flowDominators.forEach(optionalIndexes::andNot);
    BitSet indexes = searchGraph(splits, branchEnds, Reachability::listSuccessors);
    indexes.andNot(optionalIndexes);
    return indexes;
  }

  /** Counts the successors in {@code indexes} that do not exclude the others of {@code node}. */
  private static long countConcurrentSuccessors(FlowNode node, BitSet indexes) {
    if (node instanceof ExclusiveGateway || node instanceof EventBasedGateway) {
      return 0;
    }
    return listSuccessors(node).stream()
        .filter(successor -> indexes.get(successor.getIndex()))
        .filter(successor -> !(successor instanceof BoundaryEvent event && event.isInterrupting()))
        .count();
  }

  /** Returns the indexes that are in at least two of {@code sets}. */
  private static BitSet findSharedIndexes(Iterable<BitSet> sets) {
    BitSet union = new BitSet();
    BitSet shared = new BitSet();
    for (BitSet set : sets) {
      BitSet intersection = (BitSet) set.clone();
      intersection.and(union);
      shared.or(intersection);
      union.or(set);
    }
    return shared;
  }

  /**
   * Returns the joins behind {@code gateway} that have a flow which it alone supplies. No token
   * passes one while {@code gateway} waits. A join to which a loop returns is not behind it.
   */
  private BitSet findDependentJoins(InclusiveGateway gateway) {
    BitSet indexes = new BitSet();
    for (FlowNode join : joins) {
      if (join.getIncoming().stream().anyMatch(gateway::dominatesFlow)
          && !gateway.postdominatesNode(join)) {
        indexes.set(join.getIndex());
      }
    }
    for (SequenceFlow flow : gateway.getIncoming()) {
      dominators.listDominators(flow).forEach(dominator -> indexes.clear(dominator.getIndex()));
    }
    return indexes;
  }

  /**
   * Returns the flows and link throw events that lead from behind {@code gateway} back to one of
   * its dominators. The search continues from each dominator that it reaches, the nearest first: an
   * inner loop may exit before the gateway, so an outer loop's return can lie behind its own.
   */
  private BitSet findLoopReturns(InclusiveGateway gateway) {
    List<BpmnElement> loopStarts = dominators.listDominators(gateway);
    BitSet excluded = new BitSet();
    loopStarts.forEach(start -> excluded.set(start.getIndex()));
    BitSet reached = searchGraph(List.of(gateway), excluded, Reachability::listSuccessors);
    BitSet returns = new BitSet();
    for (BpmnElement start : loopStarts) {
      excluded.clear(start.getIndex());
      List<? extends BpmnElement> sources =
          listPredecessors(start).stream()
              .filter(source -> reached.get(source.getIndex()))
              .toList();
      if (!sources.isEmpty()) {
        sources.forEach(source -> returns.set(source.getIndex()));
        excluded.or(reached);
        reached.or(searchGraph(List.of(start), excluded, Reachability::listSuccessors));
      }
    }
    return returns;
  }

  /** A depth-first search, with its own stack because a path can have thousands of elements. */
  private List<BpmnElement> listPostorder() {
    List<BpmnElement> postorder = new ArrayList<>();
    BitSet visited = new BitSet();
    Deque<Visit> path = new ArrayDeque<>();
    startEvents.forEach(start -> path.add(new Visit(start, start.getOutgoing().iterator())));
    while (!path.isEmpty()) {
      Visit visit = path.getFirst();
      if (!visit.successors().hasNext()) {
        postorder.add(path.pop().element());
        continue;
      }
      BpmnElement next = visit.successors().next();
      if (!visited.get(next.getIndex())) {
        visited.set(next.getIndex());
        path.push(new Visit(next, listSuccessors(next).iterator()));
      }
    }
    return postorder;
  }

  private static BitSet searchGraph(
      List<? extends BpmnElement> starts,
      BitSet excluded,
      Function<BpmnElement, List<? extends BpmnElement>> listNeighbors) {
    BitSet visited = new BitSet();
    Deque<BpmnElement> pending = new ArrayDeque<>(starts);
    while (!pending.isEmpty()) {
      BpmnElement element = pending.pop();
      if (!excluded.get(element.getIndex()) && !visited.get(element.getIndex())) {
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
