package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createCollector;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Instances of one process share the key "k", while commands between slots are delayed. */
class CompetingInstanceTest extends EngineFixture {
  private static final long TTL = TestClient.TTL_MILLIS;

  @BeforeEach
  void deployCollector() {
    client.deployResource(createCollector(PROCESS));
  }

  @Test
  void delayedOpenMatchesExpiredMessagesThatAnotherInstanceSkipped() {
    long delayedKey = startWithDelayedOpen();
    for (int value = 0; value < 300; value++) {
      publishValue(1_000, value);
      cluster.advanceTime(2_000);
      publishValue(TTL, -1);
      assertThat(awaitSeen(startCollector("k"))).isEqualTo("[-1]");
    }
    publishValue(1, -1);
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    cluster.lossProbability = 0;
    assertThat(awaitSeen(delayedKey)).isEqualTo(formatRange(300).replace("]", ",-1]"));
    cluster.assertNoRecordRemains();
  }

  @Test
  void messagesSkippedWithinABatchMatchADelayedOpen() {
    long delayedKey = startWithDelayedOpen();
    publishValue(TTL, 1);
    IntStream.range(0, 3_000).forEach(value -> publishValue(1, value));
    publishValue(TTL, -1);
    publishValue(1, -1);
    cluster.advanceTime(10);
    cluster.lossProbability = 0;
    // The first open of this instance arrives before the other one is resent.
    long otherKey = startCollector("elsewhere too");
    assertThat(awaitSeen(otherKey)).isEqualTo("[1,-1]");
    assertThat(awaitSeen(delayedKey)).isEqualTo(formatRange(3_000).replace("]", ",-1]"));
    cluster.assertNoRecordRemains();
  }

  @Test
  void delayedOpenMatchesAheadOfManyLaterSubscribers() {
    long delayedKey = startWithDelayedOpen();
    publishValue(1, -1);
    cluster.advanceTime(10);
    IntStream.range(0, 40).forEach(_ -> startCollector("k"));
    cluster.lossProbability = 0;
    assertThat(awaitSeen(delayedKey)).isEqualTo("[-1]");
  }

  @Test
  void delayedOpenStaysBehindAnEarlierSubscriber() {
    long earlierKey = startCollector("k");
    long delayedKey = startWithDelayedOpen();
    IntStream.range(0, 40).forEach(_ -> startCollector("k"));
    cluster.lossProbability = 0;
    cluster.runFor(10_000);
    IntStream.of(1, -1, 2, -1).forEach(value -> publishValue(TTL, value));
    assertThat(awaitSeen(earlierKey)).isEqualTo("[1,-1]");
    assertThat(awaitSeen(delayedKey)).isEqualTo("[2,-1]");
  }

  @Test
  void delayedOpenStaysBehindManyEarlierSubscribers() {
    List<Long> earlierKeys = IntStream.range(0, 20).mapToObj(_ -> startCollector("k")).toList();
    long delayedKey = startWithDelayedOpen();
    IntStream.range(0, 20).forEach(_ -> startCollector("k"));
    cluster.runFor(2_000);
    cluster.lossProbability = 0;
    cluster.runFor(10_000);

    earlierKeys.forEach(_ -> publishValue(TTL, -1));

    assertThat(earlierKeys).noneMatch(client::isRunning);
    assertThat(client.isRunning(delayedKey)).isTrue();
  }

  @Test
  void startEventDoesNotConsumeAnOlderMessage() {
    client.publishMessage("stop", "k", TTL, "{'value':1}");
    client.deployResource(
        createProcess(
            "restarting",
            connectItems(
                createNode("startEvent", "start", createMessage("stop")),
                createCatch("again", createMessage("stop")),
                Models.createTask("work"),
                END)));
    client.publishMessage("stop", "k", 0, "{'key':'k','value':2}");
    assertThat(client.completeJob("work", "")).containsEntry("value", "1");
    cluster.assertNoRecordRemains();
  }

  @Test
  void correlationFailsForGoodIfTheInstanceHasStoppedWaiting() {
    long cancelledKey = startCollector("elsewhere");
    long delayedKey = startWithDelayedOpen();
    client.cancelInstance(cancelledKey);
    Request.Builder request = createCorrelation(1);
    long callId = client.submitRequest(request, 0);
    cluster.runPending();
    // The large message seals the page that holds the correlated one.
    client.submitHeldRequest(
        client.createPublishRequest(
            "scan", "k", 0, "{'value':-1,'padding':'" + "x".repeat(1_000) + "'}"));
    cluster.lossProbability = 0;
    cluster.waitUntil(() -> cluster.responses.containsKey(callId));
    Response response = cluster.responses.get(callId);

    // The close and the other instance's open race. The response must tell which came first.
    if (response.getStatus() == Response.Status.OK) {
      assertThat(response.getInstance().getInstanceKey()).isEqualTo(delayedKey);
      assertThat(awaitSeen(delayedKey)).isEqualTo("[1,-1]");
    } else {
      assertThat(response.getStatus()).isEqualTo(Response.Status.NOT_FOUND);
      assertThat(awaitSeen(delayedKey)).isEqualTo("[-1]");
    }
    assertThat(client.sendRequest(request.setIsRetry(true)).getStatus())
        .isEqualTo(response.getStatus());
    cluster.assertNoRecordRemains();
  }

  @Test
  void correlationNamesTheInstanceThatAppliedItAcrossTermsAndMoves() {
    List<Long> keys = List.of(startCollector("elsewhere"), startCollector("k"));
    cluster.lossProbability = 1;
    List<Request.Builder> requests =
        IntStream.range(0, 3).mapToObj(_ -> createCorrelation(-1)).toList();
    requests.forEach(request -> client.submitRequest(request, 0));
    cluster.runPending();
    cluster.moveSlots(0);
    cluster.moveSlots(1);
    assertThat(cluster.responses.values())
        .as("answers to executed requests, which must not be refusals")
        .extracting(Response::getStatus)
        .containsOnly(Response.Status.INTERRUPTED);
    cluster.restartPartition(1);
    List<Long> callIds =
        requests.stream()
            .map(request -> client.submitRequest(request.setIsRetry(true), 0))
            .toList();
    cluster.runPending();
    cluster.lossProbability = 0;
    cluster.waitUntil(() -> cluster.responses.keySet().containsAll(callIds));

    List<Response> responses = callIds.stream().map(cluster.responses::get).toList();
    assertThat(responses.subList(0, 2))
        .map(response -> response.getInstance().getInstanceKey())
        .isEqualTo(keys);
    assertThat(responses.getLast().getStatus()).isEqualTo(Response.Status.NOT_FOUND);
    cluster.assertNoRecordRemains();
  }

  @Test
  void pendingCorrelationsOfOneKeyAreBounded() {
    client.deployResource(
        createProcess(
            "single", connectItems(START, createCatch("wait", createMessage("scan")), END)));
    client.createInstance("single", "elsewhere", "{'key':'k'}");
    cluster.lossProbability = 1;
    IntStream.range(0, 256).forEach(value -> client.submitRequest(createCorrelation(value), 0));
    Request.Builder refused = createCorrelation(256).setIsRetry(true);
    assertThat(client.sendRequest(refused).getStatus()).isEqualTo(Response.Status.OVERLOADED);
    cluster.lossProbability = 0;
    cluster.waitUntil(() -> cluster.responses.size() == 256);

    assertThat(cluster.responses.values())
        .filteredOn(response -> response.getStatus() == Response.Status.OK)
        .hasSize(1);
    assertThat(client.sendRequest(refused).getStatus()).isEqualTo(Response.Status.NOT_FOUND);
    cluster.assertNoRecordRemains();
  }

  private long startWithDelayedOpen() {
    cluster.lossProbability = 1;
    long key = client.createHeldInstance(PROCESS, "elsewhere", "{'key':'k','seen':[]}");
    cluster.advanceTime(10);
    return key;
  }

  private long startCollector(String placementKey) {
    return client.createInstance(PROCESS, placementKey, "{'key':'k','seen':[]}");
  }

  private Request.Builder createCorrelation(int value) {
    Request.Builder request =
        client.createPublishRequest("scan", "k", 0, "{'value':" + value + "}");
    request.getPublishMessageBuilder().setRequireCorrelation(true);
    return request;
  }

  private void publishValue(long ttlMillis, int value) {
    client.publishMessage("scan", "k", ttlMillis, "{'value':" + value + "}");
  }

  private String awaitSeen(long instanceKey) {
    return client.awaitResult(instanceKey).get("seen");
  }
}
