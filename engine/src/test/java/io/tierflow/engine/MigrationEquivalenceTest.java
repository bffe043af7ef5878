package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createListeners;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static io.tierflow.engine.RepairClient.createPlan;
import static io.tierflow.protocol.schema.Response.Status.FAILED_PRECONDITION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Compares an instance that migrates between different models with one that starts in the target.
 */
class MigrationEquivalenceTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final String VARIABLES = "{'key':'k','items':[1,2,3]}";
  private static final String FAILING_MAPPING =
      createMappings("output total=" + InstanceDriver.FAILING);
  private static final String FAILING_OUTPUT = "assert(cost, isFixed = true)";

  /** The first due time is the same, so the kept one equals the target's. */
  private static final List<String> TIMERS =
      List.of(
          createTimer("timeDuration", "PT1H"),
          createTimer("timeCycle", "R2/PT1H"),
          createTimer("timeCycle", "R/PT1H"));

  /** What the two models of one run share. */
  private record Structure(String type, int loopKind) {}

  @Test
  void migratedInstanceEqualsOneOfTheTarget() {
    int acceptedCount = 0;
    long seedCount = Long.getLong("models.seedCount", 200);
    for (long seed = 1; seed <= seedCount; seed++) {
      acceptedCount += compareInstances(new Random(seed), seed) ? 1 : 0;
    }
    assertThat(acceptedCount).isGreaterThan((int) (seedCount * 0.8));
  }

  /** Returns false if the migration is refused. */
  private static boolean compareInstances(Random random, long seed) {
    Structure structure =
        new Structure(
            pickItem(random, List.of("serviceTask", "userTask", "subProcess")), random.nextInt(3));
    // The source then fails for all results, so that the migration precedes each completion.
    boolean hasResults = !structure.type().equals("subProcess") && random.nextBoolean();
    String source = createModel(random, structure, hasResults);
    String target = createModel(random, structure, false);
    InstanceDriver plain = startInstance(seed, target);
    InstanceDriver migrated = startInstance(seed, source);
    for (InstanceDriver driver :
        hasResults ? List.of(plain, migrated) : List.<InstanceDriver>of()) {
      driver.getView().getActiveElementsList().forEach(driver::tryComplete);
    }
    RepairClient repair = new RepairClient(migrated.client);
    InstanceView before = migrated.getView();
    Response response =
        migrated.client.sendRequest(
            repair.createMigrateRequest(
                migrated.key, createPlan(repair.deployProcess("process", target))));
    if (response.getStatus() != Response.Status.OK) {
      assertThat(response.getStatus())
          .as(response.getErrorMessage())
          .isEqualTo(FAILED_PRECONDITION);
      assertThat(migrated.getView()).isEqualTo(before);
      return false;
    }
    String description = "seed %d, from %s%nto %s".formatted(seed, source, target);
    Map<String, String> expected = finishInstance(plain, hasResults);
    Map<String, String> actual = finishInstance(migrated, hasResults);
    if (hasResults) {
      // An element may have passed its mappings and listeners in the source, which were others.
      expected.remove("total");
      assertThat(actual).as(description).containsAllEntriesOf(expected);
      List.of(plain, migrated).forEach(driver -> driver.completedIds.removeIf("x"::equals));
    } else {
      assertThat(actual).as(description).isEqualTo(expected);
    }
    assertThat(migrated.completedIds).as(description).isEqualTo(plain.completedIds);
    return true;
  }

  private static InstanceDriver startInstance(long seed, String model) {
    TestClient client = new TestClient(new MemoryCluster(seed));
    client.deployResource(createProcess("process", model));
    InstanceDriver driver =
        new InstanceDriver(client, client.createInstance("process", "k", VARIABLES));
    driver.runStep();
    return driver;
  }

  private static Map<String, String> finishInstance(InstanceDriver driver, boolean hasResults) {
    for (int hour = 0; hour < 3 && !hasResults; hour++) {
      driver.client.cluster.advanceTime(HOUR_MILLIS);
      driver.client.cluster.runFor(1_000);
    }
    return driver.runToEnd();
  }

  private static String createModel(Random random, Structure structure, boolean fails) {
    boolean failsInLoop = fails && structure.loopKind() > 0 && random.nextBoolean();
    boolean isSubProcess = structure.type().equals("subProcess");
    String mappings =
        fails && !failsInLoop
            ? FAILING_MAPPING
            : pickItem(
                random,
                failsInLoop ? List.of("") : List.of("", createMappings("output total=cost")));
    String listeners =
        fails ? "" : pickItem(random, List.of("", createListeners("execution", "end listener")));
    String output =
        failsInLoop ? FAILING_OUTPUT : pickItem(random, List.of("cost", "price", "[cost, item]"));
    String loop =
        structure.loopKind() == 0
            ? ""
            : createLoop(
                structure.loopKind() == 2,
                "outputCollection='%s' outputElement='=%s'"
                    .formatted(pickItem(random, List.of("outputs", "results")), output),
                "");
    String implementation =
        switch (structure.type()) {
          case "serviceTask" -> createJobType("x");
          case "userTask" ->
              "<zeebe:userTask/>"
                  + pickItem(random, List.of("", "<zeebe:formDefinition formId='form'/>"));
          default -> "";
        };
    String children =
        isSubProcess
            ? connectItems(createNode("startEvent", "in"), createTask("x1"), createTask("second"))
            : "";
    String handler = pickItem(random, List.of("", "refund", "cancel"));
    return connectItems(
            START,
            createTask("book"),
            createNode(
                structure.type(),
                "x",
                createExtensions(implementation, mappings, listeners),
                loop,
                children),
            createTask("review"),
            createNode("intermediateThrowEvent", "throw", "<compensateEventDefinition/>"))
        + connectItems(
            createBoundary("late", "x", false, pickItem(random, TIMERS)), createTask("remind"))
        + (handler.isEmpty() ? "" : createHandler("book", handler));
  }

  static String createHandler(String activityId, String handlerId) {
    return createNode(
            "boundaryEvent",
            "undo attachedToRef='" + activityId + "'",
            "<compensateEventDefinition/>")
        + createTask(handlerId + " isForCompensation='true'")
        + "<association id='association' sourceRef='undo' targetRef='%s'/>".formatted(handlerId);
  }

  private static <T> T pickItem(Random random, List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
