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
  private final BitSet joinIndexes;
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
    joinIndexes = collectIndexes(joins);
    dominators = new Dominators(listPostorder(new BitSet()), this::listPredecessors);
  }

  /** Sets the indexes of {@code gateway}, none of which depends on the order of the document. */
  void linkGateway(InclusiveGateway gateway) {
    BitSet ownIndex = new BitSet();
    ownIndex.set(gateway.getIndex());
    gateway.downstreamIndexes =
        searchGraph(gateway.getOutgoing(), ownIndex, Reachability::listSuccessors);
    gateway.upstreamIndexes = findUpstreamIndexes(gateway, ownIndex);
    BitSet undominatedIndexes = searchGraph(startEvents, ownIndex, Reachability::listSuccessors);
    // These reach an end without passing the gateway or a boundary event.
    BitSet bypassingIndexes = searchGraph(endNodes, ownIndex, this::listNormalPredecessors);

    BitSet excluded = findLoopReturns(gateway);
    excluded.set(gateway.getIndex());
    BitSet loopIndexes = searchGraph(gateway.getOutgoing(), excluded, Reachability::listSuccessors);
    excluded.or(findDependentJoins(gateway, undominatedIndexes, bypassingIndexes));
    gateway.iterationIndexes =
        excluded.equals(ownIndex)
            ? gateway.upstreamIndexes
            : findUpstreamIndexes(gateway, excluded);

    // Only an element that reaches several flows can reach both an empty one and a token.
    BitSet sharedLoopIndexes = findSharedIndexes(gateway.iterationIndexes.values());
    sharedLoopIndexes.and(loopIndexes);
    if (!sharedLoopIndexes.isEmpty()) {
      BitSet continuation = findContinuation(gateway, loopIndexes, excluded, undominatedIndexes);
      sharedLoopIndexes.andNot(findSingleBranchElements(gateway, continuation, excluded));
      BitSet behindIndexes = (BitSet) sharedLoopIndexes.clone();
      behindIndexes.and(bypassingIndexes);
      behindIndexes.or(continuation);
      sharedLoopIndexes.andNot(
          searchGraph(startEvents, behindIndexes, Reachability::listSuccessors));
      excluded.or(sharedLoopIndexes);
    }
    gateway.branchIndexes = searchGraph(gateway.getIncoming(), excluded, this::listPredecessors);
  }

  private Map<Integer, BitSet> findUpstreamIndexes(InclusiveGateway gateway, BitSet excluded) {
    Map<Integer, BitSet> indexes = new HashMap<>();
    for (SequenceFlow flow : gateway.getIncoming()) {
      indexes.put(flow.getIndex(), searchGraph(List.of(flow), excluded, this::listPredecessors));
    }
    return Map.copyOf(indexes);
  }

  /**
   * Returns {@code gateway} and the elements of {@code loopIndexes} that always follow it. They are
   * behind it even if a flow bypasses it. If they include a dominator of one of its flows, the loop
   * returns unconditionally, and only a fork that can return to another flow is known to be behind.
   */
  private BitSet findContinuation(
      InclusiveGateway gateway, BitSet loopIndexes, BitSet excluded, BitSet undominatedIndexes) {
    BitSet continuation =
        searchGraph(
            List.of(gateway),
            collectIndexes(dominators.listDominators(gateway)),
            Reachability::listUnconditionalSuccessors);
    continuation.and(loopIndexes);

    BitSet flowDominators = new BitSet();
    BitSet returningIndexes = new BitSet();
    for (SequenceFlow flow : gateway.getIncoming()) {
      BitSet dominatorIndexes = collectIndexes(dominators.listDominators(flow));
      BitSet sources = searchGraph(List.of(flow), excluded, this::listNormalPredecessors);
      sources.andNot(dominatorIndexes);
      returningIndexes.or(sources);
      flowDominators.or(dominatorIndexes);
    }
    flowDominators.and(undominatedIndexes);
    // A later join dominates a flow that returns from it, but merges unrelated branches.
    flowDominators.andNot(joinIndexes);

    if (continuation.intersects(flowDominators)) {
      BitSet upstream = searchGraph(gateway.getIncoming(), excluded, this::listPredecessors);
      continuation.and(returningIndexes);
      continuation.and(
          collectIndexes(
              nodes.stream()
                  .filter(node -> countConcurrentSuccessors(node, upstream) > 1)
                  .toList()));
    }
    continuation.set(gateway.getIndex());
    return continuation;
  }

  /**
   * Returns the elements that lie within one branch of {@code gateway}, in the graph without its
   * {@code continuation}. Each dominates one of its flows, or else has a dominator in common with
   * only some of them and cannot reach the first element of another branch.
   */
  private BitSet findSingleBranchElements(
      InclusiveGateway gateway, BitSet continuation, BitSet excluded) {
    Dominators branchDominators =
        new Dominators(listPostorder(continuation), this::listPredecessors);
    List<List<BpmnElement>> dominatorLists =
        gateway.getIncoming().stream()
            .map(branchDominators::listDominators)
            .filter(list -> !list.isEmpty())
            .toList();
    BitSet flowDominators = new BitSet();
    dominatorLists.forEach(list -> flowDominators.or(collectIndexes(list)));
    BitSet commonDominators = (BitSet) flowDominators.clone();
    dominatorLists.forEach(list -> commonDominators.and(collectIndexes(list)));

    BitSet branchEntries = (BitSet) flowDominators.clone();
    branchEntries.andNot(commonDominators);
    BitSet indexes = branchDominators.findDominatedIndexes(branchEntries);
    for (FlowNode first : listBranchStarts(dominatorLists, commonDominators)) {
      BitSet sources = searchGraph(List.of(first), excluded, this::listPredecessors);
      sources.andNot(branchDominators.findDominatedIndexes(collectIndexes(List.of(first))));
      indexes.andNot(sources);
    }
    indexes.or(flowDominators);
    return indexes;
  }

  /** Returns the successors of the split, which is the nearest of {@code commonDominators}. */
  private static List<FlowNode> listBranchStarts(
      List<List<BpmnElement>> dominatorLists, BitSet commonDominators) {
    return dominatorLists.stream()
        .flatMap(List::stream)
        .filter(element -> commonDominators.get(element.getIndex()))
        .limit(1)
        .flatMap(split -> ((FlowNode) split).getOutgoing().stream())
        .map(SequenceFlow::getTarget)
        .toList();
  }

  private static BitSet collectIndexes(List<? extends BpmnElement> elements) {
    BitSet indexes = new BitSet();
    elements.forEach(element -> indexes.set(element.getIndex()));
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
  private BitSet findDependentJoins(
      InclusiveGateway gateway, BitSet undominatedIndexes, BitSet bypassingIndexes) {
    BitSet indexes = new BitSet();
    for (FlowNode join : joins) {
      if (join.getIncoming().stream().anyMatch(flow -> !undominatedIndexes.get(flow.getIndex()))
          && bypassingIndexes.get(join.getIndex())) {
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
    BitSet excluded = collectIndexes(loopStarts);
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
  private List<BpmnElement> listPostorder(BitSet excluded) {
    List<BpmnElement> postorder = new ArrayList<>();
    BitSet visited = (BitSet) excluded.clone();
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

  private static List<? extends BpmnElement> listUnconditionalSuccessors(BpmnElement element) {
    List<? extends BpmnElement> successors = listSuccessors(element);
    boolean isDecision =
        (element instanceof ConditionalGateway || element instanceof EventBasedGateway)
            && successors.size() > 1;
    return isDecision
        ? List.of()
        : successors.stream().filter(next -> !(next instanceof BoundaryEvent)).toList();
  }

  /** Omits the step from an activity to its boundary event. */
  private List<? extends BpmnElement> listNormalPredecessors(BpmnElement element) {
    return element instanceof BoundaryEvent ? List.of() : listPredecessors(element);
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
