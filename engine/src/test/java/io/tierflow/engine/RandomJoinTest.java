package io.tierflow.engine;

import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.reference.JoinModel;
import io.tierflow.engine.reference.JoinModel.Vertex;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares inclusive joins in random graphs with {@link JoinModel}. A jump that is never taken may
 * delay a join, but no join fires early, waits forever or depends on the order of the document.
 */
class RandomJoinTest {
  private static final int SEED_COUNT = Integer.getInteger("engine.joinSeeds", 200);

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
  @Test
  @ExpectedFailure(message = "instance of seed 205 is running")
  void joinWaitsForABranchThatJumpsEnterAndLeave() {
    runModel(205, 4, 1);
  }

  /** Returns the active tasks before each completion. */
  private static List<List<String>> runModel(long seed, int jumpCount, long documentSeed) {
    JoinModel model = new JoinModel(seed, jumpCount);
    TestClient client = new TestClient(new MemoryCluster(seed));
    client.deployResource(formatModel(model, documentSeed));
    long key = client.createInstance("process", "k", "{}");
    SplittableRandom random = new SplittableRandom(-seed);
    List<List<String>> trace = new ArrayList<>();
    while (!model.getActiveTaskIds().isEmpty()) {
      List<String> taskIds = client.getActiveElementIds(key).stream().sorted().toList();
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

  private static String formatModel(JoinModel model, long documentSeed) {
    List<String> parts = new ArrayList<>();
    for (Vertex vertex : model.getVertices()) {
      parts.add(
          vertex.type.equals(JoinModel.TASK)
              ? createTask(vertex.id)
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
      vertex.jumpTargets.forEach(target -> parts.add(connectItems(vertex.id, "=false", target.id)));
    }
    Collections.shuffle(parts, new SplittableRandom(documentSeed));
    return createProcess("process", parts.toArray(String[]::new));
  }
}
