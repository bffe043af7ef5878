package io.tierflow.control.placement;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * If the partitions do not divide evenly, some nodes must lead one more than the others. Under a
 * high load, this moves that leadership from a slow machine to a fast one. A machine's speed is the
 * time that its engines take per command, which omits the waits between their runs.
 *
 * <p>A move only exchanges the counts of two nodes, so {@link LeaderBalancer} does not undo it. See
 * journal/leader-balance.md.
 */
public final class SlowLeaderBalancer {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLeaderBalancer.class);

  public static final long SAMPLE_INTERVAL_MILLIS = 1_000;

  /** Longer than the backlog and the cache misses of a new leader last. */
  static final int WINDOW_SAMPLE_COUNT = 8;

  /** With its commits and responses, such an engine takes about half of an event loop. */
  private static final double MIN_BUSY_MICROS_PER_SECOND = 300_000;

  /** A second leadership adds up to a quarter to the time per command on equal machines. */
  private static final double MAX_RECEIVER_COST_RATIO = 0.7;

  /** For this long a sender receives nothing, so a wrong estimate causes no oscillation. */
  static final int COOLDOWN_SAMPLE_COUNT = 600;

  /**
   * The extremes over one node's partitions. One costly partition does not make a sender slow, and
   * one cheap partition does not make a receiver fast.
   */
  private record NodeLoad(
      int partitionCount, double minBusyMicros, double minCostMicros, double maxCostMicros) {
    NodeLoad merge(NodeLoad other) {
      return new NodeLoad(
          partitionCount + other.partitionCount,
          Math.min(minBusyMicros, other.minBusyMicros),
          Math.min(minCostMicros, other.minCostMicros),
          Math.max(maxCostMicros, other.maxCostMicros));
    }
  }

  private final ClusterState state;
  private final ClusterStatistics statistics;
  private final Map<Integer, Long> cooldownEndByNodeId = new HashMap<>();
  private Map<Integer, Deque<GroupReport>> windowByPartitionId = new HashMap<>();
  private long sampleCount;

  public SlowLeaderBalancer(ClusterState state, ClusterStatistics statistics) {
    this.state = state;
    this.statistics = statistics;
  }

  /** Call once per {@link #SAMPLE_INTERVAL_MILLIS}. Relieves at most one node. */
  public void sampleLoad() {
    sampleCount++;
    updateWindows();
    Map<Integer, NodeLoad> loadByNodeId = computeNodeLoads();
    List<Map.Entry<Integer, NodeLoad>> senders =
        loadByNodeId.entrySet().stream()
            .filter(entry -> entry.getValue().partitionCount() > 1)
            .filter(entry -> entry.getValue().minBusyMicros() >= MIN_BUSY_MICROS_PER_SECOND)
            .sorted(Comparator.comparingDouble(entry -> -entry.getValue().minCostMicros()))
            .toList();
    if (senders.isEmpty() || state.getHeader().hasResize()) {
      return;
    }
    ReplicaLayout layout = new ReplicaLayout(state, statistics);
    for (Map.Entry<Integer, NodeLoad> sender : senders) {
      NodeLoad load = sender.getValue();
      if (LeaderBalancer.exchangeCounts(
          layout,
          sender.getKey(),
          load.partitionCount(),
          nodeId -> isFasterReceiver(nodeId, loadByNodeId, load))) {
        LOG.info(
            "Node {} passes on one of {} leaderships: it takes {} us per command",
            sender.getKey(),
            load.partitionCount(),
            Math.round(load.minCostMicros()));
        cooldownEndByNodeId.put(sender.getKey(), sampleCount + COOLDOWN_SAMPLE_COUNT);
        return;
      }
    }
  }

  private boolean isFasterReceiver(
      int nodeId, Map<Integer, NodeLoad> loadByNodeId, NodeLoad senderLoad) {
    NodeLoad load = loadByNodeId.get(nodeId);
    return load != null
        && load.partitionCount() == senderLoad.partitionCount() - 1
        && load.maxCostMicros() <= MAX_RECEIVER_COST_RATIO * senderLoad.minCostMicros()
        && sampleCount >= cooldownEndByNodeId.getOrDefault(nodeId, 0L);
  }

  /** A window has only reports of the recorded term that have commands and a busy time. */
  private void updateWindows() {
    Map<Integer, Deque<GroupReport>> updated = new HashMap<>();
    for (Group group : state.getLivePartitions()) {
      GroupReport report = statistics.getReport(group.getGroupId());
      if (!state.hasLeader(group)
          || report.getTerm() != group.getLeaderTerm()
          || report.getCommandsPerSecond() == 0
          || report.getBusyMicrosPerSecond() == 0) {
        continue;
      }
      Deque<GroupReport> window = windowByPartitionId.get(group.getGroupId());
      if (window == null || window.getLast().getTerm() != report.getTerm()) {
        window = new ArrayDeque<>();
      } else if (window.size() == WINDOW_SAMPLE_COUNT) {
        window.removeFirst();
      }
      window.add(report);
      updated.put(group.getGroupId(), window);
    }
    windowByPartitionId = updated;
  }

  /** Counts only the partitions with a full window. Medians ignore a single stall. */
  private Map<Integer, NodeLoad> computeNodeLoads() {
    Map<Integer, NodeLoad> loadByNodeId = new TreeMap<>();
    windowByPartitionId.forEach((partitionId, window) -> {
      if (window.size() == WINDOW_SAMPLE_COUNT) {
        double busyMicros = computeMedian(window, GroupReport::getBusyMicrosPerSecond);
        double costMicros =
            computeMedian(
                window,
                report -> (double) report.getBusyMicrosPerSecond() / report.getCommandsPerSecond());
        loadByNodeId.merge(
            state.getGroup(partitionId).getLeaderNodeId(),
            new NodeLoad(1, busyMicros, costMicros, costMicros),
            NodeLoad::merge);
      }
    });
    return loadByNodeId;
  }

  private static double computeMedian(
      Deque<GroupReport> window, ToDoubleFunction<GroupReport> getValue) {
    return window.stream().mapToDouble(getValue).sorted().toArray()[(window.size() - 1) / 2];
  }
}
