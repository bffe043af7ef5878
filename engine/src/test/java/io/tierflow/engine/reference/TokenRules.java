package io.tierflow.engine.reference;

import io.tierflow.engine.reference.Node.Flow;
import io.tierflow.engine.reference.Node.Kind;
import io.tierflow.engine.reference.Node.TriggerType;
import io.tierflow.engine.reference.Token.Phase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The execution rules of the documentation, as atomic steps that may occur in any order. */
final class TokenRules {
  private TokenRules() {}

  /** Returns the steps that {@code token} can take. Each applies to the token's copy. */
  static List<Consumer<Token>> listSteps(Token token) {
    return switch (token.phase) {
      case ENTERING -> List.of(TokenRules::enterNode);
      case LEAVING -> List.of(TokenRules::leaveNode);
      case ACTIVE -> listScopeSteps(token);
      case INCIDENT, ENDED -> List.of();
    };
  }

  /**
   * Returns the nodes that {@code token} waits for: itself, boundary events, event sub-processes.
   */
  static List<Node> listCatchers(Token token) {
    return token.phase != Phase.ACTIVE
        ? List.of()
        : Stream.of(
                token.node.kind == Kind.MESSAGE_CATCH ? List.of(token.node) : List.<Node>of(),
                listEventSubProcesses(token),
                token.node.boundaryEvents)
            .flatMap(List::stream)
            .toList();
  }

  static void completeToken(Token token, Map<String, Object> result) {
    token.acceptResult(result);
    token.phase = Phase.LEAVING;
  }

  static void triggerCatcher(Token owner, Node catcher, Map<String, Object> variables) {
    switch (catcher.kind) {
      case EVENT_SUB_PROCESS -> {
        if (catcher.trigger.isInterrupting()) {
          clearScope(owner);
          owner.isInterrupted = true;
        }
        owner.addChild(catcher).triggerVariables = variables;
      }
      case BOUNDARY -> {
        if (catcher.trigger.isInterrupting()) {
          owner.parent.children.remove(owner);
        }
        completeToken(owner.parent.addChild(catcher), variables);
      }
      default -> completeToken(owner, variables);
    }
  }

  /** Triggers the innermost catcher, and returns false if there is none. */
  static boolean throwEvent(
      Token source, TriggerType type, String code, Map<String, Object> variables) {
    Node previous = null;
    for (Token scope = source; scope != null; previous = scope.node, scope = scope.parent) {
      List<Node> siblings = new ArrayList<>(listEventSubProcesses(scope));
      siblings.remove(previous);
      for (List<Node> catchers : List.of(siblings, scope.node.boundaryEvents)) {
        for (String caughtCode : new String[] {code, null}) {
          for (Node catcher : catchers) {
            if (catcher.trigger.type() == type
                && Objects.equals(catcher.trigger.code(), caughtCode)) {
              triggerCatcher(scope, catcher, variables);
              return true;
            }
          }
        }
      }
    }
    return false;
  }

  private static List<Node> listEventSubProcesses(Token scope) {
    return scope.node.children.stream()
        .filter(child -> child.kind == Kind.EVENT_SUB_PROCESS && !scope.isInterrupted)
        .toList();
  }

  private static List<Consumer<Token>> listScopeSteps(Token scope) {
    Kind kind = scope.node.kind;
    if (kind == Kind.JOB || kind == Kind.MESSAGE_CATCH) {
      return List.of();
    }
    if (scope.children.isEmpty() && scope.waitingFlows.isEmpty()) {
      return List.of(kind == Kind.LOOP ? TokenRules::continueLoop : TokenRules::leaveNode);
    }
    return scope.waitingFlows.stream()
        .map(Flow::target)
        .distinct()
        .filter(gateway -> canJoin(scope, gateway))
        .<Consumer<Token>>map(gateway ->
            copy -> {
              gateway.incoming.forEach(copy.waitingFlows::remove);
              activateNode(copy, gateway);
            })
        .toList();
  }

  private static boolean canJoin(Token scope, Node gateway) {
    List<Flow> empty = new ArrayList<>(gateway.incoming);
    empty.removeAll(scope.waitingFlows);
    if (gateway.kind == Kind.PARALLEL) {
      return empty.isEmpty();
    }
    return Stream.concat(
            scope.children.stream().map(child -> child.node),
            scope.waitingFlows.stream().map(Flow::target))
        .noneMatch(position -> canReach(position, empty));
  }

  private static boolean canReach(Node position, List<Flow> flows) {
    return position.outgoing.stream()
            .anyMatch(flow -> flows.contains(flow) || canReach(flow.target(), flows))
        || position.boundaryEvents.stream().anyMatch(event -> canReach(event, flows));
  }

  /** Entering these nodes reads and writes nothing, so it need not be a step of its own. */
  private static void activateNode(Token scope, Node node) {
    Token token = scope.addChild(node);
    switch (node.kind) {
      case START, END, EXCLUSIVE, PARALLEL, INCLUSIVE, TERMINATE_END -> token.phase = Phase.LEAVING;
      case JOB, MESSAGE_CATCH ->
          token.phase = node.inputs.isEmpty() ? Phase.ACTIVE : Phase.ENTERING;
      default -> {}
    }
  }

  private static void enterNode(Token token) {
    Node node = token.node;
    token.applyInputs();
    token.phase = Phase.ACTIVE;
    switch (node.kind) {
      case SCRIPT -> {
        Integer value = Token.evaluateSum(node.script.source(), token.getVisibleVariables());
        completeToken(token, Collections.singletonMap(node.script.target(), value));
      }
      case PROCESS, SUB_PROCESS, EVENT_SUB_PROCESS -> {
        token.triggerVariables.forEach(token::propagateVariable);
        activateNode(token, node.children.getFirst());
      }
      case CALL -> token.addChild(node.inner).variables.putAll(token.getVisibleVariables());
      case LOOP -> {
        token.variables.put(node.getOutputCollection(), Collections.nCopies(node.itemCount, null));
        while (!node.isSequential && token.createdCount < node.itemCount) {
          createLoopInstance(token);
        }
      }
      case ERROR_END -> {
        token.phase = Phase.INCIDENT;
        throwEvent(token, TriggerType.ERROR, node.thrownCode, Map.of());
      }
      case ESCALATION_THROW -> {
        token.phase = Phase.LEAVING;
        throwEvent(token, TriggerType.ESCALATION, node.thrownCode, Map.of());
      }
      case COMPENSATION_THROW -> {
        startHandlers(token, token.parent);
        if (token.parent.node.kind == Kind.EVENT_SUB_PROCESS) {
          startHandlers(token, token.parent.parent);
        }
      }
      default -> {}
    }
  }

  private static void startHandlers(Token thrower, Token scope) {
    Node target = thrower.node.compensatedActivity;
    for (Node activity : List.copyOf(scope.compensableActivities)) {
      if (target == null || target.containsNode(activity)) {
        scope.compensableActivities.remove(activity);
        activateNode(thrower, activity.compensationHandler);
      }
    }
  }

  private static void leaveNode(Token token) {
    token.phase = Phase.ENDED;
    Token scope = token.parent;
    if (scope == null) {
      return;
    }
    token.applyOutputs();
    scope.children.remove(token);
    if (token.node.kind != Kind.PROCESS && !token.node.isForCompensation) {
      scope.compensableActivities.addAll(token.compensableActivities);
      if (token.node.compensationHandler != null) {
        scope.compensableActivities.add(token.node);
      }
    }
    if (scope.node.kind == Kind.LOOP) {
      collectOutput(scope, token);
    } else if (scope.node.kind == Kind.CALL
        && (scope.node.propagatesChildVariables || !scope.node.outputs.isEmpty())) {
      scope.acceptResult(token.variables);
    } else if (scope.node.kind == Kind.CALL && scope.parent.node.kind == Kind.LOOP) {
      scope.variables.put("result", token.variables.get("result"));
    } else if (token.node.kind == Kind.TERMINATE_END) {
      clearScope(scope);
    }
    for (Flow flow : selectFlows(token)) {
      Kind kind = flow.target().kind;
      if (flow.target().incoming.size() > 1 && (kind == Kind.PARALLEL || kind == Kind.INCLUSIVE)) {
        scope.waitingFlows.add(flow);
      } else {
        activateNode(scope, flow.target());
      }
    }
  }

  private static List<Flow> selectFlows(Token token) {
    List<Flow> conditional =
        token.node.outgoing.stream()
            .filter(flow -> flow.oddVariable() != null && token.isOdd(flow.oddVariable()))
            .limit(token.node.kind == Kind.EXCLUSIVE ? 1 : Long.MAX_VALUE)
            .toList();
    return conditional.isEmpty()
        ? token.node.outgoing.stream().filter(flow -> flow.oddVariable() == null).toList()
        : conditional;
  }

  private static void createLoopInstance(Token loop) {
    activateNode(loop, loop.node.inner);
    Token instance = loop.children.getLast();
    instance.loopIndex = loop.createdCount++;
    instance.variables.put("result", null);
    instance.variables.put("item", instance.loopIndex);
    instance.variables.put("loopCounter", loop.createdCount);
  }

  private static void continueLoop(Token loop) {
    if (loop.createdCount < loop.node.itemCount) {
      createLoopInstance(loop);
    } else {
      finishLoop(loop);
    }
  }

  private static void collectOutput(Token loop, Token instance) {
    String name = loop.node.getOutputCollection();
    List<Object> outputs = new ArrayList<>((List<?>) loop.variables.get(name));
    outputs.set(instance.loopIndex, instance.variables.get("result"));
    loop.variables.put(name, outputs);
    loop.completedCount++;
    boolean isMet =
        switch (loop.node.completion) {
          case NEVER -> false;
          case HALF_COMPLETED -> loop.completedCount * 2 >= loop.createdCount;
          case ONE_ACTIVE -> loop.children.size() == 1;
          case ODD_OUTPUT -> instance.isOdd("result");
        };
    if (isMet) {
      clearScope(loop);
      finishLoop(loop);
    }
  }

  private static void finishLoop(Token loop) {
    String name = loop.node.getOutputCollection();
    loop.parent.propagateVariable(name, loop.variables.get(name));
    loop.phase = Phase.LEAVING;
  }

  private static void clearScope(Token scope) {
    scope.children.clear();
    scope.waitingFlows.clear();
  }
}
