package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createEventSubProcess;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createLoopTask;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static io.tierflow.engine.RepairClient.createMove;
import static io.tierflow.engine.RepairClient.createPlan;
import static io.tierflow.protocol.schema.Response.Status.FAILED_PRECONDITION;
import static io.tierflow.protocol.schema.Response.Status.INVALID_ARGUMENT;
import static io.tierflow.protocol.schema.Response.Status.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.repair.ElementSearch;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.MigrationPlan;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationTest extends EngineFixture {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final String SINGLE_TASK = connectItems(START, createTask("a"), END);

  private final RepairClient repair = new RepairClient(client);

  @Test
  void leasedJobKeepsItsKeyTypeAndHeadersAndContinuesInTheTarget() {
    EventReplay replay = new EventReplay(cluster);
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START,
                createTask(
                    "a",
                    "<zeebe:taskHeaders><zeebe:header key='h' value='1'/></zeebe:taskHeaders>"),
                END));
    long sourceKey = client.getDefinitionKeys(PROCESS).getLast();
    LeasedJob before = client.activateJob("a");
    long targetKey =
        repair.deployProcess(
            PROCESS,
            connectItems(START, createTask("first"), createTask("renamed"), createTask("added")));

    repair.migrateInstance(key, targetKey, "a=renamed");

    assertThat(client.activateJobs("a")).isEmpty();
    cluster.advanceTime(TestClient.JOB_TIMEOUT_MILLIS + 1);
    cluster.runFor(200);
    LeasedJob after = client.activateJob("a");
    assertThat(after.getElementId()).isEqualTo("renamed");
    assertThat(after.getDefinition().getDefinitionKey()).isEqualTo(targetKey);
    assertThat(after.getCustomHeaders()).isEqualTo(before.getCustomHeaders());
    assertThat(replay.readStates().get(key).tokens()).isEqualTo(Map.of("renamed", 1));
    assertThat(replay.readEvents().stream().dropWhile(event -> !event.hasOperation()).limit(2))
        .satisfiesExactly(
            event -> {
              assertThat(event.getDefinitionKey()).isEqualTo(sourceKey);
              assertThat(event.getOperation().getRenamedElementIdsMap())
                  .isEqualTo(Map.of("a", "renamed"));
            },
            event -> {
              assertThat(event.getDefinitionKey()).isEqualTo(targetKey);
              assertThat(event.getInstance().getAction().name()).isEqualTo("MIGRATED");
            });
    client.completeJob(before, "{}");
    assertThat(client.getActiveElementIds(key)).containsExactly("added");
  }

  @Test
  void targetReadsAVariableThatTheSourceStoredAsCold() {
    String text = "x".repeat(600);
    long key =
        deployAndStart(
            "{'text':'" + text + "','count':2}",
            connectItems(START, createScript("double", "count", "=count * 2"), createTask("a")));
    assertThat(cluster.countRecords()).containsKey(RecordKind.COLD_VARIABLES);

    repair.migrateInstance(
        key,
        repair.deployProcess(
            PROCESS,
            connectItems(
                START,
                createTask("a"),
                createScript("measure", "length", "=string length(text)"))));
    client.completeJob("a", "{}");

    assertThat(client.awaitResult(key))
        .isEqualTo(Map.of("text", "'" + text + "'", "count", "4", "length", "600"));
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @CsvSource({"late=late, 2", "late=, 6"})
  void mappedTimerKeepsItsDueTimeAndAnUnmappedOneRestarts(String mapping, int dueHour) {
    long key = deployAndStart("{}", SINGLE_TASK, createDeadline("late", "a", "PT2H"));
    cluster.advanceTime(HOUR_MILLIS);

    repair.migrateInstance(
        key,
        repair.deployProcess(
            PROCESS,
            createDeadline("early", "a", "P9D"),
            createDeadline("late", "a", "PT5H"),
            SINGLE_TASK),
        mapping);
    restartPartitions();

    cluster.advanceTime((dueHour - 1) * HOUR_MILLIS - 1_000);
    assertThat(client.getActiveElementIds(key)).containsExactly("a");
    cluster.runFor(2_000);
    assertThat(client.activateJobs("lateTask")).hasSize(1);
    client.cancelInstance(key);
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.LEASE);
    cluster.assertNoRecordRemains();
  }

  @Test
  void taskWithAMappingIncidentSubscribesOnceAfterItsResolution() {
    long key =
        deployAndStart(
            "{'key':'remote'}",
            connectItems(
                START, createTask("a", createMappings("input x=assert(null, false)")), END));
    long incidentKey = client.getIncident(key).getIncidentKey();
    long targetKey =
        repair.deployProcess(
            PROCESS,
            connectItems(START, createTask("b"), END),
            createBoundary("scanned", "b", false, createMessage("scan")),
            connectItems("scanned", createTask("react")));

    repair.migrateInstance(key, targetKey, "a=b");

    assertThat(client.getIncident(key))
        .extracting(
            IncidentView::getIncidentKey,
            IncidentView::getElementId,
            incident -> incident.getDefinition().getDefinitionKey())
        .containsExactly(incidentKey, "b", targetKey);
    client.resolveIncident(incidentKey);
    client.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "{}");
    assertThat(client.getActiveElementIds(key)).containsExactly("b", "react");
  }

  @Test
  void addedWaitTakesBufferedMessagesAndARemovedOneNone() {
    long key =
        deployAndStart(
            "{'key':'remote'}",
            SINGLE_TASK,
            createEventSubProcess("old", false, createMessage("stop"), createTask("oldTask")));
    client.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "{}");

    repair.migrateInstance(
        key,
        repair.deployProcess(
            PROCESS,
            SINGLE_TASK,
            createEventSubProcess("new", false, createMessage("scan"), createTask("newTask"))));
    client.publishMessage("stop", "remote", 0, "{}");

    assertThat(client.getActiveElementIds(key)).containsExactly("a", "new", "newTask");
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "remote"})
  void migrationToAnotherProcessRepeatsNoBufferedMessage(String correlationKey) {
    client.deployResource(Models.createCollector(PROCESS));
    client.deployResource(Models.createCollector("other"));
    long key = client.createInstance(PROCESS, "k", "{'seen':[],'key':'" + correlationKey + "'}");
    client.publishMessage("scan", correlationKey, TestClient.TTL_MILLIS, "{'value':1}");

    repair.migrateInstance(key, client.getDefinitionKeys("other").getLast());
    client.publishMessage("scan", correlationKey, TestClient.TTL_MILLIS, "{'value':2}");
    repair.modifyInstance(key, createMove("receive", "more"));
    client.publishMessage("scan", correlationKey, TestClient.TTL_MILLIS, "{'value':-1}");

    assertThat(client.awaitResult(key)).containsEntry("seen", "[1,2,-1]");
    cluster.assertNoRecordRemains();
  }

  @Test
  void instanceInAnotherProcessReleasesItsStartLock() {
    repair.deployProcess(
        PROCESS,
        connectItems(createNode("startEvent", "ordered", createMessage("order")), createTask("a")));
    client.publishMessage("order", "k", TestClient.TTL_MILLIS, "{}");
    client.publishMessage("order", "k", TestClient.TTL_MILLIS, "{}");
    long key = client.findInstances("k").getFirst();

    repair.migrateInstance(key, repair.deployProcess("other", SINGLE_TASK));
    client.completeJob("a", "{}");

    assertThat(client.activateJob("a").getDefinition().getProcessId()).isEqualTo(PROCESS);
  }

  @Test
  void waitingTokenMovesToTheMappedFlow() {
    long key = deployAndStart("{}", createFork("parallelGateway", "join"));
    client.completeJob("a", "{}");
    long targetKey = repair.deployProcess(PROCESS, createFork("parallelGateway", "merge"));

    assertRejected(
        key,
        createPlan(targetKey, "join=merge"),
        FAILED_PRECONDITION,
        "a token waits on sequenceFlow 'a-join'");
    repair.migrateInstance(key, targetKey, "join=merge", "a-join=a-merge");
    client.completeJob("b", "{}");

    assertThat(client.getActiveElementIds(key)).containsExactly("c");
  }

  @Test
  void inclusiveJoinFiresIfTheTargetSendsNoFurtherToken() {
    long key = deployAndStart("{}", createFork("inclusiveGateway", "join"));
    client.completeJob("a", "{}");

    repair.migrateInstance(
        key,
        repair.deployProcess(
            PROCESS,
            createFork("inclusiveGateway", "join"),
            connectItems("fork", createTask("apart"))),
        "b=apart");

    assertThat(client.getActiveElementIds(key)).containsExactly("apart", "c");
  }

  @Test
  void inapplicablePlanChangesNothing() {
    long key = deployAndStart("{}", SINGLE_TASK, createDeadline("late", "a", "PT2H"));
    long targetKey =
        repair.deployProcess(
            PROCESS,
            connectItems(
                START,
                createTask("b"),
                createTask("c"),
                createNode("userTask", "person"),
                createSubProcess("sub", createTask("inner"))),
            createDeadline("later", "c", "PT2H"),
            createBoundary("scanned", "b", false, createMessage("scan")));

    assertRejected(
        key, createPlan(targetKey), FAILED_PRECONDITION, "serviceTask 'a' has no mapping");
    assertRejected(key, createPlan(targetKey, "a=person"), FAILED_PRECONDITION, "changes its type");
    assertRejected(
        key, createPlan(targetKey, "a=inner"), FAILED_PRECONDITION, "changes its flow scope");
    assertRejected(
        key, createPlan(targetKey, "a=b", "late=later"), FAILED_PRECONDITION, "detaches it");
    assertRejected(
        key, createPlan(targetKey, "a=b", "late=scanned"), FAILED_PRECONDITION, "changes its type");
    assertRejected(
        key, createPlan(targetKey, "a=b"), FAILED_PRECONDITION, "a new wait cannot begin");
    assertRejected(
        key,
        createPlan(targetKey, "a=none"),
        INVALID_ARGUMENT,
        "version 2 of process 'process' has no element 'none'");
    assertRejected(
        key,
        createPlan(targetKey, "none=b"),
        INVALID_ARGUMENT,
        "version 1 of process 'process' has no element 'none'");
    assertRejected(key, createPlan(targetKey + 1_000), NOT_FOUND, "no process definition");
    cluster.advanceTime(2 * HOUR_MILLIS);
    assertThat(client.getActiveElementIds(key)).containsExactly("lateTask");
  }

  @Test
  void loopBeyondTheLimitOrOfAnotherKindIsRejected() {
    requireDefaultBudget();
    long key = deployAndStart("{'items':" + formatRange(300) + "}", createLoopProcess(false));
    long largeKey =
        client.createInstance(
            PROCESS, "k", "{'items':" + formatRange(ElementSearch.MAX_ELEMENT_COUNT) + "}");

    assertRejected(
        key,
        createPlan(repair.deployProcess(PROCESS, createLoopProcess(true))),
        FAILED_PRECONDITION,
        "differ in being sequential");
    long targetKey =
        repair.deployProcess(
            PROCESS, createTask("A isForCompensation='true'"), createLoopProcess(false));
    assertRejected(
        largeKey, createPlan(targetKey), FAILED_PRECONDITION, "more than 10000 active elements");
    client.cancelInstance(largeKey);
    repair.migrateInstance(key, targetKey);

    assertThat(client.activateJobs("each"))
        .hasSize(300)
        .allMatch(job ->
            job.getElementId().equals("each")
                && job.getDefinition().getDefinitionKey() == targetKey);
  }

  /** Repairs meet deliveries that are lost, repeated and delayed, new terms and slot moves. */
  @Test
  void repairsLoseAndRepeatNoMessage() {
    for (long seed = 1; seed <= Long.getLong("models.seedCount", 10); seed++) {
      MemoryCluster faulty = new MemoryCluster(seed);
      TestClient publisher = new TestClient(faulty);
      RepairClient operator = new RepairClient(publisher);
      publisher.deployResource(Models.createCollector(PROCESS));
      publisher.deployResource(RepairClient.shiftIndexes(Models.createCollector("other")));
      long key = publisher.createInstance(PROCESS, "k", "{'seen':[],'key':'remote'}");
      faulty.lossProbability = 0.2;
      faulty.duplicationProbability = 0.2;
      faulty.maxDelayMillis = 40;
      for (int value = 0; value < 20; value++) {
        long targetKey = publisher.getDefinitionKeys(value % 2 == 0 ? "other" : PROCESS).getLast();
        List<Request.Builder> requests =
            List.of(
                publisher.createPublishRequest(
                    "scan", "remote", TestClient.TTL_MILLIS, "{'value':" + value + "}"),
                operator.createMigrateRequest(key, createPlan(targetKey)),
                operator.createModifyRequest(key, createMove("receive", "receive")));
        requests.forEach(request -> publisher.submitRequest(request, faulty.random.nextInt(60)));
        faulty.runFor(faulty.random.nextInt(80));
        switch (faulty.random.nextInt(4)) {
          case 0 -> faulty.restartPartition(faulty.random.nextInt(2));
          case 1 -> faulty.moveSlots(faulty.random.nextInt(2));
          default -> {}
        }
        requests.forEach(request -> publisher.sendAndExpectOk(request.setIsRetry(true)));
      }
      publisher.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "{'value':-1}");

      assertThat(publisher.awaitResult(key))
          .as("seed %d", seed)
          .containsEntry("seen", formatRange(20).replace("]", ",-1]"));
      faulty.assertNoRecordRemains();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void removedOutputMappingPropagatesOnlyTheResultOrIsRefused(int featureLevel) {
    cluster.featureLevel = featureLevel;
    String mappings =
        createMappings(
            "input secret=1",
            "input weight=1",
            "input unit=1",
            "output total=" + InstanceDriver.FAILING);
    long key = deployAndStart("{}", connectItems(START, createTask("a", mappings)));
    String result = "{'cost':5,'secret':2,'weight':12}";
    client.completeJob("a", result);
    long targetKey =
        repair.deployProcess(
            PROCESS, connectItems(START, createTask("a", createMappings("input secret=1"))));
    long plainKey = client.createInstance(PROCESS, "k", "{}");
    client.completeJob("a", result);

    if (featureLevel == 4) {
      assertRejected(key, createPlan(targetKey), FAILED_PRECONDITION, "Correct the mappings");
    } else {
      repair.migrateInstance(key, targetKey);
      client.resolveIncident(client.getIncident(key).getIncidentKey());
      assertThat(client.awaitResult(key))
          .isEqualTo(client.awaitResult(plainKey))
          .isEqualTo(Map.of("cost", "5", "weight", "12"));
    }
  }

  @ParameterizedTest
  @CsvSource({"4, true", "5, false"})
  void handlerForAnUnrecordedActivityIsRefusedUnlessThatLiesAhead(
      int featureLevel, boolean hasThrowEvent) {
    cluster.featureLevel = featureLevel;
    String tasks = connectItems(START, createTask("a"), createTask("b"));
    String throwing =
        connectItems(
            "b", createNode("intermediateThrowEvent", "throw", "<compensateEventDefinition/>"));
    long key = deployAndStart("{}", tasks, hasThrowEvent ? throwing : "");
    client.completeJob("a", "{}");
    long earlyKey = client.createInstance(PROCESS, "k", "{}");
    long targetKey =
        repair.deployProcess(
            PROCESS, tasks, throwing, MigrationEquivalenceTest.createHandler("a", "refund"));

    assertRejected(key, createPlan(targetKey), FAILED_PRECONDITION, "has not recorded");
    repair.migrateInstance(key, targetKey, "a=");
    repair.migrateInstance(earlyKey, targetKey);
  }

  @ParameterizedTest
  @ValueSource(strings = {"declined", "a"})
  void activeTaskInACycleGetsAHandler(String cycleStartId) {
    String model =
        connectItems(START, createTask("a"), createTask("b"))
            + createBoundary("declined", "a", true, Models.ERROR)
            + connectItems(cycleStartId, createTask("retry"), "a");
    long key = deployAndStart("{}", model);
    long targetKey = repair.deployProcess(PROCESS, model, createCompensationOfA());

    if (cycleStartId.equals("a")) {
      assertRejected(key, createPlan(targetKey), FAILED_PRECONDITION, "has not recorded");
      repair.migrateInstance(key, targetKey, "a=");
    } else {
      repair.migrateInstance(key, targetKey);
    }
    client.completeJob("a", "{}");
    client.completeJob("b", "{}");

    assertThat(client.activateJobs("refund")).hasSize(1);
  }

  @Test
  void activityThatAnotherTokenHasPassedIsCompensatedOrRefused() {
    String model =
        connectItems(START, createNode("parallelGateway", "fork"), createTask("a"), createTask("b"))
            + connectItems("fork", createTask("late"), "a");
    long key = deployAndStart("{}", model);
    client.completeJob("a", "{}");
    long targetKey = repair.deployProcess(PROCESS, model, createCompensationOfA());

    if (client.sendRequest(repair.createMigrateRequest(key, createPlan(targetKey))).getStatus()
        != FAILED_PRECONDITION) {
      client.completeJob("b", "{}");
      assertThat(client.activateJobs("refund")).as("a completion before the migration").hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "5, 1"})
  void removalOfAnOutputVariableIsAnEventFromLevel5(int featureLevel, int expectedCount) {
    cluster.featureLevel = featureLevel;
    cluster.historyLevel = Level.VARIABLES;
    EventReplay replay = new EventReplay(cluster);
    UnaryOperator<String> createModel =
        name ->
            connectItems(
                START,
                createLoopTask(
                    "a",
                    createLoop(false, "outputCollection='all' outputElement='=" + name + "'", "")));
    long key = deployAndStart("{'items':[1]}", createModel.apply("reslt"));

    repair.migrateInstance(key, repair.deployProcess(PROCESS, createModel.apply("result")));

    assertThat(replay.readEvents())
        .filteredOn(event -> event.getVariable().getIsRemoved())
        .hasSize(expectedCount)
        .allMatch(event -> event.getVariable().getName().equals("reslt"));
  }

  @Test
  void activityBehindAJoinGetsAHandler() {
    String model =
        connectItems(
                START,
                createNode("parallelGateway", "fork"),
                createTask("left"),
                createNode("parallelGateway", "join"),
                createTask("a"),
                createTask("b"))
            + connectItems("fork", createTask("right"), "join");
    long key = deployAndStart("{}", model);
    client.completeJob("left", "{}");

    repair.migrateInstance(key, repair.deployProcess(PROCESS, model, createCompensationOfA()));
    List.of("right", "a", "b").forEach(type -> client.completeJob(type, "{}"));

    assertThat(client.activateJobs("refund")).hasSize(1);
  }

  private static String createCompensationOfA() {
    return connectItems(
            "b", createNode("intermediateThrowEvent", "throw", "<compensateEventDefinition/>"))
        + MigrationEquivalenceTest.createHandler("a", "refund");
  }

  @Test
  void parallelLoopTakesACorrectedCompletionCondition() {
    UnaryOperator<String> createModel =
        name ->
            connectItems(
                START,
                createLoopTask(
                    "a", createLoop(false, "", "=numberOfCompletedInstances >= " + name)),
                createTask("b"));
    long key = deployAndStart("{'items':[1,2,3],'threshold':1}", createModel.apply("treshold"));
    client.completeJob(client.activateJobs("a").getFirst(), "{}");

    repair.migrateInstance(key, repair.deployProcess(PROCESS, createModel.apply("threshold")));
    client.resolveIncident(client.getIncident(key).getIncidentKey());

    assertThat(client.getActiveElementIds(key)).containsExactly("b");
  }

  @Test
  void endedTimerNeedsARestartForAnotherCycle() {
    long key =
        deployAndStart(
            "{}",
            SINGLE_TASK,
            createBoundary("late", "a", false, createTimer("timeDuration", "PT1H")));
    cluster.advanceTime(2 * HOUR_MILLIS);
    long targetKey =
        repair.deployProcess(
            PROCESS,
            SINGLE_TASK,
            createBoundary("late", "a", false, createTimer("timeCycle", "R/PT1H")));

    assertRejected(key, createPlan(targetKey), FAILED_PRECONDITION, "has ended");
    repair.migrateInstance(key, targetKey, "late=");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void userTaskTakesTheTargetsNameDuringAListenerAndKeepsHavingNoForm(int featureLevel) {
    cluster.featureLevel = featureLevel;
    String extensions = "<zeebe:userTask/>" + Models.createListeners("task", "creating prepare");
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START, createNode("userTask", "a name='Old'", createExtensions(extensions))));
    String form = "<zeebe:formDefinition formId='form'/>";

    repair.migrateInstance(
        key,
        repair.deployProcess(
            PROCESS,
            connectItems(
                START,
                createNode("userTask", "a name='New'", createExtensions(extensions, form)))));
    client.completeJob("prepare", "{}");

    Request.Builder request = client.startRequestForKey(key).clearRequestId();
    request.getGetUserTaskBuilder().setUserTaskKey(repair.getElementKey(key, "a"));
    UserTaskView task = client.sendAndExpectOk(request).getUserTask();
    assertThat(task.getProperties().getName()).isEqualTo("New");
    assertThat(task.getIgnoresFormLink()).isEqualTo(featureLevel == 5);
  }

  private static String createLoopProcess(boolean isSequential) {
    return connectItems(
        START,
        createNode(
            "serviceTask",
            "each",
            createExtensions(createJobType("each")),
            createLoop(isSequential, "", "")));
  }

  private static String createFork(String joinType, String joinId) {
    return connectItems(
            START,
            createNode("parallelGateway", "fork"),
            createTask("a"),
            createNode(joinType, joinId),
            createTask("c"))
        + connectItems("fork", createTask("b"), joinId);
  }

  private static String createDeadline(String id, String activityId, String duration) {
    return connectItems(
        createBoundary(id, activityId, true, createTimer("timeDuration", duration)),
        createTask(id + "Task"));
  }

  private void assertRejected(
      long key, MigrationPlan.Builder plan, Response.Status status, String cause) {
    repair.assertRejected(key, repair.createMigrateRequest(key, plan), status, cause);
  }
}
