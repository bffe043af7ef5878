package io.tierflow.control.placement;

import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.SlotLoad;
import io.tierflow.protocol.schema.SlotRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Moves slots off a partition whose load is far above the mean, one move at a time. A busy slot
 * moves only if that clearly narrows the gap between the two partitions, so it cannot move back. A
 * slot that is too busy for that stays, and the other slots leave.
 */
public final class HotPartitionBalancer {
  public static final long SAMPLE_INTERVAL_MILLIS = 5_000;

  /** Below this load a partition has capacity to spare, however uneven the cluster is. */
  private static final long MIN_COMMANDS_PER_SECOND = 2_000;

  private static final double ENTRY_LOAD_RATIO = 1.5;
  private static final double EXIT_LOAD_RATIO = 1.2;

  /** A slot with this share of its partition's load is considered by itself. */
  private static final double BUSY_SLOT_SHARE = 0.02;

  /** The other slots stay once they have less than this share of the load together. */
  private static final double MIN_BACKGROUND_SHARE = 0.05;

  private static final double MAX_SLOT_SHARE_OF_GAP = 0.75;

  private final ClusterState state;
  private final SlotMover mover;
  private final long requiredSampleCount;
  private Map<Integer, Long> hotSampleCountById = new TreeMap<>();
  private boolean movedSinceLastSample;

  public HotPartitionBalancer(SlotMover mover, long hotDelayMillis) {
    this.mover = mover;
    state = mover.state;
    requiredSampleCount = Math.ceilDiv(hotDelayMillis, SAMPLE_INTERVAL_MILLIS);
  }

  /** Call once per {@link #SAMPLE_INTERVAL_MILLIS}. */
  public void sampleLoad() {
    List<Group> partitions = new ArrayList<>(state.getLivePartitions());
    if (state.getHeader().hasResize()
        || !partitions.stream()
            .allMatch(group -> state.hasLeader(group) && getReport(group).getTerm() > 0)) {
      hotSampleCountById.clear();
      return;
    }
    // The reports of the first sample after a move may predate it.
    boolean skipSample = movedSinceLastSample;
    movedSinceLastSample = !state.getMoves().isEmpty();
    if (skipSample || movedSinceLastSample) {
      return;
    }
    countHotSamples(partitions);
    partitions.sort(Comparator.comparingLong(this::getLoad));
    Group target = partitions.getFirst();
    for (Group source : partitions.reversed()) {
      SlotRange slots =
          isHot(source) && mover.isReadyAsTarget(target) ? selectSlots(source, target) : null;
      if (slots != null) {
        mover.startMove(
            slots,
            source.getGroupId(),
            target.getGroupId(),
            mover.getMoveBytesPerSecond(SlotMover.MAX_MOVES_PER_NODE));
        movedSinceLastSample = true;
        return;
      }
    }
  }

  private void countHotSamples(List<Group> partitions) {
    double meanLoad = partitions.stream().mapToLong(this::getLoad).average().orElseThrow();
    Map<Integer, Long> counts = new TreeMap<>();
    for (Group group : partitions) {
      double threshold = meanLoad * (isHot(group) ? EXIT_LOAD_RATIO : ENTRY_LOAD_RATIO);
      if (getLoad(group) > Math.max(threshold, MIN_COMMANDS_PER_SECOND)) {
        counts.put(group.getGroupId(), hotSampleCountById.getOrDefault(group.getGroupId(), 0L) + 1);
      }
    }
    hotSampleCountById = counts;
  }

  private boolean isHot(Group group) {
    return hotSampleCountById.getOrDefault(group.getGroupId(), 0L) >= requiredSampleCount;
  }

  private @Nullable SlotRange selectSlots(Group source, Group target) {
    long load = getLoad(source);
    long gap = load - getLoad(target);
    BitSet slots = state.getSlots(source.getGroupId());
    long maxSlotCount = Math.min(mover.getMaxSlotsPerMove(), slots.cardinality() - 1);
    if (maxSlotCount <= 0) {
      return null;
    }
    long backgroundLoad = load;
    for (SlotLoad busy : getReport(source).getBusiestSlotsList()) {
      if (busy.getCommandsPerSecond() < load * BUSY_SLOT_SHARE || !slots.get(busy.getSlot())) {
        continue;
      }
      if (busy.getCommandsPerSecond() <= gap * MAX_SLOT_SHARE_OF_GAP) {
        BitSet busySlot = new BitSet();
        busySlot.set(busy.getSlot());
        return mover.space.selectAffordableRange(busySlot, 1, target.getGroupId());
      }
      slots.clear(busy.getSlot());
      backgroundLoad -= busy.getCommandsPerSecond();
    }
    if (slots.isEmpty() || backgroundLoad < load * MIN_BACKGROUND_SHARE) {
      return null;
    }
    long slotCount = Math.min(maxSlotCount, gap / 2 * slots.cardinality() / backgroundLoad);
    return mover.space.selectAffordableRange(slots, slotCount, target.getGroupId());
  }

  private GroupReport getReport(Group group) {
    return mover.statistics.getReport(group.getGroupId());
  }

  private long getLoad(Group group) {
    return getReport(group).getCommandsPerSecond();
  }
}
