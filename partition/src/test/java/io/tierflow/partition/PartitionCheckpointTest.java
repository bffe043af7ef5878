package io.tierflow.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.RequestBatch;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PartitionCheckpointTest {
  private final PartitionFixture fixture = new PartitionFixture(1);

  @Test
  void anIdlePartitionStoresAndReportsACheckpointThatOutlastsItsTerm() {
    fixture.publishCheckpoint(7);
    fixture.scheduler.runFor(Duration.ofMillis(100));
    fixture.publishCheckpoint(6);

    fixture.startNewTerm(1);
    fixture.scheduler.runFor(Duration.ofMillis(100));

    assertThat(fixture.getReport(1).getCheckpoint()).isEqualTo(7);
    assertThat(fixture.awaitResponse(fixture.sendMessage(1, 0, "checkpoint", "key")).getKey())
        .isEqualTo(7);
  }

  @Test
  void aTransactionSeesTheCheckpointAndTheLevelOfItsRequest() {
    RequestBatch.Builder batch = RequestBatch.newBuilder().setPartitionId(1);
    batch.addRequestsBuilder().setCallId(1).getPublishMessageBuilder().setName("checkpoint");
    batch.addRequestsBuilder().setCallId(2).getPublishMessageBuilder().setName("level");

    fixture.host.onMessage(
        1, 0, Envelope.newBuilder().setRequests(batch).setCheckpoint(7).setFeatureLevel(9).build());

    assertThat(fixture.awaitResponse(1).getKey()).isEqualTo(7);
    assertThat(fixture.awaitResponse(2).getKey()).isEqualTo(9);
  }
}
