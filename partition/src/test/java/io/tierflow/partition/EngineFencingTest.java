package io.tierflow.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EngineFencingTest {
  private final PartitionFixture fixture = new PartitionFixture(1);

  @Test
  void holdsWritesAndReadsUntilTheQuorumRound() {
    fixture.sessions.get(1).setHeld(true);
    long write = fixture.sendMessage(1, 7, "add", "a");
    long read = fixture.sendMessage(1, 8, "read", "b");
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(fixture.responses).isEmpty();

    fixture.sessions.get(1).setHeld(false);
    assertThat(fixture.awaitResponse(write).getKey()).isEqualTo(1);
    assertThat(fixture.awaitResponse(read).getKey()).isZero();
  }

  @Test
  void discardsTheOverlayAndItsEffectsWithTheTerm() {
    fixture.awaitResponse(fixture.sendMessage(1, 7, "add", "a"));
    fixture.sessions.get(1).setHeld(true);
    long uncommitted = fixture.sendMessage(1, 7, "add", "a");
    fixture.scheduler.runFor(Duration.ofMillis(100));
    fixture.startNewTerm(1);

    assertThat(fixture.awaitResponse(fixture.sendMessage(1, 7, "read", "a")).getKey()).isEqualTo(1);
    assertThat(fixture.responses).doesNotContainKey(uncommitted);
  }

  @Test
  void keepsUnappliedWritesVisibleWithoutACache() {
    fixture.sessions.get(1).setHeld(true);
    fixture.sendMessage(1, 7, "add", "a");
    fixture.scheduler.runFor(Duration.ofMillis(200));
    long second = fixture.sendMessage(1, 7, "add", "a");
    fixture.scheduler.runFor(Duration.ofMillis(200));
    fixture.sessions.get(1).setHeld(false);

    assertThat(fixture.awaitResponse(second).getKey()).isEqualTo(2);
  }

  @Test
  void leavesNoMutationOfACommandThatThrows() {
    Response failure = fixture.awaitResponse(fixture.sendMessage(1, 7, "throw", "a"));

    assertThat(failure.getStatus()).isEqualTo(Response.Status.INTERNAL);
    assertThat(fixture.awaitResponse(fixture.sendMessage(1, 7, "read", "a")).getKey()).isZero();
  }

  @Test
  void keepsTheOrderOfOneKeyWhileACommandIsParked() {
    List<Long> callIds = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      String messageId = i % 3 == 0 ? "id" + i : "";
      callIds.add(
          fixture.sendMessage(
              1, 7, PublishMessage.newBuilder().setCorrelationKey("a").setMessageId(messageId)));
    }

    assertThat(callIds.stream().map(callId -> fixture.awaitResponse(callId).getKey()))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  /** Each command misses the counter, and then its own record. The durations are virtual. */
  @Test
  void backlogOfOneKeyLoadsItsRecordsInParallel() {
    long singleNanos = measureBacklogNanos("a", 1);
    long backlogNanos = measureBacklogNanos("b", 500);
    assertThat(backlogNanos).isLessThan(5 * singleNanos);
  }

  private long measureBacklogNanos(String key, int messageCount) {
    long startNanos = fixture.scheduler.getNowNanos();
    long callId = 0;
    for (int i = 0; i < messageCount; i++) {
      callId =
          fixture.sendMessage(
              1, 7, PublishMessage.newBuilder().setCorrelationKey(key).setMessageId(key + i));
    }
    assertThat(fixture.awaitResponse(callId).getKey()).isEqualTo(messageCount);
    return fixture.scheduler.getNowNanos() - startNanos;
  }

  @Test
  void refusesRequestsBeyondTheQueueLimitOnArrival() {
    for (int i = 0; i < 1000; i++) {
      fixture.sendMessage(1, 7, "add", "a");
    }

    assertThat(fixture.responses.values())
        .hasSize(250)
        .allMatch(each -> each.getStatus() == Response.Status.OVERLOADED);
    assertThat(fixture.awaitResponse(750).getKey()).isEqualTo(750);
  }
}
