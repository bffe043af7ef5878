package io.tierflow.engine.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * One inclusive join with random branches, and a token game that runs it. The branches have nested
 * blocks, exits, loops and a shared handler. Flows may bypass the join, and rework loops return
 * from behind it into the branches. The game searches no paths: the generator knows which vertices
 * lie between the split and the join, and the join fires when none of them has a token.
 */
public final class ReworkModel {
  /** The BPMN element of a vertex. */
  public enum Kind {
    START("startEvent"),
    END("endEvent"),
    TERMINATE("endEvent"),
    TASK("serviceTask"),
    EXCLUSIVE("exclusiveGateway"),
    INCLUSIVE("inclusiveGateway"),
    PARALLEL("parallelGateway");

    public final String tag;

    Kind(String tag) {
      this.tag = tag;
    }
  }

  /** A flow node. */
  public static final class Vertex {
    public final Kind kind;
    public final String id;
    public final List<Vertex> successors = new ArrayList<>();

    /** The targets of the task's error boundary event, if it has one. */
    public final List<Vertex> errorHandlers = new ArrayList<>();

    private List<Vertex> selectedSuccessors = successors;
    private int requiredTokenCount = 1;
    private int tokenCount;

    private Vertex(Kind kind, String id) {
      this.kind = kind;
      this.id = id;
    }

    /** A decision reads the ids of its selected successors from the variable with its own id. */
    public boolean isDecision() {
      return successors.size() > 1 && kind != Kind.PARALLEL;
    }
  }

  private final SplittableRandom random;
  private final List<Vertex> vertices = new ArrayList<>();
  private final List<Vertex> activeTasks = new ArrayList<>();
  private final List<Vertex> branchVertices;
  private final Vertex handler;
  private final Vertex join;

  /** The tokens that have entered the handler since the join last fired. */
  private int handledCount;

  public ReworkModel(long seed) {
    random = new SplittableRandom(seed);
    Vertex bypass = addVertex(Kind.EXCLUSIVE, addVertex(Kind.START));
    Vertex split = addVertex(random.nextBoolean() ? Kind.INCLUSIVE : Kind.PARALLEL, bypass);
    int firstBranchIndex = vertices.size();
    handler = addVertex(Kind.TASK);
    List<Vertex> ends = new ArrayList<>(List.of(handler, addTask(split)));
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      ends.add(addBlock(split, 2));
    }
    branchVertices = List.copyOf(vertices.subList(firstBranchIndex, vertices.size()));
    join = addVertex(Kind.INCLUSIVE, ends.toArray(Vertex[]::new));

    Vertex review = addVertex(Kind.TASK, join);
    if (random.nextBoolean()) {
      bypass.successors.add(review);
    }
    Vertex rework = addVertex(Kind.EXCLUSIVE, review);
    addVertex(Kind.END, rework);
    if (random.nextBoolean()) {
      rework.successors.add(bypass);
    }
    branchVertices.stream()
        .filter(vertex -> vertex.kind == Kind.TASK && random.nextInt(3) == 0)
        .forEach(rework.successors::add);
  }

  public List<Vertex> getVertices() {
    return vertices;
  }

  public List<Vertex> getActiveTasks() {
    return activeTasks;
  }

  /** Selects the successors of every decision, and returns them as variables. */
  public String selectSuccessors() {
    List<String> variables = new ArrayList<>();
    for (Vertex vertex : vertices.stream().filter(Vertex::isDecision).toList()) {
      Vertex selected = vertex.successors.get(random.nextInt(vertex.successors.size()));
      boolean endsBranch =
          branchVertices.contains(vertex)
              && (selected.kind == Kind.TERMINATE || selected.equals(handler));
      if (endsBranch && random.nextInt(3) > 0) {
        selected = vertex.successors.getLast();
      }
      vertex.selectedSuccessors = new ArrayList<>();
      for (Vertex next : vertex.successors) {
        if (next.equals(selected) || (vertex.kind == Kind.INCLUSIVE && random.nextInt(4) > 0)) {
          vertex.selectedSuccessors.add(next);
        }
      }
      variables.add(
          vertex.selectedSuccessors.stream()
              .map(next -> next.id)
              .collect(Collectors.joining("','", "'" + vertex.id + "':['", "']")));
    }
    return "{" + String.join(",", variables) + "}";
  }

  public void startInstance() {
    removeTokens();
    leaveVertex(vertices.getFirst());
  }

  /**
   * Returns whether the run has no defined result: a second token has entered the handler, or a
   * parallel block lacks a token that no task can supply.
   */
  public boolean isUnsound() {
    return handledCount > 1
        || (branchVertices.stream().anyMatch(vertex -> vertex.tokenCount > 0)
            && activeTasks.isEmpty());
  }

  public void finishTask(Vertex task, boolean throwsError) {
    activeTasks.remove(task);
    (throwsError ? task.errorHandlers : task.successors).forEach(this::enterVertex);
    if (join.tokenCount > 0
        && branchVertices.stream()
            .noneMatch(vertex -> vertex.tokenCount > 0 || activeTasks.contains(vertex))) {
      join.tokenCount = 0;
      handledCount = 0;
      leaveVertex(join);
    }
  }

  private void enterVertex(Vertex vertex) {
    if (vertex.kind == Kind.TASK) {
      activeTasks.add(vertex);
      handledCount += vertex.equals(handler) ? 1 : 0;
    } else if (vertex.kind == Kind.TERMINATE) {
      removeTokens();
    } else if (++vertex.tokenCount == vertex.requiredTokenCount && !vertex.equals(join)) {
      vertex.tokenCount = 0;
      leaveVertex(vertex);
    }
  }

  private void leaveVertex(Vertex vertex) {
    vertex.selectedSuccessors.forEach(this::enterVertex);
  }

  private void removeTokens() {
    activeTasks.clear();
    handledCount = 0;
    vertices.forEach(vertex -> vertex.tokenCount = 0);
  }

  /** Returns the last vertex of the block, which has no successor yet, or is a decision. */
  private Vertex addBlock(Vertex predecessor, int depth) {
    return switch (random.nextInt(depth == 0 ? 2 : 6)) {
      case 0 -> addTask(predecessor);
      case 1 -> {
        Vertex exit = addVertex(Kind.EXCLUSIVE, addTask(predecessor));
        addVertex(Kind.TERMINATE, exit);
        yield exit;
      }
      case 2 -> addBlock(addBlock(predecessor, depth - 1), depth - 1);
      case 3 -> {
        Vertex skip = addVertex(Kind.EXCLUSIVE, addVertex(Kind.TASK, predecessor));
        yield addVertex(Kind.EXCLUSIVE, skip, addBlock(skip, depth - 1));
      }
      case 4 -> {
        Vertex fork = addVertex(Kind.PARALLEL, addVertex(Kind.TASK, predecessor));
        Vertex merge =
            addVertex(Kind.PARALLEL, addBlock(fork, depth - 1), addBlock(fork, depth - 1));
        merge.requiredTokenCount = 2;
        yield addTask(merge);
      }
      default -> {
        Vertex entry = addVertex(Kind.EXCLUSIVE, predecessor);
        Vertex repetition = addVertex(Kind.EXCLUSIVE, addBlock(entry, depth - 1));
        repetition.successors.add(entry);
        yield repetition;
      }
    };
  }

  /** Adds a task that reaches the handler through a boundary event or a decision. */
  private Vertex addTask(Vertex predecessor) {
    Vertex task = addVertex(Kind.TASK, predecessor);
    if (random.nextBoolean()) {
      task.errorHandlers.add(handler);
      return task;
    }
    Vertex decision = addVertex(Kind.EXCLUSIVE, task);
    decision.successors.add(handler);
    return decision;
  }

  private Vertex addVertex(Kind kind, Vertex... predecessors) {
    Vertex vertex = new Vertex(kind, "n" + vertices.size());
    List.of(predecessors).forEach(predecessor -> predecessor.successors.add(vertex));
    vertices.add(vertex);
    return vertex;
  }
}
