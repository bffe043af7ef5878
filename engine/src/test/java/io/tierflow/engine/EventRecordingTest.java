package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.EventReplay.State;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.reference.ModelGenerator;
import io.tierflow.engine.reference.ModelWriter;
import io.tierflow.engine.reference.Node;
import io.tierflow.engine.reference.ReferenceInstance;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.CancelInstance;
import io.tierflow.protocol.schema.CompleteUserTask;
import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares what the events of an instance say with what a query of the instance returns. */
class EventRecordingTest extends EngineFixture {
  private static final int SEED_COUNT = Integer.getInteger("models.seedCount", 60);

  private final EventReplay replay = new EventReplay(cluster);

  /** The code of a page's kind is defined apart from the others. */
  @Test
  void eachRecordKindHasItsOwnCode() {
    assertThat(RecordKind.values())
        .allMatch(kind -> RecordKind.getKind(kind.startKey(0).build()) == kind);
  }

  @Test
  void messageThatReturnsToItsElementWritesNoPage() {
    client.deployResource(Models.createCollector(PROCESS));
    client.createInstance(PROCESS, "k", "{'key':'k','seen':[]}");
    requireDefaultBudget();

    client.publishMessage("scan", "k", 0, "{'value':1}");
    assertThat(describeEvents()).containsExactly("STARTED", "{receive=1}");

    client.publishMessage("scan", "k", 0, "{'value':-1}");
    assertThat(describeEvents())
        .containsExactly("STARTED", "{receive=1}", "COMPLETED", "{receive=-1}");
    assertThat(replay.events.get(2).getInstance().getCorrelationKey()).isEqualTo("k");
  }

  @Test
  void recordsJobsIncidentsAndOperationsInOrder() {
    cluster.historyLevel = Level.ELEMENTS;
    long key = deployAndStart("{}", connectItems(START, createTask("work"), END));
    client.activateJob("work");
    cluster.advanceTime(TestClient.JOB_TIMEOUT_MILLIS + 1);
    cluster.runFor(100);
    long jobKey = client.activateJob("work").getLease().getJobKey();
    client.sendAndExpectOk(
        client
            .startRequestForKey(jobKey)
            .setFailJob(FailJob.newBuilder().setJobKey(jobKey).setErrorMessage("broken")));
    client.cancelInstance(key);

    assertThat(describeEvents())
        .containsExactly(
            "STARTED",
            "start ACTIVATED",
            "work ACTIVATED",
            "start COMPLETED",
            "job CREATED",
            "{work=1}",
            "job TIMED_OUT",
            "job FAILED",
            "incident ACTIVE broken",
            "CANCELLATION",
            "TERMINATED",
            "work TERMINATED",
            "job CANCELED",
            "incident RESOLVED broken",
            "{work=-1}");
  }

  @Test
  void recordsTheEndOfEachUserTask() {
    String task =
        createNode(
            "userTask",
            "review",
            createExtensions("<zeebe:userTask/><zeebe:assignmentDefinition assignee='ada'/>"));
    long completedKey = deployAndStart("{}", connectItems(START, task, END));
    long cancelledKey = client.createInstance(PROCESS, "k", "{}");
    long taskKey =
        client
            .queryInstance(completedKey)
            .getInstance()
            .getActiveElements(0)
            .getElementInstanceKey();

    client.sendAndExpectOk(
        client
            .startRequestForKey(taskKey)
            .setCompleteUserTask(CompleteUserTask.newBuilder().setUserTaskKey(taskKey)));
    client.cancelInstance(cancelledKey);

    assertThat(describeEvents())
        .filteredOn(text -> text.startsWith("ada"))
        .containsExactly("ada CREATED", "ada CREATED", "ada COMPLETED", "ada CANCELED");
  }

  @Test
  void compactsAndTruncatesValuesAndOmitsRevertedInputs() {
    cluster.historyLevel = Level.VARIABLES;
    String failingTask =
        createNode(
            "serviceTask",
            "work",
            createExtensions(createJobType("=missing"), createMappings("input reverted=1")));
    deployAndStart(
        "{'list':[1, 'a b'],'text':'" + "€".repeat(5_000) + "'}", connectItems(START, failingTask));

    assertThat(replay.readEvents())
        .filteredOn(Event::hasVariable)
        .map(event -> event.getVariable().getValue() + " " + event.getVariable().getIsTruncated())
        .containsExactly("[1,\"a b\"] false", "\"" + "€".repeat(2_730) + " true");
  }

  @Test
  void instanceWithoutALevelGetsOneWithItsSnapshot() {
    cluster.historyLevel = Level.LEVEL_UNSPECIFIED;
    long key =
        deployAndStart(
            "{'key':'k'}", connectItems(START, createCatch("wait", createMessage("scan"))));
    assertThat(describeEvents()).isEmpty();

    cluster.historyLevel = Level.INSTANCES;
    AtomicInteger pendingCount = startSnapshots(key);
    cluster.waitUntil(() -> pendingCount.get() == 0);
    client.publishMessage("scan", "k", 0, "{}");

    assertThat(describeEvents()).containsExactly("STARTED", "{wait=1}", "COMPLETED", "{wait=-1}");
    assertThat(replay.events).map(Event::getIsSnapshot).containsExactly(true, true, false, false);
  }

  /** Jobs end before, at and after the walk's position, and new elements follow them. */
  @Test
  void snapshotOfALargeInstanceCountsEachTokenOnce() {
    String loop =
        createNode(
            "subProcess",
            "each",
            createLoop(false, "", ""),
            connectItems(
                createNode("startEvent", "begin"), createTask("first"), createTask("second")));
    long key = deployAndStart("{'items':" + formatRange(600) + "}", connectItems(START, loop, END));
    List<LeasedJob> jobs = new ArrayList<>();
    cluster.waitUntil(() -> {
      jobs.addAll(client.activateJobs("first"));
      return jobs.size() == 600;
    });
    EventReplay lateReplay = new EventReplay(cluster);
    cluster.pauseTasks();
    AtomicInteger pendingCount = startSnapshots(key);
    Random random = new Random(1);
    int completedCount = 0;
    while (pendingCount.get() > 0) {
      cluster.runPausedTasksOnce();
      for (int count = 0; count < 8; count++, completedCount++) {
        client.completeJob(jobs.remove(random.nextInt(jobs.size())), "{}");
      }
    }
    cluster.resumeTasks();
    client.completeJob(jobs.removeFirst(), "{}");

    assertThat(completedCount).isGreaterThan(8);
    Map<String, Integer> expected =
        Map.of("each", 600, "first", jobs.size(), "second", 600 - jobs.size());
    assertThat(lateReplay.readStates().get(key).tokens()).isEqualTo(expected);
    assertThat(replay.readStates().get(key).tokens()).isEqualTo(expected);
  }

  /** With a small budget, each snapshot takes many transactions, and commands come between them. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1_500})
  void eventsOfRandomModelsDescribeTheirState(int workLimit) {
    cluster.workLimit = workLimit;
    cluster.missProbability = 0.02;
    int comparisonCount = 0;
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      Node process = ModelGenerator.generateProcess(random);
      Map<String, Object> variables = Map.of("a", 1, "b", 0, "o", Map.of("x", 10, "z", 20));
      if (new ReferenceInstance(process, variables).hasExceededLimit()) {
        continue;
      }
      client.deployResource(ModelWriter.writeDocument(process));
      cluster.historyLevel = Level.VARIABLES;
      long key =
          client.createInstance(
              process.getId(), ModelWriter.CORRELATION_KEY, "{'a':1,'b':0,'o':{'x':10,'z':20}}");
      for (int round = 0; round < 6; round++) {
        EventReplay lateReplay = new EventReplay(cluster);
        waitUntilIdle();
        cluster.advanceTime(TestClient.JOB_TIMEOUT_MILLIS + 1);
        cluster.waitUntil(() -> !cluster.countRecords().containsKey(RecordKind.LEASE));
        completeJobDuringSnapshot(key, random);
        Map<Long, State> expected = new TreeMap<>();
        queryStates(key, expected);
        assertThat(replay.readStates()).as("seed %d, round %d", seed, round).isEqualTo(expected);
        assertThat(lateReplay.readStates())
            .as("seed %d, round %d, from the snapshot", seed, round)
            .isEqualTo(expected);
        comparisonCount += expected.size();
      }
      client.cancelInstance(key);
      waitUntilIdle();
      assertThat(replay.readStates()).as("seed %d", seed).isEmpty();
      assertThat(replay.tokenSumsByInstance.values()).as("seed %d", seed).allMatch(Map::isEmpty);
    }
    assertThat(comparisonCount).isGreaterThan(SEED_COUNT);
  }

  /**
   * The walk is cut short at a random element, also inside a called process or before one, and
   * while the elements of an earlier step are still being removed.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void tokensOfAnInstanceThatEndsDuringItsSnapshotReachZero(int workLimit) {
    cluster.workLimit = workLimit;
    String tasks =
        createNode(
            "serviceTask",
            "work",
            createExtensions(createJobType("work")),
            createLoop(false, "", ""));
    client.deployResource(Models.createProcess("child", connectItems(START, tasks, END)));
    String calls =
        createNode(
            "callActivity",
            "call",
            createExtensions("<zeebe:calledElement processId='child'/>"),
            createLoop(false, "", ""));
    client.deployResource(
        Models.createProcess(
            PROCESS,
            connectItems(START, calls, END),
            connectItems(
                Models.createBoundary("abort", "call", true, createMessage("scan")),
                createTask("after"))));
    for (int seed = 1; seed <= 30; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      long key = client.createInstance(PROCESS, "k", "{'key':'k','items':[1,2,3,4]}");
      waitUntilIdle();
      cluster.pauseTasks();
      if (seed % 2 == 0) {
        runTasksSlowlyUntilAnswered(
            client.submitRequest(client.createPublishRequest("scan", "k", 0, "{}"), 0));
      }
      for (int round = random.nextInt(2); round < 2; round++) {
        startSnapshots(key);
        for (int count = random.nextInt(12); count > 0; count--) {
          cluster.runPausedTasksOnce();
        }
      }
      runTasksSlowlyUntilAnswered(
          client.submitRequest(
              client
                  .startRequestForKey(key)
                  .setCancelInstance(CancelInstance.newBuilder().setInstanceKey(key)),
              0));
      cluster.resumeTasks();
      waitUntilIdle();

      assertThat(replay.readStates()).as("seed %d", seed).isEmpty();
      assertThat(replay.tokenSumsByInstance.values()).as("seed %d", seed).allMatch(Map::isEmpty);
    }
  }

  private void completeJobDuringSnapshot(long key, Random random) {
    List<LeasedJob> jobs = client.activateJobs(ModelWriter.JOB_TYPE);
    cluster.pauseTasks();
    AtomicInteger pendingCount = startSnapshots(key);
    for (int count = random.nextInt(6); count > 0; count--) {
      cluster.runPausedTasksOnce();
    }
    if (!jobs.isEmpty()) {
      long jobKey = jobs.get(random.nextInt(jobs.size())).getLease().getJobKey();
      String variables = "{'a':" + random.nextInt(2) + "}";
      runTasksSlowlyUntilAnswered(
          client.submitRequest(client.createCompleteRequest(jobKey, variables), 0));
    }
    cluster.resumeTasks();
    cluster.waitUntil(() -> pendingCount.get() == 0);
    waitUntilIdle();
  }

  /** Removals run in the background. */
  private void waitUntilIdle() {
    int pageCount;
    do {
      pageCount = cluster.eventPages.size();
      cluster.runFor(5 * MemoryCluster.TICK_MILLIS);
    } while (pageCount < cluster.eventPages.size()
        || cluster.countRecords().containsKey(RecordKind.STEP_QUEUE_PAGE));
  }

  private void queryStates(long key, Map<Long, State> states) {
    Response response = client.queryInstance(key);
    if (response.getStatus() != Response.Status.OK) {
      return;
    }
    InstanceView view = response.getInstance();
    State state = new State();
    states.put(key, state);
    state.variables().putAll(TestClient.parseVariables(view.getVariables()));
    state.variables().replaceAll((_, value) -> value.replace('\'', '"'));
    view.getIncidentsList()
        .forEach(incident -> state.incidentKeys().add(incident.getIncidentKey()));
    for (ElementView element : view.getActiveElementsList()) {
      if (element.getElementType().equalsIgnoreCase("process")) {
        queryStates(element.getElementInstanceKey(), states);
        continue;
      }
      state.elementKeys().add(element.getElementInstanceKey());
      if (element.getJobKey() != 0) {
        state.jobKeys().add(element.getJobKey());
      }
      if (!element.getElementType().replace("_", "").equalsIgnoreCase("multiInstanceBody")) {
        state.tokens().merge(element.getElementId(), 1, Integer::sum);
      }
    }
  }

  private List<String> describeEvents() {
    return replay.readEvents().stream().map(EventRecordingTest::describeEvent).toList();
  }

  private static String describeEvent(Event event) {
    return switch (event.getChangeCase()) {
      case INSTANCE -> event.getInstance().getAction().name();
      case TOKENS -> event.getTokens().getDeltasMap().toString();
      case ELEMENT -> event.getElement().getElementId() + " " + event.getElement().getAction();
      case JOB -> "job " + event.getJob().getState();
      case INCIDENT ->
          "incident "
              + event.getIncident().getState()
              + " "
              + event.getIncident().getErrorMessage();
      case USER_TASK -> event.getUserTask().getAssignee() + " " + event.getUserTask().getState();
      case OPERATION -> event.getOperation().getType().name();
      default -> event.toString();
    };
  }
}
