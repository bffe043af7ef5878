package io.tierflow.control;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.protocol.CausalContext;
import io.tierflow.runtime.EventLoop;

/**
 * Raises the cluster's checkpoint number, which nothing else increments. See {@link CausalContext}.
 */
final class CheckpointCounter {
  private static final long INTERVAL_MILLIS = 5_000;

  private final ClusterState state;
  private final ClusterStatistics statistics;
  private final EventLoop loop;
  private long millisSinceRaise;

  CheckpointCounter(ClusterState state, ClusterStatistics statistics, EventLoop loop) {
    this.state = state;
    this.statistics = statistics;
    this.loop = loop;
  }

  void onTick(long tickMillis) {
    millisSinceRaise += tickMillis;
    if (millisSinceRaise >= INTERVAL_MILLIS) {
      raiseCheckpoint();
    }
  }

  /** A partition is ahead only after the control group was restored from an older copy. */
  void raiseCheckpoint() {
    long highestCheckpoint =
        state.getLivePartitions().stream()
            .mapToLong(group -> statistics.getReport(group.getGroupId()).getCheckpoint())
            .reduce(state.getHeader().getCheckpoint(), Math::max);
    state
        .editHeader()
        .setCheckpoint(highestCheckpoint + 1)
        .setCheckpointTimeMillis(loop.getWallClockMillis());
    millisSinceRaise = 0;
  }
}
