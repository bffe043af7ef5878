package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues the commands between slots that version 0.1.0 stored. Each instance is a {@link
 * Models#createCollector} for a key in another slot:
 *
 * <ul>
 *   <li>{@code idle}: nothing is outstanding.
 *   <li>{@code pending}: the delivery of 1 is in the outbox, and 2 follows it. Both have TTL 0.
 *   <li>{@code correlated}: a correlation waits for the delivery of 4.
 *   <li>{@code successor}: 3, with TTL 0, is reserved for an instance whose close is in the outbox.
 *   <li>{@code follower}: -1 is reserved for an instance that has applied it and ended.
 *   <li>{@code opening}: the open is in the outbox, and 5 has expired since the wait began.
 * </ul>
 *
 * <p>The start of an instance by a message without a key is outstanding too.
 */
class StoredOutboxTest {
  private static final String RECORD_PREFIX = "record.";

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void everyAcknowledgedMessageIsAppliedOnce(int seed) throws IOException {
    Properties fixture = new Properties();
    try (InputStream input = getClass().getResourceAsStream("outbox-0.1.0.properties")) {
      fixture.load(input);
    }
    MemoryCluster cluster = loadCluster(fixture, seed);
    TestClient client = new TestClient(cluster);
    cluster.lossProbability = 0.2;
    cluster.duplicationProbability = 0.3;
    cluster.maxDelayMillis = 20;
    cluster.runFor(10_000);

    Map<String, String> expectedByInstance =
        Map.of(
            "idle", "[-2]",
            "pending", "[1,2,-2]",
            "correlated", "[4,-2]",
            "successor", "[3,-2]",
            "follower", "[-2]",
            "opening", "[5,-2]");
    for (String name : expectedByInstance.keySet().stream().sorted().toList()) {
      long key = Long.parseLong(fixture.getProperty("instance." + name));
      String correlationKey = client.getVariables(key).get("key").replace("'", "");
      client.publishMessage("scan", correlationKey, 0, "{'value':-2}");
      assertThat(client.awaitResult(key)).containsEntry("seen", expectedByInstance.get(name));
    }
    cluster.lossProbability = 0;
    cluster.maxDelayMillis = 0;
    assertThat(client.completeJob("work", "")).containsEntry("number", "6");
    cluster.assertNoRecordRemains();
  }

  static MemoryCluster loadCluster(Properties fixture, long seed) {
    MemoryCluster cluster = new MemoryCluster(seed);
    cluster.nowMillis = Long.parseLong(fixture.getProperty("time"));
    cluster.nextCounter = Long.parseLong(fixture.getProperty("counter"));
    for (String name : fixture.stringPropertyNames()) {
      if (name.startsWith(RECORD_PREFIX)) {
        cluster.store.put(
            ByteString.fromHex(name.substring(RECORD_PREFIX.length())),
            ByteString.copyFrom(Base64.getDecoder().decode(fixture.getProperty(name))));
      }
    }
    cluster.values.putAll(cluster.store);
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    return cluster;
  }
}
