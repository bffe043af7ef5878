package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.control.history.EventRetention;
import io.tierflow.control.history.HistoryRules;
import io.tierflow.control.placement.Membership;
import io.tierflow.control.placement.RefusalException;
import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Timelines;
import io.tierflow.protocol.Histories;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Lineage;
import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.EventConsumerRecord;
import io.tierflow.protocol.schema.EventSegment;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.History;
import io.tierflow.protocol.schema.HistoryOperation;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Restore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    beginTimeline(1, 1);
    HistoryRules.initializeHistory(state);
    retention.addReport(GroupReport.getDefaultInstance());
  }

  @Test
  void deletesEventsAfterTheirRetentionUnlessAConsumerLacksThem() throws RefusalException {
    acknowledgeCheckpoint("sink", 0);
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
    acknowledgeCheckpoint("sink", 0);

    for (int hour = 0; hour < 100; hour++) {
      runCheckpoints(CHECKPOINTS_PER_HOUR, 100);
      long retainedCount = state.getHeader().getCheckpoint() - getHistory().getDeletedCheckpoint();
      assertThat(100 * (retainedCount - 1)).isLessThanOrEqualTo(maxBytes);
      assertThat(getHistory().getSegmentsCount()).isLessThanOrEqualTo(24);
    }
    assertThat(getHistory().getSegmentsList().stream().mapToLong(EventSegment::getSizeBytes).sum())
        .isGreaterThan(maxBytes * 3 / 4);
  }

  /** The copy was taken at checkpoint 10, and its abandoned history went on to 500. */
  @Test
  void cursorOfAnAbandonedHistoryGetsAGapHoweverLateItReturns() throws RefusalException {
    runCheckpoints(9, 0);
    Cursor shared = Lineage.createCursor(state.getHeader(), 9);
    Cursor later = shared.toBuilder().setTimelineId(99).build();
    beginTimeline(2, 1_000);
    runCheckpoints(5_000, 0);
    beginTimeline(3, 7_000);

    assertThat(openGapAfter(shared).hasGap()).isFalse();
    for (Cursor cursor :
        List.of(
            shared.toBuilder().setCheckpoint(10).build(),
            shared.toBuilder().setCheckpoint(1_500).build(),
            later,
            later.toBuilder().setCheckpoint(500).build())) {
      Gap gap = openGapAfter(cursor).getGap();
      assertThat(gap.getCause()).isEqualTo(Gap.Cause.RESTORED);
      assertThat(gap.getRestoredCheckpoint()).isEqualTo(9);
      assertThat(gap.getCursor().getCheckpoint()).isEqualTo(9);
      assertThatThrownBy(() -> acknowledgeCursor("sink", cursor)).hasMessageContaining("history");
    }
  }

  @Test
  void cursorOfTheSourceOfABackupGetsAGapAndThatOfAnotherClusterIsRefused()
      throws RefusalException {
    finishRestore(8, 40);
    Cursor.Builder cursor = Cursor.newBuilder().setClusterId(8).setTimelineId(1).setCheckpoint(45);

    Gap gap = openGapAfter(cursor.build()).getGap();

    assertThat(gap.getCause()).isEqualTo(Gap.Cause.RESTORED);
    assertThat(gap.getRestoredCheckpoint()).isEqualTo(40);
    assertThat(gap.getCursor().getCheckpoint()).isEqualTo(2_000);
    assertThatThrownBy(() -> openGapAfter(cursor.setClusterId(9).build()))
        .hasMessageContaining("not restored from");
  }

  /** The index of the empty cluster has such a cursor. */
  @Test
  void streamThatBeganBeforeARestoreMissesNoEventAfterIt() throws RefusalException {
    runCheckpoints(3, 0);
    Cursor cursor = Lineage.createCursor(state.getHeader(), 2);
    finishRestore(8, 40);
    runCheckpoints(2, 0);

    Gap gap =
        execute(
                HistoryOperation.newBuilder()
                    .setOpenGap(
                        HistoryOperation.OpenGap.newBuilder()
                            .setConsumer("sink")
                            .setCause(Gap.Cause.EXPIRED)
                            .setCursor(cursor)))
            .getGap();

    assertThat(gap.getCause()).isEqualTo(Gap.Cause.RESTORED);
    assertThat(gap.getRestoredCheckpoint()).isEqualTo(40);
    assertThat(gap.getCursor().getCheckpoint()).isEqualTo(2_000);
    assertThat(openGapAfter(Lineage.createCursor(state.getHeader(), 2_000)).hasGap()).isFalse();
  }

  @Test
  void cursorThatPrecedesEveryListedTimelineHasExpired() throws RefusalException {
    runCheckpoints(9, 0);
    Cursor cursor = Lineage.createCursor(state.getHeader(), 5);
    for (int id = 2; id <= 64; id++) {
      beginTimeline(id, 100L * id);
    }
    assertThat(openGapAfter(cursor).hasGap()).isFalse();

    beginTimeline(65, 6_500);

    assertThat(openGapAfter(cursor).getGap().getCause()).isEqualTo(Gap.Cause.EXPIRED);
  }

  @Test
  void onlyALaterCursorCountsAsAnAdvance() throws RefusalException {
    runCheckpoints(2, 0);
    acknowledgeCheckpoint("sink", 1);
    runCheckpoints(2, 0);
    acknowledgeCheckpoint("sink", 1);
    assertThat(getHistory().getConsumers(0).getAdvanceMillis()).isEqualTo(10_000);

    acknowledgeCheckpoint("sink", 2);

    assertThat(getHistory().getConsumers(0).getAdvanceMillis()).isEqualTo(20_000);
  }

  @ParameterizedTest
  @CsvSource({"7200000", "-7200000"})
  void clockErrorShortensNoRetention(long errorMillis) {
    runCheckpoints(CHECKPOINTS_PER_HOUR / 2, 100);

    for (long stepMillis : List.of(errorMillis, -errorMillis)) {
      state
          .editHeader()
          .setCheckpointTimeMillis(state.getHeader().getCheckpointTimeMillis() + stepMillis);
      runCheckpoints(2, 100);
    }

    assertThat(getHistory().getDeletedCheckpoint()).isZero();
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
    runCheckpoints(1, 0);
    acknowledgeCheckpoint("sink", 1);
    runCheckpoints(8, 0);

    ControlResponse response =
        execute(
            HistoryOperation.newBuilder()
                .setOpenGap(
                    HistoryOperation.OpenGap.newBuilder()
                        .setConsumer("sink")
                        .setCause(Gap.Cause.EXPIRED)));

    assertThat(response.getGap().getCursor().getCheckpoint()).isEqualTo(10);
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
    assertThat(getHistory().getPausesSnapshots()).as("without another consumer").isTrue();
    acknowledgeCheckpoint("other", state.getHeader().getCheckpoint() - 1);
    runCheckpoints(1, 1_000);
    assertThat(getHistory().getPausesSnapshots()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "5, 1"})
  void stoppedConsumerPausesNoSnapshotsThatAnotherOneAwaits(
      int featureLevel, long expectedCheckpoint) throws RefusalException {
    state.editHeader().setFeatureLevel(featureLevel);
    configure(HistorySettings.newBuilder().setEventMaxBytes(100_000));
    for (String consumer : List.of("running", "stopped")) {
      execute(
          HistoryOperation.newBuilder()
              .setOpenGap(
                  HistoryOperation.OpenGap.newBuilder()
                      .setConsumer(consumer)
                      .setCause(Gap.Cause.EXPIRED)));
    }
    runCheckpoints(60, 1_000);
    assertThat(getHistory().getAwaitedSnapshotCheckpoint()).as("while both are behind").isZero();

    acknowledgeCheckpoint("running", 60);
    runCheckpoints(1, 1_000);

    assertThat(getHistory().getPausesSnapshots()).isTrue();
    assertThat(getHistory().getAwaitedSnapshotCheckpoint()).isEqualTo(expectedCheckpoint);
  }

  @Test
  void nearlyFullDiskDeletesReadEventsOfTheOpenSegment() throws RefusalException {
    runCheckpoints(3, 1_000);
    acknowledgeCheckpoint("sink", 3);
    state.putMember(Member.newBuilder().setNodeId(0).setDiskNearlyFull(true).build());
    runCheckpoints(1, 1_000);
    assertThat(getHistory().getDeletedCheckpoint()).isZero();

    acknowledgeCheckpoint("sink", 4);
    runCheckpoints(1, 1_000);

    assertThat(getHistory().getDeletedCheckpoint()).isEqualTo(4);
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

  @ParameterizedTest
  @CsvSource({"4, false", "5, true"})
  void expiredCursorContinuesAtTheOldestRetainedEvent(int featureLevel, boolean isRetaining)
      throws RefusalException {
    state.editHeader().setFeatureLevel(featureLevel);
    runCheckpoints(2 * CHECKPOINTS_PER_HOUR, 100);
    long newest = state.getHeader().getCheckpoint();
    HistoryOperation.Builder operation = HistoryOperation.newBuilder();
    operation
        .getOpenGapBuilder()
        .setConsumer("sink")
        .setCause(Gap.Cause.EXPIRED)
        .setCursor(Lineage.createCursor(state.getHeader(), 1));

    Gap gap = execute(operation).getGap();

    assertThat(gap.getCursor().getCheckpoint())
        .isEqualTo(isRetaining ? getHistory().getDeletedCheckpoint() : newest);
    assertThat(getHistory().getSnapshotCheckpoint()).isEqualTo(newest);
  }

  @ParameterizedTest
  @CsvSource({"4, 5", "5, 0"})
  void turningTheHistoryOnKeepsTheEvents(int featureLevel, long expectedDeletedCheckpoint)
      throws RefusalException {
    state.editHeader().setFeatureLevel(featureLevel).setDeploymentCount(1);
    runCheckpoints(4, 100);
    configure(HistorySettings.newBuilder().setLevel(Level.LEVEL_UNSPECIFIED));

    configure(HistorySettings.newBuilder().setLevel(Level.ELEMENTS));

    assertThat(getHistory().getDeletedCheckpoint()).isEqualTo(expectedDeletedCheckpoint);
  }

  /** This cluster descends from 6, which it left at 20, and from 8, which it left at 40. */
  @ParameterizedTest
  @CsvSource({"6, 0, 0, 20", "9, 8, 35, 35", "9, 8, 45, 40", "9, 6, 30, 20", "9, 7, 2001, 2001"})
  void cursorOfARelativeGetsAGapAtTheFork(
      long clusterId, long ancestorId, long ancestorCut, long expectedCheckpoint)
      throws RefusalException {
    state
        .editHeader()
        .getRestoreBuilder()
        .addSourceAncestorsBuilder()
        .setClusterId(6)
        .setCheckpoint(20);
    finishRestore(8, 40);
    runCheckpoints(5, 0);
    Cursor.Builder cursor = Cursor.newBuilder().setClusterId(clusterId).setCheckpoint(3_000);
    cursor.addAncestorsBuilder().setClusterId(ancestorId).setCheckpoint(ancestorCut);

    assertThat(openGapAfter(cursor.build()).getGap())
        .returns(Gap.Cause.RESTORED, Gap::getCause)
        .returns(expectedCheckpoint, Gap::getRestoredCheckpoint);
  }

  /** An export without a cursor of its own would resume there, and skip what it has discarded. */
  @Test
  void returnFromARestoredClusterTakesTheAcknowledgedCursorBack() throws RefusalException {
    runCheckpoints(99, 0);
    acknowledgeCheckpoint("sink", 90);
    Cursor.Builder cursor = Cursor.newBuilder().setClusterId(8).setCheckpoint(200);
    cursor.addAncestorsBuilder().setClusterId(CLUSTER_ID).setCheckpoint(10);

    assertThat(openGapAfter(cursor.build()).getGap().getRestoredCheckpoint()).isEqualTo(10);

    assertThat(getHistory().getConsumers(0).getAcknowledgedCheckpoint()).isEqualTo(10);
  }

  @Test
  void nodeReportsAFileThatTheIndexHasLeftBeforeTheFinalization() throws RefusalException {
    state.editHeader().setFeatureLevel(4);
    state.putMember(Member.newBuilder().setNodeId(2).setState(Member.State.DOWN).build());
    HistoryRules.planIndexNode(state, nodeId -> nodeId == 2);
    HistoryOperation.Builder report = HistoryOperation.newBuilder().setAddFormerIndexNodeId(2);
    assertThatThrownBy(() -> execute(report)).isInstanceOf(RefusalException.class);
    state.editHeader().setFeatureLevel(5);

    execute(report);

    for (int nodeId : List.of(2, getHistory().getSettings().getIndexNodeId(), 9)) {
      assertThatThrownBy(() -> execute(report.setAddFormerIndexNodeId(nodeId)))
          .isInstanceOf(RefusalException.class);
    }
    assertThat(getHistory().getFormerIndexNodeIdsList()).containsExactly(2);
  }

  @Test
  void formerNodeHoldsTheIndexUntilItIsCopied() throws RefusalException {
    acknowledgeCheckpoint(Limits.INDEX_CONSUMER_NAME, 0);
    state.editHeader().setFeatureLevel(4);
    state.putMember(Member.newBuilder().setNodeId(2).setState(Member.State.DOWN).build());
    configure(HistorySettings.newBuilder().setIndexNodeId(1));
    assertThat(getHistory().getFormerIndexNodeIdsList()).isEmpty();
    state.editHeader().setFeatureLevel(5);
    configure(HistorySettings.newBuilder().setIndexNodeId(2));
    configure(HistorySettings.newBuilder().setIndexNodeId(0));
    configure(HistorySettings.newBuilder().setIndexNodeId(2));
    assertThat(getHistory().getFormerIndexNodeIdsList()).containsExactly(1, 0);
    assertThat(Histories.holdsIndex(state.getHeader(), state.findMember(1))).isTrue();

    assertThatThrownBy(() -> finishIndexCopy(1, 0)).hasMessageContaining("has left node 0");
    finishIndexCopy(1, 2);

    assertThat(getHistory().getFormerIndexNodeIdsList()).containsExactly(0);
    assertThat(Histories.holdsIndex(state.getHeader(), state.findMember(1))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0", "1000000"})
  void refusesAMoveThatWouldDropTheIndex(long indexMaxBytes) throws RefusalException {
    state.editHeader().setFeatureLevel(4);
    acknowledgeCheckpoint(Limits.INDEX_CONSUMER_NAME, 0);
    configure(HistorySettings.newBuilder().setIndexMaxBytes(indexMaxBytes));

    assertThatThrownBy(() -> configure(HistorySettings.newBuilder().setIndexNodeId(1)))
        .hasMessageContaining("upgrade finalize");
    assertThatThrownBy(() -> drainNode(2)).hasMessageContaining("upgrade finalize");
    assertThat(getHistory().getHasDeletedIndexConsumer()).isFalse();
    drainNode(1);
    state.editHeader().setFeatureLevel(5);
    drainNode(2);
  }

  /** A control leader of 0.4.0 would accept these requests. */
  @Test
  void receivingNodeRefusesAMoveThatWouldDropTheIndex() throws RefusalException {
    state.editHeader().setFeatureLevel(4);
    acknowledgeCheckpoint(Limits.INDEX_CONSUMER_NAME, 0);
    Metadata.Builder metadata =
        Metadata.newBuilder()
            .setFeatureLevel(4)
            .setHistory(getHistory())
            .addAllMembers(state.getMembers());
    ControlRequest.Builder move = ControlRequest.newBuilder();
    move.getHistoryBuilder().getConfigureBuilder().setIndexNodeId(1);
    List<ControlRequest> requests =
        List.of(
            move.build(),
            ControlRequest.newBuilder().setDrainNodeId(2).build(),
            ControlRequest.newBuilder().setRemoveNodeId(2).build());

    assertThat(requests).allMatch(request -> Histories.findMoveRefusal(metadata, request) != null);
    assertThat(
            Histories.findMoveRefusal(
                metadata, ControlRequest.newBuilder().setRemoveNodeId(1).build()))
        .isNull();
    metadata.setFeatureLevel(5);
    assertThat(requests).allMatch(request -> Histories.findMoveRefusal(metadata, request) == null);
  }

  private void drainNode(int nodeId) throws RefusalException {
    Membership.evacuateNode(state, new ClusterStatistics(), nodeId, Member.Intent.DRAIN, true);
  }

  @Test
  void nodeHoldsAnIndexThatIsOffOrHasNoConsumer() throws RefusalException {
    state.editHeader().setFeatureLevel(5);
    acknowledgeCheckpoint(Limits.INDEX_CONSUMER_NAME, 0);

    configure(HistorySettings.newBuilder().setLevel(Level.LEVEL_UNSPECIFIED));
    assertThat(Histories.holdsIndex(state.getHeader(), state.findMember(2))).isTrue();

    configure(HistorySettings.newBuilder().setLevel(Level.INSTANCES));
    assertThat(getHistory().getConsumersList()).isEmpty();
    assertThat(Histories.holdsIndex(state.getHeader(), state.findMember(2))).isTrue();
  }

  private void finishIndexCopy(int sourceNodeId, int targetNodeId) throws RefusalException {
    HistoryOperation.Builder operation = HistoryOperation.newBuilder();
    operation
        .getFinishIndexCopyBuilder()
        .setSourceNodeId(sourceNodeId)
        .setTargetNodeId(targetNodeId);
    execute(operation);
  }

  @Test
  void refusalChangesNothing() throws RefusalException {
    for (int index = 0; index < 16; index++) {
      acknowledgeCheckpoint("sink-" + index, 0);
    }
    History before = getHistory();

    assertThatThrownBy(() -> acknowledgeCheckpoint("another", 0)).hasMessageContaining("16");
    assertThatThrownBy(() -> acknowledgeCheckpoint("sink-0", 1)).hasMessageContaining("cursor");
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
    acknowledgeCursor(consumer, Lineage.createCursor(state.getHeader(), checkpoint));
  }

  private void finishRestore(long sourceClusterId, long cutCheckpoint) {
    state
        .editHeader()
        .getRestoreBuilder()
        .setPhase(Restore.Phase.FINISHED)
        .setCheckpoint(cutCheckpoint);
    EventRetention.recordRestore(state, sourceClusterId, cutCheckpoint, 100_000);
  }

  private void beginTimeline(long id, long firstCheckpoint) {
    Timelines.beginTimeline(state, id);
    Metadata.Builder header = state.editHeader().setCheckpoint(firstCheckpoint);
    header.getTimelinesBuilderList().getLast().setFirstCheckpoint(firstCheckpoint);
  }

  private ControlResponse openGapAfter(Cursor cursor) throws RefusalException {
    return execute(
        HistoryOperation.newBuilder()
            .setOpenGap(
                HistoryOperation.OpenGap.newBuilder()
                    .setConsumer("sink")
                    .setCause(Gap.Cause.RESTORED)
                    .setCursor(cursor)));
  }

  private void acknowledgeCursor(String consumer, Cursor cursor) throws RefusalException {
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
