package io.tierflow.engine.execution;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.state.Element;
import io.tierflow.engine.state.ElementState;
import org.jspecify.annotations.Nullable;

/**
 * Lower bounds for the start of the waits in a timer's step. Such a step takes the buffered
 * messages of different keys in any order, so its time goes back for a branch whose message is
 * older. A token that follows several branches must not: it counts from the latest of them.
 */
final class TokenTimes {
  private TokenTimes() {}

  /** Notes that {@code owner} and its ancestors were active at {@code matchMillis}. */
  static void recordMessage(Element owner, long matchMillis) {
    for (Element scope = owner; ; scope = scope.getParent()) {
      if (scope.getDetails().getLatestMessageMillis() < matchMillis) {
        scope.editDetails().setLatestMessageMillis(matchMillis);
      }
      if (scope.isRoot()) {
        return;
      }
    }
  }

  /** Notes a token of {@code source} that the next activation of {@code join} consumes. */
  static void recordArrival(Element source, FlowNode join) {
    long stepMillis = getStepMillis(source);
    if (stepMillis != 0) {
      long arrivalMillis = Math.max(stepMillis, getTokenMillis(source));
      Element scope = source.getParent();
      long previousMillis = scope.getDetails().getJoinArrivalMillisOrDefault(join.getIndex(), 0);
      scope
          .editDetails()
          .putJoinArrivalMillis(join.getIndex(), Math.max(previousMillis, arrivalMillis));
    }
  }

  /** Bounds the start of the new {@code element}, which a step of {@code source} has activated. */
  static void inheritBound(@Nullable Element source, Element element) {
    Element scope = element.getParent();
    int index = element.getNode().getIndex();
    long minMillis = scope.getDetails().getJoinArrivalMillisOrDefault(index, 0);
    if (minMillis != 0) {
      scope.editDetails().removeJoinArrivalMillis(index);
    }
    long stepMillis = getStepMillis(element);
    if (stepMillis == 0) {
      return;
    }
    if (source != null) {
      minMillis = Math.max(minMillis, getTokenMillis(source));
    }
    if (scope.getNode() instanceof MultiInstanceBody body && body.getLoop().sequential()) {
      minMillis = Math.max(minMillis, scope.getDetails().getLatestMessageMillis());
    }
    if (minMillis > stepMillis) {
      element.editDetails().setMinStartMillis(minMillis);
    }
  }

  /** Returns a time before which no wait of {@code owner} begins, or 0. */
  static long getMinStartMillis(Element owner) {
    long minMillis = owner.getDetails().getMinStartMillis();
    return owner.isRoot() ? minMillis : Math.max(minMillis, getMinStartMillis(owner.getParent()));
  }

  /** Advances the step of an instance that ends to its latest message, for its successor. */
  static void recordEnd(Element root) {
    InstanceAttributes.Builder attributes = root.getInstance().getAttributes();
    if (attributes.getTimerWaitStartMillis() != 0) {
      attributes.setTimerWaitStartMillis(
          Math.max(
              attributes.getTimerWaitStartMillis(), root.getDetails().getLatestMessageMillis()));
    }
  }

  /** The messages within a scope precede only its end, and not the other branches in it. */
  private static long getTokenMillis(Element element) {
    long minMillis = element.getDetails().getMinStartMillis();
    return element.getState() == ElementState.LEAVING
        ? Math.max(minMillis, element.getDetails().getLatestMessageMillis())
        : minMillis;
  }

  /** Returns 0 outside a timer's step. */
  private static long getStepMillis(Element element) {
    return element.getInstance().getAttributes().getTimerWaitStartMillis();
  }
}
