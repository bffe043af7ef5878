package io.tierflow.engine.execution.flow;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.InclusiveGateway;
import io.tierflow.bpmn.model.ParallelGateway;
import io.tierflow.bpmn.model.SequenceFlow;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.IndexCount;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.engine.state.instance.Element;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tokens that wait at a scope's parallel and inclusive gateways. */
public final class Joins {
  private static final int COMPARISONS_PER_UNIT = 32;

  private Joins() {}

  /** Returns whether the flow's target is to be activated now; otherwise the token waits. */
  static boolean acceptToken(Execution execution, Element source, SequenceFlow flow) {
    FlowNode target = flow.getTarget();
    boolean isJoin = target instanceof ParallelGateway || target instanceof InclusiveGateway;
    if (!isJoin || target.getIncoming().size() == 1) {
      return true;
    }
    Element scope = source.getParent();
    chargeTokenSearch(scope, target);
    addTokens(scope, flow, 1);
    if (!target.getIncoming().stream().allMatch(incoming -> hasToken(scope, incoming))) {
      return false;
    }
    consumeTokens(scope, target);
    return true;
  }

  /** Consumes the tokens of an inclusive gateway that expects no more, and returns it, or null. */
  public static @Nullable InclusiveGateway takeReadyInclusiveGateway(Element scope) {
    Set<FlowNode> joins = new LinkedHashSet<>();
    for (IndexCount tokens : scope.getDetails().getJoinTokensList()) {
      joins.add(getFlow(scope, tokens).getTarget());
    }
    InclusiveGateway gateway = findReadyGateway(scope, joins);
    if (gateway != null) {
      consumeTokens(scope, gateway);
    }
    return gateway;
  }

  /** {@code joins} are the gateways at which tokens wait. */
  private static @Nullable InclusiveGateway findReadyGateway(Element scope, Set<FlowNode> joins) {
    JoinWaitGraph waits = new JoinWaitGraph(flow -> !hasToken(scope, flow));
    for (FlowNode join : joins) {
      if (join instanceof InclusiveGateway gateway && !awaitsElement(scope, gateway)) {
        List<FlowNode> awaitedJoins =
            joins.stream().filter(other -> isAwaited(scope, gateway, other)).toList();
        if (awaitedJoins.isEmpty()) {
          return gateway;
        }
        waits.addGateway(gateway, awaitedJoins);
      }
    }
    return waits.selectDeadlockedGateway();
  }

  private static boolean awaitsElement(Element scope, InclusiveGateway gateway) {
    for (Element child = scope.findLastLiveChild();
        child != null;
        child = child.findPreviousLiveSibling()) {
      if (isAwaited(scope, gateway, child.getNode())) {
        return true;
      }
    }
    return false;
  }

  /**
   * A token is awaited if it can reach an incoming flow without a token. A loop into the gateway's
   * branches lets unrelated tokens reach it too. As in BPMN 2.0, those must not also reach a flow
   * with a token.
   */
  private static boolean isAwaited(Element scope, InclusiveGateway gateway, FlowNode position) {
    chargeTokenSearch(scope, gateway);
    boolean reachesEmptyFlow = false;
    boolean reachesToken = false;
    for (SequenceFlow flow : gateway.getIncoming()) {
      if (!gateway.canReach(position, flow)) {
        continue;
      }
      if (hasToken(scope, flow)) {
        reachesToken = true;
      } else if (gateway.isOnBranch(position)) {
        return true;
      } else {
        reachesEmptyFlow = true;
      }
    }
    return reachesEmptyFlow && !reachesToken;
  }

  /** Charges for one pass over the gateway's incoming flows, each of which searches the tokens. */
  private static void chargeTokenSearch(Element scope, FlowNode gateway) {
    long comparisonCount =
        (long) gateway.getIncoming().size() * scope.getDetails().getJoinTokensCount();
    scope
        .getVariables()
        .chargeCost(WorkBudget.UNITS_PER_STEP + comparisonCount / COMPARISONS_PER_UNIT);
  }

  private static void consumeTokens(Element scope, FlowNode gateway) {
    gateway.getIncoming().forEach(incoming -> addTokens(scope, incoming, -1));
  }

  private static boolean hasToken(Element scope, SequenceFlow flow) {
    return IndexCounts.containsIndex(scope.getDetails().getJoinTokensList(), flow.getIndex());
  }

  private static void addTokens(Element scope, SequenceFlow flow, int delta) {
    ElementDetails.Builder record = scope.editDetails();
    List<IndexCount> tokens =
        IndexCounts.addCount(record.getJoinTokensList(), flow.getIndex(), delta);
    record.clearJoinTokens().addAllJoinTokens(tokens);
  }

  private static SequenceFlow getFlow(Element scope, IndexCount tokens) {
    return (SequenceFlow) scope.getDefinition().process().getElement(tokens.getIndex());
  }
}
