package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.TimeOffset;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Continues a state of release 0.1.0:
 *
 * <ul>
 *   <li>{@code mixed} has three variables of 3 MB and five of 2 KB, and {@code many} 500 of 1 KB.
 *   <li>{@link #TIMER_NAMES} and a start timer are due an hour after the property {@code start}.
 *       The clock then went 59 minutes ahead, and {@code duringError} began a wait of 10 minutes.
 *   <li>Three messages "scan", of which one is consumed, and 100 messages "stop" expire in 40 s.
 * </ul>
 */
class StoredInstanceTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final List<String> TIMER_NAMES = List.of("date", "duration", "cron", "cycle");

  private Properties fixture;
  private MemoryCluster cluster;
  private TestClient client;

  @BeforeEach
  void loadFixture() throws IOException {
    fixture = StoredMessageTest.readFixture("instances-0.1.0");
    cluster = StoredOutboxTest.loadCluster(fixture, 1);
    client = new TestClient(cluster);
    // The fixture's requests had the first ids.
    IntStream.range(0, 10_000).forEach(_ -> client.startRequest(0));
  }

  @Test
  void queryReturnsEveryVariableThatFits() {
    assertThat(client.getVariables(getInstanceKey("mixed")).keySet())
        .containsExactlyInAnyOrder("large0", "small0", "small1", "small2", "small3", "small4");
  }

  @Test
  void queryPrefetchesLargeVariables() {
    cluster.runFor(100);
    cluster.missProbability = 1;
    cluster.statistics.resetCounters();

    assertThat(client.getVariables(getInstanceKey("many"))).hasSize(500);
    assertThat(cluster.statistics.attemptCount).isLessThan(20);
  }

  @Test
  void timersKeepTheirDueTimesAfterAClockError() {
    long startMillis = Long.parseLong(fixture.getProperty("start"));
    cluster.timeOffset =
        TimeOffset.newBuilder()
            .setMillis(59 * MINUTE_MILLIS)
            .setCorrectedAtMillis(cluster.nowMillis - 59 * MINUTE_MILLIS)
            .build();

    runUntilCalendarTime(startMillis + 9 * MINUTE_MILLIS);
    assertThat(hasFired("duringError")).isFalse();
    runUntilCalendarTime(startMillis + 11 * MINUTE_MILLIS);
    assertThat(hasFired("duringError")).isTrue();
    runUntilCalendarTime(startMillis + 59 * MINUTE_MILLIS);
    assertThat(TIMER_NAMES).noneMatch(this::hasFired);
    assertThat(client.activateJobs("started")).isEmpty();
    runUntilCalendarTime(startMillis + 61 * MINUTE_MILLIS);
    assertThat(TIMER_NAMES).allMatch(this::hasFired);
    assertThat(client.activateJobs("started")).hasSize(1);
  }

  @Test
  void unconsumedMessagesAreCountedWhenTheyExpire() {
    for (int step = 0; step < 10; step++) {
      cluster.advanceTime(MINUTE_MILLIS);
      cluster.runFor(200);
    }

    assertThat(cluster.expiredCountsByName).isEqualTo(Map.of("scan", 2L, "stop", 100L));
  }

  @Test
  void messagesWithAShortTimeToLiveAreCountedInTime() {
    cluster.isFirstTermAfterLevel1 = true;
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    cluster.runFor(3_000);
    cluster.advanceTime(MINUTE_MILLIS - 3_000);
    cluster.runFor(200);

    assertThat(cluster.expiredCountsByName)
        .as("the count 20 s after the expiry")
        .containsEntry("scan", 2L);
  }

  @Test
  @ExpectedFailure(message = "the count after an early change of leader")
  void messagesWithAShortTimeToLiveAreCountedInTimeAfterAnEarlyFailover() {
    cluster.isFirstTermAfterLevel1 = true;
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    cluster.isFirstTermAfterLevel1 = false;
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    cluster.runFor(3_000);
    cluster.advanceTime(MINUTE_MILLIS - 3_000);
    cluster.runFor(200);

    assertThat(cluster.expiredCountsByName)
        .as("the count after an early change of leader")
        .containsEntry("scan", 2L);
  }

  @Test
  void largeResultsOfRequestsAreDeletedInSmallScans() {
    ByteString value = ByteString.copyFrom(new byte[300_000]);
    for (int index = 0; index < 200; index++) {
      ByteString key =
          RecordKind.REQUEST.startKey(index % 10).addLong(cluster.nowMillis + index).build();
      cluster.store.put(key, value);
      cluster.values.put(key, value);
    }
    cluster.restartPartition(0);
    cluster.advanceTime(20 * MINUTE_MILLIS);
    cluster.runFor(5_000);

    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.REQUEST);
    assertThat(cluster.maxScanBytes).isLessThan(2 << 20);
  }

  private void runUntilCalendarTime(long calendarMillis) {
    cluster.advanceTime(calendarMillis + cluster.timeOffset.getMillis() - cluster.nowMillis);
    cluster.runFor(200);
  }

  private boolean hasFired(String name) {
    return client.getActiveElementIds(getInstanceKey(name)).contains("fired");
  }

  private long getInstanceKey(String name) {
    return Long.parseLong(fixture.getProperty("instance." + name));
  }
}
