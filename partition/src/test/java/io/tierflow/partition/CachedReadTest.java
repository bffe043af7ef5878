package io.tierflow.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.testing.Latency;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A command whose records the store has in memory does not wait for the read pool. */
class CachedReadTest {
  private final PartitionFixture fixture = new PartitionFixture(1);

  @Test
  void onlyUncachedReadsWaitForASlowDisk() {
    fixture.awaitResponse(fixture.sendMessage(1, 0, "add", "key"));
    fixture.startNewTerm(1);
    fixture.scheduler.runFor(Duration.ofMillis(100));
    fixture.process.setDiskLatency(Latency.ofMillis(1_000, 1_000));

    long uncachedCallId = fixture.sendMessage(1, 0, "add", "other");
    fixture.scheduler.runFor(Duration.ofMillis(100));
    fixture.sessions.get(1).store.enableCache(1);
    long cachedCallId = fixture.sendMessage(1, 0, "add", "key");
    fixture.scheduler.runFor(Duration.ofMillis(100));

    assertThat(fixture.responses).containsKey(cachedCallId).doesNotContainKey(uncachedCallId);
    assertThat(fixture.responses.get(cachedCallId).getKey()).isEqualTo(2);
    assertThat(fixture.awaitResponse(uncachedCallId).getKey()).isOne();
  }

  @Test
  void eachAttemptReadsFurtherCachedRecordsOnTheLoop() {
    fixture.awaitResponse(fixture.sendMessage(1, 0, "add", "key"));
    fixture.sessions.get(1).store.enableCache(1);
    fixture.process.setDiskLatency(Latency.ofMillis(100, 100));

    long callId = fixture.sendMessage(1, 0, "traverse", "key");
    fixture.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(fixture.responses).containsKey(callId);
  }
}
