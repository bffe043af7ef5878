package io.tierflow.control.state;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ControlStatus;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.NodeHealth;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Sizes and loads. They are not in the log: a new control leader has them after one heartbeat. */
public final class ClusterStatistics {
  private static final long MAX_RESERVED_DISK_BYTES = 4L << 30;

  private final Map<Integer, GroupReport> reportByGroup = new TreeMap<>();
  private final Map<Integer, ControlStatus.Disk> diskByNode = new TreeMap<>();
  private final Map<Integer, NodeHealth> healthByNode = new TreeMap<>();
  private final Map<Integer, Long> ignoredStepMillisByNode = new TreeMap<>();
  private Set<Integer> suspectedNodeIds = Set.of();

  /** Returns false, and keeps the stored report, if that is newer by term and sequence. */
  public boolean offerReport(GroupReport report) {
    GroupReport stored = getReport(report.getGroupId());
    if (isOlder(report, stored)) {
      return false;
    }
    reportByGroup.put(report.getGroupId(), report);
    return true;
  }

  public static boolean isOlder(GroupReport report, GroupReport other) {
    return report.getTerm() == other.getTerm()
        ? report.getSequence() < other.getSequence()
        : report.getTerm() < other.getTerm();
  }

  /** Returns the default instance if the group has not reported. */
  public GroupReport getReport(int groupId) {
    return reportByGroup.getOrDefault(groupId, GroupReport.getDefaultInstance());
  }

  /** These nodes may have failed without being marked down yet, and their disks may be unknown. */
  public void setSuspectedNodeIds(Set<Integer> nodeIds) {
    suspectedNodeIds = nodeIds;
  }

  public boolean isSuspected(int nodeId) {
    return suspectedNodeIds.contains(nodeId);
  }

  public void putHealth(int nodeId, NodeHealth health) {
    healthByNode.put(nodeId, health);
  }

  /** Returns {@link NodeHealth#HEALTHY} if the node has not reported. */
  public NodeHealth getHealth(int nodeId) {
    return healthByNode.getOrDefault(nodeId, NodeHealth.HEALTHY);
  }

  public void putIgnoredStep(int nodeId, long stepMillis) {
    ignoredStepMillisByNode.put(nodeId, stepMillis);
  }

  /**
   * Returns the clock step that a majority of those {@code nodeIds} that have reported ignores, or
   * {@code defaultMillis} if none has reported.
   */
  public long computeIgnoredStepMillis(List<Integer> nodeIds, long defaultMillis) {
    List<Long> steps =
        nodeIds.stream()
            .filter(ignoredStepMillisByNode::containsKey)
            .map(ignoredStepMillisByNode::get)
            .sorted()
            .toList();
    return steps.isEmpty() ? defaultMillis : steps.get((steps.size() - 1) / 2);
  }

  public void putDisk(ControlStatus.Disk disk) {
    diskByNode.put(disk.getNodeId(), disk);
  }

  /** Returns a disk with a total of 0 bytes if the node has not reported. */
  public ControlStatus.Disk getDisk(int nodeId) {
    return diskByNode.getOrDefault(nodeId, ControlStatus.Disk.getDefaultInstance());
  }

  /**
   * Returns what the node can store before it refuses work. A disk of unknown size has no limit.
   */
  public long getUsableBytes(int nodeId) {
    ControlStatus.Disk disk = getDisk(nodeId);
    return disk.getTotalBytes() == 0 ? Long.MAX_VALUE : disk.getUsableBytes();
  }

  /** Returns what new data may occupy on the node. A disk of unknown size has no limit. */
  public long getSpareBytes(int nodeId) {
    ControlStatus.Disk disk = getDisk(nodeId);
    return disk.getTotalBytes() == 0
        ? Long.MAX_VALUE
        : Math.max(
            0,
            disk.getUsableBytes() - Math.min(disk.getTotalBytes() / 10, MAX_RESERVED_DISK_BYTES));
  }

  /**
   * Returns the size that a slot move or a backup copies, which is that without compressed blocks.
   */
  public long getPlainStateBytes(int groupId) {
    GroupReport report = getReport(groupId);
    return report.getStateBytes() + report.getSavedStateBytes();
  }

  /**
   * Returns the mean plain size over all slots. One partition's own ratio is misleading during a
   * resize, because its size includes slots that it has deleted and not yet compacted.
   */
  public long getBytesPerSlot(ClusterState state) {
    return state.getLivePartitions().stream()
            .mapToLong(group -> getPlainStateBytes(group.getGroupId()))
            .sum()
        / Slots.COUNT;
  }
}
