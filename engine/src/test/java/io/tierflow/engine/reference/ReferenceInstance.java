package io.tierflow.engine.reference;

import io.tierflow.engine.reference.Node.Kind;
import io.tierflow.engine.reference.Node.TriggerType;
import io.tierflow.engine.reference.Observation.Job;
import io.tierflow.engine.reference.Token.Phase;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * All states in which an instance may wait after a sequence of commands. BPMN leaves the order of
 * concurrent steps open, so this explores every order instead of copying that of the engine.
 */
public final class ReferenceInstance {
  private static final int MAX_EXPLORED_STATE_COUNT = 3_000;
  private static final int MAX_TOKEN_COUNT = 100;

  private List<Token> states;
  private boolean hasExceededLimit;

  public ReferenceInstance(Node process, Map<String, Object> variables) {
    Token root = new Token(process, null);
    root.variables.putAll(variables);
    exploreSteps(List.of(root));
  }

  /** Returns true if a command had too many orders of steps, after which nothing is known. */
  public boolean hasExceededLimit() {
    return hasExceededLimit;
  }

  public List<Observation> listObservations() {
    return states.stream().map(ReferenceInstance::observeState).toList();
  }

  /** Discards the states that would not have shown {@code observation}. */
  public void retainStates(Observation observation) {
    states.removeIf(state -> !observeState(state).equals(observation));
  }

  /** Returns the names of the messages that the instance waits for in its first possible state. */
  public List<String> listAwaitedMessages() {
    return states.getFirst().listTree().stream()
        .flatMap(token -> TokenRules.listCatchers(token).stream())
        .filter(catcher -> catcher.trigger.type() == TriggerType.MESSAGE)
        .map(Node::getId)
        .toList();
  }

  public void completeJob(Job job, Map<String, Object> variables) {
    applyJobCommand(job, token -> TokenRules.completeToken(token, variables));
  }

  public void throwError(Job job, String code, Map<String, Object> variables) {
    applyJobCommand(
        job,
        token -> {
          if (!TokenRules.throwEvent(token, TriggerType.ERROR, code, variables)) {
            token.hasFailedJob = true;
          }
        });
  }

  /** One subscription takes the message. Without any, it is dropped. */
  public void publishMessage(String name, Map<String, Object> variables) {
    List<Token> successors = new ArrayList<>();
    for (Token state : states) {
      List<Token> triggered =
          listSuccessors(
              state,
              token ->
                  TokenRules.listCatchers(token).stream()
                      .filter(catcher -> catcher.id.equals(name))
                      .<Consumer<Token>>map(
                          catcher -> owner -> TokenRules.triggerCatcher(owner, catcher, variables))
                      .toList());
      successors.addAll(triggered.isEmpty() ? List.of(state) : triggered);
    }
    exploreSteps(successors);
  }

  private void applyJobCommand(Job job, Consumer<Token> command) {
    List<Token> successors = new ArrayList<>();
    for (Token state : states) {
      successors.addAll(
          listSuccessors(
              state,
              token ->
                  hasJob(token) && createJob(token).equals(job) ? List.of(command) : List.of()));
    }
    exploreSteps(successors);
  }

  private void exploreSteps(List<Token> initialStates) {
    states = new ArrayList<>();
    Set<String> explored = new HashSet<>();
    Deque<Token> pending = new ArrayDeque<>(initialStates);
    while (!pending.isEmpty() && !hasExceededLimit) {
      Token state = pending.pop();
      if (explored.add(state.formatState())) {
        List<Token> successors = listSuccessors(state, TokenRules::listSteps);
        successors.forEach(pending::push);
        if (successors.isEmpty()) {
          states.add(state);
        }
        hasExceededLimit =
            explored.size() > MAX_EXPLORED_STATE_COUNT || state.listTree().size() > MAX_TOKEN_COUNT;
      }
    }
  }

  private static List<Token> listSuccessors(
      Token state, Function<Token, List<Consumer<Token>>> listSteps) {
    List<Token> successors = new ArrayList<>();
    List<Token> tokens = state.listTree();
    for (int index = 0; index < tokens.size(); index++) {
      for (Consumer<Token> step : listSteps.apply(tokens.get(index))) {
        Token copy = state.copyTree(null);
        step.accept(copy.listTree().get(index));
        successors.add(copy);
      }
    }
    return successors;
  }

  private static Observation observeState(Token root) {
    List<Token> tokens = root.listTree();
    return new Observation(
        root.phase != Phase.ENDED,
        root.variables,
        tokens.stream()
            .filter(ReferenceInstance::hasJob)
            .map(ReferenceInstance::createJob)
            .toList(),
        tokens.stream()
            .filter(token -> token.phase == Phase.INCIDENT || token.hasFailedJob)
            .map(token -> token.node.id)
            .toList());
  }

  private static boolean hasJob(Token token) {
    return token.node.kind == Kind.JOB && token.phase == Phase.ACTIVE && !token.hasFailedJob;
  }

  private static Job createJob(Token token) {
    return new Job(token.node.id, token.getVisibleVariables());
  }
}
