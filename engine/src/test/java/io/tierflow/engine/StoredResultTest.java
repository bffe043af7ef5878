package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.RequestId;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.io.IOException;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Continues a state of release 0.2.0 with two creations that have a result and an idempotency key.
 * The instance {@code ended} has just completed with the variable {@code price}, and {@code
 * running} waits for the job "work". Each name is also the instance's placement key.
 */
class StoredResultTest {
  private static final long ENDED_REQUEST_ID = 1;
  private static final long RUNNING_REQUEST_ID = 2;

  private Properties fixture;
  private MemoryCluster cluster;
  private TestClient client;

  @BeforeEach
  void loadFixture() throws IOException {
    fixture = StoredMessageTest.readFixture("results-0.2.0");
    cluster = StoredOutboxTest.loadCluster(fixture, 1);
    client = new TestClient(cluster);
    // The fixture's requests had the first ids.
    IntStream.range(0, 1_000).forEach(_ -> client.startRequest(0));
  }

  @Test
  @ExpectedFailure(message = "status of the repeat")
  void lateRepeatGetsTheResultOfAnInstanceThatEndedBeforeTheUpgrade() {
    advanceTime(Limits.REQUEST_RETENTION_MILLIS + 15_000);

    assertRepeatGetsResult("ended", ENDED_REQUEST_ID);
  }

  @Test
  void earlyRepeatGetsTheResultOfAnInstanceThatEndedBeforeTheUpgrade() {
    advanceTime(Limits.REQUEST_RETENTION_MILLIS - 15_000);

    assertRepeatGetsResult("ended", ENDED_REQUEST_ID);
  }

  @Test
  void lateRepeatGetsTheResultOfAnInstanceThatEndedAfterTheUpgrade() {
    client.completeJob("work", "{'price':3}");
    advanceTime(Limits.REQUEST_RETENTION_MILLIS + 15_000);

    assertRepeatGetsResult("running", RUNNING_REQUEST_ID);
  }

  private void advanceTime(long durationMillis) {
    cluster.advanceTime(durationMillis);
    cluster.runFor(1_000);
  }

  private void assertRepeatGetsResult(String name, long requestIdLow) {
    RequestId.Builder id =
        RequestId.newBuilder().setHigh(1).setLow(requestIdLow).setClientSupplied(true);
    long instanceKey = Long.parseLong(fixture.getProperty("instance." + name));

    Response repeat =
        client.sendRequest(client.createInstanceRequest("process", name, "").setRequestId(id));

    assertThat(repeat.getStatus()).as("status of the repeat").isEqualTo(Response.Status.OK);
    assertThat(repeat.getKey()).isEqualTo(instanceKey);
    Response result = client.sendAndExpectOk(client.createAwaitRequest(instanceKey));
    assertThat(TestClient.parseVariables(result.getInstance().getVariables()))
        .containsEntry("price", "3");
  }
}
