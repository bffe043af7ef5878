package io.tierflow.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.node.status.StatusDocument;
import io.tierflow.node.status.StuckWorkProblems;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.protocol.schema.Restore;
import org.junit.jupiter.api.Test;

class StuckWorkProblemsTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void namesThePartitionThatHoldsTheWatermark() {
    assertThat(StuckWorkProblems.findProblems(createView(HOUR_MILLIS, HOUR_MILLIS).build()))
        .singleElement()
        .asString()
        .contains("purge watermark", "3600 s", "Partitions [2]");
  }

  @Test
  void acceptsTheUsualLagAndThatAfterAFullStop() {
    assertThat(StuckWorkProblems.findProblems(createView(20_000, HOUR_MILLIS).build())).isEmpty();
    assertThat(StuckWorkProblems.findProblems(createView(HOUR_MILLIS, 20_000).build())).isEmpty();
  }

  @Test
  void standbyHasNoWatermarkToAdvance() {
    ClusterView.Builder view = createView(HOUR_MILLIS, HOUR_MILLIS);
    Restore.Builder restore =
        view.getMetadataBuilder().getRestoreBuilder().setPhase(Restore.Phase.LOADING);
    assertThat(StuckWorkProblems.findProblems(view.build())).isEmpty();

    restore.setPhase(Restore.Phase.FINISHED).setFinishMillis(NOW_MILLIS - 5_000);
    assertThat(StuckWorkProblems.findProblems(view.build())).isEmpty();
    restore.setFinishMillis(NOW_MILLIS - HOUR_MILLIS);
    assertThat(StuckWorkProblems.findProblems(view.build())).hasSize(1);
  }

  @Test
  void oneClockThatIsAheadShowsNoLag() {
    ClusterView.Builder view = createView(20_000, HOUR_MILLIS);
    view.addNodes(view.getNodes(0));
    view.addNodes(view.getNodes(0).toBuilder().setWallClockMillis(NOW_MILLIS + HOUR_MILLIS));

    assertThat(StuckWorkProblems.findProblems(view.build())).isEmpty();
  }

  @Test
  void showsAFailureOfBackgroundWork() {
    ClusterView.Builder view = createView(20_000, HOUR_MILLIS);
    view.getNodesBuilder(0).getEnginesBuilder(0).setRecentFailure("slot 7: defect");

    assertThat(StatusDocument.renderJson(view.build()).path("problems").toString())
        .contains("partition 1", "slot 7: defect");
  }

  private static ClusterView.Builder createView(long lagMillis, long uptimeMillis) {
    ClusterView.Builder view = ClusterView.newBuilder();
    view.getMetadataBuilder().setPurgeWatermarkMillis(NOW_MILLIS - lagMillis);
    NodeStatus.Builder node = view.addNodesBuilder().setWallClockMillis(NOW_MILLIS);
    node.getTrafficBuilder().setUptimeMillis(uptimeMillis);
    node.addEnginesBuilder().setPartitionId(1).setPurgeBoundMillis(NOW_MILLIS);
    node.addEnginesBuilder().setPartitionId(2).setPurgeBoundMillis(NOW_MILLIS - lagMillis);
    return view;
  }
}
