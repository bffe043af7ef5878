package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import org.junit.jupiter.api.Test;

/** A message that names a predecessor is published only behind it. */
class PipelinedMessageTest extends EngineFixture {
  private static final long TTL_MILLIS = 600_000;

  @Test
  void messageThatOvertakesItsPredecessorIsRejected() {
    long key = startCollector("k");
    Request.Builder first = createRequest("scan", TTL_MILLIS, 1);
    assertThat(client.sendRequest(follow(first, createRequest("scan", TTL_MILLIS, -1))).getStatus())
        .isEqualTo(Response.Status.FAILED_PRECONDITION);
    client.sendAndExpectOk(first);
    for (int index = 0; index < 30; index++) {
      client.publishMessage("scan", "k", TTL_MILLIS, "{'value':0}");
    }
    client.sendAndExpectOk(follow(first, createRequest("scan", TTL_MILLIS, -1)));
    assertThat(client.awaitResult(key)).containsEntry("seen", "[1," + "0,".repeat(30) + "-1]");
    cluster.assertNoRecordRemains();
  }

  @Test
  void delayedAttemptCannotSucceedAfterTheRejectionOfItsRetry() {
    Request.Builder first = createRequest("scan", TTL_MILLIS, 1);
    Request.Builder second = follow(first, createRequest("scan", TTL_MILLIS, 2));
    assertThat(client.sendRequest(second.setIsRetry(true)).getStatus())
        .isEqualTo(Response.Status.FAILED_PRECONDITION);
    client.sendAndExpectOk(first);
    assertThat(client.sendRequest(second.setIsRetry(false)).getStatus())
        .isEqualTo(Response.Status.FAILED_PRECONDITION);
    cluster.assertNoRecordRemains();
  }

  @Test
  void onlyAMessageWithTheSameNameAndATtlFollowsALiveOne() {
    long key = startCollector("elsewhere");
    cluster.lossProbability = 1;
    Request.Builder first = createRequest("scan", TTL_MILLIS, 1);
    client.submitHeldRequest(first);
    assertThat(client.sendRequest(follow(first, createRequest("stop", TTL_MILLIS, 2))).getStatus())
        .isEqualTo(Response.Status.FAILED_PRECONDITION);
    assertThat(client.sendRequest(follow(first, createRequest("scan", 0, 3))).getStatus())
        .isEqualTo(Response.Status.FAILED_PRECONDITION);
    client.submitHeldRequest(follow(first, createRequest("scan", TTL_MILLIS, -1)));
    cluster.lossProbability = 0;
    assertThat(client.awaitResult(key)).containsEntry("seen", "[1,-1]");
    client.sendAndExpectOk(follow(first, createRequest("stop", 0, 4)));
  }

  private long startCollector(String placementKey) {
    client.deployResource(Models.createCollector(PROCESS));
    return client.createInstance(PROCESS, placementKey, "{'key':'k','seen':[]}");
  }

  private Request.Builder createRequest(String name, long ttlMillis, int value) {
    return client.createPublishRequest(name, "k", ttlMillis, "{'value':" + value + "}");
  }

  private static Request.Builder follow(Request.Builder predecessor, Request.Builder request) {
    request
        .getPublishMessageBuilder()
        .getPredecessorBuilder()
        .setRequestId(predecessor.getRequestId())
        .setName(predecessor.getPublishMessage().getName());
    return request;
  }
}
