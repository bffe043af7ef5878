package io.tierflow.engine.reference;

import io.tierflow.engine.reference.JoinModel.Vertex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The two public rules of an inclusive join, as a token game on a {@link JoinModel}. A join may
 * fire only where BPMN 2.0 enables it, and must fire where no token can reach an empty flow, as
 * Camunda documents. The game keeps every marking that these bounds allow and that the observations
 * match.
 */
public final class JoinBounds {
  /** A token on the flow from {@code source}. */
  private record Token(Vertex source, Vertex target) {}

  private static final Comparator<Token> TOKEN_ORDER =
      Comparator.<Token, String>comparing(token -> token.target().id)
          .thenComparing(token -> token.source().id);

  private final Map<Vertex, Set<Token>> incomingFlows = new HashMap<>();
  private final Map<String, Vertex> verticesById = new HashMap<>();

  /** Each marking is sorted, and has no join that must fire. */
  private Set<List<Token>> markings;

  public JoinBounds(JoinModel model) {
    for (Vertex vertex : model.getVertices()) {
      verticesById.put(vertex.id, vertex);
      for (Vertex target : listTargets(vertex)) {
        incomingFlows.computeIfAbsent(target, _ -> new HashSet<>()).add(new Token(vertex, target));
      }
    }
    Vertex start = model.getVertices().getFirst();
    markings = Set.of(List.of(new Token(start, start.successors.getFirst())));
  }

  /** Completes a task, or fires a join whose incident was resolved. */
  public void leaveVertex(String id) {
    Vertex vertex = verticesById.get(id);
    Deque<List<Token>> pending = new ArrayDeque<>();
    markings.forEach(marking -> pending.add(fireVertex(marking, vertex)));
    Set<List<Token>> visited = new HashSet<>();
    markings = new HashSet<>();
    while (!pending.isEmpty()) {
      List<Token> marking = pending.remove();
      if (visited.add(marking)) {
        List<Vertex> enabled =
            listPositions(marking).filter(next -> mayFire(marking, next)).toList();
        enabled.forEach(next -> pending.add(fireVertex(marking, next)));
        if (enabled.stream().noneMatch(next -> mustFire(marking, next))) {
          markings.add(marking);
        }
      }
    }
  }

  /**
   * Keeps the markings with exactly these tasks, and with a token at each join that has an
   * incident. Returns false if there is none.
   */
  public boolean retainMarkings(
      List<String> sortedTaskIds, Set<String> incidentIds, boolean isRunning) {
    markings =
        markings.stream()
            .filter(marking -> marking.isEmpty() != isRunning)
            .filter(marking -> listTaskIds(marking).equals(sortedTaskIds))
            .filter(marking ->
                listPositions(marking).map(vertex -> vertex.id).toList().containsAll(incidentIds))
            .collect(Collectors.toSet());
    return !markings.isEmpty();
  }

  /** Returns whether a token may wait at a parallel join that no other token can reach. */
  public boolean mayLackParallelToken() {
    return markings.stream()
        .anyMatch(marking ->
            listPositions(marking).anyMatch(vertex -> vertex.type.equals(JoinModel.PARALLEL)));
  }

  private boolean mayFire(List<Token> marking, Vertex vertex) {
    return switch (vertex.type) {
      case JoinModel.TASK -> false;
      case JoinModel.PARALLEL -> marking.containsAll(incomingFlows.get(vertex));
      case JoinModel.INCLUSIVE ->
          listPositions(marking)
              .map(position -> findReachedFlows(position, vertex))
              .allMatch(flows -> flows.isEmpty() || flows.stream().anyMatch(marking::contains));
      default -> true;
    };
  }

  /** {@code vertex} may fire. */
  private static boolean mustFire(List<Token> marking, Vertex vertex) {
    return !vertex.type.equals(JoinModel.INCLUSIVE)
        || listPositions(marking)
            .allMatch(position -> marking.containsAll(findReachedFlows(position, vertex)));
  }

  private List<Token> fireVertex(List<Token> marking, Vertex vertex) {
    List<Token> next = new ArrayList<>(marking);
    boolean isJoin = Set.of(JoinModel.PARALLEL, JoinModel.INCLUSIVE).contains(vertex.type);
    marking.stream()
        .filter(token -> token.target().equals(vertex))
        .distinct()
        .limit(isJoin ? Long.MAX_VALUE : 1)
        .forEach(next::remove);
    vertex.getTakenTargets().forEach(target -> next.add(new Token(vertex, target)));
    next.sort(TOKEN_ORDER);
    return next;
  }

  /** Returns the flows into {@code join} that a path from {@code position} reaches first. */
  private static Set<Token> findReachedFlows(Vertex position, Vertex join) {
    Set<Token> flows = new HashSet<>();
    Set<Vertex> visited = new HashSet<>(Set.of(join));
    Deque<Vertex> pending = new ArrayDeque<>(List.of(position));
    while (!pending.isEmpty()) {
      Vertex vertex = pending.remove();
      if (visited.add(vertex)) {
        pending.addAll(listTargets(vertex));
        if (listTargets(vertex).contains(join)) {
          flows.add(new Token(vertex, join));
        }
      }
    }
    return flows;
  }

  private static List<String> listTaskIds(List<Token> marking) {
    return marking.stream()
        .map(Token::target)
        .filter(vertex -> vertex.type.equals(JoinModel.TASK))
        .map(task -> task.id)
        .toList();
  }

  private static Stream<Vertex> listPositions(List<Token> marking) {
    return marking.stream().map(Token::target).distinct();
  }

  private static List<Vertex> listTargets(Vertex vertex) {
    return Stream.concat(vertex.successors.stream(), vertex.jumpTargets.stream()).toList();
  }
}
