package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Start messages whose answer outlasts their TTL, or whose start event is absent for a while. */
class StartMessageTest extends EngineFixture {
  private static final long TTL_MILLIS = 4_000;

  @ParameterizedTest
  @CsvSource({"k, k", "k, remote", "'', k"})
  void unansweredMessageReachesAWaitThatBeginsAfterItsTtl(String key, String placementKey) {
    deployBlockedStart();
    long callId = client.submitHeldRequest(createPublication(key, "id"));
    cluster.runFor(TTL_MILLIS + 1_000);
    long instanceKey = client.createInstance("invoice", placementKey, "{'key':'" + key + "'}");
    cluster.blockedSlots.clear();
    client.waitForResponse(callId);

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("received");
    client.cancelInstance(instanceKey);
    client.publishMessage("stop", "blocked", 0, "{}");
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @CsvSource({"3000, received", "4100, wait"})
  void answeredMessageExpiresAfterItsTtl(long delayMillis, String expectedId) {
    deployBlockedStart();
    long callId = client.submitHeldRequest(createPublication("k", "id"));
    cluster.runFor(TTL_MILLIS + 1_000);
    cluster.blockedSlots.clear();
    client.waitForResponse(callId);
    cluster.runFor(delayMillis);

    long instanceKey = client.createInstance("invoice", "k", "{'key':'k'}");

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void idOfAnUnansweredMessageOutlastsItsTtl(int earlierCount) {
    deployBlockedStart();
    submitPublications(earlierCount);
    client.submitHeldRequest(createPublication("", "id"));
    cluster.runFor(TTL_MILLIS + 1_000);
    long repeatId = client.submitHeldRequest(createPublication("", "id"));
    cluster.blockedSlots.clear();

    assertThat(client.waitForResponse(repeatId).getStatus())
        .isEqualTo(Response.Status.ALREADY_EXISTS);
  }

  @Test
  void eachOfManyUnansweredMessagesReachesALaterWait() {
    deployBlockedStart();
    submitPublications(65);
    cluster.runFor(TTL_MILLIS + 1_000);
    for (int index = 0; index < 65; index++) {
      client.createInstance("invoice", "k", "{'key':''}");
    }

    assertThat(client.activateJobs("received")).as("instances that took a message").hasSize(65);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void bufferedMessageStartsAnInstanceWhenItsStartEventReturns(String fault) {
    restoreStartEventBehindBufferedMessage();
    injectFault(fault);

    cluster.runFor(100);

    assertThat(client.findInstances("k")).as("instances after the return").hasSize(1);
    assertThat(client.completeJob("work", "{}")).containsEntry("number", "2");
    assertThat(client.findInstances("k")).isEmpty();
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void bufferedMessageStartsAnInstanceIfItsTtlEndsAfterItsStartEventReturns(String fault) {
    restoreStartEventBehindBufferedMessage();
    assertThat(cluster.partitions).anyMatch(each -> each.engine.isUpdatingStartEvents());
    injectFault(fault);

    cluster.pauseTasks();
    cluster.advanceTime(2 * MessageClient.HOUR_MILLIS);
    cluster.runFor(100);
    assertThat(cluster.partitions)
        .as("partitions that keep the message from being purged")
        .anyMatch(each -> each.engine.getPurgeBoundMillis() == 0);
    cluster.resumeTasks();
    cluster.runFor(100);

    assertThat(cluster.partitions).noneMatch(each -> each.engine.isUpdatingStartEvents());
    assertThat(client.completeJob("work", "{}")).containsEntry("number", "2");
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void onlyTheReturnOfAnAwaitedStartEventDelaysADeployment(String fault) {
    suspendBufferedMessage();
    injectFault(fault);
    cluster.runFor(100);

    String start = createNode("startEvent", "start", createMessage("order"));
    client.deployResource(createProcess("invoice", connectItems(start, createTask("bill"))));
    assertThat(cluster.partitions).noneMatch(each -> each.engine.isUpdatingStartEvents());
    deployStartEvent("scan");
    assertThat(cluster.partitions).noneMatch(each -> each.engine.isUpdatingStartEvents());
    deployStartEvent("order");
    assertThat(cluster.partitions).anyMatch(each -> each.engine.isUpdatingStartEvents());
    cluster.runFor(100);

    assertThat(getRunningNumber()).isEqualTo("2");
  }

  /** The deployment's acknowledgement, and each later deployment, waits for this scan. */
  @Test
  @ExpectedFailure(message = "records that the deployment scans")
  void returnedStartEventScansNoMessageOfAnotherEvent() {
    int keyCount = 500;
    deployStartEvent("scan");
    for (int index = 0; index < keyCount; index++) {
      client.publishMessage("scan", "key" + index, 0, "{}");
      client.publishMessage("scan", "key" + index, MessageClient.HOUR_MILLIS, "{}");
    }
    deployStartEvent("stop");
    client.activateJobs("work").forEach(job -> client.completeJob(job, "{}"));
    suspendBufferedMessage();
    cluster.runFor(1_000);
    assertThat(cluster.countRecords()).containsEntry(RecordKind.SUSPENDED_START, keyCount + 1);
    cluster.statistics.resetCounters();

    deployStartEvent("order");
    cluster.waitUntil(
        () -> cluster.partitions.stream().noneMatch(each -> each.engine.isUpdatingStartEvents()));

    assertThat(cluster.statistics.scannedRecordCount)
        .as("records that the deployment scans")
        .isLessThan(keyCount / 10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "move"})
  void startEventThatReturnsBeforeTheScanOfAnAcquiredSlotStartsItsMessage(String fault) {
    suspendBufferedMessage();
    injectFault(fault);

    deployStartEvent("order");
    cluster.runFor(100);

    assertThat(getRunningNumber()).isEqualTo("2");
  }

  /** Each publication repeats the matching of its channel. */
  @ParameterizedTest
  @CsvSource({"0, 2", "10000, 3", "30000, 0"})
  void suspendedMessagesKeepTheirOrderAndTheirTtl(long absenceMillis, int expectedNumber) {
    deployStartEvent("order");
    client.publishMessage("order", "k", 0, "{'number':1}");
    client.publishMessage("order", "k", 5_000, "{'number':2}");
    client.publishMessage("order", "k", 20_000, "{'number':3}");
    deployStartEvent("stop");
    client.completeJob("work", "{}");
    client.publishMessage("order", "k", MessageClient.HOUR_MILLIS, "{'number':4}");
    assertThat(cluster.countRecords()).containsEntry(RecordKind.SUSPENDED_START, 1);
    cluster.runFor(absenceMillis);

    deployStartEvent("order");
    cluster.runFor(100);

    for (int number = expectedNumber; number == 2 || number == 3; number++) {
      assertThat(client.completeJob("work", "{}"))
          .containsEntry("number", Integer.toString(number));
    }
    assertThat(client.findInstances("k"))
        .as("instances of a message that had no start event")
        .isEmpty();
    cluster.assertNoRecordRemains();
  }

  @Test
  void oldestMessageOfSeveralReturnedStartEventsStartsFirst() {
    String bothEvents =
        createProcess(
            PROCESS,
            connectItems(
                createNode("startEvent", "start", createMessage("order")), createTask("work")),
            connectItems(createNode("startEvent", "otherStart", createMessage("scan")), "work"));
    client.deployResource(bothEvents);
    client.publishMessage("order", "k", 0, "{'number':1}");
    client.publishMessage("scan", "k", MessageClient.HOUR_MILLIS, "{'number':2}");
    client.publishMessage("order", "k", 60_000, "{'number':3}");
    deployStartEvent("stop");
    // The lock passes to an instance of this version, and is then released.
    client.publishMessage("stop", "k", 60_000, "{}");
    client.completeJob("work", "{}");
    client.completeJob("work", "{}");

    client.deployResource(bothEvents);
    cluster.runFor(100);

    assertThat(client.completeJob("work", "{}")).containsEntry("number", "2");
    assertThat(client.completeJob("work", "{}")).containsEntry("number", "3");
    cluster.assertNoRecordRemains();
  }

  @Test
  void returnedStartEventStartsTheMessagesOfManyKeysInOneSlot() {
    List<String> keys =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(Integer::toString)
            .filter(key -> Slots.getSlotOfCorrelationKey(key) == 0)
            .limit(70)
            .toList();
    deployStartEvent("order");
    for (String key : keys) {
      client.publishMessage("order", key, 0, "{}");
      client.publishMessage("order", key, MessageClient.HOUR_MILLIS, "{}");
    }
    deployStartEvent("stop");
    client.activateJobs("work").forEach(job -> client.completeJob(job, "{}"));

    deployStartEvent("order");
    cluster.runFor(200);

    assertThat(client.activateJobs("work")).hasSameSizeAs(keys);
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.SUSPENDED_START);
  }

  @Test
  void messageWithoutTtlDiscardsNoBufferedOneAfterTheStartEventReturns() {
    restoreStartEventBehindBufferedMessage();

    client.publishMessage("order", "k", 0, "{'number':3}");

    assertThat(getRunningNumber()).isEqualTo("2");
  }

  @Test
  void messageWithATtlFollowsTheBufferedOneAfterTheStartEventReturns() {
    restoreStartEventBehindBufferedMessage();
    client.publishMessage("order", "k", MessageClient.HOUR_MILLIS, "{'number':3}");
    assertThat(getRunningNumber()).isEqualTo("2");

    client.completeJob("work", "{}");

    assertThat(getRunningNumber()).isEqualTo("3");
  }

  private String getRunningNumber() {
    return client.getVariables(client.findInstances("k").getFirst()).get("number");
  }

  private void restoreStartEventBehindBufferedMessage() {
    suspendBufferedMessage();
    deployStartEvent("order");
  }

  private void suspendBufferedMessage() {
    deployStartEvent("order");
    client.publishMessage("order", "k", 0, "{'number':1}");
    client.publishMessage("order", "k", MessageClient.HOUR_MILLIS, "{'number':2}");
    deployStartEvent("stop");
    client.completeJob("work", "{}");
  }

  private void deployStartEvent(String messageName) {
    String start = createNode("startEvent", "start", createMessage(messageName));
    client.deployResource(createProcess(PROCESS, connectItems(start, createTask("work"))));
  }

  private void deployBlockedStart() {
    String start = createNode("startEvent", "start", createMessage("scan"));
    client.deployResource(
        createProcess(PROCESS, connectItems(start, createCatch("wait", createMessage("stop")))));
    client.deployResource(
        createProcess(
            "invoice",
            connectItems(
                START, createCatch("wait", createMessage("scan")), createTask("received"))));
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("blocked"));
  }

  private void submitPublications(int count) {
    for (int index = 0; index < count; index++) {
      client.submitHeldRequest(createPublication("", "id" + index));
    }
  }

  private Request.Builder createPublication(String key, String messageId) {
    Request.Builder request =
        client.createPublishRequest("scan", key, TTL_MILLIS, "{'key':'blocked'}");
    request.getPublishMessageBuilder().setMessageId(messageId);
    return request;
  }
}
