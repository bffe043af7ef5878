package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.Response.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What waits while commands between slots are lost. The key "remote" is in another slot than "k".
 */
class HeldEffectTest extends EngineFixture {
  private static final String REMOTE = "{'key':'remote'}";
  private static final String RECEIVE = createCatch("receive", createMessage("scan"));

  @Test
  void creationAndItsRetryWaitForTheOpenAcrossTermsAndMoves() {
    deployProcess(connectItems(START, RECEIVE, END));
    cluster.lossProbability = 1;
    Request.Builder creation = client.createInstanceRequest(PROCESS, "k", REMOTE);
    long firstCallId = client.submitHeldRequest(creation);
    cluster.runFor(100);
    assertThat(cluster.heldNotices).containsOnlyKeys(firstCallId);
    cluster.moveSlots(0);
    cluster.moveSlots(1);
    assertThat(client.waitForResponse(firstCallId).getStatus()).isEqualTo(Status.INTERRUPTED);
    cluster.restartPartition(0);
    cluster.restartPartition(1);

    Response created = finishAfterOutage(client.submitHeldRequest(creation.setIsRetry(true)));

    client.publishMessage("scan", "remote", 0, "{'value':1}");
    assertThat(client.isRunning(created.getKey())).isFalse();
    cluster.assertNoRecordRemains();
  }

  @Test
  void unsettledInstanceShowsNoJobAndDelaysNoOtherInstance() {
    deployProcess(
        connectItems(START, createTask("work")),
        createBoundary("stopped", "work", true, createMessage("stop")));
    cluster.lossProbability = 1;
    long heldKey = client.createHeldInstance(PROCESS, "k", REMOTE);
    long otherKey = client.createInstance(PROCESS, "k", "{'key':'k'}");

    assertThat(client.activateJob("work").getInstanceKey()).isEqualTo(otherKey);

    cluster.lossProbability = 0;
    cluster.runFor(1_000);
    assertThat(client.activateJob("work").getInstanceKey()).isEqualTo(heldKey);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bufferedMessageBeatsATimerThatIsDueWhileTheOpenIsDelayed(boolean hasNewTerm) {
    deployProcess(
        connectItems(START, createNode("receiveTask", "race messageRef='scan'"), createTask("won")),
        createBoundary("late", "race", true, createTimer("timeDuration", "PT1S")));
    client.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "");
    cluster.lossProbability = 1;
    long key = client.createHeldInstance(PROCESS, "k", REMOTE);
    cluster.runFor(5_000);
    if (hasNewTerm) {
      cluster.restartPartition(0);
      cluster.restartPartition(1);
    }
    cluster.lossProbability = 0;

    assertThat(client.getActiveElementIds(key)).containsExactly("won");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thrownSignalWaitsForTheWaitsOfItsStep(boolean hasNewTerm) {
    client.deployResource(
        createProcess(
            "listener",
            connectItems(createNode("startEvent", "start", Models.SIGNAL), createTask("reply"))));
    deployProcess(
        connectItems(
            START,
            createNode("parallelGateway", "fork"),
            createNode("intermediateThrowEvent", "ask", Models.SIGNAL)),
        connectItems("fork", RECEIVE));
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("remote"));
    long key = client.createHeldInstance(PROCESS, "k", REMOTE);
    if (hasNewTerm) {
      restartPartitions();
    }
    cluster.runFor(5_000);
    assertThat(client.activateJobs("reply")).isEmpty();

    cluster.blockedSlots.clear();
    cluster.waitUntil(() -> !client.activateJobs("reply").isEmpty());
    client.publishMessage("scan", "remote", 0, "{'value':1}");

    assertThat(client.awaitResult(key)).containsEntry("value", "1");
  }

  @Test
  void rejectionForAnEndedUserTaskWaitsForTheWaitThatReplacedIt() {
    long key =
        deployAndStart(
            REMOTE,
            connectItems(
                START, createNode("userTask", "review", createExtensions("<zeebe:userTask/>"))),
            connectItems(
                createBoundary("late", "review", true, createTimer("timeDuration", "PT1S")),
                RECEIVE));
    long taskKey =
        client.queryInstance(key).getInstance().getActiveElements(0).getElementInstanceKey();
    cluster.lossProbability = 1;
    cluster.runFor(2_000);
    Request.Builder completion = client.startRequestForKey(taskKey);
    completion.getCompleteUserTaskBuilder().setUserTaskKey(taskKey);

    assertThat(finishAfterOutage(client.submitHeldRequest(completion)).getStatus())
        .isEqualTo(Status.NOT_FOUND);

    client.publishMessage("scan", "remote", 0, "");
    cluster.assertNoRecordRemains();
  }

  @Test
  void publicationWithTheMainKeyWaitsForTheOpenThatItCauses() {
    long key =
        deployAndStart(
            "{'key':'k'}",
            connectItems(START, RECEIVE, createCatch("second", createMessage("stop")), END));
    cluster.lossProbability = 1;
    Request.Builder publication = client.createPublishRequest("scan", "k", 0, REMOTE);
    client.submitHeldRequest(publication);
    cluster.restartPartition(0);
    cluster.restartPartition(1);

    finishAfterOutage(client.submitHeldRequest(publication.setIsRetry(true)));

    client.publishMessage("stop", "remote", 0, "");
    assertThat(client.isRunning(key)).isFalse();
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", ""})
  void startingPublicationAndItsDuplicateWaitForTheStartedInstance(String startKey) {
    deployProcess(
        connectItems(createNode("startEvent", "start", createMessage("order")), RECEIVE, END));
    cluster.lossProbability = 1;
    client.submitHeldRequest(createRequestWithId("order", startKey, 5_000));
    cluster.restartPartition(0);
    cluster.restartPartition(1);

    long duplicateCallId = client.submitHeldRequest(createRequestWithId("order", startKey, 5_000));

    assertThat(finishAfterOutage(duplicateCallId).getStatus()).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(client.findInstances("remote")).hasSize(1);
    client.publishMessage("scan", "remote", 0, "");
    cluster.assertNoRecordRemains();
  }

  @Test
  void messageIdOutlastsAnOutageThatHoldsItsMessage() {
    deployAndStart(REMOTE, connectItems(START, RECEIVE, END));
    cluster.lossProbability = 1;
    client.submitHeldRequest(createRequestWithId("scan", "remote", 1_000));
    cluster.runFor(5_000);

    long duplicateCallId = client.submitHeldRequest(createRequestWithId("scan", "remote", 1_000));

    assertThat(finishAfterOutage(duplicateCallId).getStatus()).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(client.sendRequest(createRequestWithId("scan", "remote", 1_000)).getStatus())
        .isEqualTo(Status.ALREADY_EXISTS);
    cluster.runFor(1_000);
    client.sendAndExpectOk(createRequestWithId("scan", "remote", 1_000));
  }

  @Test
  void timeToLiveOfReturnedMessagesStartsWhenTheyAreBuffered() {
    client.deployResource(Models.createCollector(PROCESS));
    String variables = "{'key':'remote','seen':[]}";
    long cancelledKey = client.createInstance(PROCESS, "k", variables);
    cluster.lossProbability = 1;
    client.cancelInstance(cancelledKey);
    List<Long> callIds =
        IntStream.rangeClosed(0, 300)
            .mapToObj(value -> "{'value':" + (value == 300 ? -1 : value) + "}")
            .map(payload -> client.createPublishRequest("scan", "remote", 3_000, payload))
            .map(client::submitHeldRequest)
            .toList();
    cluster.runFor(20_000);
    cluster.lossProbability = 0;
    callIds.forEach(id -> assertThat(client.waitForResponse(id).getStatus()).isEqualTo(Status.OK));
    cluster.runFor(2_000);

    assertThat(client.awaitResult(client.createInstance(PROCESS, "k", variables)))
        .containsEntry("seen", formatRange(300).replace("]", ",-1]"));
    cluster.assertNoRecordRemains();
  }

  @Test
  void jobThatFollowsAStepBeyondTheWorkBudgetSeesAllItsWaits() {
    deployProcess(
        connectItems(START, createNode("parallelGateway", "fork"), createTask("work")),
        connectItems(
            "fork",
            createNode(
                "receiveTask",
                "each messageRef='scan'",
                createExtensions(Models.createMappings("input key=item")),
                Models.createLoop(false, "", ""))));
    cluster.maxDelayMillis = 50;
    client.submitRequest(
        client.createInstanceRequest(PROCESS, "k", "{'items':" + formatRange(2_000) + "}"), 0);
    List<LeasedJob> jobs = new ArrayList<>();
    cluster.waitUntil(() -> jobs.addAll(client.activateJobs("work")));

    Request.Builder correlation = client.createPublishRequest("scan", "1999", 0, "");
    correlation.getPublishMessageBuilder().setRequireCorrelation(true);

    assertThat(client.sendAndExpectOk(correlation).getInstance().getInstanceKey())
        .isEqualTo(jobs.getFirst().getInstanceKey());
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "remote"})
  void bufferedMessagesOfOneKeyArriveInPublicationOrderAcrossNames(String key) {
    String collect = createExtensions(Models.createMappings("output seen=append(seen, value)"));
    deployProcess(
        connectItems(
            START,
            createCatch("first", collect, createMessage("scan")),
            createNode("receiveTask", "next messageRef='scan'", collect),
            "next"),
        connectItems(
            createBoundary("other", "next", true, collect, createMessage("stop")), "next"));
    // The work budget splits a backlog of this size.
    int messageCount = 400;
    for (int value = 0; value < messageCount; value++) {
      String name = value == 0 || cluster.random.nextBoolean() ? "scan" : "stop";
      client.publishMessage(name, key, TestClient.TTL_MILLIS, "{'value':" + value + "}");
    }
    cluster.maxDelayMillis = 30;
    cluster.lossProbability = 0.3;
    cluster.duplicationProbability = 0.3;

    long instanceKey = client.createInstance(PROCESS, "k", "{'key':'" + key + "','seen':[]}");

    assertThat(client.getVariables(instanceKey)).containsEntry("seen", formatRange(messageCount));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 100})
  void searchByInstanceKeyReadsOneSlotAndIsRepeatedIfThatMoves(int taskCount) {
    String task =
        createNode(
            "userTask",
            "review",
            createExtensions("<zeebe:userTask/>"),
            Models.createLoop(false, "", ""));
    String variables = "{'items':" + formatRange(taskCount) + "}";
    long key = deployAndStart(variables, connectItems(START, task));
    client.createInstance(PROCESS, "k", variables);
    Request.Builder search = client.startRequestForKey(key).clearRequestId();
    search.getListUserTasksBuilder().setInstanceKey(key).setStartKey(key).setLimit(1_000);
    cluster.statistics.resetCounters();
    assertThat(client.sendAndExpectOk(search).getPage().getUserTasksList()).hasSize(taskCount);
    // The slot's markers and its records.
    assertThat(cluster.statistics.scannedRangeCount).isLessThanOrEqualTo(2);

    long callId = client.submitRequest(search, 0);
    cluster.runNextEvent();
    cluster.moveSlots(search.getSlot() / MemoryCluster.HALF);

    Response response = client.waitForResponse(callId);
    if (response.getStatus() != Status.SLOT_NOT_OWNED) {
      assertThat(response.getPage().getUserTasksList()).hasSize(taskCount);
    }
  }

  @Test
  void heldCallsAreBoundedInBytesAndInTime() {
    cluster.missProbability = 0;
    deployProcess(connectItems(START, RECEIVE, END));
    cluster.lossProbability = 1;
    long key = client.createHeldInstance(PROCESS, "k", REMOTE);
    Request.Builder update = client.startRequestForKey(key);
    update
        .getSetVariablesBuilder()
        .setElementInstanceKey(key)
        .setVariables(TestClient.toJson("{'text':'" + "x".repeat(1 << 20) + "'}"));
    IntStream.range(0, 64).forEach(_ -> client.submitHeldRequest(update));

    assertThat(client.sendRequest(update).getStatus()).isEqualTo(Status.OVERLOADED);

    cluster.runFor(61_000);
    assertThat(cluster.responses).hasSize(65);
    assertThat(finishAfterOutage(client.submitHeldRequest(update)).getStatus())
        .isEqualTo(Status.OK);
  }

  @Test
  void newTermScansLargeDeliveriesInBoundedSteps() {
    deployProcess(connectItems(START, RECEIVE, END));
    List<String> keys = IntStream.range(0, 30).mapToObj(index -> "remote" + index).toList();
    keys.forEach(key -> client.createInstance(PROCESS, "k", "{'key':'" + key + "'}"));
    cluster.lossProbability = 1;
    String payload = "{'text':'" + "x".repeat(1 << 20) + "'}";
    keys.forEach(
        key -> client.submitHeldRequest(client.createPublishRequest("scan", key, 0, payload)));
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    cluster.lossProbability = 0;

    cluster.runFor(1_000);

    assertThat(client.findInstances("k")).isEmpty();
    assertThat(cluster.maxScanBytes).isLessThan(6 << 20);
  }

  private void deployProcess(String... parts) {
    client.deployResource(createProcess(PROCESS, parts));
  }

  private Request.Builder createRequestWithId(String name, String key, long ttlMillis) {
    Request.Builder request = client.createPublishRequest(name, key, ttlMillis, REMOTE);
    request.getPublishMessageBuilder().setMessageId("id");
    return request;
  }

  /** Asserts that the call stays unanswered until commands between slots arrive again. */
  private Response finishAfterOutage(long callId) {
    cluster.runFor(2_000);
    assertThat(cluster.responses).doesNotContainKey(callId);
    cluster.lossProbability = 0;
    return client.waitForResponse(callId);
  }
}
