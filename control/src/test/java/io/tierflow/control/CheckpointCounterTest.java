package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Metadata;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class CheckpointCounterTest {
  private final TestCluster cluster = TestCluster.startCluster(1, 3, 1);

  @Test
  void risesEveryFiveSecondsWhileThePurgeWatermarkStandsStill() {
    cluster.ledger.heldBoundBySlot.put(0, 0L);
    cluster.runSeconds(11);
    Metadata before = cluster.getMetadata();

    cluster.runSeconds(50);

    Metadata after = cluster.getMetadata();
    assertThat(after.getPurgeWatermarkMillis()).isEqualTo(before.getPurgeWatermarkMillis());
    assertThat(after.getCheckpoint()).isEqualTo(before.getCheckpoint() + 10);
    assertThat(after.getCheckpointTimeMillis())
        .isCloseTo(before.getCheckpointTimeMillis() + 50_000, within(100L));
  }

  /** Otherwise leaders that last under 5 s would never raise it. */
  @Test
  void risesWithTheFirstEntryOfALeader() {
    long checkpoint = cluster.getMetadata().getCheckpoint();

    cluster.getLeader(0).killProcess();
    cluster.waitUntil("the next leader", cluster::isRecordCurrent, TestCluster.TIMEOUT);

    assertThat(cluster.getMetadata().getCheckpoint()).isGreaterThan(checkpoint);
  }

  @Test
  void overtakesAPartitionThatIsAheadOfARestoredControlGroup() {
    ClusterState state = new ClusterState(cluster.getMetadata());
    ClusterStatistics statistics = new ClusterStatistics();
    long checkpoint = state.getHeader().getCheckpoint() + 900;
    statistics.offerReport(
        GroupReport.newBuilder().setGroupId(1).setCheckpoint(checkpoint).build());

    new CheckpointCounter(
            state, statistics, OptionalLong::empty, cluster.nodes.getFirst().context.loop())
        .raiseCheckpoint();

    assertThat(state.getHeader().getCheckpoint()).isEqualTo(checkpoint + 1);
  }
}
