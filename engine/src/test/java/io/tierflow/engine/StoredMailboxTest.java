package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ConfirmHit;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Continues a state of release 0.1.0:
 *
 * <ul>
 *   <li>{@code other} has the main key "k". A message with that key has started a second instance,
 *       which ends at "stop", and a buffered one will start its successor.
 *   <li>{@code late} was created after a message with TTL 0 for its wait had been acknowledged, in
 *       the same millisecond. Its open is in the outbox.
 *   <li>A signal has started an instance with the main key "signalled".
 *   <li>Version 1 of "cycle" has started its three instances, and version 2 has replaced it.
 * </ul>
 */
class StoredMailboxTest {
  private Properties fixture;
  private MemoryCluster cluster;
  private TestClient client;

  @BeforeEach
  void loadFixture() throws IOException {
    fixture = StoredMessageTest.readFixture("mailboxes-0.1.0");
    cluster = StoredOutboxTest.loadCluster(fixture, 1);
    client = new TestClient(cluster);
    // The fixture's requests had the first ids.
    IntStream.range(0, 10_000).forEach(_ -> client.startRequest(0));
    cluster.runFor(3_000);
  }

  @Test
  @ExpectedFailure(message = "active elements")
  void messageWithoutTtlDoesNotReachALaterWait() {
    assertThat(client.getActiveElementIds(getInstanceKey("late")))
        .as("active elements")
        .containsExactly("receive");
  }

  @Test
  void searchFindsTheHolderOfAStartLock() {
    assertThat(confirmHits(scanKey())).hasSize(2).contains(getInstanceKey("other"));
  }

  @Test
  void searchDuringASuccessionFindsTheHolderOrItsSuccessor() {
    Page page = scanKey();
    client.publishMessage("stop", "k", 0, "");

    assertThat(client.findInstances("k")).hasSize(2);
    assertThat(confirmHits(page)).as("confirmed hits").hasSize(2);
  }

  @Test
  @ExpectedFailure(message = "instances with the main key")
  void searchFindsAnInstanceThatASignalStarted() {
    assertThat(client.activateJobs("idle")).hasSize(1);
    assertThat(client.findInstances("signalled")).as("instances with the main key").hasSize(1);
  }

  @Test
  @ExpectedFailure(message = "further instances")
  void restoredVersionDoesNotRepeatItsFinishedCycle() {
    assertThat(client.activateJobs("tick")).hasSize(3);

    StartTimerTest.deleteAndRestoreFirstVersion(cluster, "cycle", 2);
    // The fixture has no summaries of its deployments, so only a new term finds the start timer.
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    cluster.runFor(10_000);

    assertThat(client.activateJobs("tick")).as("further instances").isEmpty();
  }

  private Page scanKey() {
    Request.Builder search = client.startRequest(Slots.getSlotOfCorrelationKey("k"));
    search.clearRequestId().getFindInstancesBuilder().setCorrelationKey("k");
    return client.sendAndExpectOk(search).getPage();
  }

  /** Drops the unconfirmed hits whose instances have ended, as the gateway does. */
  private List<Long> confirmHits(Page page) {
    List<Long> keys = new ArrayList<>(page.getInstanceKeysList());
    page.getUnconfirmedHitsList().stream()
        .map(ConfirmHit::getKey)
        .filter(key -> !client.isRunning(key))
        .forEach(keys::remove);
    return keys;
  }

  private long getInstanceKey(String name) {
    return Long.parseLong(fixture.getProperty("instance." + name));
  }
}
