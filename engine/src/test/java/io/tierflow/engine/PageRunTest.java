package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The expiry of the messages of a busy key. */
class PageRunTest extends EngineFixture {
  private static final long TTL_MILLIS = 600_000;
  private static final String VARIABLES = "{'value':1,'note':'" + "n".repeat(130) + "'}";

  @Test
  void expiryNeedsNoReadOrDeletePerMessage() {
    startConsumer();
    int messageCount = 10_000;
    for (int index = 0; index < 2 * messageCount; index++) {
      if (index == messageCount) {
        cluster.statistics.resetCounters();
      }
      assertThat(publishMessage("id" + index, TTL_MILLIS)).isEqualTo(Response.Status.OK);
      cluster.advanceTime(300);
    }
    assertThat(cluster.statistics.deleteCount).isLessThan(messageCount / 100);
    assertThat(cluster.statistics.transactionCount).isLessThan(messageCount + messageCount / 100);
    assertThat(cluster.countRecords().get(RecordKind.RUN_DEDUP))
        .as("the messages of two TTLs and the delay of a task")
        .isBetween(2_000, 4_100);
  }

  @Test
  void keyWithFewMorePagesThanSummariesKeepsUsingThem() {
    startConsumer();
    int messageCount = 2_000;
    for (int index = 0; index < messageCount; index++) {
      publishMessage("id" + index, TTL_MILLIS);
      cluster.advanceTime(TTL_MILLIS / 140);
    }
    // A page has four messages, so its own delete is a quarter of one per message.
    assertThat(cluster.statistics.deleteCount).isLessThan(messageCount * 3 / 4);
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.RUN_DEDUP);
  }

  @Test
  void longTtlDoesNotKeepTheOtherMessages() {
    startConsumer();
    for (int index = 0; index < 2_000; index++) {
      publishMessage("id" + index, index == 500 ? 1_000 * TTL_MILLIS : TTL_MILLIS);
    }
    for (int round = 0; round < 10; round++) {
      cluster.advanceTime(TTL_MILLIS);
      cluster.runFor(200);
    }
    assertThat(cluster.countRecords().get(RecordKind.RUN_DEDUP)).isLessThan(10);
    assertThat(publishMessage("id500", TTL_MILLIS)).isEqualTo(Response.Status.ALREADY_EXISTS);
  }

  @Test
  void idsWithRandomTtlsAreRefusedUntilTheyExpireAndEachExpiryIsCounted() {
    Set<RecordKind> writtenKinds = EnumSet.noneOf(RecordKind.class);
    cluster.writeInterceptor = key -> writtenKinds.add(RecordKind.getKind(key));
    Map<String, Long> expiryById = new HashMap<>();
    long ttlMillis = TTL_MILLIS;
    long publishedCount = 0;
    for (int index = 0; index < 20_000; index++) {
      if (cluster.random.nextInt(index < 10_000 ? 1_000 : 20) == 0) {
        ttlMillis = 1 + cluster.random.nextLong(2 * TTL_MILLIS);
      }
      String id = "id" + cluster.random.nextInt(5_000);
      boolean isDuplicate = expiryById.getOrDefault(id, 0L) > cluster.nowMillis;
      assertThat(publishMessage(id, ttlMillis))
          .isEqualTo(isDuplicate ? Response.Status.ALREADY_EXISTS : Response.Status.OK);
      if (!isDuplicate) {
        expiryById.put(id, cluster.nowMillis + ttlMillis);
        publishedCount++;
      }
      cluster.advanceTime(cluster.random.nextInt(500));
    }
    assertThat(writtenKinds).contains(RecordKind.RUN_DEDUP, RecordKind.MESSAGE_DEDUP);
    cluster.assertNoRecordRemains();
    assertThat(cluster.expiredCountsByName).containsEntry("scan", publishedCount);
  }

  private void startConsumer() {
    deployAndStart(
        "{'key':'k'}",
        Models.connectItems(
            Models.START,
            Models.createNode("exclusiveGateway", "again"),
            Models.createCatch("receive", Models.createMessage("scan")),
            "again"));
  }

  private Response.Status publishMessage(String id, long ttlMillis) {
    Request.Builder request = client.createPublishRequest("scan", "k", ttlMillis, VARIABLES);
    request.getPublishMessageBuilder().setMessageId(id);
    return client.sendRequest(request).getStatus();
  }
}
