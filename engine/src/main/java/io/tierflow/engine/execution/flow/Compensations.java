package io.tierflow.engine.execution.flow;

import io.tierflow.bpmn.model.Activity;
import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.EventSubProcess;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.ThrowEvent;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.IndexCount;
import io.tierflow.engine.state.instance.Element;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The completed activities of a scope that can still be compensated. */
public final class Compensations {
  private Compensations() {}

  /** Returns whether {@code container} is a process with a compensation throw event. */
  public static boolean hasThrowEvent(FlowContainer container) {
    return container instanceof ExecutableProcess process
        && process.getElements().stream().anyMatch(Compensations::isThrowEvent);
  }

  public static boolean isThrowEvent(BpmnElement node) {
    return node instanceof ThrowEvent event
        && event.getDefinition() instanceof EventDefinition.Compensation;
  }

  /**
   * Records {@code completed} and the activities within it in its parent, unless it is a handler.
   */
  public static void recordCompletion(Element completed) {
    if (completed.getNode() instanceof Activity activity
        && tryRecordNestedCompletions(completed)
        && (activity.getCompensationHandler() != null || recordsAllCompletions(completed))
        && !(activity.getFlowScope() instanceof MultiInstanceBody)) {
      addCount(completed.getParent(), activity.getIndex(), 1);
    }
  }

  /**
   * Returns false, and records nothing, if {@code scope} is a process, a handler or no activity.
   */
  public static boolean tryRecordNestedCompletions(Element scope) {
    if (scope.isProcess()
        || !(scope.getNode() instanceof Activity activity)
        || activity.isForCompensation()) {
      return false;
    }
    for (IndexCount nested : scope.getDetails().getCompensationsList()) {
      addCount(scope.getParent(), nested.getIndex(), nested.getCount());
    }
    return true;
  }

  /** Returns whether the process of {@code element} also records activities without a handler. */
  public static boolean recordsAllCompletions(Element element) {
    return element
        .getProcess()
        .getDetails(ElementDetails.RECORDS_ALL_COMPLETIONS_FIELD_NUMBER)
        .getRecordsAllCompletions();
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
    while (thrower.getDetails().getCompensationsCount() > 0) {
      IndexCount last = thrower.getDetails().getCompensationsList().getLast();
      Activity handler =
          ((Activity) thrower.getDefinition().getNode(last.getIndex())).getCompensationHandler();
      addCount(thrower, last.getIndex(), handler == null ? -last.getCount() : -1);
      if (handler != null) {
        return handler;
      }
    }
    return null;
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
    List<IndexCount> counts = IndexCounts.addCount(record.getCompensationsList(), index, delta, 0);
    record.clearCompensations().addAllCompensations(counts);
  }
}
