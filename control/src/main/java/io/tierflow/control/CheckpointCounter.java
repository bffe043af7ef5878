package io.tierflow.control;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.protocol.CausalContext;
import io.tierflow.protocol.Lineage;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.EventLoop;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Raises the cluster's checkpoint number, which nothing else increments. See {@link CausalContext}.
 */
final class CheckpointCounter {
  private static final long INTERVAL_MILLIS = 5_000;

  private final ClusterState state;
  private final ClusterStatistics statistics;
  private final Supplier<OptionalLong> agreedClock;
  private final EventLoop loop;
  private long millisSinceRaise;

  CheckpointCounter(
      ClusterState state,
      ClusterStatistics statistics,
      Supplier<OptionalLong> agreedClock,
      EventLoop loop) {
    this.agreedClock = agreedClock;
    this.state = state;
    this.statistics = statistics;
    this.loop = loop;
  }

  void onTick(long tickMillis) {
    millisSinceRaise += tickMillis;
    if (millisSinceRaise >= INTERVAL_MILLIS || findSkipTime().isPresent()) {
      raiseCheckpoint();
    }
  }

  /** For a tick in which the checkpoint must not rise. */
  void skipTick(long tickMillis) {
    millisSinceRaise += tickMillis;
  }

  /** A partition is ahead only after the control group was restored from an older copy. */
  void raiseCheckpoint() {
    long highestCheckpoint =
        state.getLivePartitions().stream()
            .mapToLong(group -> statistics.getReport(group.getGroupId()).getCheckpoint())
            .reduce(state.getHeader().getCheckpoint(), Math::max);
    Metadata.Builder header = state.editHeader();
    // This node's own clock may be the wrong one, so it applies only before any other time.
    long continuedMillis =
        header.getCheckpointTimeMillis() == 0
            ? loop.getWallClockMillis()
            : header.getCheckpointTimeMillis() + millisSinceRaise;
    header
        .setCheckpoint(highestCheckpoint + 1)
        .setCheckpointTimeMillis(agreedClock.get().orElse(continuedMillis));
    findSkipTime()
        .ifPresent(nowMillis -> {
          header.setCheckpoint(
              Math.max(header.getCheckpoint(), Lineage.computeUnusedCheckpoint(header, nowMillis)));
          header.getTimelinesBuilderList().getLast().setFirstCheckpoint(header.getCheckpoint());
        });
    millisSinceRaise = 0;
  }

  /** Each timeline skips once to the clock, past all that an abandoned history may have used. */
  private OptionalLong findSkipTime() {
    return state.getHeader().getTimelinesList().getLast().getFirstCheckpoint() == 0
        ? agreedClock.get()
        : OptionalLong.empty();
  }
}
