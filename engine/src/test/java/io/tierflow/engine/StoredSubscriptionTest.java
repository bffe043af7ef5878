package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues a state of release 0.3.0 in which the five items of {@link MessageOrderTest}'s model
 * are registering their waits. Some of those have records of their own. Each item's key has the
 * buffered messages "request", "confirm" and "stop".
 */
class StoredSubscriptionTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 57})
  void newerMessageDoesNotOvertakeBehindASpilledSubscription(long seed) throws IOException {
    Properties fixture = StoredMessageTest.readFixture("registering-waits-0.3.0");
    MemoryCluster cluster = StoredOutboxTest.loadCluster(fixture, seed);
    cluster.lossProbability = 0.2;
    cluster.maxDelayMillis = 30;
    TestClient client = new TestClient(cluster);
    // The fixture's requests had the first ids.
    IntStream.range(0, 1_000).forEach(_ -> client.startRequest(0));
    long instanceKey = Long.parseLong(fixture.getProperty("instance"));

    assertThat(client.getVariables(instanceKey).get("states"))
        .contains("confirmed")
        .doesNotContain("requested", "idle", "null");

    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }
}
