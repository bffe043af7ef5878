package io.tierflow.control.placement;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.SlotMove;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  /**
   * A source sees the congestion of the two leaders itself, but not that of a target's follower,
   * whose node may lead other partitions.
   */
  void adjustRates() {
    for (SlotMove move : state.getActiveMoves()) {
      long rate = getBytesPerSecond(move.getTargetPartitionId());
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
    int maxSlotCount = mover.getMaxSlotsPerMove();
    for (int sourceId : balance.getSourceIds()) {
      targetIds.removeIf(id -> getMaxNodeRate(id) + bytesPerSecond > mover.nodeBytesPerSecond);
      if (targetIds.isEmpty()) {
        return;
      }
      BitSet slots = isReadyAsSource(sourceId) ? mover.getMovableSlots(sourceId) : new BitSet();
      if (slots.isEmpty()) {
        continue;
      }
      Integer targetId = takeTarget(targetIds);
      if (targetId == null) {
        return;
      }
      int slotCount =
          Math.min(
              (int) Math.min(maxSlotCount, mover.space.countAffordableSlots(targetId)),
              Math.min(balance.getExcess(sourceId), -balance.getExcess(targetId)));
      mover.startMove(
          SlotMover.selectRange(slots, slotCount), sourceId, targetId, getBytesPerSecond(targetId));
      reserveTarget(targetId);
    }
  }

  /** Removes and returns the least loaded target with space for a slot, and drops those without. */
  private @Nullable Integer takeTarget(List<Integer> targetIds) {
    targetIds.sort(
        Comparator.comparing(this::hasCongestedFollower).thenComparingLong(this::getMaxNodeRate));
    while (!targetIds.isEmpty()) {
      Integer targetId = targetIds.removeFirst();
      if (mover.space.countAffordableSlots(targetId) > 0) {
        return targetId;
      }
    }
    return null;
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

  private long getBytesPerSecond(int targetId) {
    return Math.ceilDiv(
        bytesPerSecond, hasCongestedFollower(targetId) ? CONGESTED_RATE_DIVISOR : 1);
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
