package io.tierflow.bpmn.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The last element that every path from a start event to an element passes. It uses the iterative
 * algorithm of Cooper, Harvey and Kennedy, with one root above all start events.
 */
final class Dominators {
  private static final int UNKNOWN = -1;

  private final List<BpmnElement> postorder;
  private final Map<BpmnElement, Integer> numberByElement = new HashMap<>();

  /** By the number in the postorder. The root has the highest. */
  private final int[] dominatorNumbers;

  Dominators(
      List<BpmnElement> postorder,
      Function<BpmnElement, List<? extends BpmnElement>> listPredecessors) {
    this.postorder = postorder;
    postorder.forEach(element -> numberByElement.put(element, numberByElement.size()));
    int root = postorder.size();
    dominatorNumbers = new int[root];
    Arrays.fill(dominatorNumbers, UNKNOWN);
    for (boolean hasChanged = true; hasChanged; ) {
      hasChanged = false;
      for (int number = root - 1; number >= 0; number--) {
        int dominator =
            listPredecessors.apply(postorder.get(number)).stream()
                .mapToInt(predecessor -> numberByElement.getOrDefault(predecessor, UNKNOWN))
                .filter(other -> other != UNKNOWN && dominatorNumbers[other] != UNKNOWN)
                .reduce(this::findCommonDominator)
                .orElse(root);
        hasChanged |= dominator != dominatorNumbers[number];
        dominatorNumbers[number] = dominator;
      }
    }
  }

  /** Returns the elements that every path to {@code element} passes, the nearest first. */
  List<BpmnElement> listDominators(BpmnElement element) {
    List<BpmnElement> dominators = new ArrayList<>();
    Integer number = numberByElement.get(element);
    while (number != null && dominatorNumbers[number] < postorder.size()) {
      number = dominatorNumbers[number];
      dominators.add(postorder.get(number));
    }
    return dominators;
  }

  /** Returns {@code indexes} and the elements that one of them dominates. */
  BitSet findDominatedIndexes(BitSet indexes) {
    BitSet dominated = (BitSet) indexes.clone();
    for (int number = postorder.size() - 1; number >= 0; number--) {
      int dominator = dominatorNumbers[number];
      if (dominator < postorder.size() && dominated.get(postorder.get(dominator).getIndex())) {
        dominated.set(postorder.get(number).getIndex());
      }
    }
    return dominated;
  }

  private int findCommonDominator(int first, int second) {
    int lower = Math.min(first, second);
    int higher = Math.max(first, second);
    while (lower != higher) {
      int next = dominatorNumbers[lower];
      lower = Math.min(next, higher);
      higher = Math.max(next, higher);
    }
    return lower;
  }
}
