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
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cycle that counts as endless takes inputs, but its call is answered only after its end. */
class LongCycleTest extends EngineFixture {
  /** The cycle counts as endless after at most 40,000 repetitions. */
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
  void disableStateMisses() {
    cluster.missProbability = 0;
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
      client.submitHeldRequest(completion);
      restartPartitions();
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
    client.submitHeldRequest(publication);
    restartPartitions();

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
  void searchFindsAnEndlessSuccessorWhoseCancellationAnswersItsPredecessor() {
    deployModel(connectItems(MESSAGE_START, CYCLE, createTask("last")));
    client.publishMessage("order", "k", 0, formatVariables("k", 1));
    String variables = formatVariables("k", UNREACHABLE_LIMIT);
    client.publishMessage("order", "k", TestClient.TTL_MILLIS, variables);
    long jobKey = client.activateJob("last").getLease().getJobKey();
    long callId = client.submitHeldRequest(client.createCompleteRequest(jobKey, "{}"));

    client.findInstances("k").forEach(client::cancelInstance);

    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
    assertThat(client.findInstances("k")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellationIsAnsweredAfterTheLaterWaitOfTheSuccessorExists(boolean isRetried) {
    long key = startWithBufferedSuccessor(FINITE_LIMIT);
    Request.Builder cancellation = createCancelRequest(key);
    if (isRetried) {
      client.submitHeldRequest(cancellation);
      restartPartitions();
    }

    client.sendAndExpectOk(cancellation.setIsRetry(isRetried));

    assertNextMessageArrives("k");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endlessSuccessorDelaysItsPredecessorAndItsKeyOnlyForALimitedTime(boolean hasNewTerm) {
    long key = startWithBufferedSuccessor(UNREACHABLE_LIMIT);
    long callId = client.submitHeldRequest(createCancelRequest(key));
    cluster.runFor(1_000);
    assertThat(cluster.responses).doesNotContainKey(callId);
    if (hasNewTerm) {
      restartPartitions();
    }
    long startMillis = cluster.nowMillis;

    long successorKey = client.findInstances("k").getLast();
    Request.Builder confirmation = client.startRequestForKey(successorKey).clearRequestId();
    confirmation.getConfirmHitBuilder().setKey(successorKey).setCorrelationKey("k");
    assertThat(client.sendRequest(confirmation).getStatus())
        .as("successor in a search that names its predecessor")
        .isEqualTo(Response.Status.NOT_FOUND);
    client.publishMessage("order", "k", 0, "{}");

    List<Long> foundKeys = client.findInstances("k");
    assertThat(foundKeys).hasSize(1).doesNotContain(key);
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
  void endlessLoopDelaysOnlyTheBroadcastsOfItsFirstSeconds(boolean isInterrupting) {
    long key =
        deployAndStart(
            formatVariables("k", UNREACHABLE_LIMIT),
            connectItems(START, createTask("work")),
            connectItems(createBoundary("begin", "work", isInterrupting, Models.SIGNAL), CYCLE));

    for (long timeoutMillis : List.of(DEADLINE_MILLIS, 1_000L)) {
      long startMillis = cluster.nowMillis;
      client.broadcastSignal("alert", "{}");
      assertThat(cluster.nowMillis - startMillis).isLessThan(timeoutMillis);
    }

    client.cancelInstance(key);
    cluster.assertNoRecordRemains();
  }

  @Test
  void unansweredCreationNamesItsInstanceWhichATimerInterrupts() {
    deployModel(
        connectItems(START, CYCLE),
        connectItems(
            createBoundary("timeout", "cycle", true, createTimer("timeDuration", "PT12S")),
            createTask("escalate")));
    Request.Builder creation =
        client.createInstanceRequest(PROCESS, "k", formatVariables("k", UNREACHABLE_LIMIT));
    long callId = client.submitHeldRequest(creation);

    cluster.runFor(11_000);
    long key = cluster.heldNotices.get(callId).getKey();
    assertThat(client.getActiveElementIds(key)).contains("cycle");
    assertThat(cluster.responses).doesNotContainKey(callId);

    assertThat(client.sendAndExpectOk(creation.setIsRetry(true)).getKey()).isEqualTo(key);
    assertThat(client.getActiveElementIds(key)).containsExactly("escalate");
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "remote"})
  void unansweredPublicationDelaysNoOtherInstanceAndEndsWithACancellation(String key) {
    client.deployResource(
        createProcess(
            "other",
            connectItems(START, createCatch("signal", Models.SIGNAL), createTask("signaled"))));
    long instanceKey =
        deployAndStart(
            formatVariables(key, UNREACHABLE_LIMIT),
            connectItems(START, createCatch("begin", createMessage("scan")), CYCLE),
            createEventSubProcess("note", false, Models.SIGNAL, createNode("task", "log")));
    long callId = client.submitHeldRequest(client.createPublishRequest("scan", key, 0, "{}"));
    cluster.runFor(1_000);

    client.createInstance("other", "k", "{}");
    client.broadcastSignal("alert", "{}");
    client.completeJob("signaled", "{}");
    client.cancelInstance(client.createInstance(PROCESS, "k", formatVariables(key, 1)));
    assertThat(cluster.responses).doesNotContainKey(callId);

    assertThat(client.cancelInstance(instanceKey).getStatus()).isEqualTo(Response.Status.OK);
    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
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
    long callId = client.submitHeldRequest(client.createPublishRequest("scan", key, 0, "{}"));

    client.publishMessage("stop", key, 0, "{}");

    assertThat(client.isRunning(instanceKey)).isFalse();
    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @CsvSource({"k, false", "k, true", "remote, false", "remote, true"})
  void endlessLoopBlocksNeitherItsChannelNorThePurge(String key, boolean isInterrupting) {
    long endlessKey =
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
    List.of(endlessKey, otherKey).forEach(client::cancelInstance);
    cluster.assertNoRecordRemains();
  }

  /** The instance is quiescent only between two transactions, which no repeated delivery meets. */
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
  void correlationReturnsTheKeyOfTheEndlessInstanceThatItStarts() {
    deployModel(connectItems(MESSAGE_START, CYCLE));
    Request.Builder correlation =
        client.createPublishRequest("order", "", 0, formatVariables("k", UNREACHABLE_LIMIT));
    correlation.getPublishMessageBuilder().setRequireCorrelation(true);

    Response response = sendBeforeDeadline(correlation);

    long key = response.getInstance().getInstanceKey();
    assertThat(cluster.heldNotices.get(response.getCallId()).getKey()).isEqualTo(key);
    assertThat(client.cancelInstance(key).getStatus()).isEqualTo(Response.Status.OK);
    cluster.assertNoRecordRemains();
  }

  @Test
  @ExpectedFailure(message = "answered calls")
  void publicationIsNotAnsweredDuringAFiniteCycleOfManySeconds() {
    deployAndStart(
        formatVariables("k", 1_000_000),
        connectItems(START, createCatch("begin", createMessage("scan")), "cycle"),
        WAIT_AFTER_CYCLE);
    long callId = client.submitHeldRequest(client.createPublishRequest("scan", "k", 0, "{}"));

    cluster.runFor(DEADLINE_MILLIS);

    assertThat(cluster.responses).as("answered calls").doesNotContainKey(callId);
  }

  @Test
  @ExpectedFailure(message = "answered calls")
  void broadcastIsNotAnsweredDuringAFiniteCycleOfManySeconds() {
    deployAndStart(
        formatVariables("k", 1_000_000),
        connectItems(START, createCatch("begin", Models.SIGNAL), "cycle"),
        WAIT_AFTER_CYCLE);
    long callId = client.submitHeldRequest(client.createBroadcastRequest("alert", "{}"));

    cluster.runFor(DEADLINE_MILLIS);

    assertThat(cluster.responses).as("answered calls").doesNotContainKey(callId);
  }

  @Test
  @ExpectedFailure(message = "answered calls")
  void cancellationIsNotAnsweredDuringASuccessorsFiniteCycleOfManySeconds() {
    long key = startWithBufferedSuccessor(1_000_000);
    long callId = client.submitHeldRequest(createCancelRequest(key));

    cluster.runFor(DEADLINE_MILLIS);

    assertThat(cluster.responses).as("answered calls").doesNotContainKey(callId);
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
