package io.tierflow.engine.execution.flow;

import static java.util.stream.Collectors.joining;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.InclusiveGateway;
import io.tierflow.engine.execution.ErrorType;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.schema.DeadlockedJoin;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The incidents of inclusive joins that wait for each other. No rule can tell which must fire
 * first, so a user decides by resolving one.
 *
 * <p>Each incident belongs to an element of its gateway that stays {@link ElementState#ACTIVE},
 * which a gateway that has fired never is. That element is no token: those stay with the scope.
 */
public final class JoinIncidents {
  private JoinIncidents() {}

  public static boolean isIncidentOwner(Element element) {
    return element.getNode() instanceof InclusiveGateway
        && element.getState() == ElementState.ACTIVE;
  }

  /** Gives an incident to the keys of {@code awaitedJoinsByGateway}, and to no other gateway. */
  static void updateIncidents(
      FlowContext execution, Element scope, Map<FlowNode, List<FlowNode>> awaitedJoinsByGateway) {
    for (DeadlockedJoin join : List.copyOf(scope.getDetails().getDeadlockedJoinsList())) {
      int index = join.getGatewayIndex();
      if (!awaitedJoinsByGateway.containsKey(scope.getDefinition().getNode(index))) {
        removeIncident(execution, scope, index);
      }
    }
    awaitedJoinsByGateway.forEach((gateway, awaitedJoins) -> {
      if (findOwner(scope, gateway.getIndex()) == null) {
        raiseIncident(execution, scope, gateway, awaitedJoins);
      }
    });
  }

  static void removeIncident(FlowContext execution, Element scope, int gatewayIndex) {
    int position = findPosition(scope, gatewayIndex);
    if (position >= 0) {
      Element owner = findOwner(scope, gatewayIndex);
      scope.editDetails().removeDeadlockedJoins(position);
      if (owner != null) {
        execution.getInterpreter().terminateElement(owner);
      }
    }
  }

  private static void raiseIncident(
      FlowContext execution, Element scope, FlowNode gateway, List<FlowNode> awaitedJoins) {
    Element owner = scope.addChild(gateway);
    execution.getEventRecorder().recordActivation(owner);
    owner.setState(ElementState.ACTIVE);
    int position = findPosition(scope, gateway.getIndex());
    (position < 0
            ? scope.editDetails().addDeadlockedJoinsBuilder()
            : scope.editDetails().getDeadlockedJoinsBuilder(position))
        .setGatewayIndex(gateway.getIndex())
        .setOwnerKey(owner.getKey());
    String message =
        ("Expected %s to fire, but it awaits the tokens at %s, and these joins wait for each other."
                + " Resolve the incident of the join that must fire first")
            .formatted(
                gateway, awaitedJoins.stream().map(FlowNode::toString).collect(joining(", ")));
    execution.getIncidents().raiseIncident(owner, ErrorType.CONDITION_ERROR, message);
  }

  /** The scope's entry outlasts a termination of its children. */
  private static @Nullable Element findOwner(Element scope, int gatewayIndex) {
    int position = findPosition(scope, gatewayIndex);
    long key = position < 0 ? 0 : scope.getDetails().getDeadlockedJoins(position).getOwnerKey();
    Element owner = key == 0 ? null : scope.getInstance().findElement(key);
    return owner != null && owner.isLive() ? owner : null;
  }

  /** Returns -1 if the scope has no entry for the gateway. */
  private static int findPosition(Element scope, int gatewayIndex) {
    int position = scope.getDetails().getDeadlockedJoinsCount() - 1;
    while (position >= 0
        && scope.getDetails().getDeadlockedJoins(position).getGatewayIndex() != gatewayIndex) {
      position--;
    }
    return position;
  }
}
