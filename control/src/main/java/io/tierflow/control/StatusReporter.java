package io.tierflow.control;

import static io.tierflow.control.state.Groups.CONTROL_GROUP_ID;

import io.tierflow.control.backup.BackupCoordinator;
import io.tierflow.control.backup.RestoreCoordinator;
import io.tierflow.control.placement.Membership;
import io.tierflow.control.placement.ResizeCoordinator;
import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.Histories;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlStatus;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.ResizeState;
import io.tierflow.protocol.schema.SlotMove;
import java.util.List;
import java.util.Locale;

/** Describes the operations in progress. */
final class StatusReporter {
  private final ClusterState state;
  private final ClusterStatistics statistics;
  private final ResizeCoordinator resizes;
  private final BackupCoordinator backups;
  private final RestoreCoordinator restores;

  /** The time and the moved slots that this leader has observed of the running resize. */
  private long observedMillis;

  private int firstObservedSlotCount;

  StatusReporter(
      ClusterState state,
      ClusterStatistics statistics,
      ResizeCoordinator resizes,
      BackupCoordinator backups,
      RestoreCoordinator restores) {
    this.state = state;
    this.statistics = statistics;
    this.resizes = resizes;
    this.backups = backups;
    this.restores = restores;
  }

  void onTick(long tickMillis) {
    ResizeState resize = state.getHeader().getResize();
    if (!state.getHeader().hasResize() || resize.getPhase() != ResizeState.Phase.RUNNING) {
      observedMillis = 0;
      return;
    }
    if (observedMillis == 0) {
      firstObservedSlotCount = resize.getMovedSlotCount();
    }
    observedMillis += tickMillis;
  }

  ControlStatus createStatus() {
    ControlStatus.Builder status =
        ControlStatus.newBuilder().setLeader(Groups.getLeader(state.getGroup(CONTROL_GROUP_ID)));
    if (state.getHeader().hasResize()) {
      describeResize(status.addOperationsBuilder());
    } else {
      for (SlotMove move : state.getActiveMoves()) {
        status
            .addOperationsBuilder()
            .setKind(ControlOperation.Kind.MOVE_SLOTS)
            .setGroupId(move.getSourcePartitionId())
            .setDescription(
                "move slots %d to %d from partition %d to %d because of load"
                    .formatted(
                        move.getSlots().getStart(),
                        move.getSlots().getEnd() - 1,
                        move.getSourcePartitionId(),
                        move.getTargetPartitionId()));
      }
    }
    status.addAllOperations(backups.describeOperations());
    restores.describeOperation().ifPresent(status::addOperations);
    state.getMembers().forEach(member -> describeMember(member, status));
    state.getLiveGroups().forEach(group -> describeGroup(group, status));
    return status.build();
  }

  private void describeResize(ControlOperation.Builder operation) {
    ResizeState resize = state.getHeader().getResize();
    long remainingSlotCount =
        resize.getPhase() == ResizeState.Phase.CANCELLING
            ? 0
            : Math.max(0, resize.getTotalSlotCount() - resize.getMovedSlotCount());
    int observedSlotCount = resize.getMovedSlotCount() - firstObservedSlotCount;
    boolean measured = remainingSlotCount == 0 || (observedMillis > 0 && observedSlotCount > 0);
    long remainingMillis =
        measured
            ? remainingSlotCount * observedMillis / Math.max(1, observedSlotCount)
            : resizes.estimateRemainingMillis();
    operation
        .setKind(ControlOperation.Kind.RESIZE)
        .setResize(resize)
        .setRemainingBytes(remainingSlotCount * statistics.getBytesPerSlot(state))
        .setRemainingMillis(remainingMillis)
        .setDescription(
            "resize from %d to %d partitions, %s: %d of %d slots and %d MB moved, %s"
                .formatted(
                    resize.getPartitionCountBefore(),
                    resize.getPartitionCountAfter(),
                    resize.getPhase().name().toLowerCase(Locale.ROOT),
                    resize.getMovedSlotCount(),
                    resize.getTotalSlotCount(),
                    resize.getMovedBytes() / 1_000_000,
                    describeOutlook(resize, remainingMillis)));
  }

  private String describeOutlook(ResizeState resize, long remainingMillis) {
    if (resize.getPhase() == ResizeState.Phase.PAUSED) {
      return "waiting for 'tierflow resize --resume'";
    }
    if (resize.getPhase() == ResizeState.Phase.RUNNING) {
      List<Integer> fullNodeIds = resizes.findFullNodeIds();
      if (!fullNodeIds.isEmpty()) {
        return "waiting for disk space on nodes " + fullNodeIds;
      }
      if (resizes.isWaitingForNodes()) {
        return "waiting until %d nodes are up for the remaining partitions"
            .formatted(state.getHeader().getReplicationFactor());
      }
    }
    return "about %d s left".formatted(Math.ceilDiv(remainingMillis, 1000));
  }

  private void describeMember(Member member, ControlStatus.Builder status) {
    int nodeId = member.getNodeId();
    if (statistics.getDisk(nodeId).getTotalBytes() > 0) {
      status.addDisks(statistics.getDisk(nodeId));
    }
    if (member.getIntent() != Member.Intent.SERVE) {
      boolean removing = member.getIntent() == Member.Intent.REMOVE;
      long replicaCount = Membership.countReplicas(state, nodeId);
      if (removing || replicaCount > 0 || member.getState() == Member.State.DRAINING) {
        status
            .addOperationsBuilder()
            .setKind(
                removing ? ControlOperation.Kind.REMOVE_NODE : ControlOperation.Kind.DRAIN_NODE)
            .setNodeId(nodeId)
            .setDescription(
                "%s node %d: %d replicas left%s"
                    .formatted(
                        removing ? "remove" : "drain",
                        nodeId,
                        replicaCount,
                        describeDrainWait(member)));
      }
    } else if (member.getDiskId() == 0) {
      status
          .addOperationsBuilder()
          .setKind(ControlOperation.Kind.ADD_NODE)
          .setNodeId(nodeId)
          .setDescription(
              "add node %d: waiting for it to start at %s"
                  .formatted(nodeId, member.getClusterAddress()));
    }
  }

  private String describeDrainWait(Member member) {
    List<Integer> groupIds =
        Membership.findUnmovableGroupIds(state, statistics, member.getNodeId());
    if (groupIds.isEmpty()) {
      return Histories.holdsIndex(state.getHeader(), member)
          ? ", waiting until another node has copied the index of the searches"
          : "";
    }
    return ", waiting for a node that is up, has disk space and has no replica of groups "
        + groupIds
        + (member.getKeepsZoneSpread() && !member.getZone().isEmpty()
            ? ", in a zone that keeps them spread. Repeat the command with --allow-zone-majority to accept any zone"
            : "");
  }

  private void describeGroup(Group group, ControlStatus.Builder status) {
    GroupReport report = statistics.getReport(group.getGroupId());
    if (report.getTerm() > 0) {
      status.addReports(report);
    }
    if (!Groups.isSettled(group)) {
      status
          .addOperationsBuilder()
          .setKind(ControlOperation.Kind.CHANGE_REPLICAS)
          .setGroupId(group.getGroupId())
          .setDescription(
              "change the replicas of group %d from nodes %s to %s"
                  .formatted(
                      group.getGroupId(),
                      Groups.getNodeIds(group.getCommitted()),
                      Groups.getNodeIds(group.getTarget())));
    }
  }
}
