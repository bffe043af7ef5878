package io.tierflow.engine.execution.flow;

import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.timer.TimerEntries;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.engine.state.instance.Element;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Deletes the records of elements that are no longer live, children first. No step waits for this,
 * so ending a scope takes constant time however many elements it contains.
 */
final class Removals {
  private final FlowContext execution;

  /** Elements that have ended, or whose first child may have. */
  private final Deque<Element> positions = new ArrayDeque<>(0);

  Removals(FlowContext execution) {
    this.execution = execution;
  }

  /** Removes the ended children of {@code element}, and {@code element} itself if it has ended. */
  void scheduleRemoval(Element element) {
    positions.add(element);
  }

  /** Removes elements within the part of the budget that steps can spare. */
  void runRemovals() {
    WorkBudget budget = execution.getState().getBudget();
    while (!positions.isEmpty() && budget.allowsDelivery()) {
      if (advancePosition(positions.removeFirst())) {
        budget.chargeStep();
      }
    }
  }

  /** Removes the ended children of {@code scope} now, whatever that costs. */
  void finishRemoval(Element scope) {
    positions.add(scope);
    while (!positions.isEmpty()) {
      advancePosition(positions.removeFirst());
    }
  }

  /** Leaves the unfinished removals to background tasks. */
  void savePositions() {
    for (Element element = positions.poll(); element != null; element = positions.poll()) {
      if (!element.isRemoved()) {
        execution.getDueTasks().scheduleRemovalTask(element);
      }
    }
  }

  /** Deletes a childless element with everything that it waits for or stores. */
  void removeElement(Element element) {
    execution.getInterpreter().releaseWaits(element);
    execution.getInterpreter().getBehavior(element).releaseRecords(execution, element);
    if (element.isRoot()) {
      // Only for a cancellation that version 0.1.0 began: any other instance has ended already.
      execution.getLifecycle().endInstance(element, false);
      new TimerEntries(execution, element.getInstance()).deleteRetainedEntry();
    }
    execution.getEventRecorder().recordRemoval(element);
    element.removeElement();
  }

  /** Descends to the first ended child, or removes a leaf and ascends. True if it removed one. */
  private boolean advancePosition(Element element) {
    if (element.isRemoved()) {
      return false;
    }
    Element child = element.findFirstChild();
    if (child != null && !child.isLive()) {
      child.prefetchFollowingElements();
      positions.addFirst(child);
    } else if (!element.isLive()) {
      if (!element.isRoot()) {
        positions.addFirst(element.getParent());
      }
      execution.getEventRecorder().recordEnd(element, false);
      removeElement(element);
      return true;
    }
    return false;
  }
}
