package io.tierflow.control.placement;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.protocol.schema.SlotRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  private final long[] copiedBytesBySlot = new long[Slots.COUNT];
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

  /**
   * An aborted copy shows that its slots are larger than the mean. Repeated aborts thus narrow a
   * range down to the slots that do not fit, and those then wait instead of filling the disk again.
   */
  void recordAbortedCopy(SlotRange slots, long copiedBytes) {
    long slotBytes = copiedBytes / (slots.getEnd() - slots.getStart());
    for (int slot = slots.getStart(); slot < slots.getEnd(); slot++) {
      copiedBytesBySlot[slot] = Math.max(copiedBytesBySlot[slot], slotBytes);
    }
  }

  void clearAbortedCopies() {
    Arrays.fill(copiedBytesBySlot, 0);
  }

  /**
   * Returns the last contiguous range of at most {@code maxCount} of {@code slots} for which all
   * replicas of the partition have space, or null.
   */
  @Nullable SlotRange selectAffordableRange(BitSet slots, long maxCount, int partitionId) {
    long meanBytes = statistics.getBytesPerSlot(state);
    long spareBytes = getSpareBytes(partitionId);
    int end = slots.length();
    while (end > 0 && estimateBytes(end - 1, meanBytes) > spareBytes) {
      end = slots.previousSetBit(end - 2) + 1;
    }
    int start = end;
    while (start > 0
        && end - start < maxCount
        && slots.get(start - 1)
        && estimateBytes(start - 1, meanBytes) <= spareBytes) {
      start--;
      spareBytes -= estimateBytes(start, meanBytes);
    }
    return start == end ? null : Slots.createRange(start, end);
  }

  /** Returns the nodes that keep the partition from taking any of {@code slots}. */
  List<Integer> findFullNodeIds(BitSet slots, int partitionId) {
    long meanBytes = statistics.getBytesPerSlot(state);
    long minBytes =
        slots.stream().mapToLong(slot -> estimateBytes(slot, meanBytes)).min().orElse(0);
    return listLiveMembers(partitionId).stream()
        .filter(member -> getSpareBytes(member) < minBytes)
        .map(Member::getNodeId)
        .toList();
  }

  boolean canAffordMeanSlot(int partitionId) {
    return getSpareBytes(partitionId) >= COPY_COUNT * statistics.getBytesPerSlot(state);
  }

  boolean hasNearlyFullReplica(int partitionId) {
    return listLiveMembers(partitionId).stream().anyMatch(Member::getDiskNearlyFull);
  }

  /** At least 1, so that no slot fits on a disk without space. */
  private long estimateBytes(int slot, long meanBytes) {
    return Math.max(1, COPY_COUNT * Math.max(meanBytes, copiedBytesBySlot[slot]));
  }

  private long getSpareBytes(int partitionId) {
    return listLiveMembers(partitionId).stream()
        .mapToLong(this::getSpareBytes)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Unlike a plan, a move keeps no margin: a node drops all garbage only as this approaches 0. */
  private long getSpareBytes(Member member) {
    if (member.getDiskNearlyFull()) {
      return 0;
    }
    long meanBytes = statistics.getBytesPerSlot(state);
    long reservedBytes =
        Stream.concat(state.getActiveMoves().stream(), endedMoves.stream().map(EndedMove::move))
            .filter(move -> getNodeIds(move.getTargetPartitionId()).contains(member.getNodeId()))
            .map(SlotMove::getSlots)
            .flatMapToInt(slots -> IntStream.range(slots.getStart(), slots.getEnd()))
            .mapToLong(slot -> estimateBytes(slot, meanBytes))
            .sum();
    return Math.max(0, statistics.getUsableBytes(member.getNodeId()) - reservedBytes);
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
