package io.tierflow.control;

import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.schema.GroupReport;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Records in the metadata whether the partitions' calendar times differ. A delay makes a report
 * seem earlier, so each partition counts with its least delayed report of an interval.
 */
final class TimeComparison {
  private static final long INTERVAL_MILLIS = 3_000;

  /** Above the 1 s by which agreeing clocks differ, and below the 2 s that a wait may be early. */
  private static final long MAX_DIFFERENCE_MILLIS = 1_500;

  private final ClusterState state;

  /** The calendar time less the control leader's monotonic time. */
  private final Map<Integer, Long> offsetMillisByPartition = new HashMap<>();

  private long elapsedMillis;

  TimeComparison(ClusterState state) {
    this.state = state;
  }

  void addReport(GroupReport report, long monotonicMillis) {
    if (report.getTimeMillis() != 0) {
      offsetMillisByPartition.merge(
          report.getGroupId(), report.getTimeMillis() - monotonicMillis, Math::max);
    }
  }

  void onTick(long tickMillis) {
    elapsedMillis += tickMillis;
    if (elapsedMillis < INTERVAL_MILLIS) {
      return;
    }
    LongSummaryStatistics offsets =
        offsetMillisByPartition.values().stream().mapToLong(Long::longValue).summaryStatistics();
    boolean differs =
        offsets.getCount() > 0 && offsets.getMax() - offsets.getMin() > MAX_DIFFERENCE_MILLIS;
    // A partition without a report may be the one that differed.
    boolean isKnown = differs || offsets.getCount() >= state.getLivePartitions().size();
    if (isKnown && differs != state.getHeader().getHasTimeDifference()) {
      state.editHeader().setHasTimeDifference(differs);
    }
    offsetMillisByPartition.clear();
    elapsedMillis = 0;
  }
}
