package io.tierflow.engine.reference;

import io.tierflow.engine.reference.Node.Flow;
import io.tierflow.engine.reference.Node.Kind;
import io.tierflow.engine.reference.Node.Mapping;
import io.tierflow.engine.reference.Node.Sum;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * An element instance of the reference interpreter, with its variable scope. Values are integers,
 * null, and lists and sorted maps that are never modified.
 */
final class Token {
  enum Phase {
    ENTERING,
    ACTIVE,
    LEAVING,
    INCIDENT,
    ENDED
  }

  final Node node;
  final Token parent;
  final List<Token> children = new ArrayList<>();
  final Map<String, Object> variables = new TreeMap<>();
  final List<Flow> waitingFlows = new ArrayList<>();

  /** One entry per completion of an activity that has a compensation handler. */
  final List<Node> compensableActivities = new ArrayList<>();

  Phase phase = Phase.ENTERING;
  Map<String, Object> triggerVariables = Map.of();
  boolean isInterrupted;
  boolean hasFailedJob;
  int createdCount;
  int completedCount;
  int loopIndex;

  Token(Node node, Token parent) {
    this.node = node;
    this.parent = parent;
  }

  Token addChild(Node child) {
    children.add(new Token(child, this));
    return children.getLast();
  }

  Token copyTree(Token newParent) {
    Token copy = new Token(node, newParent);
    children.forEach(child -> copy.children.add(child.copyTree(copy)));
    copy.variables.putAll(variables);
    copy.waitingFlows.addAll(waitingFlows);
    copy.compensableActivities.addAll(compensableActivities);
    copy.phase = phase;
    copy.triggerVariables = triggerVariables;
    copy.isInterrupted = isInterrupted;
    copy.hasFailedJob = hasFailedJob;
    copy.createdCount = createdCount;
    copy.completedCount = completedCount;
    copy.loopIndex = loopIndex;
    return copy;
  }

  /** Returns this token and its descendants, in the same order for a copy. */
  List<Token> listTree() {
    List<Token> tokens = new ArrayList<>(List.of(this));
    children.forEach(child -> tokens.addAll(child.listTree()));
    return tokens;
  }

  /** Returns a text that is equal for equivalent trees. */
  String formatState() {
    return List.of(
            node.id,
            phase,
            variables,
            triggerVariables,
            isInterrupted,
            hasFailedJob,
            createdCount,
            completedCount,
            loopIndex,
            waitingFlows.stream().map(Flow::getId).sorted().toList(),
            compensableActivities.stream().map(Node::getId).sorted().toList(),
            children.stream().map(Token::formatState).sorted().toList())
        .toString();
  }

  Map<String, Object> getVisibleVariables() {
    Map<String, Object> visible =
        node.kind == Kind.PROCESS ? new TreeMap<>() : parent.getVisibleVariables();
    visible.putAll(variables);
    return visible;
  }

  /** Updates the nearest scope that has the variable. Only its loop writes an output collection. */
  void propagateVariable(String name, Object value) {
    if (node.kind == Kind.PROCESS || (node.kind != Kind.LOOP && variables.containsKey(name))) {
      variables.put(name, value);
    } else if (!variables.containsKey(name)) {
      parent.propagateVariable(name, value);
    }
  }

  void acceptResult(Map<String, Object> result) {
    result.forEach(node.outputs.isEmpty() ? this::propagateVariable : variables::put);
  }

  void applyInputs() {
    variables.putAll(evaluateMappings(node.inputs, Map.of()));
  }

  void applyOutputs() {
    if (!node.outputs.isEmpty()) {
      Token destination = parent.node.kind == Kind.LOOP ? this : parent;
      evaluateMappings(node.outputs, destination.getVisibleVariables())
          .forEach(destination::propagateVariable);
    }
  }

  boolean isOdd(String variable) {
    return getVisibleVariables().get(variable) instanceof Integer number && number % 2 == 1;
  }

  static Integer evaluateSum(Sum sum, Map<String, Object> visible) {
    Object value = sum.path().isEmpty() ? 0 : visible;
    for (String name : sum.path().isEmpty() ? new String[0] : sum.path().split("\\.", -1)) {
      value = value instanceof Map<?, ?> object ? object.get(name) : null;
    }
    return value instanceof Integer number ? Integer.valueOf(number + sum.addend()) : null;
  }

  /** A dotted target extends the object of that name in {@code bases}. */
  private Map<String, Object> evaluateMappings(List<Mapping> mappings, Map<String, Object> bases) {
    Map<String, Object> visible = getVisibleVariables();
    Map<String, Object> written = new HashMap<>(bases);
    Map<String, Object> results = new HashMap<>();
    for (Mapping mapping : mappings) {
      Integer value = evaluateSum(mapping.source(), visible);
      String[] path = mapping.target().split("\\.", -1);
      assignPath(visible, path, value);
      assignPath(written, path, value);
      results.put(path[0], written.get(path[0]));
    }
    return results;
  }

  private static void assignPath(Map<String, Object> scope, String[] path, Integer value) {
    Map<Object, Object> object = new TreeMap<>();
    if (scope.get(path[0]) instanceof Map<?, ?> previous) {
      object.putAll(previous);
    }
    object.put(path[path.length - 1], value);
    scope.put(path[0], path.length == 1 ? value : object);
  }
}
