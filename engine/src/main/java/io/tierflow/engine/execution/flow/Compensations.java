package io.tierflow.engine.execution.flow;

import io.tierflow.bpmn.model.Activity;
import io.tierflow.bpmn.model.EventSubProcess;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.IndexCount;
import io.tierflow.engine.state.instance.Element;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The completed activities of a scope that can still be compensated. */
public final class Compensations {
  private Compensations() {}

  /**
   * Records {@code completed} and the activities within it in its parent, unless it is a handler.
   */
  static void recordCompletion(Element completed) {
    if (completed.isProcess()
        || !(completed.getNode() instanceof Activity activity)
        || activity.isForCompensation()) {
      return;
    }
    for (IndexCount nested : completed.getDetails().getCompensationsList()) {
      addCount(completed.getParent(), nested.getIndex(), nested.getCount());
    }
    if (activity.getCompensationHandler() != null) {
      addCount(completed.getParent(), activity.getIndex(), 1);
    }
  }

  /**
   * Moves to {@code thrower} the records of its scope, and of the scope that an enclosing event
   * sub-process belongs to.
   *
   * @param target restricts the records to this activity and those within it
   */
  public static void claimRecords(Element thrower, @Nullable Activity target) {
    Element scope = thrower.getParent();
    if (scope.getNode() instanceof EventSubProcess) {
      moveRecords(scope.getParent(), thrower, target);
    }
    moveRecords(scope, thrower, target);
  }

  /** Removes the latest record that {@code thrower} claimed and returns its handler, or null. */
  public static @Nullable Activity takeNextHandler(Element thrower) {
    if (thrower.getDetails().getCompensationsCount() == 0) {
      return null;
    }
    int index = thrower.getDetails().getCompensationsList().getLast().getIndex();
    addCount(thrower, index, -1);
    return ((Activity) thrower.getDefinition().getNode(index)).getCompensationHandler();
  }

  private static void moveRecords(Element scope, Element thrower, @Nullable Activity target) {
    for (IndexCount count : List.copyOf(scope.getDetails().getCompensationsList())) {
      if (target == null || isWithin(scope.getDefinition().getNode(count.getIndex()), target)) {
        addCount(scope, count.getIndex(), -count.getCount());
        addCount(thrower, count.getIndex(), count.getCount());
      }
    }
  }

  private static boolean isWithin(@Nullable FlowNode node, Activity target) {
    return node != null && (node.equals(target) || isWithin(node.getFlowScope(), target));
  }

  private static void addCount(Element scope, int index, int delta) {
    ElementDetails.Builder record = scope.editDetails();
    List<IndexCount> counts = IndexCounts.addCount(record.getCompensationsList(), index, delta);
    record.clearCompensations().addAllCompensations(counts);
  }
}
