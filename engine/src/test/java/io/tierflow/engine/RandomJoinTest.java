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

import io.tierflow.engine.reference.JoinModel;
import io.tierflow.engine.reference.JoinModel.Vertex;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares inclusive joins in random graphs with {@link JoinModel}. A jump that is never taken may
 * delay a join, but no join fires early, waits forever or depends on the order of the document.
 */
class RandomJoinTest {
  private static final int SEED_COUNT = Integer.getInteger("engine.joinSeeds", 200);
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
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      assertThat(runModel(seed, jumpCount, 1))
          .as("active tasks of seed %d in another document order", seed)
          .isEqualTo(runModel(seed, jumpCount, 2));
    }
  }

  /** Jumps bypass both joins of a deadlock, so the graph does not say which is the inner one. */
  @Test
  @ExpectedFailure(message = "active tasks of seed 905")
  void innerJoinFiresFirstInADeadlockThatJumpsEnterAndLeaveOnBothSides() {
    runModel(905, 4, 1);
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
    for (int seed = 1; seed <= SEED_COUNT / 2; seed++) {
      assertThat(runModel(seed, 2, 1, variant))
          .as("active tasks of seed %d", seed)
          .isEqualTo(runModel(seed, 2, 1));
    }
  }

  private static List<List<String>> runModel(long seed, int jumpCount, long documentSeed) {
    return runModel(seed, jumpCount, documentSeed, Variant.PLAIN);
  }

  /** Returns the active tasks before each completion. */
  private static List<List<String>> runModel(
      long seed, int jumpCount, long documentSeed, Variant variant) {
    JoinModel model = new JoinModel(seed, jumpCount);
    TestClient client = new TestClient(new MemoryCluster(seed));
    client.deployResource(formatModel(model, documentSeed, variant));
    long key = client.createInstance("process", "k", "{'items':[1]}");
    SplittableRandom random = new SplittableRandom(-seed);
    List<List<String>> trace = new ArrayList<>();
    while (!model.getActiveTaskIds().isEmpty()) {
      List<String> taskIds = listActiveTaskIds(client, key, variant);
      assertThat(taskIds)
          .as("active tasks of seed %d", seed)
          .isNotEmpty()
          .doesNotHaveDuplicates()
          .isSubsetOf(model.getActiveTaskIds());
      if (jumpCount == 0) {
        assertThat(taskIds).as("active tasks of seed %d", seed).isEqualTo(model.getActiveTaskIds());
      }
      trace.add(taskIds);
      String taskId = taskIds.get(random.nextInt(taskIds.size()));
      client.completeJob(taskId, model.completeTask(taskId));
    }
    assertThat(client.isRunning(key)).as("instance of seed %d is running", seed).isFalse();
    return trace;
  }

  private static List<String> listActiveTaskIds(TestClient client, long key, Variant variant) {
    List<String> ids = new ArrayList<>(client.getActiveElementIds(key));
    ids.removeIf(id -> id.endsWith(INNER_SUFFIX));
    if (variant == Variant.MULTI_INSTANCE) {
      // A body and its only instance have the same id.
      Set.copyOf(ids).forEach(ids::remove);
    }
    return ids.stream().sorted().toList();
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
    if (variant != Variant.LINK_EVENTS) {
      return connectItems(source.id, "=false", target.id);
    }
    String name = source.id + target.id;
    String link = "<linkEventDefinition name='" + name + "'/>";
    String throwEvent = createNode("intermediateThrowEvent", name + "Throw", link);
    return connectItems(source.id, "=false", throwEvent)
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
          parts.add(connectItems(vertex.id, "=true", target.id));
        }
      }
      vertex.jumpTargets.forEach(target -> parts.add(formatJump(vertex, target, variant)));
    }
    Collections.shuffle(parts, new SplittableRandom(documentSeed));
    return createProcess("process", parts.toArray(String[]::new));
  }
}
