package io.tierflow.control;

import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.GroupReport;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Records in the metadata whether the partitions' calendar times differ. A delay makes a report
 * seem earlier, so each partition counts with its least delayed report of an interval. A lasting
 * delay remains in that, so only a difference that no round trip explains sets the flag.
 */
final class TimeComparison {
  static final int MIN_FEATURE_LEVEL = 5;

  private static final long INTERVAL_MILLIS = 3_000;

  /** Above the 1 s by which agreeing clocks differ, and below the 2 s that a wait may be early. */
  private static final long MAX_DIFFERENCE_MILLIS = 1_500;

  /**
   * @param minMillis a lower bound of the calendar time less the control leader's monotonic time
   * @param roundTripMillis by how much the real value can exceed {@code minMillis}
   */
  private record Offset(long minMillis, long roundTripMillis) {
    Offset merge(Offset other) {
      return new Offset(
          Math.max(minMillis, other.minMillis), Math.min(roundTripMillis, other.roundTripMillis));
    }
  }

  private final ClusterState state;
  private final Map<Integer, Offset> offsetByPartition = new HashMap<>();
  private long elapsedMillis;

  TimeComparison(ClusterState state) {
    this.state = state;
  }

  void addReport(GroupReport report, ControlMessage.Heartbeat heartbeat, long monotonicMillis) {
    if (report.getTimeMillis() != 0 && heartbeat.hasMinLeaderMillis()) {
      long roundTripMillis = Math.max(0, monotonicMillis - heartbeat.getMinLeaderMillis());
      Offset offset = new Offset(report.getTimeMillis() - monotonicMillis, roundTripMillis);
      offsetByPartition.merge(report.getGroupId(), offset, Offset::merge);
    }
  }

  void onTick(long tickMillis) {
    elapsedMillis += tickMillis;
    if (elapsedMillis < INTERVAL_MILLIS) {
      return;
    }
    LongSummaryStatistics offsets =
        offsetByPartition.values().stream().mapToLong(Offset::minMillis).summaryStatistics();
    long limitMillis = offsets.getMax() - MAX_DIFFERENCE_MILLIS;
    boolean differs =
        offsetByPartition.values().stream()
            .anyMatch(offset -> offset.minMillis() + offset.roundTripMillis() < limitMillis);
    // A partition without a report, or with only delayed ones, may be the one that differed.
    boolean isKnown =
        differs
            || (offsets.getCount() >= state.getLivePartitions().size()
                && offsets.getMin() >= limitMillis);
    if (isKnown && differs != state.getHeader().getHasTimeDifference()) {
      state.editHeader().setHasTimeDifference(differs);
    }
    offsetByPartition.clear();
    elapsedMillis = 0;
  }
}
