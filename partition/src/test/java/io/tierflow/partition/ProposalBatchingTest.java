package io.tierflow.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.CallIds;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.RequestBatch;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProposalBatchingTest {
  private final PartitionFixture fixture = new PartitionFixture(1);
  private final FakeSession session = fixture.sessions.get(1);

  @Test
  void collectsTheCommandsThatRunDuringACommitInOneEntry() {
    long firstIndex = holdCommits();
    long lastCallId = sendMessages(4);
    assertThat(session.getLastIndex()).isEqualTo(firstIndex + 1);

    session.setHeld(false);
    fixture.scheduler.runFor(Duration.ofMillis(2));

    assertThat(fixture.responses).containsKey(lastCallId);
    assertThat(session.getLastIndex()).isEqualTo(firstIndex + 2);
  }

  @Test
  void pipelinesEntriesBehindASlowCommit() {
    long firstIndex = holdCommits();
    sendMessages(2);

    fixture.scheduler.runFor(Duration.ofMillis(10));

    assertThat(session.getLastIndex()).isEqualTo(firstIndex + 2);
  }

  @Test
  void reportsTheWaitsOfASampledCallForItsBatchAndItsCommit() {
    holdCommits();
    sendMessages(1);
    RequestBatch.Builder batch = RequestBatch.newBuilder().setPartitionId(1);
    for (int callNumber = 1; callNumber <= 64; callNumber++) {
      batch
          .addRequestsBuilder()
          .setCallId(CallIds.createCallId(callNumber, 1))
          .setSlot(7)
          .setPublishMessage(PublishMessage.newBuilder().setName("add").setCorrelationKey("key"));
    }
    fixture.sendBatch(batch);
    fixture.scheduler.runFor(Duration.ofMillis(50));

    session.setHeld(false);
    fixture.scheduler.runFor(Duration.ofMillis(2));

    assertThat(fixture.timings)
        .singleElement()
        .satisfies(timing -> {
          assertThat(timing.getQueueNanos() + timing.getExecutionNanos()).isBetween(0L, 3_000_000L);
          assertThat(timing.getBatchNanos()).isBetween(6_000_000L, 10_000_000L);
          assertThat(timing.getCommitNanos()).isBetween(40_000_000L, 44_000_000L);
        });
  }

  /** The log's own limit counts compressed bytes, but the heap holds the uncompressed ones. */
  @Test
  void stalledCommitsStopCommandsAtTheLimitOfUncompressedBytes() {
    long firstIndex = holdCommits();
    long lastCallId = 0;
    for (int index = 0; index < 30; index++) {
      lastCallId = fixture.sendMessage(1, 7, "add", index + "k".repeat(1 << 20));
      fixture.scheduler.runFor(Duration.ofMillis(20));
    }
    assertThat(session.getLastIndex() - firstIndex).isBetween(15L, 17L);

    session.setHeld(false);

    assertThat(fixture.awaitResponse(lastCallId).getKey()).isEqualTo(1);
  }

  private long holdCommits() {
    session.setHeld(true);
    return session.getLastIndex();
  }

  private long sendMessages(int messageCount) {
    long callId = 0;
    for (int index = 0; index < messageCount; index++) {
      callId = fixture.sendMessage(1, 7, "add", "key" + index);
      fixture.scheduler.runFor(Duration.ofNanos(1_500_000));
    }
    return callId;
  }
}
