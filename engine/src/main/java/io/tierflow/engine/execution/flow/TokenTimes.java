package io.tierflow.engine.execution.flow;

import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.InclusiveGateway;
import io.tierflow.bpmn.model.SequenceFlow;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.JoinDiversion;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.InstanceClock;
import java.util.List;

/**
 * The logical time of a token, at which its waits begin: the latest event time among the inputs
 * that it follows. Outside a {@linkplain InstanceClock late step}, that is the instance's clock. In
 * a late step, a token that passes a join or leaves a scope follows the other branches too.
 */
public final class TokenTimes {
  private TokenTimes() {}

  public static long getMillis(Element element) {
    InstanceClock clock = element.getInstance().getClock();
    if (!clock.isStepLate()) {
      return clock.getMillis();
    }
    long millis = Math.max(clock.getStepMillis(), element.getDetails().getTokenMillis());
    return element.hasLiveChildren() ? millis : Math.max(millis, getLatestMillis(element));
  }

  /** Makes the token of {@code element} follow an input at {@code millis}. */
  public static void raiseMillis(Element element, long millis) {
    InstanceClock clock = element.getInstance().getClock();
    if (clock.isStepLate()
        && millis > Math.max(clock.getStepMillis(), element.getDetails().getTokenMillis())) {
      element.editDetails().setTokenMillis(millis);
    }
  }

  /**
   * Stores the time of a token that waits for another slot. That slot's clock can differ, so its
   * answer can seem older than the wait, and each round trip would move the token back.
   */
  public static void storeMillis(Element element) {
    if (element.getInstance().getClock().supportsLateSteps()) {
      element.editDetails().setTokenMillis(getMillis(element));
    }
  }

  /** Makes the token of {@code element} follow the start of {@code owner}. */
  static void followStart(Element element, Element owner) {
    if (element.getInstance().getClock().isStepLate()) {
      raiseMillis(element, owner.getDetails().getTokenMillis());
    }
  }

  /** Makes the token of {@code element} follow everything that has happened in {@code scope}. */
  static void followScope(Element element, Element scope) {
    if (element.getInstance().getClock().isStepLate()) {
      raiseMillis(element, getLatestMillis(scope));
    }
  }

  /** Notes the completion of {@code element} in its enclosing scopes. The root has the clock. */
  static void recordCompletion(Element element) {
    if (element.getParent().isRoot() || !element.getInstance().getClock().supportsLateSteps()) {
      return;
    }
    long millis = getMillis(element);
    for (Element scope = element.getParent();
        !scope.isRoot() && getLatestMillis(scope) < millis;
        scope = scope.getParent()) {
      scope.editDetails().setLatestCompletionMillis(millis);
    }
  }

  /**
   * Notes the inclusive joins that have waited for {@code element}, but that its tokens on {@code
   * flows} cannot reach.
   */
  static void recordDiversions(Element element, List<SequenceFlow> flows) {
    Element scope = element.getParent();
    if (!(scope.getNode() instanceof FlowContainer container)
        || container.getInclusiveJoins().isEmpty()
        || !element.getInstance().getClock().supportsLateSteps()) {
      return;
    }
    for (InclusiveGateway join : container.getInclusiveJoins()) {
      if (canReach(element.getNode(), join)
          && flows.stream().noneMatch(flow -> canReach(flow, join))) {
        long millis = Math.max(getMillis(element), takeDiversionMillis(scope, join));
        scope
            .editDetails()
            .addJoinDiversionsBuilder()
            .setGatewayIndex(join.getIndex())
            .setMillis(millis);
      }
    }
  }

  /** Removes and returns the time of the latest diversion from {@code join}, or returns 0. */
  static long takeDiversionMillis(Element scope, FlowNode join) {
    for (int index = 0; index < scope.getDetails().getJoinDiversionsCount(); index++) {
      JoinDiversion diversion = scope.getDetails().getJoinDiversions(index);
      if (diversion.getGatewayIndex() == join.getIndex()) {
        scope.editDetails().removeJoinDiversions(index);
        return diversion.getMillis();
      }
    }
    return 0;
  }

  private static boolean canReach(BpmnElement position, InclusiveGateway join) {
    return join.getIncoming().stream().anyMatch(flow -> join.canReach(position, flow));
  }

  private static long getLatestMillis(Element scope) {
    return scope.isRoot()
        ? scope.getInstance().getClock().getMillis()
        : scope
            .getDetails(ElementDetails.LATEST_COMPLETION_MILLIS_FIELD_NUMBER)
            .getLatestCompletionMillis();
  }
}
