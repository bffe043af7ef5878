package io.tierflow.control.placement;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.protocol.schema.SlotRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One round of pairing a resize's sources with targets, and of setting the rates of its moves. */
final class MoveScheduler {
  /** Bounds the released copies that a source has yet to delete. */
  private static final int MAX_UNCLEARED_MOVES_PER_SOURCE = 8;

  private static final int CONGESTED_RATE_DIVISOR = 4;

  private final SlotMover mover;
  private final ClusterState state;
  private final SlotBalance balance;
  private final long bytesPerSecond;
  private final Set<Integer> congestedNodeIds = new HashSet<>();
  private final Set<Integer> busyPartitionIds = new HashSet<>();
  private final Map<Integer, Long> rateByNode = new HashMap<>();

  /** {@code bytesPerSecond} is the rate limit of one move. */
  MoveScheduler(SlotMover mover, SlotBalance balance, long bytesPerSecond) {
    this.mover = mover;
    this.balance = balance;
    this.bytesPerSecond = bytesPerSecond;
    state = mover.state;
    for (Group group : state.getLivePartitions()) {
      if (mover.statistics.getReport(group.getGroupId()).getIsCongested()) {
        congestedNodeIds.add(group.getLeaderNodeId());
      }
    }
    for (SlotMove move : state.getActiveMoves()) {
      busyPartitionIds.add(move.getSourcePartitionId());
      reserveTarget(move.getTargetPartitionId());
    }
  }

  void adjustRates() {
    for (SlotMove move : state.getActiveMoves()) {
      long rate = getBytesPerSecond(move.getSourcePartitionId(), move.getTargetPartitionId());
      if (rate != move.getMaxBytesPerSecond()) {
        state.putMove(move.toBuilder().setMaxBytesPerSecond(rate).build());
      }
    }
  }

  /** A partition takes part in one active move at a time. */
  void startMoves() {
    List<Integer> targetIds = new ArrayList<>(balance.getTargetIds());
    targetIds.removeIf(
        id -> busyPartitionIds.contains(id) || !mover.isReadyAsTarget(state.getGroup(id)));
    for (int sourceId : balance.getSourceIds()) {
      targetIds.removeIf(id -> getMaxNodeRate(id) + bytesPerSecond > mover.nodeBytesPerSecond);
      if (targetIds.isEmpty()) {
        return;
      }
      BitSet slots = isReadyAsSource(sourceId) ? mover.getMovableSlots(sourceId) : new BitSet();
      if (!slots.isEmpty()) {
        startMove(sourceId, slots, targetIds);
      }
    }
  }

  /**
   * Takes the least loaded of {@code targetIds} that has space for one of {@code slots}, and drops
   * those without space for any source.
   */
  private void startMove(int sourceId, BitSet slots, List<Integer> targetIds) {
    targetIds.sort(
        Comparator.comparing(this::hasCongestedFollower).thenComparingLong(this::getMaxNodeRate));
    int maxSlotCount = Math.min(mover.getMaxSlotsPerMove(), balance.getExcess(sourceId));
    for (Iterator<Integer> targets = targetIds.iterator(); targets.hasNext(); ) {
      int targetId = targets.next();
      SlotRange range =
          mover.space.selectAffordableRange(
              slots, Math.min(maxSlotCount, -balance.getExcess(targetId)), targetId);
      if (range != null) {
        mover.startMove(range, sourceId, targetId, getBytesPerSecond(sourceId, targetId));
        reserveTarget(targetId);
        targets.remove();
        return;
      }
      if (!mover.space.canAffordMeanSlot(targetId)) {
        targets.remove();
      }
    }
  }

  private boolean isReadyAsSource(int sourceId) {
    return !busyPartitionIds.contains(sourceId)
        && state.hasLeader(state.getGroup(sourceId))
        && state.getMoves().stream().filter(move -> move.getSourcePartitionId() == sourceId).count()
            < MAX_UNCLEARED_MOVES_PER_SOURCE;
  }

  private void reserveTarget(int targetId) {
    busyPartitionIds.add(targetId);
    getNodeIds(targetId).forEach(nodeId -> rateByNode.merge(nodeId, bytesPerSecond, Long::sum));
  }

  /**
   * A source throttles itself for the congestion of the two leaders, but does not see that of a
   * target's follower, whose node may lead other partitions. Both reductions together would let a
   * move on a busy cluster fall behind the growth of its slots.
   */
  private long getBytesPerSecond(int sourceId, int targetId) {
    boolean isReduced =
        hasCongestedFollower(targetId)
            && !hasCongestedLeader(sourceId)
            && !hasCongestedLeader(targetId);
    return Math.ceilDiv(bytesPerSecond, isReduced ? CONGESTED_RATE_DIVISOR : 1);
  }

  private boolean hasCongestedLeader(int partitionId) {
    return mover.statistics.getReport(partitionId).getIsCongested();
  }

  private boolean hasCongestedFollower(int targetId) {
    int leaderNodeId = state.getGroup(targetId).getLeaderNodeId();
    return getNodeIds(targetId).stream()
        .anyMatch(nodeId -> nodeId != leaderNodeId && congestedNodeIds.contains(nodeId));
  }

  private long getMaxNodeRate(int targetId) {
    return getNodeIds(targetId).stream()
        .mapToLong(nodeId -> rateByNode.getOrDefault(nodeId, 0L))
        .max()
        .orElse(0);
  }

  private List<Integer> getNodeIds(int partitionId) {
    return Groups.getNodeIds(state.getGroup(partitionId).getTarget());
  }
}
