package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.control.history.EventRetention;
import io.tierflow.control.history.HistoryRules;
import io.tierflow.control.placement.RefusalException;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.EventConsumerRecord;
import io.tierflow.protocol.schema.EventSegment;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.History;
import io.tierflow.protocol.schema.HistoryOperation;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryRulesTest {
  private static final long CLUSTER_ID = 7;
  private static final int CHECKPOINTS_PER_HOUR = 720;

  private final ClusterState state =
      new ClusterState(Metadata.newBuilder().setClusterId(CLUSTER_ID).setCheckpoint(1).build());
  private final EventRetention retention = new EventRetention(state);
  private long writtenBytes;

  @BeforeEach
  void createCluster() {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      state.putMember(Member.newBuilder().setNodeId(nodeId).build());
    }
    HistoryRules.initializeHistory(state);
    retention.addReport(GroupReport.getDefaultInstance());
  }

  @Test
  void deletesEventsAfterTheirRetentionUnlessAConsumerLacksThem() throws RefusalException {
    acknowledgeCheckpoint("sink", 1);
    runCheckpoints(3 * CHECKPOINTS_PER_HOUR, 100);
    assertThat(getHistory().getDeletedCheckpoint()).isZero();

    execute(HistoryOperation.newBuilder().setDeleteConsumer("sink"));
    runCheckpoints(1, 100);

    assertThat(state.getHeader().getCheckpoint() - getHistory().getDeletedCheckpoint())
        .isBetween((long) CHECKPOINTS_PER_HOUR, CHECKPOINTS_PER_HOUR * 7L / 6 + 2);
  }

  @Test
  void consumerThatNeverReturnsKeepsTheSizeAndTheMetadataBounded() throws RefusalException {
    long maxBytes = 1 << 20;
    configure(HistorySettings.newBuilder().setEventMaxBytes(maxBytes));
    acknowledgeCheckpoint("sink", 1);

    for (int hour = 0; hour < 100; hour++) {
      runCheckpoints(CHECKPOINTS_PER_HOUR, 100);
      long retainedCount = state.getHeader().getCheckpoint() - getHistory().getDeletedCheckpoint();
      assertThat(100 * (retainedCount - 1)).isLessThanOrEqualTo(maxBytes);
      assertThat(getHistory().getSegmentsCount()).isLessThanOrEqualTo(24);
    }
    assertThat(getHistory().getSegmentsList().stream().mapToLong(EventSegment::getSizeBytes).sum())
        .isGreaterThan(maxBytes * 3 / 4);
  }

  @Test
  void cursorFromBeforeARestoreOfTheDisksCausesAGap() throws RefusalException {
    runCheckpoints(9, 100);
    execute(HistoryOperation.newBuilder().setCheckCursor(10));
    assertThat(getHistory().getRestartCheckpoint()).isZero();
    assertThatThrownBy(() -> execute(HistoryOperation.newBuilder().setCheckCursor(Long.MAX_VALUE)))
        .hasMessageContaining("not from this cluster");

    execute(HistoryOperation.newBuilder().setCheckCursor(11));

    assertThat(getHistory().getRestartCheckpoint())
        .isEqualTo(state.getHeader().getCheckpoint())
        .isGreaterThan(12);
  }

  @Test
  void clockThatWasAheadKeepsNoSegment() {
    state.editHeader().setCheckpointTimeMillis(Duration.ofDays(400).toMillis());
    runCheckpoints(CHECKPOINTS_PER_HOUR / 2, 100);
    state.editHeader().setCheckpointTimeMillis(0);

    runCheckpoints(2 * CHECKPOINTS_PER_HOUR, 0);

    assertThat(getHistory().getSegmentsList()).isEmpty();
  }

  @Test
  void gapLeavesTheAcknowledgedCursorUntilTheConsumerHasSeenIt() throws RefusalException {
    acknowledgeCheckpoint("sink", 1);
    runCheckpoints(9, 0);

    ControlResponse response =
        execute(
            HistoryOperation.newBuilder()
                .setOpenGap(
                    HistoryOperation.OpenGap.newBuilder()
                        .setConsumer("sink")
                        .setSkipsRetainedEvents(true)));

    assertThat(response.getGapCheckpoint()).isEqualTo(10);
    assertThat(getHistory().getSnapshotCheckpoint()).isEqualTo(10);
    assertThat(getHistory().getConsumers(0))
        .returns(10L, EventConsumerRecord::getRetainedCheckpoint)
        .returns(1L, EventConsumerRecord::getAcknowledgedCheckpoint);
  }

  @Test
  void snapshotsWaitForTheirConsumerUntilItHasExpired() throws RefusalException {
    configure(HistorySettings.newBuilder().setEventMaxBytes(100_000));
    execute(
        HistoryOperation.newBuilder()
            .setOpenGap(HistoryOperation.OpenGap.newBuilder().setConsumer("sink")));
    runCheckpoints(40, 1_000);
    assertThat(getHistory().getPausesSnapshots()).isFalse();
    runCheckpoints(20, 1_000);
    assertThat(getHistory().getPausesSnapshots()).isTrue();

    acknowledgeCheckpoint("sink", 60);
    runCheckpoints(1, 1_000);
    assertThat(getHistory().getPausesSnapshots()).isFalse();

    runCheckpoints(60, 1_000);
    assertThat(getHistory().getPausesSnapshots()).isTrue();
    runCheckpoints(60, 1_000);
    assertThat(getHistory().getPausesSnapshots()).isFalse();
  }

  @Test
  void turningTheHistoryOnNeedsAGapOnlyIfInstancesCanExist() throws RefusalException {
    assertThat(getHistory().getRestartCheckpoint()).isZero();
    configure(HistorySettings.newBuilder().setLevel(Level.LEVEL_UNSPECIFIED));
    state.editHeader().setDeploymentCount(1);
    runCheckpoints(4, 0);

    configure(HistorySettings.newBuilder().setLevel(Level.ELEMENTS));

    assertThat(getHistory().getRestartCheckpoint()).isEqualTo(5);
  }

  @Test
  void indexLeavesOnlyADeadOrDrainingNode() {
    state.putMember(Member.newBuilder().setNodeId(2).setState(Member.State.DOWN).build());
    HistoryRules.planIndexNode(state, _ -> false);
    assertThat(getHistory().getSettings().getIndexNodeId()).isEqualTo(2);

    HistoryRules.planIndexNode(state, nodeId -> nodeId == 2);
    assertThat(getHistory().getSettings().getIndexNodeId()).isEqualTo(1);

    state.putMember(Member.newBuilder().setNodeId(1).setIntent(Member.Intent.DRAIN).build());
    HistoryRules.planIndexNode(state, nodeId -> nodeId == 2);
    assertThat(getHistory().getSettings().getIndexNodeId()).isZero();
  }

  @Test
  void refusalChangesNothing() throws RefusalException {
    for (int index = 0; index < 16; index++) {
      acknowledgeCheckpoint("sink-" + index, 1);
    }
    History before = getHistory();

    assertThatThrownBy(() -> acknowledgeCheckpoint("another", 1)).hasMessageContaining("16");
    assertThatThrownBy(() -> acknowledgeCheckpoint("sink-0", 2)).hasMessageContaining("cursor");
    assertThatThrownBy(() -> configure(HistorySettings.newBuilder().setIndexNodeId(9)))
        .hasMessageContaining("node 9");
    assertThatThrownBy(() -> configure(HistorySettings.newBuilder().setEventMaxBytes(1)))
        .hasMessageContaining("size limit");
    assertThat(getHistory()).isEqualTo(before);
  }

  private void runCheckpoints(int count, long bytesPerCheckpoint) {
    for (int index = 0; index < count; index++) {
      writtenBytes += bytesPerCheckpoint;
      retention.addReport(GroupReport.newBuilder().setEventBytes(writtenBytes).build());
      Metadata.Builder header = state.editHeader();
      header
          .setCheckpoint(header.getCheckpoint() + 1)
          .setCheckpointTimeMillis(header.getCheckpointTimeMillis() + 5_000);
      retention.applyLimits();
    }
  }

  private void acknowledgeCheckpoint(String consumer, long checkpoint) throws RefusalException {
    Cursor.Builder cursor = Cursor.newBuilder().setClusterId(CLUSTER_ID).setCheckpoint(checkpoint);
    execute(
        HistoryOperation.newBuilder()
            .setAcknowledge(
                AcknowledgeRequest.newBuilder().setConsumer(consumer).setCursor(cursor)));
  }

  private void configure(HistorySettings.Builder change) throws RefusalException {
    execute(HistoryOperation.newBuilder().setConfigure(change));
  }

  private ControlResponse execute(HistoryOperation.Builder operation) throws RefusalException {
    ControlResponse.Builder response = ControlResponse.newBuilder();
    HistoryRules.executeOperation(state, operation.build(), response);
    return response.build();
  }

  private History getHistory() {
    return state.getHeader().getHistory();
  }
}
