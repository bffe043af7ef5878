package io.tierflow.control.placement;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.SlotMove;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The disk space that slot moves reserve on the nodes of their targets. A follower cannot refuse an
 * entry, so the control leader keeps this account for all replicas.
 */
final class MoveSpace {
  /** A moved record is written to the log, to a table, and to that table's next compaction. */
  static final int COPY_COUNT = 3;

  /** An ended move counts for this many planning steps, until the nodes' reports include it. */
  private static final int REPORT_DELAY_STEPS = 3;

  private record EndedMove(SlotMove move, long lastStep) {}

  private final ClusterState state;
  private final ClusterStatistics statistics;
  private final List<EndedMove> endedMoves = new ArrayList<>();
  private long step;

  MoveSpace(ClusterState state, ClusterStatistics statistics) {
    this.state = state;
    this.statistics = statistics;
  }

  void advanceStep() {
    step++;
    endedMoves.removeIf(ended -> ended.lastStep < step);
  }

  void recordEndedMove(SlotMove move) {
    endedMoves.add(new EndedMove(move, step + REPORT_DELAY_STEPS));
  }

  /** Returns how many more slots all replicas of the partition have space for. */
  long countAffordableSlots(int partitionId) {
    return listLiveMembers(partitionId).stream()
        .mapToLong(this::countAffordableSlots)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the nodes that keep the partition from taking a slot. */
  List<Integer> findFullNodeIds(int partitionId) {
    return listLiveMembers(partitionId).stream()
        .filter(member -> countAffordableSlots(member) == 0)
        .map(Member::getNodeId)
        .toList();
  }

  boolean hasNearlyFullReplica(int partitionId) {
    return listLiveMembers(partitionId).stream().anyMatch(Member::getDiskNearlyFull);
  }

  private long countAffordableSlots(Member member) {
    if (member.getDiskNearlyFull()) {
      return 0;
    }
    long slotBytes = COPY_COUNT * statistics.getBytesPerSlot(state);
    if (slotBytes == 0) {
      return Long.MAX_VALUE;
    }
    // Unlike a plan, a move keeps no margin: a node drops all garbage only as this approaches 0.
    long spareSlotCount = statistics.getUsableBytes(member.getNodeId()) / slotBytes;
    long reservedSlotCount =
        Stream.concat(state.getActiveMoves().stream(), endedMoves.stream().map(EndedMove::move))
            .filter(move -> getNodeIds(move.getTargetPartitionId()).contains(member.getNodeId()))
            .mapToLong(SlotMover::getSlotCount)
            .sum();
    return Math.max(0, spareSlotCount - reservedSlotCount);
  }

  /** A node that is down will reserve the space for a snapshot itself. */
  private List<Member> listLiveMembers(int partitionId) {
    List<Integer> nodeIds = getNodeIds(partitionId);
    return state.getMembers().stream()
        .filter(member -> nodeIds.contains(member.getNodeId()))
        .filter(member -> member.getState() != Member.State.DOWN)
        .toList();
  }

  private List<Integer> getNodeIds(int partitionId) {
    return Groups.getNodeIds(state.getGroup(partitionId).getTarget());
  }
}
