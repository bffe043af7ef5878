package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createEventSubProcess;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that begins a cycle is answered once the cycle has ended or has raised an incident. */
class LongCycleTest extends EngineFixture {
  /** Allows 60,000 to 80,000 repetitions. */
  private static final int WORK_LIMIT = 600_000;

  /** The steps count as long-running after at most 40,000 repetitions. */
  private static final int FINITE_LIMIT = 50_000;

  /** The default deadline of a call. */
  private static final long DEADLINE_MILLIS = 10_000;

  private static final int UNREACHABLE_LIMIT = -1;
  private static final String MESSAGE_START =
      createNode("startEvent", "start", createMessage("order"));

  private static final String CYCLE =
      createNode(
          "subProcess",
          "cycle",
          connectItems(
              createNode("startEvent", "cycleStart"),
              createScript("add", "count", "=count + 1"),
              createNode("exclusiveGateway", "again"),
              "=count != limit",
              "add"),
          connectItems("again", "=count = limit", createNode("endEvent", "cycleEnd")));

  private static final String WAIT_AFTER_CYCLE =
      connectItems(CYCLE, createCatch("wait", createMessage("scan")), createTask("received"));

  @BeforeEach
  void configureCluster() {
    cluster.missProbability = 0;
    setCycleWorkLimit(WORK_LIMIT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completionIsAnsweredAfterTheLaterWaitExists(boolean isRetried) {
    deployAndStart(
        formatVariables("remote", FINITE_LIMIT),
        connectItems(START, createTask("begin"), "cycle"),
        WAIT_AFTER_CYCLE);
    long jobKey = client.activateJob("begin").getLease().getJobKey();
    Request.Builder completion = client.createCompleteRequest(jobKey, "{}");
    if (isRetried) {
      interruptRequest(completion);
    }

    client.sendAndExpectOk(completion.setIsRetry(isRetried));

    assertNextMessageArrives("remote");
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "remote"})
  void publicationIsAnsweredAfterTheLaterWaitExistsDespiteANewTerm(String key) {
    deployAndStart(
        formatVariables(key, FINITE_LIMIT),
        connectItems(START, createCatch("begin", createMessage("scan")), "cycle"),
        WAIT_AFTER_CYCLE);
    Request.Builder publication = client.createPublishRequest("scan", key, 0, "{}");
    interruptRequest(publication);

    client.sendAndExpectOk(publication.setIsRetry(true));

    assertNextMessageArrives(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "remote"})
  void publicationToAnOpenSubscriptionIsAnsweredAfterTheLaterWaitExists(String key) {
    deployAndStart(
        formatVariables(key, FINITE_LIMIT),
        connectItems(START, createTask("work")),
        connectItems(createBoundary("begin", "work", false, createMessage("stop")), "cycle"),
        WAIT_AFTER_CYCLE);

    client.publishMessage("stop", key, 0, "{}");

    assertNextMessageArrives(key);
  }

  @Test
  void startMessageIsAnsweredAfterTheLaterWaitExists() {
    deployModel(connectItems(MESSAGE_START, "cycle"), WAIT_AFTER_CYCLE);

    client.publishMessage("order", "k", 0, formatVariables("k", FINITE_LIMIT));

    assertNextMessageArrives("k");
  }

  @Test
  void endOfAnInstanceIsAnsweredAfterTheLaterWaitOfItsSuccessorExists() {
    deployModel(
        connectItems(MESSAGE_START, "cycle"),
        WAIT_AFTER_CYCLE,
        createEventSubProcess("abort", true, createMessage("stop"), createNode("task", "log")));
    client.publishMessage("order", "k", 0, formatVariables("remote", 1));
    client.publishMessage("order", "k", TestClient.TTL_MILLIS, formatVariables("k", FINITE_LIMIT));

    client.publishMessage("stop", "remote", 0, "{}");

    assertNextMessageArrives("k");
  }

  @Test
  void incidentOfARunawaySuccessorAnswersItsPredecessor() {
    deployModel(connectItems(MESSAGE_START, CYCLE, createTask("last")));
    client.publishMessage("order", "k", 0, formatVariables("k", 1));
    String variables = formatVariables("k", UNREACHABLE_LIMIT);
    client.publishMessage("order", "k", TestClient.TTL_MILLIS, variables);

    client.completeJob("last", "{}");

    long successorKey = client.findInstances("k").getFirst();
    assertCycleIncident(successorKey);
    client.cancelInstance(successorKey);
    assertThat(client.findInstances("k")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellationIsAnsweredAfterTheLaterWaitOfTheSuccessorExists(boolean isRetried) {
    long key = startWithBufferedSuccessor(FINITE_LIMIT);
    Request.Builder cancellation = createCancelRequest(key);
    if (isRetried) {
      interruptRequest(cancellation);
    }

    client.sendAndExpectOk(cancellation.setIsRetry(isRetried));

    assertNextMessageArrives("k");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runawaySuccessorDelaysItsPredecessorAndItsKeyOnlyUntilItsIncident(boolean hasNewTerm) {
    long key = startWithBufferedSuccessor(UNREACHABLE_LIMIT);
    cluster.pauseTasks();
    long callId = client.submitHeldRequest(createCancelRequest(key));
    runTasksSlowlyFor(1_000);
    assertThat(cluster.responses).doesNotContainKey(callId);
    if (hasNewTerm) {
      restartPartitions();
    }
    long startMillis = cluster.nowMillis;

    long successorKey = client.findInstances("k").getLast();
    Request.Builder confirmation = client.startRequestForKey(successorKey).clearRequestId();
    confirmation.getConfirmHitBuilder().setKey(successorKey).setCorrelationKey("k");
    // No search confirms the successor while it names the predecessor.
    client.submitHeldRequest(confirmation);
    cluster.resumeTasks();
    client.publishMessage("order", "k", 0, "{}");

    List<Long> foundKeys = client.findInstances("k");
    assertThat(foundKeys).hasSize(1).doesNotContain(key);
    assertCycleIncident(foundKeys.getFirst());
    assertThat(client.isRunning(key)).isFalse();
    assertThat(cluster.nowMillis - startMillis).isLessThan(DEADLINE_MILLIS);
    foundKeys.forEach(client::cancelInstance);
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void broadcastIsAnsweredAfterTheLaterWaitExists(boolean isInterrupting) {
    deployAndStart(
        formatVariables("k", FINITE_LIMIT),
        connectItems(START, createTask("work")),
        connectItems(createBoundary("begin", "work", isInterrupting, Models.SIGNAL), "cycle"),
        WAIT_AFTER_CYCLE);

    client.broadcastSignal("alert", "{}");

    assertNextMessageArrives("k");
  }

  /** Such a start travels to another slot as a signal. */
  @Test
  void startMessageWithoutAKeyIsAnsweredAfterTheLaterWaitExists() {
    deployModel(connectItems(MESSAGE_START, "cycle"), WAIT_AFTER_CYCLE);

    client.publishMessage("order", "", 0, formatVariables("k", FINITE_LIMIT));

    assertNextMessageArrives("k");
  }

  @Test
  void startSignalIsAnsweredAfterTheLaterWaitExists() {
    deployModel(
        connectItems(createNode("startEvent", "start", Models.SIGNAL), "cycle"), WAIT_AFTER_CYCLE);

    client.broadcastSignal("alert", formatVariables("k", FINITE_LIMIT));

    assertNextMessageArrives("k");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runawayCycleDelaysABroadcastOnlyUntilItsIncident(boolean isInterrupting) {
    long key =
        deployAndStart(
            formatVariables("k", UNREACHABLE_LIMIT),
            connectItems(START, createTask("work")),
            connectItems(createBoundary("begin", "work", isInterrupting, Models.SIGNAL), CYCLE));

    sendBeforeDeadline(client.createBroadcastRequest("alert", "{}"));
    assertCycleIncident(key);
    long startMillis = cluster.nowMillis;
    client.broadcastSignal("alert", "{}");
    assertThat(cluster.nowMillis - startMillis).isLessThan(1_000);

    client.cancelInstance(key);
    cluster.assertNoRecordRemains();
  }

  @Test
  void unansweredCreationNamesItsInstanceWhichATimerInterrupts() {
    deployModel(
        connectItems(START, CYCLE),
        connectItems(
            createBoundary("timeout", "cycle", true, createTimer("timeDuration", "PT1S")),
            createTask("escalate")));
    Request.Builder creation =
        client.createInstanceRequest(PROCESS, "k", formatVariables("k", UNREACHABLE_LIMIT));
    cluster.pauseTasks();
    long callId = client.submitHeldRequest(creation);
    runTasksSlowlyFor(2_000);

    long key = cluster.heldNotices.get(callId).getKey();
    assertThat(cluster.responses).doesNotContainKey(callId);
    cluster.resumeTasks();

    assertThat(client.sendAndExpectOk(creation.setIsRetry(true)).getKey()).isEqualTo(key);
    assertThat(client.getActiveElementIds(key)).containsExactly("escalate");
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.INCIDENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "remote"})
  void unansweredPublicationDelaysNoOtherInstanceAndEndsWithACancellation(String key) {
    setCycleWorkLimit(Long.MAX_VALUE);
    client.deployResource(
        createProcess(
            "other",
            connectItems(START, createCatch("signal", Models.SIGNAL), createTask("signaled"))));
    long instanceKey =
        deployAndStart(
            formatVariables(key, UNREACHABLE_LIMIT),
            connectItems(START, createCatch("begin", createMessage("scan")), CYCLE));
    cluster.pauseTasks();
    long callId = client.submitHeldRequest(client.createPublishRequest("scan", key, 0, "{}"));
    runTasksSlowlyFor(1_000);

    sendSlowly(client.createInstanceRequest("other", "k", "{}"));
    sendSlowly(client.createBroadcastRequest("alert", "{}"));
    sendSlowly(
        createCancelRequest(
            sendSlowly(client.createInstanceRequest(PROCESS, "k", formatVariables(key, 1)))
                .getKey()));
    assertThat(cluster.responses).doesNotContainKey(callId);

    sendSlowly(createCancelRequest(instanceKey));
    cluster.resumeTasks();
    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
    client.completeJob("signaled", "{}");
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "remote"})
  void messageInterruptsTheCycleThatAnotherMessageBegan(String key) {
    long instanceKey =
        deployAndStart(
            formatVariables(key, UNREACHABLE_LIMIT),
            connectItems(START, createCatch("begin", createMessage("scan")), CYCLE),
            createBoundary("abort", "cycle", true, createMessage("stop")));
    cluster.pauseTasks();
    long callId = client.submitHeldRequest(client.createPublishRequest("scan", key, 0, "{}"));

    sendSlowly(client.createPublishRequest("stop", key, 0, "{}"));
    cluster.resumeTasks();

    assertThat(client.isRunning(instanceKey)).isFalse();
    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @CsvSource({"k, false", "k, true", "remote, false", "remote, true"})
  void runawayCycleBlocksNeitherItsChannelNorThePurge(String key, boolean isInterrupting) {
    long runawayKey =
        deployAndStart(
            formatVariables(key, UNREACHABLE_LIMIT),
            connectItems(START, createTask("work")),
            connectItems(
                createBoundary("begin", "work", isInterrupting, createMessage("stop")), CYCLE));

    publishBeforeDeadline("stop", key);

    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.OUTBOX);
    long otherKey = client.createInstance(PROCESS, "other", formatVariables(key, 1));
    publishBeforeDeadline("stop", key);
    assertThat(client.isRunning(otherKey)).isNotEqualTo(isInterrupting);
    List.of(runawayKey, otherKey).forEach(client::cancelInstance);
    cluster.assertNoRecordRemains();
  }

  /** The instance is settled only between two cycles. */
  @ParameterizedTest
  @ValueSource(strings = {"k", "remote"})
  void seriesOfLongCyclesDoesNotBlockAChannel(String key) {
    deployAndStart(
        formatVariables(key, FINITE_LIMIT),
        connectItems(START, createTask("work")),
        connectItems(
            createBoundary("begin", "work", false, createMessage("stop")),
            CYCLE,
            createCatch("pause", createTimer("timeDuration", "PT0S")),
            createScript("reset", "count", "=0"),
            "cycle"));

    publishBeforeDeadline("stop", key);
  }

  @Test
  void correlationReturnsTheKeyOfTheRunawayInstanceThatItStarts() {
    deployModel(connectItems(MESSAGE_START, CYCLE));
    Request.Builder correlation =
        client.createPublishRequest("order", "", 0, formatVariables("k", UNREACHABLE_LIMIT));
    correlation.getPublishMessageBuilder().setRequireCorrelation(true);

    cluster.pauseTasks();
    Response response = sendSlowly(correlation);
    cluster.resumeTasks();

    long key = response.getInstance().getInstanceKey();
    assertThat(cluster.heldNotices.get(response.getCallId()).getKey()).isEqualTo(key);
    assertThat(client.cancelInstance(key).getStatus()).isEqualTo(Response.Status.OK);
    cluster.assertNoRecordRemains();
  }

  @Test
  void publicationIsNotAnsweredDuringAFiniteCycleOfManySeconds() {
    deployAndStart(
        formatVariables("k", FINITE_LIMIT),
        connectItems(START, createCatch("begin", createMessage("scan")), "cycle"),
        WAIT_AFTER_CYCLE);
    assertAnswerFollowsSlowCycle(client.createPublishRequest("scan", "k", 0, "{}"));
  }

  @Test
  void broadcastIsNotAnsweredDuringAFiniteCycleOfManySeconds() {
    deployAndStart(
        formatVariables("k", FINITE_LIMIT),
        connectItems(START, createCatch("begin", Models.SIGNAL), "cycle"),
        WAIT_AFTER_CYCLE);
    assertAnswerFollowsSlowCycle(client.createBroadcastRequest("alert", "{}"));
  }

  @Test
  void cancellationIsNotAnsweredDuringASuccessorsFiniteCycleOfManySeconds() {
    long key = startWithBufferedSuccessor(FINITE_LIMIT);
    assertAnswerFollowsSlowCycle(createCancelRequest(key));
  }

  @Test
  void resolutionGrantsANewBudgetAndSkipsNoRepetition() {
    setCycleWorkLimit(20_000);
    long key =
        deployAndStart(formatVariables("k", 5_000), connectItems(START, "cycle"), WAIT_AFTER_CYCLE);

    for (int round = 0; round < 2; round++) {
      client.resolveIncident(assertCycleIncident(key));
    }

    assertThat(client.getVariables(key)).containsEntry("count", "5000");
    assertNextMessageArrives("k");
  }

  @Test
  void incidentDependsOnNoBudgetAndNoTerm() {
    setCycleWorkLimit(20_000);
    deployModel(connectItems(START, CYCLE));
    Set<String> counts = new HashSet<>();
    for (int workLimit : List.of(1, 7, WorkBudget.DEFAULT_LIMIT, Integer.MAX_VALUE)) {
      cluster.workLimit = workLimit;
      Request.Builder creation =
          client.createInstanceRequest(PROCESS, "k", formatVariables("k", UNREACHABLE_LIMIT));
      cluster.pauseTasks();
      client.submitRequest(creation, 0);
      runTasksSlowlyFor(100);
      restartPartitions();
      cluster.resumeTasks();
      long key = client.sendAndExpectOk(creation.setIsRetry(true)).getKey();
      assertCycleIncident(key);
      counts.add(client.getVariables(key).get("count"));
    }

    assertThat(counts).hasSize(1);
  }

  /** Returns the incident's key. */
  private long assertCycleIncident(long instanceKey) {
    IncidentView incident = client.getIncident(instanceKey);
    assertThat(incident.getElementId()).isEqualTo("add");
    assertThat(incident.getErrorMessage()).contains("cycle-work-limit");
    return incident.getIncidentKey();
  }

  /** Begins new terms while the cycle of {@code request} is long-running. */
  private void interruptRequest(Request.Builder request) {
    cluster.pauseTasks();
    long callId = client.submitHeldRequest(request);
    long endWork = cluster.statistics.totalWork + 320_000L * WorkBudget.UNITS_PER_STEP;
    runTasksSlowlyUntil(() -> cluster.statistics.totalWork >= endWork);
    assertThat(cluster.responses).doesNotContainKey(callId);
    restartPartitions();
    cluster.resumeTasks();
  }

  private void assertAnswerFollowsSlowCycle(Request.Builder request) {
    long startMillis = cluster.nowMillis;
    cluster.pauseTasks();
    long callId = client.submitHeldRequest(request);
    runTasksSlowlyUntil(() -> {
      cluster.nowMillis += 100;
      return cluster.responses.containsKey(callId);
    });

    assertThat(cluster.responses.get(callId).getStatus()).isEqualTo(Response.Status.OK);
    assertThat(cluster.nowMillis - startMillis).isGreaterThan(DEADLINE_MILLIS);
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.STEP_QUEUE_PAGE);
    cluster.resumeTasks();
    assertNextMessageArrives("k");
  }

  /** Requires paused tasks. */
  private Response sendSlowly(Request.Builder request) {
    long callId = client.submitRequest(request, 0);
    runTasksSlowlyUntilAnswered(callId);
    Response response = client.waitForResponse(callId);
    assertThat(response.getStatus()).isEqualTo(Response.Status.OK);
    return response;
  }

  private void runTasksSlowlyFor(long millis) {
    long endMillis = cluster.nowMillis + millis;
    runTasksSlowlyUntil(() -> cluster.nowMillis >= endMillis);
  }

  private long startWithBufferedSuccessor(int successorLimit) {
    deployModel(connectItems(MESSAGE_START, "cycle"), WAIT_AFTER_CYCLE);
    client.publishMessage("order", "k", 0, formatVariables("k", 1));
    client.publishMessage(
        "order", "k", TestClient.TTL_MILLIS, formatVariables("k", successorLimit));
    return client.findInstances("k").getFirst();
  }

  private Request.Builder createCancelRequest(long key) {
    Request.Builder request = client.startRequestForKey(key);
    request.getCancelInstanceBuilder().setInstanceKey(key);
    return request;
  }

  private void publishBeforeDeadline(String name, String key) {
    sendBeforeDeadline(client.createPublishRequest(name, key, 0, "{}"));
  }

  private Response sendBeforeDeadline(Request.Builder request) {
    long startMillis = cluster.nowMillis;
    Response response = client.sendAndExpectOk(request);
    assertThat(cluster.nowMillis - startMillis).isLessThan(DEADLINE_MILLIS);
    return response;
  }

  private void deployModel(String... parts) {
    client.deployResource(createProcess(PROCESS, parts));
  }

  private void assertNextMessageArrives(String key) {
    client.publishMessage("scan", key, 0, "{}");
    assertThat(client.activateJobs("received")).as("jobs after the next message").hasSize(1);
  }

  private static String formatVariables(String key, int limit) {
    return "{'key':'%s','count':0,'limit':%d}".formatted(key, limit);
  }
}
