package io.tierflow.engine.execution.flow;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import org.jspecify.annotations.Nullable;

/**
 * Lower bounds for the start of waits. A delayed step counts from its timer or message, which can
 * precede an earlier step of another branch. A token that follows several branches, behind a join
 * or a scope, counts from the latest of them.
 */
public final class TokenTimes {
  private TokenTimes() {}

  /** Notes a message of a timer's step, which can precede a termination by an older message. */
  public static void recordMessage(Element owner, long matchMillis) {
    for (Element scope = owner; ; scope = scope.getParent()) {
      raiseEndBound(scope, matchMillis);
      if (scope.isRoot()) {
        return;
      }
    }
  }

  /** Notes a token of {@code source} that the next activation of {@code join} consumes. */
  static void recordArrival(Execution execution, Element source, FlowNode join) {
    ElementDetails.Builder scope = source.getParent().editDetails();
    long arrivalMillis = Math.max(getStepMillis(execution, source), getTokenMillis(source));
    long previousMillis = scope.getJoinArrivalMillisOrDefault(join.getIndex(), 0);
    scope.putJoinArrivalMillis(join.getIndex(), Math.max(previousMillis, arrivalMillis));
  }

  /** Notes the end of a branch in {@code element}'s parent. No token follows the root. */
  static void recordCompletion(Execution execution, Element element) {
    if (element.getNode().getOutgoing().isEmpty() && !element.getParent().isRoot()) {
      raiseEndBound(
          element.getParent(),
          Math.max(getStepMillis(execution, element), getTokenMillis(element)));
    }
  }

  /** Bounds the start of the new {@code element}, which a step of {@code source} has activated. */
  static void inheritBound(Execution execution, @Nullable Element source, Element element) {
    Element scope = element.getParent();
    int index = element.getNode().getIndex();
    long minMillis = scope.getDetails().getJoinArrivalMillisOrDefault(index, 0);
    if (minMillis != 0) {
      scope.editDetails().removeJoinArrivalMillis(index);
    }
    if (source != null) {
      minMillis = Math.max(minMillis, getTokenMillis(source));
    }
    if (scope.getNode() instanceof MultiInstanceBody body && body.getLoop().sequential()) {
      minMillis = Math.max(minMillis, scope.getDetails().getMinEndMillis());
    }
    if (minMillis != 0 && minMillis > getStepMillis(execution, element)) {
      element.editDetails().setMinStartMillis(minMillis);
    }
  }

  /** Returns a time before which no wait of {@code owner} begins, or 0. */
  public static long getMinStartMillis(Element owner) {
    long minMillis = owner.getDetails().getMinStartMillis();
    return owner.isRoot() ? minMillis : Math.max(minMillis, getMinStartMillis(owner.getParent()));
  }

  /** Advances the step of an instance that ends to its latest message, for its successor. */
  static void recordEnd(Element root) {
    InstanceAttributes.Builder attributes = root.getInstance().getAttributes();
    if (attributes.getTimerWaitStartMillis() != 0) {
      attributes.setTimerWaitStartMillis(
          Math.max(attributes.getTimerWaitStartMillis(), root.getDetails().getMinEndMillis()));
    }
  }

  /** The end bound of a scope does not apply to the other branches in it. */
  private static long getTokenMillis(Element element) {
    long minMillis = element.getDetails().getMinStartMillis();
    return element.getState() == ElementState.LEAVING
        ? Math.max(minMillis, element.getDetails().getMinEndMillis())
        : minMillis;
  }

  private static void raiseEndBound(Element element, long millis) {
    if (element.getDetails().getMinEndMillis() < millis) {
      element.editDetails().setMinEndMillis(millis);
    }
  }

  private static long getStepMillis(Execution execution, Element element) {
    return execution.getSubscriptions().getStepStartMillis(element.getInstance());
  }
}
