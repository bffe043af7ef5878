package io.tierflow.simulation.invariant;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.protocol.schema.SlotRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The state of all groups after their last entries with at most one checkpoint.
 *
 * @param recordsByPartition has the partitions that {@code metadata} lists as live
 */
record CheckpointCut(Metadata metadata, Map<Integer, PartitionRecords> recordsByPartition) {
  /** One partition's complete copy of some slots. A released one has the epoch of its move. */
  private record SlotCopy(int partitionId, SlotAssignment assignment) {
    boolean isReleased() {
      return assignment.getPartitionId() != partitionId;
    }
  }

  void verifyConsistency() {
    List<SlotCopy> copies = new ArrayList<>();
    Map<Integer, SlotDirectoryRecord> directoryByPartition = new HashMap<>();
    for (Group group : metadata.getGroupsList()) {
      PartitionRecords records = recordsByPartition.get(group.getGroupId());
      if (records != null) {
        checkDeployments(group, records.parseHeader());
        SlotDirectoryRecord directory = records.parseDirectory(group);
        directoryByPartition.put(group.getGroupId(), directory);
        directory.getEntriesList().stream()
            .filter(entry ->
                entry.getHasReleasedCopy()
                    || entry.getAssignment().getPartitionId() == group.getGroupId())
            .forEach(entry -> copies.add(new SlotCopy(group.getGroupId(), entry.getAssignment())));
      }
    }
    checkCoverage(copies);
    for (SlotCopy copy : copies) {
      require(
          copy.assignment().getEpoch() <= metadata.getLastMoveEpoch(),
          "a cut has the order of each move",
          copy);
      if (copy.isReleased()) {
        checkRelease(copy, directoryByPartition.get(copy.assignment().getPartitionId()));
      }
    }
  }

  private void checkDeployments(Group group, PartitionHeader header) {
    long begunCount =
        header.getDeploymentSequence() + (header.getDeploymentPosition() == 0 ? 0 : 1);
    require(
        begunCount <= metadata.getDeploymentCount(),
        "a cut has the order of each installed deployment",
        header);
    require(
        group.getDeploymentSequence() <= header.getDeploymentSequence(),
        "a cut has each recorded installation",
        group);
  }

  /**
   * A restore takes each slot from the copy with the highest epoch, and has no retired partition.
   * That copy must be as new as the slot map says, and no other partition may still own the slot.
   */
  private void checkCoverage(List<SlotCopy> copies) {
    long[] epochBySlot = new long[Slots.COUNT];
    Arrays.fill(epochBySlot, -1);
    copies.stream()
        .map(SlotCopy::assignment)
        .sorted(Comparator.comparingLong(SlotAssignment::getEpoch))
        .forEach(copy ->
            Arrays.fill(
                epochBySlot,
                copy.getSlots().getStart(),
                copy.getSlots().getEnd(),
                copy.getEpoch()));
    BitSet ownedSlots = new BitSet();
    for (SlotCopy copy : copies) {
      SlotRange slots = copy.assignment().getSlots();
      if (!copy.isReleased()) {
        require(
            ownedSlots.get(slots.getStart(), slots.getEnd()).isEmpty()
                && streamEpochs(epochBySlot, slots)
                    .allMatch(epoch -> epoch == copy.assignment().getEpoch()),
            "a cut has the release of each acquired slot",
            copy);
        ownedSlots.set(slots.getStart(), slots.getEnd());
      }
    }
    for (SlotAssignment recorded : metadata.getSlotMapList()) {
      require(
          streamEpochs(epochBySlot, recorded.getSlots())
              .allMatch(epoch -> epoch >= recorded.getEpoch()),
          "a cut has each slot in a partition that is not retired",
          recorded);
    }
  }

  private void checkRelease(SlotCopy copy, @Nullable SlotDirectoryRecord target) {
    long epoch = copy.assignment().getEpoch();
    require(
        target != null
            && (target.getIncomingList().stream()
                    .anyMatch(incoming -> incoming.getAttempt().getMoveEpoch() == epoch)
                || target.getEntriesList().stream()
                    .anyMatch(entry -> entry.getAssignment().getEpoch() >= epoch)),
        "a cut has the acknowledged chunks of each released slot",
        copy);
  }

  private static LongStream streamEpochs(long[] epochBySlot, SlotRange slots) {
    return Arrays.stream(epochBySlot, slots.getStart(), slots.getEnd());
  }

  private void require(boolean condition, String property, Object subject) {
    Violation.require(
        condition, property, () -> "checkpoint " + metadata.getCheckpoint() + ": " + subject);
  }
}
