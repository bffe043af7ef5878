package io.tierflow.control.placement;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.ResizeState;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.protocol.schema.SlotRange;
import java.util.BitSet;

/** Starts slot moves and records their outcomes. */
public final class SlotMover {
  /** The moves that write to one node at a time, on average. They share its rate limit. */
  static final int MAX_MOVES_PER_NODE = 4;

  private static final long MOVE_BYTES = 16 << 20;
  private static final int MAX_SLOTS_PER_MOVE = 128;

  final ClusterState state;
  final ClusterStatistics statistics;
  final long nodeBytesPerSecond;
  final MoveSpace space;

  public SlotMover(ClusterState state, ClusterStatistics statistics, long nodeBytesPerSecond) {
    this.state = state;
    this.statistics = statistics;
    this.nodeBytesPerSecond = nodeBytesPerSecond;
    space = new MoveSpace(state, statistics);
  }

  /** Repeated and late reports have no effect, because a phase never returns. */
  public void applyReport(GroupReport report) {
    for (MoveReport moveReport : report.getMovesList()) {
      SlotMove move = state.findMove(moveReport.getEpoch());
      if (move == null) {
        continue;
      }
      SlotMove.Phase phase = Groups.getNextPhase(move, report.getGroupId(), moveReport.getStep());
      if (phase == null) {
        state.removeMove(move.getEpoch());
      } else if (phase != move.getPhase()) {
        if (phase == SlotMove.Phase.ABORTED) {
          space.recordAbortedCopy(move.getSlots(), moveReport.getCopiedBytes());
        }
        recordOutcome(move.toBuilder().setPhase(phase).build());
      }
    }
  }

  /**
   * Call at a fixed interval. Cancels the moves that write to a nearly full disk, which their
   * estimates or other writes can cause. Waiting instead would keep their snapshots open, and with
   * them the deleted records whose space is needed.
   */
  void checkDiskSpace() {
    space.advanceStep();
    state.getActiveMoves().stream()
        .filter(move -> move.getPhase() == SlotMove.Phase.MOVING)
        .filter(move -> space.hasNearlyFullReplica(move.getTargetPartitionId()))
        .forEach(this::cancelMove);
  }

  /** Has no effect once the source has released the slots. */
  void cancelMove(SlotMove move) {
    state.putMove(move.toBuilder().setPhase(SlotMove.Phase.CANCELLING).build());
  }

  int getMaxSlotsPerMove() {
    return Math.clamp(
        MOVE_BYTES / Math.max(1, statistics.getBytesPerSlot(state)), 1, MAX_SLOTS_PER_MOVE);
  }

  boolean isReadyAsTarget(Group group) {
    return state.hasLeader(group)
        && group.getDeploymentSequence() >= state.getHeader().getDeploymentCount();
  }

  /** Returns the partition's slots that take part in no move. */
  BitSet getMovableSlots(int partitionId) {
    BitSet slots = state.getSlots(partitionId);
    state
        .getMoves()
        .forEach(move -> slots.clear(move.getSlots().getStart(), move.getSlots().getEnd()));
    return slots;
  }

  static int getSlotCount(SlotMove move) {
    return move.getSlots().getEnd() - move.getSlots().getStart();
  }

  void startMove(SlotRange slots, int sourceId, int targetId, long maxBytesPerSecond) {
    long epoch = state.getHeader().getLastMoveEpoch() + 1;
    state.editHeader().setLastMoveEpoch(epoch);
    state.putMove(
        SlotMove.newBuilder()
            .setEpoch(epoch)
            .setSlots(slots)
            .setSourcePartitionId(sourceId)
            .setTargetPartitionId(targetId)
            .setMaxBytesPerSecond(maxBytesPerSecond)
            .build());
  }

  /** Returns how many of {@code pairCount} moves between distinct partitions can run at a time. */
  int countParallelMoves(int pairCount) {
    long upCount =
        state.getMembers().stream().filter(member -> member.getState() == Member.State.UP).count();
    long maxCount = upCount * MAX_MOVES_PER_NODE / state.getHeader().getReplicationFactor();
    return Math.clamp(maxCount, 1, Math.max(1, pairCount));
  }

  /** Returns the rate limit of each of {@code pairCount} moves between distinct partitions. */
  long getMoveBytesPerSecond(int pairCount) {
    return Math.max(
        1, nodeBytesPerSecond / Math.min(countParallelMoves(pairCount), MAX_MOVES_PER_NODE));
  }

  private void recordOutcome(SlotMove move) {
    boolean completed = move.getPhase() == SlotMove.Phase.COMPLETED;
    state.putMove(move);
    space.recordEndedMove(move);
    state.assignSlots(
        SlotAssignment.newBuilder()
            .setSlots(move.getSlots())
            .setPartitionId(completed ? move.getTargetPartitionId() : move.getSourcePartitionId())
            .setEpoch(move.getEpoch())
            .build());
    ResizeState resize = state.getHeader().getResize();
    if (completed
        && state.getHeader().hasResize()
        && move.getEpoch() >= resize.getFirstMoveEpoch()) {
      state
          .editHeader()
          .setResize(
              resize.toBuilder()
                  .setMovedSlotCount(resize.getMovedSlotCount() + getSlotCount(move))
                  .setMovedBytes(resize.getMovedBytes() + getCopiedBytes(move)));
    }
  }

  /** The target's report can precede the source's last one; then the size is an estimate. */
  private long getCopiedBytes(SlotMove move) {
    return statistics.getReport(move.getSourcePartitionId()).getMovesList().stream()
        .filter(report ->
            report.getEpoch() == move.getEpoch() && report.getStep() == MoveReport.Step.RELEASED)
        .mapToLong(MoveReport::getCopiedBytes)
        .findFirst()
        .orElseGet(() -> getSlotCount(move) * statistics.getBytesPerSlot(state));
  }
}
