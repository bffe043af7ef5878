package io.tierflow.partition;

import static io.tierflow.protocol.CallIds.createCallId;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.RequestBatch;
import io.tierflow.runtime.testing.Latency;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queued requests cause no needless work, and delay only the requests that must follow them. */
class RequestQueueTest {
  private static final int READ_MILLIS = 10;

  private final PartitionFixture fixture = new PartitionFixture(1);

  @BeforeEach
  void slowDownReads() {
    fixture.process.setDiskLatency(Latency.ofMillis(READ_MILLIS, READ_MILLIS));
  }

  @Test
  void repeatTakesThePositionOfItsQueuedOriginal() {
    fixture.sendBatch(createIncrement(createCallId(1, 1)));
    fixture.sendBatch(createIncrement(createCallId(2, 1)));
    fixture.sendBatch(createIncrement(createCallId(1, 3)));
    fixture.sendBatch(createIncrement(createCallId(1, 2)));
    runMillis(200);

    assertThat(fixture.responses).containsOnlyKeys(createCallId(1, 3), createCallId(2, 1));
    assertThat(fixture.responses.get(createCallId(1, 3)).getKey()).isOne();
  }

  @Test
  void copiesOfQueuedSlotCommandsAreDropped() {
    sendSlotCommands(0, 200);
    for (int copy = 0; copy < 5; copy++) {
      sendSlotCommands(200, 500);
    }
    runMillis(2_000);
    assertThat(fixture.awaitResponse(fixture.sendMessage(1, 0, "read", "key")).getKey())
        .isEqualTo(500);

    sendSlotCommands(200, 500);
    runMillis(2_000);
    assertThat(fixture.awaitResponse(fixture.sendMessage(1, 0, "read", "key")).getKey())
        .as("copies of commands that have left the queue")
        .isEqualTo(800);
  }

  @ParameterizedTest
  @CsvSource({"5, true", "4, false"})
  void queueDelayOfSlotCommandsIsReportedToTheirSenders(int featureLevel, boolean isReported) {
    fixture.publishSlotMap();
    fixture.publishFeatureLevel(featureLevel);
    EngineHost engineHost = fixture.engineHosts.getFirst();
    sendSlotCommands(0, 10);
    runMillis(200);

    engineHost.sendSlotCommand(0, ByteString.EMPTY);
    runMillis(100);

    assertThat(engineHost.getSlotCommandDelayMillis()).isGreaterThanOrEqualTo(READ_MILLIS);
    assertThat(fixture.slotCommandBatches.getLast().getQueueDelayMillis() >= READ_MILLIS)
        .isEqualTo(isReported);
  }

  @Test
  void queueDelayOfAnotherPartitionExpiresAndIsNotPassedOn() {
    fixture.publishSlotMap();
    fixture.publishFeatureLevel(5);
    EngineHost engineHost = fixture.engineHosts.getFirst();
    Envelope.Builder envelope = Envelope.newBuilder();
    envelope.getSlotCommandsBuilder().setQueueDelayMillis(300);
    fixture.host.onMessage(1, 0, envelope.build());

    engineHost.sendSlotCommand(0, ByteString.EMPTY);
    runMillis(100);
    assertThat(engineHost.getSlotCommandDelayMillis()).isEqualTo(300);
    assertThat(fixture.slotCommandBatches.getLast().getQueueDelayMillis()).isZero();

    runMillis(1_000);
    assertThat(engineHost.getSlotCommandDelayMillis()).isZero();
  }

  private void sendSlotCommands(int firstId, int endId) {
    Envelope.Builder envelope = Envelope.newBuilder();
    for (int id = firstId; id < endId; id++) {
      envelope
          .getSlotCommandsBuilder()
          .addCommandsBuilder()
          .setPayload(ByteString.copyFromUtf8("id" + id));
    }
    fixture.host.onMessage(1, 0, envelope.build());
  }

  @Test
  void expiredAndCancelledRequestsAreNotExecuted() {
    fixture.sendBatch(createIncrement(createCallId(1, 1)).addTimeoutsMillis(READ_MILLIS / 2));
    fixture.sendBatch(createIncrement(createCallId(2, 1)));
    fixture.sendBatch(createIncrement(createCallId(3, 1)).addTimeoutsMillis(1_000));
    fixture.sendBatch(createBatch().addCancelledCallIds(createCallId(2, 1)));
    runMillis(200);

    assertThat(fixture.responses).containsOnlyKeys(createCallId(3, 1));
    assertThat(fixture.responses.get(createCallId(3, 1)).getKey()).isOne();
  }

  @Test
  void onlyAttemptsThatWillGetNoResponseAreReportedAsUnknown() {
    List<Long> callIds = List.of(createCallId(1, 1), createCallId(2, 1), createCallId(3, 1));
    fixture.sendBatch(createIncrement(callIds.get(0)));
    fixture.sendBatch(createSearch(callIds.get(1), 50));
    fixture.sendBatch(createBatch().addAllQueriedCallIds(callIds));
    runMillis(200);
    assertThat(fixture.unknownCallIds).containsExactly(callIds.get(2));

    fixture.unknownCallIds.clear();
    fixture.sendBatch(createBatch().addAllQueriedCallIds(callIds));
    runMillis(50);
    assertThat(fixture.unknownCallIds).containsExactly(callIds.get(0), callIds.get(2));
  }

  @Test
  void oneRoundOfReadsServesManyCommandsOfABusyKey() {
    int messageCount = 700;
    long lastCallId = 0;
    for (int index = 0; index < messageCount; index++) {
      lastCallId =
          fixture.sendMessage(
              1,
              0,
              PublishMessage.newBuilder().setCorrelationKey("key").setMessageId("id" + index));
    }
    // Each message has two dependent reads of its own.
    runMillis(2 * READ_MILLIS * messageCount / 25);

    assertThat(fixture.responses).hasSize(messageCount);
    assertThat(fixture.responses.get(lastCallId).getKey()).isEqualTo(messageCount);
  }

  @Test
  void indexScanOvertakesSearchesAndAbandonedSearchesAreSkipped() {
    for (int number = 1; number <= 200; number++) {
      fixture.sendBatch(createSearch(createCallId(number, 1), 10).addTimeoutsMillis(300));
    }
    runMillis(50);
    AtomicBoolean hasScanned = new AtomicBoolean();
    fixture.engineHosts.getFirst().scanRanges(List.of(), 1, _ -> hasScanned.set(true));
    runMillis(5 * READ_MILLIS);
    assertThat(hasScanned).isTrue();

    runMillis(300);
    fixture.sendBatch(createSearch(createCallId(201, 1), 1));
    runMillis(5 * READ_MILLIS);
    assertThat(fixture.responses).containsOnlyKeys(createCallId(201, 1));
  }

  private void runMillis(long millis) {
    fixture.scheduler.runFor(Duration.ofMillis(millis));
  }

  private static RequestBatch.Builder createBatch() {
    return RequestBatch.newBuilder().setPartitionId(1);
  }

  private static RequestBatch.Builder createIncrement(long callId) {
    RequestBatch.Builder batch = createBatch();
    batch
        .addRequestsBuilder()
        .setCallId(callId)
        .getPublishMessageBuilder()
        .setCorrelationKey("key");
    return batch;
  }

  private static RequestBatch.Builder createSearch(long callId, int scanCount) {
    RequestBatch.Builder batch = createBatch();
    batch.addRequestsBuilder().setCallId(callId).getListIncidentsBuilder().setLimit(scanCount);
    return batch;
  }
}
