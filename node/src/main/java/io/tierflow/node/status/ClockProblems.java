package io.tierflow.node.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.protocol.schema.NodeStatus.UnverifiedTime;
import io.tierflow.runtime.WallClock;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds the clocks that have stepped, differ from the other nodes' clocks, or are unverified. */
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
            "The system clock of node %d stepped by %s. The node follows it within %d minutes, or after 'tierflow cluster confirm --time'"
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
    describeUnverifiedTime(
            nodes,
            true,
            "Partitions %s wait, because nothing has verified a downtime of %s. The clocks show %s. Synchronize them or, if that is right, run 'tierflow cluster confirm --time'")
        .ifPresent(problems::add);
    describeUnverifiedTime(
            nodes,
            false,
            "Partitions %s ignore that the clocks are %s ahead of their time. The clocks show %s. Correct them or, if that is right, run 'tierflow cluster confirm --time'. Otherwise dates follow them within "
                + MILLISECONDS.toMinutes(WallClock.STEP_DELAY_MILLIS)
                + " minutes")
        .ifPresent(problems::add);
    return problems;
  }

  /**
   * Names the one command that ends both waits after a power loss from which a node is missing.
   * Only a leader reports an unverified downtime, so it is presumed where all nodes wait for
   * admission.
   */
  static Optional<String> describePowerLoss(ClusterView view) {
    List<NodeStatus> nodes = view.getNodesList();
    long waitingCount =
        nodes.stream()
            .filter(node ->
                node.getReplicasList().stream().anyMatch(StatusDocument::isAwaitingAdmission))
            .count();
    boolean hasUnverifiedDowntime =
        nodes.stream()
            .flatMap(node -> node.getUnverifiedTimesList().stream())
            .anyMatch(UnverifiedTime::getIsDowntime);
    if (waitingCount == 0
        || nodes.size() >= view.getMetadata().getMembersCount()
        || (waitingCount < nodes.size() && !hasUnverifiedDowntime)) {
      return Optional.empty();
    }
    return Optional.of(
        "The running nodes have no evidence of their disks and downtime, as after a power loss. Start the others. If they cannot return, no disk was restored from a copy and the time is %s, run 'tierflow cluster confirm --disks --time'"
            .formatted(
                Instant.ofEpochMilli(getMedianMillis(nodes)).truncatedTo(ChronoUnit.SECONDS)));
  }

  private static Optional<String> describeUnverifiedTime(
      List<NodeStatus> nodes, boolean isDowntime, String format) {
    List<UnverifiedTime> times =
        nodes.stream()
            .flatMap(node -> node.getUnverifiedTimesList().stream())
            .filter(time -> time.getIsDowntime() == isDowntime)
            .toList();
    return times.stream()
        .map(UnverifiedTime::getMillis)
        .max(Long::compare)
        .map(millis ->
            format.formatted(
                times.stream().map(UnverifiedTime::getPartitionId).distinct().sorted().toList(),
                Duration.ofMillis(millis).truncatedTo(ChronoUnit.SECONDS),
                Instant.ofEpochMilli(getMedianMillis(nodes)).truncatedTo(ChronoUnit.SECONDS)));
  }
}
