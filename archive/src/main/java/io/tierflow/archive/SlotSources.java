package io.tierflow.archive;

import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.protocol.schema.SlotRange;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * The partition of a backup from which each slot is restored: the owner or the released copy with
 * the highest epoch. The owner wins a tie, and staged records never count.
 */
final class SlotSources {
  private static final int NO_PARTITION = 0;

  private final int[] partitionIdBySlot = new int[Slots.COUNT];
  private final BackupManifest manifest;

  SlotSources(BackupManifest manifest) {
    this.manifest = manifest;
    long[] rankBySlot = new long[Slots.COUNT];
    for (PartitionBackup partition : manifest.getPartitionsList()) {
      for (SlotDirectoryRecord.Entry entry : partition.getDirectory().getEntriesList()) {
        long rank = computeRank(partition.getPartitionId(), entry);
        SlotRange slots = entry.getAssignment().getSlots();
        for (int slot = slots.getStart(); slot < slots.getEnd(); slot++) {
          if (rank > rankBySlot[slot]) {
            rankBySlot[slot] = rank;
            partitionIdBySlot[slot] = partition.getPartitionId();
          }
        }
      }
    }
  }

  OptionalInt findMissingSlot() {
    return IntStream.range(0, Slots.COUNT)
        .filter(slot -> partitionIdBySlot[slot] == NO_PARTITION)
        .findFirst();
  }

  /** Whether a partition owns a slot that comes from another, so its log lacks the release. */
  boolean hasOutdatedOwner() {
    for (PartitionBackup partition : manifest.getPartitionsList()) {
      int partitionId = partition.getPartitionId();
      for (SlotDirectoryRecord.Entry entry : partition.getDirectory().getEntriesList()) {
        SlotRange slots = entry.getAssignment().getSlots();
        if (entry.getAssignment().getPartitionId() == partitionId
            && IntStream.range(slots.getStart(), slots.getEnd())
                .anyMatch(slot -> partitionIdBySlot[slot] != partitionId)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns those of {@code candidates} that come from {@code partitionId}. */
  BitSet selectSlots(int partitionId, BitSet candidates) {
    BitSet slots = new BitSet();
    candidates.stream().filter(slot -> partitionIdBySlot[slot] == partitionId).forEach(slots::set);
    return slots;
  }

  /** Returns 0 if the partition has no complete copy of the entry's slots. */
  private static long computeRank(int partitionId, SlotDirectoryRecord.Entry entry) {
    SlotAssignment assignment = entry.getAssignment();
    if (assignment.getPartitionId() == partitionId) {
      return 2 * assignment.getEpoch() + 2;
    }
    return entry.getHasReleasedCopy() ? 2 * assignment.getEpoch() + 1 : 0;
  }
}
