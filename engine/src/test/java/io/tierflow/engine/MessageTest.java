package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createCollector;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MessageTest extends EngineFixture {
  private static final long TTL = TestClient.TTL_MILLIS;

  /** An instance with the first placement key shares the slot of its messages. */
  private static final List<String> PLACEMENTS = List.of("k", "elsewhere");

  @BeforeEach
  void deployCollector() {
    client.deployResource(createCollector("collector"));
  }

  @Test
  void bufferedMessagesCorrelateInOrderOncePerProcess() {
    client.deployResource(createCollector("auditor"));
    IntStream.of(1, 2, -1, 3, -1).forEach(value -> publishValue(TTL, value));
    assertThat(awaitSeen(startCollector("collector", "k"))).isEqualTo("[1,2,-1]");
    assertThat(awaitSeen(startCollector("auditor", "elsewhere"))).isEqualTo("[1,2,-1]");
    assertThat(awaitSeen(startCollector("collector", "elsewhere"))).isEqualTo("[3,-1]");
    cluster.assertNoRecordRemains();
  }

  @Test
  void expiredMessagesDoNotCorrelate() {
    for (String placement : PLACEMENTS) {
      publishValue(1_000, 1);
      publishValue(1_001, 2);
      cluster.advanceTime(1_000);
      publishValue(0, 3);
      long key = startCollector("collector", placement);
      publishValue(0, -1);
      assertThat(awaitSeen(key)).isEqualTo("[2,-1]");
    }
  }

  @Test
  void burstWithoutTtlReachesALoopingInstance() {
    for (String placement : PLACEMENTS) {
      long key = startCollector("collector", placement);
      cluster.maxDelayMillis = 200;
      IntStream.range(0, 500).forEach(value -> publishValue(0, value));
      publishValue(0, -1);
      assertThat(awaitSeen(key)).isEqualTo(formatRange(500).replace("]", ",-1]"));
      cluster.runFor(1_000);
      cluster.maxDelayMillis = 0;
    }
    cluster.assertNoRecordRemains();
  }

  @Test
  void messageOutlivesItsTtlWhileTheOpenIsDelayed() {
    publishValue(1_000, 1);
    cluster.lossProbability = 1;
    long key = client.createHeldInstance("collector", "elsewhere", "{'key':'k','seen':[]}");
    cluster.advanceTime(10);
    publishValue(0, 8);
    publishValue(1, -1);
    for (int round = 0; round < 10; round++) {
      cluster.advanceTime(TTL);
      cluster.restartPartition(round % 2);
      publishValue(0, 9);
    }
    cluster.lossProbability = 0;
    assertThat(awaitSeen(key)).isEqualTo("[1,-1]");
    cluster.assertNoRecordRemains();
  }

  @Test
  void waitThatADeliveryCausesBeganWhenThatDeliveryWasMatched() {
    long key =
        deployAndStart(
            "{'key':'remote'}",
            connectItems(
                START,
                createCatch("first", createMessage("scan")),
                createCatch("second", createMessage("stop")),
                END));
    cluster.lossProbability = 1;
    client.submitHeldRequest(client.createPublishRequest("scan", "remote", 0, ""));
    cluster.advanceTime(5);
    client.publishMessage("stop", "remote", 1, "{'stopped':true}");
    cluster.advanceTime(TTL);
    cluster.advanceTime(TTL);
    cluster.lossProbability = 0;
    assertThat(client.awaitResult(key)).containsEntry("stopped", "true");
  }

  @Test
  void cancellationFreesAPendingMessageForTheNextSubscriber() {
    long cancelledKey = startCollector("collector", "elsewhere");
    long nextKey = startCollector("collector", "k");
    cluster.lossProbability = 1;
    client.submitHeldRequest(client.createPublishRequest("scan", "k", 0, "{'value':1}"));
    client.cancelInstance(cancelledKey);
    client.submitHeldRequest(client.createPublishRequest("scan", "k", 0, "{'value':-1}"));
    cluster.lossProbability = 0;
    assertThat(awaitSeen(nextKey)).isEqualTo("[1,-1]");
    cluster.assertNoRecordRemains();
  }

  @Test
  void messageIdIsRefusedInEveryTierUntilItExpires() {
    for (int round = 0; round < 2; round++) {
      List<Request.Builder> requests =
          IntStream.range(0, 600)
              .mapToObj(index -> createRequestWithId(TTL, "id" + index))
              .toList();
      List<Long> keys =
          requests.stream().map(request -> client.sendAndExpectOk(request).getKey()).toList();
      assertThat(cluster.countRecords())
          .containsKeys(RecordKind.MESSAGE_PAGE, RecordKind.MESSAGE_DEDUP);
      for (int index = 0; index < requests.size(); index++) {
        assertThat(client.sendAndExpectOk(requests.get(index).setIsRetry(true)).getKey())
            .isEqualTo(keys.get(index));
        assertThat(client.sendRequest(createRequestWithId(TTL, "id" + index)).getStatus())
            .isEqualTo(Response.Status.ALREADY_EXISTS);
      }
      cluster.advanceTime(TTL);
    }
    cluster.assertNoRecordRemains();
  }

  @Test
  void retryOfAMessageWithoutTtlHasNoEffectAlthoughItsIdWasReused() {
    long key = startCollector("collector", "k");
    List<Request.Builder> requests =
        IntStream.range(0, 400).mapToObj(_ -> createRequestWithId(0, "same")).toList();
    requests.forEach(client::sendAndExpectOk);
    cluster.advanceTime(60_000);
    cluster.advanceTime(50_000);
    requests.forEach(client::sendAndExpectOk);
    publishValue(0, -1);
    assertThat(awaitSeen(key).split(",", -1)).hasSize(401);
  }

  @Test
  void delayedFirstAttemptGetsTheRejectionOfItsRetry() {
    client.sendAndExpectOk(createRequestWithId(1_000, "id"));
    Request.Builder request = createRequestWithId(1_000, "id");
    assertThat(client.sendRequest(request.setIsRetry(true)).getStatus())
        .isEqualTo(Response.Status.ALREADY_EXISTS);
    cluster.advanceTime(100_000);
    assertThat(client.sendRequest(request.setIsRetry(false)).getStatus())
        .isEqualTo(Response.Status.ALREADY_EXISTS);
    cluster.advanceTime(20_000);
    assertThat(client.sendRequest(request).getStatus()).isEqualTo(Response.Status.REQUEST_EXPIRED);
    cluster.assertNoRecordRemains();
  }

  @Test
  void correlationReportsItsInstanceAndNeverBuffers() {
    Request.Builder request = client.createPublishRequest("scan", "k", TTL, "{'value':1}");
    request.getPublishMessageBuilder().setRequireCorrelation(true);
    assertThat(client.sendRequest(request).getStatus()).isEqualTo(Response.Status.NOT_FOUND);
    long key = startCollector("collector", "elsewhere");
    assertThat(client.sendRequest(request).getInstance().getInstanceKey()).isEqualTo(key);
    assertThat(client.sendRequest(request).getInstance().getInstanceKey()).isEqualTo(key);
    publishValue(0, -1);
    assertThat(awaitSeen(key)).isEqualTo("[1,-1]");
  }

  @Test
  void messageStartsOneInstancePerKeyAtATime() {
    client.publishMessage("order", "k", TTL, "{'number':0}");
    client.deployResource(createOrderProcess("first"));
    client.publishMessage("order", "k", TTL, "{'number':1}");
    client.publishMessage("order", "k", 0, "{'number':2}");
    client.publishMessage("order", "k", TTL, "{'number':3}");
    client.deployResource(createOrderProcess("second"));
    assertThat(client.completeJob("first", "")).containsEntry("number", "1");
    LeasedJob job = client.activateJob("second");
    assertThat(TestClient.parseVariables(job.getVariables())).containsEntry("number", "3");
    assertThat(client.findInstances("k")).containsExactly(job.getInstanceKey());
    client.cancelInstance(job.getInstanceKey());
    assertThat(client.activateJobs("second")).isEmpty();
    cluster.assertNoRecordRemains();
  }

  @Test
  void emptyKeyAlwaysStartsAnInstanceUntilTheStartEventIsRemoved() {
    client.deployResource(createOrderProcess("work"));
    client.publishMessage("order", "", TTL, "");
    client.publishMessage("order", "", 0, "");
    client.deployResource(createProcess("orders", connectItems(START, createTask("work"))));
    client.publishMessage("order", "", TTL, "");
    assertThat(client.activateJobs("work")).hasSize(2);
  }

  @Test
  void emptyKeyStartsEachInstanceOnceInAnySlot() {
    client.deployResource(createOrderProcess("work"));
    cluster.lossProbability = 0.5;
    cluster.maxDelayMillis = 200;
    for (int number = 0; number < 40; number++) {
      client.publishMessage("order", "", 0, "{'number':" + number + "}");
      cluster.restartPartition(number % 2);
    }
    cluster.runFor(5_000);
    cluster.lossProbability = 0;
    cluster.maxDelayMillis = 0;
    cluster.runFor(60_000);
    List<LeasedJob> jobs = client.activateJobs("work");
    assertThat(jobs).map(LeasedJob::getVariables).hasSize(40).doesNotHaveDuplicates();
    assertThat(jobs.stream().map(job -> Keys.getSlot(job.getInstanceKey())).distinct())
        .hasSizeGreaterThan(30);
    jobs.forEach(job -> client.completeJob(job, ""));
    cluster.assertNoRecordRemains();
  }

  @Test
  void startingMessageIsNotDeliveredToItsOwnInstance() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                createNode("startEvent", "start", createMessage("scan")),
                createCatch("again", createMessage("scan")),
                createTask("work"))));
    client.publishMessage("scan", "k", TTL, "{'key':'k','value':1}");
    assertThat(client.activateJobs("work")).isEmpty();
    client.publishMessage("scan", "k", TTL, "{'key':'k','value':2}");
    assertThat(client.completeJob("work", "")).containsEntry("value", "2");
    cluster.assertNoRecordRemains();
  }

  @Test
  void manyNamesOnOneKeySpillAndExpire() {
    long key = startCollector("collector", "k");
    IntStream.range(0, 50).forEach(index -> client.publishMessage("name" + index, "k", TTL, ""));
    assertThat(cluster.countRecords()).containsKey(RecordKind.CHANNEL);
    publishValue(0, -1);
    assertThat(awaitSeen(key)).isEqualTo("[-1]");
    cluster.assertNoRecordRemains();
  }

  @Test
  void lastSpilledSubscriberIsDeletedWithItsChannel() {
    List<Long> keys =
        IntStream.range(0, 10).mapToObj(_ -> startCollector("collector", "k")).toList();
    assertThat(cluster.countRecords()).containsKey(RecordKind.SUBSCRIBER);
    keys.forEach(client::cancelInstance);
    cluster.assertNoRecordRemains();
  }

  private static String createOrderProcess(String jobType) {
    return createProcess(
        "orders",
        connectItems(
            createNode("startEvent", "start", createMessage("order")), createTask(jobType)));
  }

  private Request.Builder createRequestWithId(long ttlMillis, String messageId) {
    Request.Builder request = client.createPublishRequest("scan", "k", ttlMillis, "{'value':1}");
    request.getPublishMessageBuilder().setMessageId(messageId);
    return request;
  }

  private long startCollector(String processId, String placementKey) {
    return client.createInstance(processId, placementKey, "{'key':'k','seen':[]}");
  }

  private void publishValue(long ttlMillis, int value) {
    client.publishMessage("scan", "k", ttlMillis, "{'value':" + value + "}");
  }

  private String awaitSeen(long instanceKey) {
    return client.awaitResult(instanceKey).get("seen");
  }
}
