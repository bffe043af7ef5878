package io.tierflow.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.runtime.testing.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Stands in for the logs of all partitions: who really owns each slot, and each move's step. */
final class PartitionLedger {
  private static final long HANDOFF_NANOS = MILLISECONDS.toNanos(30);

  final int[] ownerBySlot = new int[Slots.COUNT];
  final long[] loadBySlot = new long[Slots.COUNT];

  /** Slots whose purge bound stays at this time, as with an unacknowledged open. */
  final Map<Integer, Long> heldBoundBySlot = new TreeMap<>();

  final Set<Integer> stalledPartitionIds = new TreeSet<>();
  final List<SlotMove> acquiredMoves = new ArrayList<>();
  final List<Long> referencedDefinitionKeys = new ArrayList<>();
  long scanDurationMillis;
  long lastScanId;
  long bytesPerSlot;

  /** The part of {@link #bytesPerSlot} that the compression of tables removes. */
  long savedBytesPerSlot;

  boolean acquisitionsBlocked;

  private final Scheduler scheduler;
  private final Map<Long, Long> startNanosByEpoch = new HashMap<>();
  private final Map<Long, MoveReport.Step> stepByEpoch = new HashMap<>();
  private final Map<Integer, Long> deploymentSequenceById = new HashMap<>();

  PartitionLedger(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  long getTimeMillis() {
    return 1_000_000 + NANOSECONDS.toMillis(scheduler.getNowNanos());
  }

  void loadGenesis(Metadata metadata) {
    for (Group group : metadata.getGroupsList()) {
      group
          .getInitialSlotsList()
          .forEach(slots ->
              Arrays.fill(ownerBySlot, slots.getStart(), slots.getEnd(), group.getGroupId()));
    }
  }

  int getMovedSlotCount() {
    return acquiredMoves.stream()
        .mapToInt(move -> move.getSlots().getEnd() - move.getSlots().getStart())
        .sum();
  }

  GroupReport.Builder advancePartition(int partitionId, Metadata metadata) {
    long installed = stalledPartitionIds.contains(partitionId) ? 0 : metadata.getDeploymentsCount();
    GroupReport.Builder report =
        GroupReport.newBuilder()
            .setGroupId(partitionId)
            .setDeploymentSequence(deploymentSequenceById.merge(partitionId, installed, Math::max));
    if (metadata.hasReferenceScan()
        && installed >= metadata.getReferenceScan().getDeploymentSequence()) {
      lastScanId = Math.max(lastScanId, metadata.getReferenceScan().getId());
      report
          .getReferencesBuilder()
          .setScanId(metadata.getReferenceScan().getId())
          .setDurationMillis(scanDurationMillis)
          .addAllDefinitionKeys(referencedDefinitionKeys);
    }
    for (SlotMove move : metadata.getMovesList()) {
      if (move.getSourcePartitionId() == partitionId) {
        report
            .addMovesBuilder()
            .setEpoch(move.getEpoch())
            .setStep(advanceSource(move))
            .setCopiedBytes(getBytes(move));
      } else if (move.getTargetPartitionId() == partitionId) {
        report.addMovesBuilder().setEpoch(move.getEpoch()).setStep(advanceTarget(move));
      }
    }
    return report;
  }

  GroupReport.Builder addStatistics(GroupReport.Builder report) {
    int partitionId = report.getGroupId();
    int[] slots =
        IntStream.range(0, Slots.COUNT).filter(slot -> ownerBySlot[slot] == partitionId).toArray();
    if (report.hasReferences()) {
      Arrays.stream(slots)
          .forEach(
              slot -> report.getReferencesBuilder().addSlots(Slots.createRange(slot, slot + 1)));
    }
    long boundMillis = getTimeMillis();
    for (Map.Entry<Integer, Long> held : heldBoundBySlot.entrySet()) {
      boundMillis =
          ownerBySlot[held.getKey()] == partitionId
              ? Math.min(boundMillis, held.getValue())
              : boundMillis;
    }
    Arrays.stream(slots)
        .filter(slot -> loadBySlot[slot] > 0)
        .boxed()
        .sorted(Comparator.comparingLong(slot -> -loadBySlot[slot]))
        .limit(8)
        .forEach(slot ->
            report.addBusiestSlotsBuilder().setSlot(slot).setCommandsPerSecond(loadBySlot[slot]));
    return report
        .setPurgeBoundMillis(boundMillis)
        .setStateBytes(slots.length * (bytesPerSlot - savedBytesPerSlot))
        .setSavedStateBytes(slots.length * savedBytesPerSlot)
        .setCommandsPerSecond(Arrays.stream(slots).mapToLong(slot -> loadBySlot[slot]).sum());
  }

  private long getBytes(SlotMove move) {
    return (move.getSlots().getEnd() - move.getSlots().getStart()) * bytesPerSlot;
  }

  private MoveReport.Step advanceSource(SlotMove move) {
    long startNanos =
        startNanosByEpoch.computeIfAbsent(move.getEpoch(), _ -> scheduler.getNowNanos());
    long copyNanos =
        HANDOFF_NANOS + MILLISECONDS.toNanos(getBytes(move) * 1000 / move.getMaxBytesPerSecond());
    if (!stepByEpoch.containsKey(move.getEpoch())) {
      if (move.getPhase() == SlotMove.Phase.CANCELLING) {
        stepByEpoch.put(move.getEpoch(), MoveReport.Step.ABORTED);
      } else if (scheduler.getNowNanos() >= startNanos + copyNanos) {
        transferSlots(move, move.getSourcePartitionId(), 0);
        stepByEpoch.put(move.getEpoch(), MoveReport.Step.RELEASED);
      }
    }
    MoveReport.Step step = stepByEpoch.getOrDefault(move.getEpoch(), MoveReport.Step.COPYING);
    if (move.getPhase() == SlotMove.Phase.COMPLETED) {
      assertThat(step).isEqualTo(MoveReport.Step.ACQUIRED);
      return MoveReport.Step.CLEARED;
    }
    return step == MoveReport.Step.ACQUIRED ? MoveReport.Step.RELEASED : step;
  }

  private MoveReport.Step advanceTarget(SlotMove move) {
    if (!acquisitionsBlocked
        && stepByEpoch.replace(
            move.getEpoch(), MoveReport.Step.RELEASED, MoveReport.Step.ACQUIRED)) {
      transferSlots(move, 0, move.getTargetPartitionId());
      acquiredMoves.add(move);
    }
    if (move.getPhase() == SlotMove.Phase.ABORTED) {
      return MoveReport.Step.CLEARED;
    }
    return stepByEpoch.get(move.getEpoch()) == MoveReport.Step.ACQUIRED
        ? MoveReport.Step.ACQUIRED
        : MoveReport.Step.COPYING;
  }

  private void transferSlots(SlotMove move, int fromId, int toId) {
    for (int slot = move.getSlots().getStart(); slot < move.getSlots().getEnd(); slot++) {
      assertThat(ownerBySlot[slot]).as("owner of slot %d", slot).isEqualTo(fromId);
      ownerBySlot[slot] = toId;
    }
  }
}
