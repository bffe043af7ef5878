package io.tierflow.control.placement;

import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.ResizePlan;
import io.tierflow.protocol.schema.ResizeState;
import io.tierflow.protocol.schema.SlotMove;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes the partition count. Every decision follows from the metadata alone. */
public final class ResizeCoordinator {
  public static final int MAX_PARTITION_COUNT = 2_048;

  private static final Logger LOG = LoggerFactory.getLogger(ResizeCoordinator.class);

  /** Creating many replicas at once stalls the nodes, so a resize spreads that over these steps. */
  private static final int CREATION_STEP_COUNT = 16;

  /** A large resize takes more steps, so that a node creates at most this many replicas in one. */
  private static final int MAX_CREATIONS_PER_NODE = 8;

  /** An allowance for the commits and reports of one move, in time estimates. */
  private static final long MOVE_OVERHEAD_MILLIS = 200;

  private final ClusterState state;
  private final ClusterStatistics statistics;
  private final SlotMover mover;
  private IntPredicate isRetirementHeld = _ -> false;

  public ResizeCoordinator(SlotMover mover) {
    this.mover = mover;
    state = mover.state;
    statistics = mover.statistics;
  }

  /** An empty partition is not retired while its id satisfies {@code condition}. */
  public void holdRetirementsWhile(IntPredicate condition) {
    isRetirementHeld = condition;
  }

  /** Changes nothing. */
  public ResizePlan planResize(int partitionCount) throws RefusalException {
    checkRequest(partitionCount);
    ClusterState trial = state.createCopy();
    ResizeCoordinator coordinator =
        new ResizeCoordinator(new SlotMover(trial, statistics, mover.nodeBytesPerSecond));
    coordinator.beginResize(partitionCount);
    coordinator.createPartitions(coordinator.countMissingPartitions());
    ResizePlan plan = coordinator.describePlan();
    checkReplicaCounts(plan);
    checkDiskSpace(plan);
    return plan;
  }

  public ResizePlan startResize(int partitionCount) throws RefusalException {
    ResizePlan plan = planResize(partitionCount);
    mover.space.clearAbortedCopies();
    beginResize(partitionCount);
    createNextPartitions();
    state.dropRetiredGroups();
    return plan;
  }

  public void setPhase(ResizeState.Phase phase) throws RefusalException {
    if (!state.getHeader().hasResize()) {
      throw new RefusalException("no resize is in progress");
    }
    ResizeState resize = state.getHeader().getResize();
    if (resize.getPhase() == ResizeState.Phase.CANCELLING
        && phase != ResizeState.Phase.CANCELLING) {
      throw new RefusalException(
          "the resize is being cancelled; start a new one when it has ended");
    }
    state.editHeader().setResize(resize.toBuilder().setPhase(phase));
    mover.space.clearAbortedCopies();
    if (phase == ResizeState.Phase.CANCELLING) {
      state.getActiveMoves().forEach(mover::cancelMove);
    }
  }

  /** Call at a fixed interval, which paces the creation of partitions and the changes of rates. */
  public void advanceResize() {
    mover.checkDiskSpace();
    if (!state.getHeader().hasResize()) {
      return;
    }
    if (state.getHeader().getResize().getPhase() == ResizeState.Phase.RUNNING) {
      createNextPartitions();
    }
    createScheduler(computeBalance()).adjustRates();
    advanceMoves();
  }

  /** Starts the moves that can start now, retires emptied partitions, and ends the resize. */
  public void advanceMoves() {
    if (!state.getHeader().hasResize()) {
      return;
    }
    ResizeState resize = state.getHeader().getResize();
    boolean finished;
    if (resize.getPhase() == ResizeState.Phase.CANCELLING) {
      finished =
          retireEmptyPartitions(
              state.getLivePartitions().stream()
                  .map(Group::getGroupId)
                  .filter(id -> state.getSlotCount(id) == 0)
                  .toList());
    } else {
      replaceStalledPartitions(resize);
      finished = retireEmptyPartitions(resize.getLeavingPartitionIdsList());
      SlotBalance balance = computeBalance();
      finished &= balance.getTotalExcess() == 0 && countMissingPartitions() == 0;
      if (resize.getPhase() == ResizeState.Phase.RUNNING) {
        createScheduler(balance).startMoves();
      }
    }
    if (finished && state.getActiveMoves().isEmpty()) {
      state
          .editHeader()
          .clearResize()
          .setLastResizeCancelled(resize.getPhase() == ResizeState.Phase.CANCELLING);
    }
  }

  /** Returns the duration of the moves that have not started, from the rate limit. */
  public long estimateRemainingMillis() {
    SlotBalance balance = computeBalance();
    long slotCount = balance.getTotalExcess();
    int pairCount = countPairs(balance);
    long parallelCount = mover.countParallelMoves(pairCount);
    long copyMillis =
        slotCount
            * statistics.getBytesPerSlot(state)
            * 1000
            / mover.getMoveBytesPerSecond(pairCount);
    return (copyMillis + Math.ceilDiv(slotCount, mover.getMaxSlotsPerMove()) * MOVE_OVERHEAD_MILLIS)
        / parallelCount;
  }

  /** Returns the nodes whose disks keep a partition from taking the slots that it still lacks. */
  public List<Integer> findFullNodeIds() {
    SlotBalance balance = computeBalance();
    BitSet slots = new BitSet();
    balance.getSourceIds().forEach(sourceId -> slots.or(state.getSlots(sourceId)));
    return balance.getTargetIds().stream()
        .flatMap(partitionId -> mover.space.findFullNodeIds(slots, partitionId).stream())
        .distinct()
        .sorted()
        .toList();
  }

  private SlotBalance computeBalance() {
    ResizeState resize = state.getHeader().getResize();
    return new SlotBalance(
        state, resize.getLeavingPartitionIdsList(), resize.getPartitionCountAfter());
  }

  private MoveScheduler createScheduler(SlotBalance balance) {
    return new MoveScheduler(mover, balance, mover.getMoveBytesPerSecond(countPairs(balance)));
  }

  /** Does not fall toward the end of the resize, where the last moves would otherwise speed up. */
  private int countPairs(SlotBalance balance) {
    ResizeState resize = state.getHeader().getResize();
    int before = resize.getPartitionCountBefore();
    int after = resize.getPartitionCountAfter();
    return Math.max(
        Math.min(Math.min(before, after), Math.abs(after - before)),
        Math.min(balance.getSourceIds().size(), balance.getTargetIds().size()));
  }

  private int countMissingPartitions() {
    ResizeState resize = state.getHeader().getResize();
    return Math.max(0, resize.getPartitionCountAfter() - state.getLivePartitions().size());
  }

  /** Waits until the previous step's partitions have leaders, so that slow nodes set the pace. */
  private void createNextPartitions() {
    int missingCount = countMissingPartitions();
    if (missingCount == 0 || state.getLivePartitions().stream().anyMatch(this::isStarting)) {
      return;
    }
    ResizeState resize = state.getHeader().getResize();
    int addedCount = resize.getPartitionCountAfter() - resize.getPartitionCountBefore();
    int nodeCount = countAvailableNodes();
    int replicationFactor = state.getHeader().getReplicationFactor();
    int stepCount = nodeCount * MAX_CREATIONS_PER_NODE / replicationFactor;
    // Without a spare node the steps are as large as possible: the rest would wait for a lost node.
    if (nodeCount > replicationFactor) {
      stepCount = Math.min(stepCount, Math.ceilDiv(addedCount, CREATION_STEP_COUNT));
    }
    createPartitions(Math.clamp(stepCount, 1, missingCount));
  }

  private boolean isStarting(Group group) {
    return !state.hasLeader(group) && state.getSlotCount(group.getGroupId()) == 0;
  }

  /** Returns whether the resize needs further partitions, and too few nodes are up for them. */
  public boolean isWaitingForNodes() {
    return countMissingPartitions() > 0
        && countAvailableNodes() < state.getHeader().getReplicationFactor();
  }

  private int countAvailableNodes() {
    return createLayoutForEmptyPartitions().getAvailableNodes().size();
  }

  private void createPartitions(int count) {
    if (count <= 0) {
      return;
    }
    ReplicaLayout layout = createLayoutForEmptyPartitions();
    int replicationFactor = state.getHeader().getReplicationFactor();
    if (layout.getAvailableNodes().size() < replicationFactor) {
      return;
    }
    int firstNewId = state.getNextGroupId();
    for (int index = 0; index < count; index++) {
      layout.createGroup(replicationFactor, List.of());
    }
    LeaderBalancer.balanceNewPartitions(layout, firstNewId);
  }

  private void checkRequest(int partitionCount) throws RefusalException {
    if (partitionCount < 1 || partitionCount > MAX_PARTITION_COUNT) {
      throw new RefusalException(
          "the partition count (%d) must be from 1 to %d"
              .formatted(partitionCount, MAX_PARTITION_COUNT));
    }
    if (state.getHeader().hasResize()) {
      throw new RefusalException(
          "a resize to %d partitions is in progress; wait for it or cancel it"
              .formatted(state.getHeader().getResize().getPartitionCountAfter()));
    }
    if (partitionCount <= state.getLivePartitions().size()) {
      return;
    }
    int availableCount = new ReplicaLayout(state, statistics).getAvailableNodes().size();
    int replicationFactor = state.getHeader().getReplicationFactor();
    if (availableCount < replicationFactor) {
      throw new RefusalException(
          "a new partition needs %d nodes for its replicas, but %d are up and not draining"
              .formatted(replicationFactor, availableCount));
    }
    // Planning far too many replicas would itself occupy the control leader.
    ReplicaLimit.checkPartitionCount(partitionCount, replicationFactor, availableCount);
  }

  /** Zones of different sizes spread replicas unevenly. A shrink is always allowed. */
  private static void checkReplicaCounts(ResizePlan plan) throws RefusalException {
    if (plan.getPartitionCountAfter() > plan.getPartitionCountBefore()) {
      Map<Integer, Long> countByNode =
          plan.getPartitionsList().stream()
              .flatMap(partition -> partition.getReplicaNodeIdsList().stream())
              .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()));
      ReplicaLimit.checkReplicaCount(
          plan.getPartitionCountAfter(), Collections.max(countByNode.values()));
    }
  }

  /**
   * Each node that takes slots needs space for its growth and for one move. Slots that leave a node
   * count against its growth: the less space it has, the sooner it compacts them away, and its
   * incoming moves wait for that.
   */
  private void checkDiskSpace(ResizePlan plan) throws RefusalException {
    Map<Integer, Integer> growthByNode = new TreeMap<>();
    Map<Integer, Integer> incomingByNode = new TreeMap<>();
    for (ResizePlan.Partition partition : plan.getPartitionsList()) {
      int slotCount = partition.getSlotCountAfter() - partition.getSlotCountBefore();
      for (int nodeId : partition.getReplicaNodeIdsList()) {
        growthByNode.merge(nodeId, slotCount, Integer::sum);
        if (slotCount > 0) {
          incomingByNode.merge(nodeId, slotCount, Integer::sum);
        }
      }
    }
    for (Member member : state.getMembers()) {
      int nodeId = member.getNodeId();
      if (!incomingByNode.containsKey(nodeId) || member.getState() == Member.State.DOWN) {
        continue;
      }
      long slotCount =
          Math.max(0, growthByNode.getOrDefault(nodeId, 0))
              + (long) MoveSpace.COPY_COUNT
                  * Math.min(incomingByNode.get(nodeId), mover.getMaxSlotsPerMove());
      long requiredBytes = slotCount * statistics.getBytesPerSlot(state);
      long spareBytes = member.getDiskNearlyFull() ? 0 : statistics.getSpareBytes(nodeId);
      if (member.getDiskNearlyFull() || requiredBytes > spareBytes) {
        throw new RefusalException(
            "the resize would fill the disk of node %d: it needs %d bytes, and %d are to spare"
                .formatted(nodeId, requiredBytes, spareBytes));
      }
    }
  }

  private void beginResize(int partitionCount) {
    int countBefore = state.getLivePartitions().size();
    List<Integer> leavingIds = SlotBalance.selectLeavingIds(state, partitionCount);
    state
        .editHeader()
        .setResize(
            ResizeState.newBuilder()
                .setPartitionCountBefore(countBefore)
                .setPartitionCountAfter(partitionCount)
                .addAllLeavingPartitionIds(leavingIds)
                .setTotalSlotCount(
                    new SlotBalance(state, leavingIds, partitionCount).getTotalExcess())
                .setFirstMoveEpoch(state.getHeader().getLastMoveEpoch() + 1));
  }

  private ResizePlan describePlan() {
    ResizeState resize = state.getHeader().getResize();
    ResizePlan.Builder plan =
        ResizePlan.newBuilder()
            .setPartitionCountBefore(resize.getPartitionCountBefore())
            .setPartitionCountAfter(resize.getPartitionCountAfter())
            .setMovedSlotCount(resize.getTotalSlotCount())
            .setEstimatedBytes(resize.getTotalSlotCount() * statistics.getBytesPerSlot(state))
            .setEstimatedMillis(estimateRemainingMillis());
    SlotBalance balance = computeBalance();
    for (Group group : state.getLivePartitions()) {
      plan.addPartitionsBuilder()
          .setPartitionId(group.getGroupId())
          .setSlotCountBefore(balance.getSlotCount(group.getGroupId()))
          .setSlotCountAfter(balance.getQuota(group.getGroupId()))
          .addAllReplicaNodeIds(Groups.getNodeIds(group.getTarget()));
    }
    return plan.build();
  }

  /**
   * A new partition that loses a node before its replicas are admitted never elects a leader. It
   * owns no slot, so another partition can replace it once the source has aborted any move to it.
   */
  private void replaceStalledPartitions(ResizeState resize) {
    int replicationFactor = state.getHeader().getReplicationFactor();
    for (Group group : state.getLivePartitions()) {
      int partitionId = group.getGroupId();
      if (state.hasLeader(group)
          || state.getSlotCount(partitionId) > 0
          || resize.getLeavingPartitionIdsList().contains(partitionId)
          || group.getCommitted().getReplicasList().stream().allMatch(state::isReplicaUp)) {
        continue;
      }
      if (createLayoutForEmptyPartitions().getAvailableNodes().size() < replicationFactor) {
        return;
      }
      state.getActiveMoves().stream()
          .filter(move -> move.getTargetPartitionId() == partitionId)
          .forEach(mover::cancelMove);
      if (retireEmptyPartitions(List.of(partitionId))) {
        int newId = createLayoutForEmptyPartitions().createGroup(replicationFactor, List.of());
        LOG.info(
            "Partition {} has no leader and no slot; partition {} replaces it", partitionId, newId);
      }
    }
  }

  /**
   * An empty partition needs no disk space; checkDiskSpace covers the slots that it will take. If a
   * node fails beside a drain, the drain waits for that node, and the resize need not.
   */
  private ReplicaLayout createLayoutForEmptyPartitions() {
    ReplicaLayout layout = new ReplicaLayout(state, new ClusterStatistics());
    layout.addDrainingNodes(state.getHeader().getReplicationFactor());
    return layout;
  }

  /**
   * Returns whether all of the partitions are retired. The target of an aborted move does not wait
   * to clear it, because its replicas are deleted whole and may never have had a quorum.
   */
  private boolean retireEmptyPartitions(List<Integer> partitionIds) {
    Set<Integer> busyIds = new HashSet<>();
    for (SlotMove move : state.getMoves()) {
      if (move.getPhase() != SlotMove.Phase.ABORTED) {
        busyIds.add(move.getSourcePartitionId());
        busyIds.add(move.getTargetPartitionId());
      }
    }
    boolean allRetired = true;
    for (int partitionId : partitionIds) {
      Group group = state.getGroup(partitionId);
      if (state.getSlotCount(partitionId) > 0
          || busyIds.contains(partitionId)
          || (!group.getRetired() && isRetirementHeld.test(partitionId))) {
        allRetired = false;
      } else if (!group.getRetired()) {
        state.putGroup(group.toBuilder().setRetired(true).build());
        state.getMoves().stream()
            .filter(move -> move.getTargetPartitionId() == partitionId)
            .forEach(move -> state.removeMove(move.getEpoch()));
      }
    }
    return allRetired;
  }
}
