package io.tierflow.engine.execution.flow;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.InclusiveGateway;
import io.tierflow.bpmn.model.ParallelGateway;
import io.tierflow.bpmn.model.SequenceFlow;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.IndexCount;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The tokens that wait at a scope's parallel and inclusive gateways. */
public final class Joins {
  private static final int COMPARISONS_PER_UNIT = 32;

  private Joins() {}

  /** Activates the flow's target, unless that is a join at which the token waits. */
  static void passToken(FlowContext execution, Element source, SequenceFlow flow) {
    FlowNode target = flow.getTarget();
    Element scope = source.getParent();
    boolean isJoin = target instanceof ParallelGateway || target instanceof InclusiveGateway;
    if (!isJoin || target.getIncoming().size() == 1) {
      execution.getInterpreter().activateElement(scope, target);
      return;
    }
    chargeTokenSearch(scope, target);
    boolean hasTime = scope.getInstance().getClock().supportsLateSteps();
    addTokens(scope, flow, 1, hasTime ? TokenTimes.getMillis(source) : 0);
    if (target.getIncoming().stream().allMatch(incoming -> hasToken(scope, incoming))) {
      activateJoin(execution, scope, target);
    }
  }

  /**
   * Fires an inclusive gateway of {@code scope} that expects no more tokens. Without one, raises
   * the incidents of the gateways that wait for each other, and ends those of all others.
   */
  public static void resumeJoins(FlowContext execution, Element scope) {
    Set<FlowNode> joins = new LinkedHashSet<>();
    for (IndexCount tokens : scope.getDetails().getJoinTokensList()) {
      joins.add(getFlow(scope, tokens).getTarget());
    }
    JoinWaitGraph waits = new JoinWaitGraph(joins, flow -> !hasToken(scope, flow));
    for (FlowNode join : joins) {
      if (join instanceof InclusiveGateway gateway && !awaitsElement(scope, gateway)) {
        List<FlowNode> awaitedJoins =
            joins.stream().filter(other -> isAwaited(scope, gateway, other)).toList();
        if (!awaitedJoins.isEmpty()) {
          waits.addGateway(gateway, awaitedJoins);
        } else if (hasFiringGateway(scope)) {
          execution.getInterpreter().scheduleElement(scope);
          return;
        } else {
          fireGateway(execution, scope, gateway);
          return;
        }
      }
    }
    JoinIncidents.updateIncidents(execution, scope, waits.findDeadlockedGateways());
  }

  /** Activates {@code gateway} with the tokens that it has. */
  public static void fireGateway(FlowContext execution, Element scope, FlowNode gateway) {
    long diversionMillis = TokenTimes.takeDiversionMillis(scope, gateway);
    TokenTimes.raiseMillis(activateJoin(execution, scope, gateway), diversionMillis);
    // Another gateway may be ready too, and this one may never end.
    execution.getInterpreter().scheduleElement(scope);
  }

  /**
   * In BPMN 2.0, a gateway takes its tokens and passes them on at once. Here that takes several
   * steps, between which the tokens are on none of the flows that another firing must consider. A
   * gateway that waits for a listener or has an incident is a position like any other.
   */
  private static boolean hasFiringGateway(Element scope) {
    for (Element child = scope.findLastLiveChild();
        child != null;
        child = child.findPreviousLiveSibling()) {
      if (child.getNode() instanceof InclusiveGateway
          && child.getState() != ElementState.STARTING
          && !JoinIncidents.isIncidentOwner(child)
          && child.getDetails().getIncidentKey() == 0) {
        return true;
      }
    }
    return false;
  }

  private static boolean awaitsElement(Element scope, InclusiveGateway gateway) {
    for (Element child = scope.findLastLiveChild();
        child != null;
        child = child.findPreviousLiveSibling()) {
      if (!JoinIncidents.isIncidentOwner(child) && isAwaited(scope, gateway, child.getNode())) {
        return true;
      }
    }
    return false;
  }

  /**
   * A token is awaited if BPMN 2.0 awaits it, or if it can still arrive in this iteration. So a
   * gateway never fires where BPMN 2.0 waits, and never waits unless a token can reach an empty
   * flow, which is Camunda's rule.
   */
  private static boolean isAwaited(Element scope, InclusiveGateway gateway, FlowNode position) {
    chargeTokenSearch(scope, gateway);
    boolean reachesEmptyFlow = false;
    boolean reachesToken = false;
    boolean reachesEmptyFlowInIteration = false;
    boolean reachesTokenInIteration = false;
    for (SequenceFlow flow : gateway.getIncoming()) {
      if (!gateway.canReach(position, flow)) {
        continue;
      }
      if (hasToken(scope, flow)) {
        reachesToken = true;
        reachesTokenInIteration |= gateway.canReachInIteration(position, flow);
      } else {
        reachesEmptyFlow = true;
        reachesEmptyFlowInIteration |= gateway.canReachInIteration(position, flow);
      }
    }
    // A loop into the branches lets unrelated tokens reach them, so those get BPMN's exception.
    return (reachesEmptyFlow && !reachesToken)
        || (reachesEmptyFlowInIteration
            && (!reachesTokenInIteration || gateway.isOnBranch(position)));
  }

  /** Charges for one pass over the gateway's incoming flows, each of which searches the tokens. */
  private static void chargeTokenSearch(Element scope, FlowNode gateway) {
    long comparisonCount =
        (long) gateway.getIncoming().size() * scope.getDetails().getJoinTokensCount();
    scope
        .getVariables()
        .chargeCost(WorkBudget.UNITS_PER_STEP + comparisonCount / COMPARISONS_PER_UNIT);
  }

  /** Removes the tokens that one firing of {@code gateway} takes, and its incident. */
  public static void consumeTokens(FlowContext execution, Element scope, FlowNode gateway) {
    JoinIncidents.removeIncident(execution, scope, gateway.getIndex());
    gateway.getIncoming().forEach(incoming -> addTokens(scope, incoming, -1, 0));
  }

  /** Activates {@code gateway} with one token of each flow that has any. */
  private static Element activateJoin(FlowContext execution, Element scope, FlowNode gateway) {
    long latestMillis = 0;
    for (IndexCount tokens : scope.getDetails().getJoinTokensList()) {
      if (getFlow(scope, tokens).getTarget().equals(gateway)) {
        // A token that arrived below feature level 5 has no time.
        long millis =
            tokens.getFirstMillis() == 0
                ? scope.getInstance().getClock().getMillis()
                : tokens.getFirstMillis();
        latestMillis = Math.max(latestMillis, millis);
      }
    }
    consumeTokens(execution, scope, gateway);
    Element join = execution.getInterpreter().activateElement(scope, gateway);
    TokenTimes.raiseMillis(join, latestMillis);
    return join;
  }

  private static boolean hasToken(Element scope, SequenceFlow flow) {
    return IndexCounts.containsIndex(scope.getDetails().getJoinTokensList(), flow.getIndex());
  }

  private static void addTokens(Element scope, SequenceFlow flow, int delta, long millis) {
    ElementDetails.Builder record = scope.editDetails();
    List<IndexCount> tokens =
        IndexCounts.addCount(record.getJoinTokensList(), flow.getIndex(), delta, millis);
    record.clearJoinTokens().addAllJoinTokens(tokens);
  }

  private static SequenceFlow getFlow(Element scope, IndexCount tokens) {
    return (SequenceFlow) scope.getDefinition().process().getElement(tokens.getIndex());
  }
}
