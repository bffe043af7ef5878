package io.tierflow.engine.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * Random nested blocks and loops, with a token game that runs them. It searches no paths: a split
 * tells its join how many tokens to expect. Jumps that are never taken make the graph unstructured
 * and cannot change that number.
 */
public final class JoinModel {
  public static final String TASK = "serviceTask";

  private static final String EXCLUSIVE = "exclusiveGateway";
  static final String INCLUSIVE = "inclusiveGateway";
  static final String PARALLEL = "parallelGateway";

  /** A flow node. Its id is random, so that it says nothing about its position. */
  public static final class Vertex {
    public final String type;
    public final String id;
    public final List<Vertex> successors = new ArrayList<>();
    public final List<Vertex> jumpTargets = new ArrayList<>();

    private final List<Vertex> selectedSuccessors = new ArrayList<>();

    /** The end of the block that this vertex begins, or the vertex itself. */
    private Vertex join = this;

    private int expectedTokenCount;
    private Vertex takenJumpTarget;

    private Vertex(String type, String id) {
      this.type = type;
      this.id = id;
    }

    /** A decision reads the ids of its selected successors from the variable with its own id. */
    public boolean isDecision() {
      return successors.size() > 1 && !type.equals(PARALLEL);
    }

    List<Vertex> getTakenTargets() {
      if (takenJumpTarget != null) {
        return List.of(takenJumpTarget);
      }
      return isDecision() ? selectedSuccessors : successors;
    }
  }

  private final SplittableRandom random;

  /** In topological order, apart from the returns of loops. */
  private final List<Vertex> vertices = new ArrayList<>();

  private final List<Vertex> activeTasks = new ArrayList<>();

  public JoinModel(long seed, int jumpCount) {
    random = new SplittableRandom(seed);
    Vertex start = addVertex("startEvent", List.of());
    addVertex("endEvent", List.of(addBlock(start, 3)));
    List<Vertex> sources =
        vertices.stream()
            .filter(vertex -> vertex.type.equals(EXCLUSIVE) && vertex.successors.size() == 1)
            .toList();
    List<Vertex> targets =
        vertices.stream().filter(vertex -> Set.of(TASK, INCLUSIVE).contains(vertex.type)).toList();
    for (int index = 0; index < jumpCount; index++) {
      Vertex source = selectVertex(sources);
      Vertex target = selectVertex(targets);
      if (!source.successors.contains(target) && !source.jumpTargets.contains(target)) {
        source.jumpTargets.add(target);
      }
    }
    leaveVertex(start);
  }

  public List<Vertex> getVertices() {
    return vertices;
  }

  public List<String> getActiveTaskIds() {
    return activeTasks.stream().map(task -> task.id).sorted().toList();
  }

  /** Returns the task's result, which decides the gateway that follows it. */
  public String completeTask(String id) {
    Vertex task =
        activeTasks.stream().filter(active -> active.id.equals(id)).findAny().orElseThrow();
    activeTasks.remove(task);
    String variable = selectSuccessors(task.successors.getFirst());
    leaveVertex(task);
    return "{" + variable + "}";
  }

  /**
   * Decides every gateway anew, and returns the variables. Some now take a jump, so the counted
   * tokens no longer apply. A jump back to a gateway is never taken: it could form a cycle without
   * a task.
   */
  public String selectSuccessorsAndJumps() {
    List<String> variables = new ArrayList<>();
    for (Vertex vertex : vertices) {
      if (vertex.isDecision()) {
        variables.add(selectSuccessors(vertex));
      } else if (!vertex.jumpTargets.isEmpty()) {
        Vertex target = selectVertex(vertex.jumpTargets);
        boolean isTaken =
            random.nextInt(3) == 0
                && (target.type.equals(TASK)
                    || vertices.indexOf(target) > vertices.indexOf(vertex));
        vertex.takenJumpTarget = isTaken ? target : null;
        variables.add("'%sJump':%s".formatted(vertex.id, isTaken ? "'" + target.id + "'" : "null"));
      }
    }
    return "{" + String.join(",", variables) + "}";
  }

  /** Returns the variable as a property of a JSON object. */
  private String selectSuccessors(Vertex vertex) {
    Vertex selected = selectVertex(vertex.successors);
    vertex.selectedSuccessors.clear();
    vertex.successors.stream()
        .filter(other ->
            other.equals(selected) || (vertex.type.equals(INCLUSIVE) && random.nextBoolean()))
        .forEach(vertex.selectedSuccessors::add);
    return vertex.selectedSuccessors.stream()
        .map(successor -> successor.id)
        .collect(Collectors.joining("','", "'" + vertex.id + "':['", "']"));
  }

  private void leaveVertex(Vertex vertex) {
    List<Vertex> targets = vertex.getTakenTargets();
    if (!vertex.join.equals(vertex)) {
      vertex.join.expectedTokenCount = targets.size();
    }
    for (Vertex target : targets) {
      if (target.type.equals(TASK)) {
        activeTasks.add(target);
      } else if (--target.expectedTokenCount <= 0) {
        leaveVertex(target);
      }
    }
  }

  /** Adds a block that begins with a task, and returns the exclusive gateway that ends it. */
  private Vertex addBlock(Vertex predecessor, int depth) {
    Vertex task = addVertex(TASK, List.of(predecessor));
    Vertex last =
        switch (depth == 0 ? 0 : random.nextInt(8)) {
          case 0 -> task;
          case 1 -> addLoop(task, depth);
          case 2 -> addBlock(addBranches(task, INCLUSIVE, depth), depth - 1);
          case 3 -> addBranches(task, EXCLUSIVE, depth);
          case 4 -> addBranches(task, PARALLEL, depth);
          default -> addBranches(task, INCLUSIVE, depth);
        };
    return addVertex(EXCLUSIVE, List.of(last));
  }

  private Vertex addBranches(Vertex task, String type, int depth) {
    Vertex split = addVertex(type, List.of(task));
    List<Vertex> ends = new ArrayList<>();
    for (int count = random.nextInt(4) == 0 ? 3 : 2; count > 0; count--) {
      ends.add(addBlock(split, random.nextInt(depth)));
    }
    split.join = addVertex(type, ends);
    return split.join;
  }

  /** Returns the loop's exit, which precedes or follows its body. */
  private Vertex addLoop(Vertex task, int depth) {
    Vertex entry = addVertex(EXCLUSIVE, List.of(task));
    Vertex bodyEnd = addBlock(entry, depth - 1);
    Vertex last = addVertex(EXCLUSIVE, List.of(addVertex(TASK, List.of(bodyEnd))));
    last.successors.add(task);
    return random.nextBoolean() ? entry : last;
  }

  private Vertex addVertex(String type, List<Vertex> predecessors) {
    Vertex vertex = new Vertex(type, "n" + random.nextInt(10) + "_" + vertices.size());
    predecessors.forEach(predecessor -> predecessor.successors.add(vertex));
    vertices.add(vertex);
    return vertex;
  }

  private Vertex selectVertex(List<Vertex> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }
}
