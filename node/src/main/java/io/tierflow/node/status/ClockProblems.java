package io.tierflow.node.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.runtime.WallClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds the nodes whose clock has stepped, or differs from the other nodes' clocks. */
final class ClockProblems {
  /** Allows for the time between the nodes' answers. */
  private static final long MAX_SKEW_MILLIS = 2_000;

  private ClockProblems() {}

  /** Returns the lower median of the clocks of {@code nodes}, or 0 if there is none. */
  static long getMedianMillis(List<NodeStatus> nodes) {
    long[] clocks = nodes.stream().mapToLong(NodeStatus::getWallClockMillis).sorted().toArray();
    return clocks.length == 0 ? 0 : clocks[(clocks.length - 1) / 2];
  }

  static List<String> findProblems(List<NodeStatus> nodes) {
    long medianMillis = getMedianMillis(nodes);
    List<String> problems = new ArrayList<>();
    for (NodeStatus node : nodes) {
      long skewMillis = node.getWallClockMillis() - medianMillis;
      if (node.getIgnoredClockStepMillis() != 0) {
        problems.add(
            "The system clock of node %d stepped by %s. The node follows it within %d minutes, or when it restarts"
                .formatted(
                    node.getNodeId(),
                    Duration.ofMillis(node.getIgnoredClockStepMillis()),
                    MILLISECONDS.toMinutes(WallClock.STEP_DELAY_MILLIS)));
      } else if (Math.abs(skewMillis) > MAX_SKEW_MILLIS) {
        problems.add(
            "The clock of node %d differs from the median of all nodes by %s"
                .formatted(node.getNodeId(), Duration.ofMillis(skewMillis)));
      }
    }
    return problems;
  }
}
