package io.tierflow.engine;

import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.reference.JoinBounds;
import io.tierflow.engine.reference.JoinModel;
import io.tierflow.engine.reference.JoinModel.Vertex;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs inclusive joins in random graphs. Every state must lie within the two rules of {@link
 * JoinBounds}, and joins that wait for each other must have incidents. While no jump is taken and
 * the inner join of each deadlock is resolved, no join fires early by the count of {@link
 * JoinModel} either, or depends on the order of the document.
 */
@Tag("slow")
class RandomJoinTest {
  private static final int SEED_COUNT = Integer.getInteger("engine.joinSeeds", 200);

  /**
   * The count asks for more than either rule, because it knows that no jump is taken. With four
   * jumps, BPMN 2.0 and the engine fire earlier than the count in 4 of 5,000 models.
   */
  private static final int COUNTED_SEED_COUNT = 200;

  private static final int MAX_STEP_COUNT = 40;
  private static final String INNER_SUFFIX = "Inner";

  /** The elements that represent a model's tasks and jumps. */
  enum Variant {
    PLAIN,
    SUB_PROCESS,
    MULTI_INSTANCE,
    LINK_EVENTS
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4})
  void joinsFireOncePerSplitInAnyDocumentOrder(int jumpCount) {
    for (int seed = 1; seed <= COUNTED_SEED_COUNT; seed++) {
      assertThat(runModel(seed, jumpCount, 1))
          .as("states of seed %d in another document order", seed)
          .isEqualTo(runModel(seed, jumpCount, 2));
    }
  }

  /** Jumps bypass both joins of a deadlock, so the graph does not say which is the inner one. */
  @Test
  void deadlockThatJumpsEnterAndLeaveOnBothSidesRaisesIncidents() {
    assertThat(runModel(905, 4, 1)).anyMatch(state -> state.incidentIds().size() > 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void joinsStayWithinBothRulesIfJumpsAreTakenAndAnyIncidentIsResolved(int jumpCount) {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      runModelWithJumps(seed, jumpCount);
    }
  }

  /** A second token waits on one flow while the first, which can return to another, leaves. */
  @ParameterizedTest
  @CsvSource({"205, 2", "775, 4"})
  void joinAwaitsTheTokenOfItsOwnFiring(int seed, int jumpCount) {
    runModelWithJumps(seed, jumpCount);
  }

  private static void runModelWithJumps(int seed, int jumpCount) {
    Run run = new Run(seed, jumpCount, 1, Variant.PLAIN);
    SplittableRandom random = new SplittableRandom(-seed);
    for (int step = 0; step < MAX_STEP_COUNT; step++) {
      State state = run.readState();
      List<String> ids = new ArrayList<>(state.taskIds());
      ids.addAll(state.incidentIds());
      if (ids.isEmpty()) {
        assertThat(!run.isRunning() || run.bounds.mayLackParallelToken())
            .as("instance of seed %d has ended, or waits at a parallel join", seed)
            .isTrue();
        break;
      }
      run.client.setVariables(run.key, run.model.selectSuccessorsAndJumps());
      run.leaveElement(ids.get(random.nextInt(ids.size())), "{}");
    }
  }

  /** Jumps make a branch of the join look like a loop from behind it. */
  @ParameterizedTest
  @ValueSource(ints = {197, 205, 228, 744})
  void joinWaitsForABranchThatJumpsEnterAndLeave(int seed) {
    runModel(seed, 4, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {444, 595})
  void joinWaitsForEveryBranchThatJumpsEnterAndLeave(int seed) {
    runModel(seed, 4, 1);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "PLAIN")
  void joinsFireAtTheSameTimesInAnEquivalentModel(Variant variant) {
    for (int seed = 1; seed <= COUNTED_SEED_COUNT / 2; seed++) {
      assertThat(runModel(seed, 2, 1, variant))
          .as("active tasks of seed %d", seed)
          .isEqualTo(runModel(seed, 2, 1));
    }
  }

  private static List<State> runModel(long seed, int jumpCount, long documentSeed) {
    return runModel(seed, jumpCount, documentSeed, Variant.PLAIN);
  }

  /** Returns the state before each completion and resolution. */
  private static List<State> runModel(
      long seed, int jumpCount, long documentSeed, Variant variant) {
    Run run = new Run(seed, jumpCount, documentSeed, variant);
    SplittableRandom random = new SplittableRandom(-seed);
    List<State> trace = new ArrayList<>();
    for (State state = run.readState(); run.isRunning(); state = run.readState()) {
      trace.add(state);
      List<String> taskIds = state.taskIds();
      List<String> expectedIds = run.model.getActiveTaskIds();
      assertThat(taskIds)
          .as("active tasks of seed %d", seed)
          .doesNotHaveDuplicates()
          .isSubsetOf(expectedIds);
      if (jumpCount == 0) {
        assertThat(state).as("state of seed %d", seed).isEqualTo(new State(expectedIds, List.of()));
      }
      if (state.incidentIds().isEmpty()) {
        assertThat(taskIds).as("active tasks of seed %d", seed).isNotEmpty();
        String taskId = taskIds.get(random.nextInt(taskIds.size()));
        run.leaveElement(taskId, run.model.completeTask(taskId));
      } else {
        run.leaveElement(state.incidentIds().getFirst(), "{}");
      }
    }
    assertThat(run.model.getActiveTaskIds()).as("remaining tasks of seed %d", seed).isEmpty();
    return trace;
  }

  /** The tasks are sorted by id, and the joins with an incident from the innermost. */
  private record State(List<String> taskIds, List<String> incidentIds) {}

  /** An instance of a model, and its bounds. */
  private static final class Run {
    final long seed;
    final Variant variant;
    final JoinModel model;
    final JoinBounds bounds;
    final TestClient client;
    final long key;
    final Map<String, Long> incidentKeysById = new HashMap<>();
    final Map<String, Deque<LeasedJob>> jobsByType = new HashMap<>();

    Run(long seed, int jumpCount, long documentSeed, Variant variant) {
      this.seed = seed;
      this.variant = variant;
      model = new JoinModel(seed, jumpCount);
      bounds = new JoinBounds(model);
      client = new TestClient(new MemoryCluster(seed));
      client.deployResource(formatModel(model, documentSeed, variant));
      key = client.createInstance("process", "k", "{'items':[1]}");
    }

    boolean isRunning() {
      return client.isRunning(key);
    }

    /** Also checks the state against the bounds. */
    State readState() {
      incidentKeysById.clear();
      for (IncidentView incident : client.queryInstance(key).getInstance().getIncidentsList()) {
        assertThat(incident.getErrorMessage()).contains("wait for each other");
        assertThat(incidentKeysById.put(incident.getElementId(), incident.getIncidentKey()))
            .isNull();
      }
      List<String> ids = new ArrayList<>(client.getActiveElementIds(key));
      ids.removeIf(id -> id.endsWith(INNER_SUFFIX) || incidentKeysById.containsKey(id));
      if (variant == Variant.MULTI_INSTANCE) {
        // A body and its only instance have the same id.
        Set.copyOf(ids).forEach(ids::remove);
      }
      State state =
          new State(
              ids.stream().sorted().toList(),
              model.getVertices().stream()
                  .map(vertex -> vertex.id)
                  .filter(incidentKeysById::containsKey)
                  .toList());
      assertThat(bounds.retainMarkings(state.taskIds(), incidentKeysById.keySet(), isRunning()))
          .as("both rules allow %s of seed %d", state, seed)
          .isTrue();
      return state;
    }

    /** Resolves a join's incident, or completes a task with {@code variables}. */
    void leaveElement(String id, String variables) {
      if (incidentKeysById.containsKey(id)) {
        assertThat(client.resolveIncident(incidentKeysById.get(id)).getStatus())
            .isEqualTo(Response.Status.OK);
      } else {
        Deque<LeasedJob> jobs = jobsByType.computeIfAbsent(id, _ -> new ArrayDeque<>());
        jobs.addAll(client.activateJobs(id));
        client.completeJob(jobs.remove(), variables);
      }
      bounds.leaveVertex(id);
    }
  }

  private static String formatTask(String id, Variant variant) {
    String extensions = createExtensions(createJobType(id));
    return switch (variant) {
      case PLAIN, LINK_EVENTS -> createTask(id);
      case MULTI_INSTANCE -> createNode(JoinModel.TASK, id, extensions, createLoop(false, "", ""));
      case SUB_PROCESS ->
          createSubProcess(id, createNode(JoinModel.TASK, id + INNER_SUFFIX, extensions));
    };
  }

  private static String formatJump(Vertex source, Vertex target, Variant variant) {
    String condition = "=%sJump = \"%s\"".formatted(source.id, target.id);
    if (variant != Variant.LINK_EVENTS) {
      return connectItems(source.id, condition, target.id);
    }
    String name = source.id + target.id;
    String link = "<linkEventDefinition name='" + name + "'/>";
    String throwEvent = createNode("intermediateThrowEvent", name + "Throw", link);
    return connectItems(source.id, condition, throwEvent)
        + connectItems(createCatch(name + "Catch", link), target.id);
  }

  private static String formatModel(JoinModel model, long documentSeed, Variant variant) {
    List<String> parts = new ArrayList<>();
    for (Vertex vertex : model.getVertices()) {
      parts.add(
          vertex.type.equals(JoinModel.TASK)
              ? formatTask(vertex.id, variant)
              : createNode(vertex.type, vertex.id));
      for (Vertex target : vertex.successors) {
        if (vertex.isDecision()) {
          String condition = "=list contains(%s, \"%s\")".formatted(vertex.id, target.id);
          parts.add(connectItems(vertex.id, condition, target.id));
        } else if (vertex.jumpTargets.isEmpty()) {
          parts.add(connectItems(vertex.id, target.id));
        } else {
          parts.add(connectItems(vertex.id, "=" + vertex.id + "Jump = null", target.id));
        }
      }
      vertex.jumpTargets.forEach(target -> parts.add(formatJump(vertex, target, variant)));
    }
    Collections.shuffle(parts, new SplittableRandom(documentSeed));
    return createProcess("process", parts.toArray(String[]::new));
  }
}
