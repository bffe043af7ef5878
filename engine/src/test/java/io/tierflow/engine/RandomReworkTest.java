package io.tierflow.engine;

import static io.tierflow.engine.Models.ERROR;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.reference.ReworkModel;
import io.tierflow.engine.reference.ReworkModel.Vertex;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * An inclusive join whose branches rework loops enter fires exactly when {@link ReworkModel} does.
 */
class RandomReworkTest extends EngineFixture {
  private static final int SEED_COUNT = Integer.getInteger("engine.reworkSeeds", 300);
  private static final int INSTANCE_COUNT = 5;
  private static final int MAX_JOB_COUNT = 30;

  private final Map<String, Deque<LeasedJob>> jobsByType = new HashMap<>();

  @Test
  void joinFiresWhenItsBranchesHaveNoToken() {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      ReworkModel model = new ReworkModel(seed);
      SplittableRandom random = new SplittableRandom(-seed);
      client.deployResource(formatModel(model, random));
      for (int index = 0; index < INSTANCE_COUNT; index++) {
        runInstance(seed, model, random);
      }
    }
  }

  private void runInstance(long seed, ReworkModel model, SplittableRandom random) {
    long key = client.createInstance("process", "k", model.selectSuccessors());
    model.startInstance();
    jobsByType.clear();
    for (int jobCount = 0; jobCount < MAX_JOB_COUNT; jobCount++) {
      List<Vertex> tasks = model.getActiveTasks();
      if (tasks.isEmpty()) {
        break;
      }
      Vertex task = tasks.get(random.nextInt(tasks.size()));
      boolean throwsError = !task.errorHandlers.isEmpty() && random.nextInt(3) == 0;
      client.setVariables(key, model.selectSuccessors());
      finishJob(task, throwsError);
      model.finishTask(task, throwsError);
      if (model.isUnsound()) {
        break;
      }

      List<String> expectedIds =
          model.getActiveTasks().stream().map(active -> active.id).sorted().toList();
      List<String> actualIds = client.isRunning(key) ? client.getActiveElementIds(key) : List.of();
      assertThat(actualIds)
          .as("active tasks of seed %d after %s", seed, task.id)
          .containsExactlyInAnyOrderElementsOf(expectedIds);
    }
    client.cancelInstance(key);
  }

  private void finishJob(Vertex task, boolean throwsError) {
    Deque<LeasedJob> jobs = jobsByType.computeIfAbsent(task.id, _ -> new ArrayDeque<>());
    jobs.addAll(client.activateJobs(task.id));
    if (throwsError) {
      throwError(jobs.remove(), "E1", "{}");
    } else {
      client.completeJob(jobs.remove(), "{}");
    }
  }

  private static String formatModel(ReworkModel model, SplittableRandom random) {
    List<String> parts = new ArrayList<>();
    for (Vertex vertex : model.getVertices()) {
      parts.add(
          switch (vertex.kind) {
            case TASK -> createTask(vertex.id);
            case TERMINATE -> createNode(vertex.kind.tag, vertex.id, "<terminateEventDefinition/>");
            default -> createNode(vertex.kind.tag, vertex.id);
          });
      for (Vertex target : vertex.successors) {
        String condition = "=list contains(%s, \"%s\")".formatted(vertex.id, target.id);
        parts.add(
            vertex.isDecision()
                ? connectItems(vertex.id, condition, target.id)
                : connectItems(vertex.id, target.id));
      }
      for (Vertex handler : vertex.errorHandlers) {
        parts.add(
            connectItems(createBoundary(vertex.id + "Error", vertex.id, true, ERROR), handler.id));
      }
    }
    Collections.shuffle(parts, random);
    return createProcess("process", parts.toArray(String[]::new));
  }
}
