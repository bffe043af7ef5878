package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ConfirmHit;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Emptied pages, large messages, held messages and what a list shows of their consumption. */
class MessageStoreTest extends EngineFixture {
  private static final long HOUR_MILLIS = MessageClient.HOUR_MILLIS;
  private static final long DELETION_PERIOD_MILLIS = 120_000;

  final MessageClient messages = new MessageClient(client);

  @BeforeEach
  void deployReceivers() {
    client.deployResource(MessageClient.createReceiver(PROCESS));
    client.deployResource(MessageClient.createReceiver("other"));
  }

  @Test
  void emptiedPageHidesNoLaterMessage() {
    emptyIndexedPage("k");
    long instanceKey = messages.createReceiver(PROCESS, "remote", "k", 100);
    messages.publishRange("k", 0, 10, HOUR_MILLIS, 900);

    assertThat(messages.getSeenValues(instanceKey)).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
  }

  @Test
  void emptiedPageIsDeletedWhileNothingElseMayBePurged() {
    long instanceKey = messages.createReceiver(PROCESS, "remote", "k", 100);
    messages.publishRange("k", 100, 124, HOUR_MILLIS, 900);
    messages.failCorrelation(instanceKey, "k", 900);
    cluster.runFor(100);
    cluster.nowMillis += 2 * DELETION_PERIOD_MILLIS;
    restartPartitions();

    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @CsvSource({"0,0,same", "0,10000,", "88,10000,"})
  void largeMessagesThatExpireBlockNothing(int smallCount, long ttlMillis, String id) {
    messages.publishRange("k", 0, 1, HOUR_MILLIS, 1);
    messages.publishRange("k", 100, 100 + smallCount, ttlMillis, 900);
    for (int count = 0; count < 20; count++) {
      client.sendAndExpectOk(
          messages.createRequest(
              "k", -1, ttlMillis, MessageClient.LARGE_BYTES, id == null ? "" : id));
    }
    cluster.advanceTime(11_000);
    long instanceKey = messages.createReceiver(PROCESS, "remote", "k", 100);
    client.cancelInstance(instanceKey);
    for (int round = 0; round < 4; round++) {
      cluster.advanceTime(DELETION_PERIOD_MILLIS);
      cluster.runFor(200);
    }
    messages.publishRange("k", 1, 2, HOUR_MILLIS, 1);

    assertThat(messages.getSeenValues(messages.createReceiver("other", "k", "k", 100)))
        .containsExactly(0, 1);
    assertThat(cluster.maxUnreservedPageBytes).isLessThan(1 << 20);
    assertThat(cluster.countRecords().getOrDefault(RecordKind.MESSAGE_PAGE, 0)).isLessThan(3);
  }

  @Test
  void feedFindsItsPredecessorBehindLargeMessages() {
    Request.Builder first = messages.createRequest("k", 0, HOUR_MILLIS, 900, "");
    client.sendAndExpectOk(first);
    messages.publishRange("k", 1, 16, HOUR_MILLIS, (4 << 20) - 30);
    Request.Builder next = messages.createRequest("k", 16, HOUR_MILLIS, 1, "");
    next.getPublishMessageBuilder()
        .getPredecessorBuilder()
        .setName("scan")
        .setRequestId(first.getRequestId());

    client.sendAndExpectOk(next);
    assertThat(cluster.maxUnreservedPageBytes).isLessThan(1 << 20);
  }

  @Test
  void pendingLargeDeliveriesOfManyProcessesFailNoPublication() {
    messages.publishRange("k", 0, 1, HOUR_MILLIS, MessageClient.LARGE_BYTES);
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("remote"));
    for (int index = 0; index < 20; index++) {
      client.deployResource(MessageClient.createReceiver("process" + index));
      client.createHeldInstance("process" + index, "remote", MessageClient.formatVariables("k", 2));
    }
    long callId = client.submitHeldRequest(messages.createRequest("k", 1, HOUR_MILLIS, 1, ""));
    cluster.blockedSlots.clear();

    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
  }

  @Test
  void manyReturnsDoNotShortenAnEarlierTtl() {
    for (int value = 0; value < 20; value++) {
      // The instance takes the earlier messages, and returns only the new one.
      String processId = "returning" + value;
      client.deployResource(MessageClient.createReceiver(processId));
      long instanceKey = messages.createReceiver(processId, "remote", "k", 100);
      cluster.lossProbability = 1;
      client.cancelInstance(instanceKey);
      long callId = client.submitHeldRequest(messages.createRequest("k", value, 40_000, 900, ""));
      cluster.advanceTime(value == 0 ? 50_000 : 20);
      cluster.lossProbability = 0;
      client.waitForResponse(callId);
    }

    assertThat(messages.listMessages("k")).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", ""})
  void ttlOfAStartMessageCountsFromItsAnswer(String key) {
    client.deployResource(
        createProcess(
            "started",
            connectItems(
                createNode("startEvent", "start", createMessage("scan")),
                createCatch("wait", createMessage("stop")))));
    Supplier<Request.Builder> publication =
        () -> {
          Request.Builder request =
              client.createPublishRequest("scan", key, 4_000, "{'key':'blocked'}");
          request.getPublishMessageBuilder().setMessageId("id");
          return request;
        };
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("blocked"));
    long callId = client.submitHeldRequest(publication.get());
    cluster.advanceTime(6_000);
    cluster.blockedSlots.clear();
    client.waitForResponse(callId);

    assertThat(client.sendRequest(publication.get()).getStatus())
        .isEqualTo(Response.Status.ALREADY_EXISTS);
    cluster.advanceTime(4_100);
    client.sendAndExpectOk(publication.get());
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "remote"})
  void listWaitsForAConsumerThatHasNotSettled(String placementKey) {
    String awaitSecondKey =
        createCatch(
            "first", createExtensions(createMappings("output key=next")), createMessage("scan"));
    client.deployResource(
        createProcess(
            "two",
            connectItems(START, awaitSecondKey, createCatch("second", createMessage("stop")))));
    messages.publishRange("k", 0, 1, HOUR_MILLIS, 1);
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("blocked"));
    long instanceKey =
        client.createHeldInstance("two", placementKey, "{'key':'k','next':'blocked'}");

    Page page = messages.listPages("k").getFirst();
    assertThat(page.getMessages(0).getConsumerProcessIdsList()).containsExactly("two");
    assertThat(page.getUnconfirmedHitsList()).map(ConfirmHit::getKey).containsExactly(instanceKey);

    cluster.blockedSlots.clear();
    cluster.runFor(1_000);
    assertThat(messages.listPages("k").getFirst().getUnconfirmedHitsList()).isEmpty();
  }

  @Test
  void listOmitsAStartedProcessUntilItHasSettled() {
    String start = createNode("startEvent", "start", createMessage("order"));
    client.deployResource(
        createProcess("started", connectItems(start, createCatch("wait", createMessage("stop")))));
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("blocked"));
    long callId =
        client.submitHeldRequest(
            client.createPublishRequest("order", "k", HOUR_MILLIS, "{'key':'blocked'}"));

    assertThat(messages.listMessages("k").getFirst().getConsumerProcessIdsList()).isEmpty();
    assertThat(messages.listMessages("k").getFirst().getIsLive()).isTrue();

    cluster.blockedSlots.clear();
    client.waitForResponse(callId);
    assertThat(messages.listMessages("k").getFirst().getConsumerProcessIdsList())
        .containsExactly("started");
  }

  @Test
  void reservedMessageIsListedAsOnItsWay() {
    messages.publishRange("k", 0, 1, HOUR_MILLIS, 1);
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("remote"));
    client.createHeldInstance(PROCESS, "remote", MessageClient.formatVariables("k", 1));

    assertThat(messages.listMessages("k").getFirst().getIsLive()).isTrue();
  }

  /**
   * Lets an indexed page expire while a later one, which a failed correlation has emptied, stays.
   */
  void emptyIndexedPage(String key) {
    long instanceKey = messages.createReceiver(PROCESS, "remote", key, 100);
    long phaseMillis = Slots.getSlotOfCorrelationKey(key) * DELETION_PERIOD_MILLIS / Slots.COUNT;
    cluster.advanceTime(
        Math.floorMod(phaseMillis - 60_000 - cluster.nowMillis, DELETION_PERIOD_MILLIS));
    messages.publishRange(key, 100, 124, HOUR_MILLIS, 900);
    client.sendAndExpectOk(messages.createCorrelation(key, -1, 900));
    cluster.advanceTime(55_000);
    messages.failCorrelation(instanceKey, key, 900);
    cluster.runFor(8_000);
  }
}
