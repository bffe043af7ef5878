package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.LeasedJob;
import java.io.IOException;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Continues states of release 0.3.0, which had no instance clock, after a stop of one minute. Each
 * instance reaches a wait for the message "scan", which has expired by then, and a job behind it.
 *
 * <ul>
 *   <li>{@code steps}: a completion's steps are stored. The message outlived the completion.
 *   <li>{@code timerSteps}: the same for a timer.
 *   <li>{@code secondDate}, {@code zeroDuration}: a late timer has started a second one, which the
 *       message outlived by 1 ms. In {@code secondDateExpired} it did not.
 *   <li>{@code join}: a delivery is in the outbox, and the other branch ended after the expiry.
 *   <li>{@code finiteCycle}, {@code endlessCycle}: the steps counted as an endless loop.
 *   <li>{@code signal}: a thrown signal has been renewed for five minutes.
 *   <li>{@code starts}: 66 start messages with a TTL of 4 s wait for their instances.
 * </ul>
 */
class StoredTimeTest {
  private MemoryCluster cluster;
  private TestClient client;

  @ParameterizedTest
  @CsvSource({
    "steps, received",
    "timerSteps, received",
    "secondDate, received",
    "secondDateExpired, wait",
    "zeroDuration, received",
    "join, wait"
  })
  void waitBeginsAtTheStoredTime(String scenario, String expectedId) throws IOException {
    long instanceKey = loadScenario(scenario);

    cluster.runFor(2_000);

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  @Test
  void finiteCycleEndsBeforeTheNextInput() throws IOException {
    long instanceKey = loadScenario("finiteCycle");

    assertThat(client.getVariables(instanceKey)).containsEntry("count", "60000");
    client.publishMessage("scan", "k", 0, "{}");

    client.completeJob("received", "{}");
    cluster.assertNoRecordRemains();
  }

  @Test
  void endlessCycleRaisesAnIncident() throws IOException {
    long instanceKey = loadScenario("endlessCycle");

    assertThat(client.getIncident(instanceKey).getElementId()).isEqualTo("add");

    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  @Test
  void renewedSignalIsPublishedOnce() throws IOException {
    long instanceKey = loadScenario("signal");

    cluster.runFor(2_000);

    client.completeJob("signalled", "{}");
    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("wait");
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  @Test
  void unansweredStartMessagesReachLaterWaits() throws IOException {
    loadScenario("starts");
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("blocked"));

    for (int index = 0; index < 66; index++) {
      client.createInstance("invoice", "k", "{'key':''}");
    }

    List<LeasedJob> jobs = client.activateJobs("received");
    assertThat(jobs).hasSize(66);
    jobs.forEach(job -> client.completeJob(job, "{}"));
    cluster.blockedSlots.clear();
    cluster.runFor(2_000);
    jobs.forEach(_ -> client.publishMessage("stop", "blocked", 0, "{}"));
    cluster.assertNoRecordRemains();
  }

  /** Returns the key of the scenario's instance. */
  private long loadScenario(String scenario) throws IOException {
    Properties all = StoredMessageTest.readFixture("times-0.3.0");
    Properties fixture = new Properties();
    String prefix = scenario + ".";
    all.stringPropertyNames().stream()
        .filter(name -> name.startsWith(prefix))
        .forEach(
            name -> fixture.setProperty(name.substring(prefix.length()), all.getProperty(name)));
    cluster = StoredOutboxTest.loadCluster(fixture, 1);
    cluster.nowMillis += 60_000;
    cluster.missProbability = 0;
    cluster.cycleWorkLimit = 600_000;
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    client = new TestClient(cluster);
    // The fixture's requests had the first ids.
    IntStream.range(0, 1_000).forEach(_ -> client.startRequest(0));
    return Long.parseLong(fixture.getProperty("instance"));
  }
}
