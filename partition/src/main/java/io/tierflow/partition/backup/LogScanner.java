package io.tierflow.partition.backup;

import com.google.protobuf.ByteString;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.engine.codec.Records;
import io.tierflow.partition.commit.PartitionCounters;
import io.tierflow.partition.commit.SlotDirectory;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.raft.store.StoreRecords;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Selects, from consecutive entries up to the end of a cut, the mutations of the slots that the
 * partition owned before each entry. That leaves out staged chunks and the deletion of released
 * copies, so the logs of a slot's successive owners are its whole history.
 */
final class LogScanner {
  /** {@code slots} were owned throughout. The values have their stored form. */
  record Segment(List<SlotAssignment> slots, MutationBatch mutations) {}

  private final PartitionBackup.Builder position;
  private final long cutCheckpoint;
  private final int maxSegmentBytes;
  private final BitSet ownedSlots = new BitSet();
  private final List<Segment> segments = new ArrayList<>();
  private List<SlotAssignment> ownedAssignments = List.of();
  private MutationBatch.Builder openBatch = MutationBatch.newBuilder();
  private long openBytes;
  private boolean hasEnded;
  private String gapReason = "";

  LogScanner(PartitionBackup start, long cutCheckpoint, int maxSegmentBytes) {
    position = start.toBuilder().clearOwnedLogs().setCheckpoint(cutCheckpoint);
    this.cutCheckpoint = cutCheckpoint;
    this.maxSegmentBytes = maxSegmentBytes;
    setDirectory(start.getDirectory());
  }

  long getNextIndex() {
    return position.getNextIndex();
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Returns why the log does not continue from the start, or the empty string. */
  String getGapReason() {
    return gapReason;
  }

  /** Returns the header, the directory and the next entry at the end of the cut. */
  PartitionBackup getPosition() {
    return position.build();
  }

  /** {@code entries} begin at {@link #getNextIndex}. Returns the segments that they complete. */
  List<Segment> scanEntries(List<LogEntry> entries) {
    for (int index = 0; index < entries.size() && !hasEnded; index++) {
      scanEntry(entries.get(index));
    }
    List<Segment> completed = List.copyOf(segments);
    segments.clear();
    return completed;
  }

  private void scanEntry(LogEntry entry) {
    if (position.hasNextChecksum() && position.getNextChecksum() != computeChecksum(entry)) {
      endWithGap(
          "its entry %d is not the archived one, so a disk was restored"
              .formatted(entry.getIndex()));
      return;
    }
    position.clearNextChecksum();
    List<Mutation> mutations = StoreRecords.parseBatch(entry.getMutations()).getMutationsList();
    PartitionHeader header = PartitionCounters.findHeader(mutations);
    if (header != null && header.getCheckpoint() > cutCheckpoint) {
      position.setNextChecksum(computeChecksum(entry)).setNextTimeMillis(header.getTimeMillis());
      sealSegment();
      hasEnded = true;
      return;
    }
    ByteString directory = null;
    for (Mutation mutation : mutations) {
      int slot = StorageKeys.getSlotOrNamespace(mutation.getKey());
      if (slot < Slots.COUNT) {
        if (ownedSlots.get(slot) || (mutation.hasRangeEnd() && reachesOwnedSlot(slot, mutation))) {
          addMutation(mutation);
        }
      } else if (mutation.getKey().equals(SlotDirectory.STORAGE_KEY)) {
        directory = mutation.getValue();
      } else if (mutation.getKey().equals(SlotDirectory.DISCONTINUITY_KEY)) {
        endWithGap("its log lacked a slot move, so a disk was restored");
        return;
      }
    }
    if (directory != null) {
      setDirectory(Records.parseRecord(SlotDirectoryRecord.parser(), directory));
    }
    if (header != null) {
      position.setHeader(header);
    }
    position.setNextIndex(entry.getIndex() + 1);
  }

  /** The reader clips such a range. */
  private boolean reachesOwnedSlot(int firstSlot, Mutation deletion) {
    int slot = ownedSlots.nextSetBit(firstSlot);
    return slot >= 0
        && ByteString.unsignedLexicographicalComparator()
                .compare(StorageKeys.getPrefix(slot), deletion.getRangeEnd())
            < 0;
  }

  private void addMutation(Mutation mutation) {
    openBatch.addMutations(mutation);
    openBytes += mutation.getSerializedSize();
    if (openBytes >= maxSegmentBytes) {
      sealSegment();
    }
  }

  /** Keeps only the entries that give a slot its source. */
  private void setDirectory(SlotDirectoryRecord directory) {
    SlotDirectoryRecord.Builder retained = SlotDirectoryRecord.newBuilder();
    List<SlotAssignment> owned = new ArrayList<>();
    for (SlotDirectoryRecord.Entry entry : directory.getEntriesList()) {
      boolean isOwned = entry.getAssignment().getPartitionId() == position.getPartitionId();
      if (isOwned) {
        owned.add(entry.getAssignment());
      }
      if (isOwned || entry.getHasReleasedCopy()) {
        retained.addEntries(entry);
      }
    }
    position.setDirectory(retained);
    if (!owned.equals(ownedAssignments)) {
      sealSegment();
      ownedAssignments = owned;
      ownedSlots.clear();
      owned.forEach(assignment ->
          ownedSlots.set(assignment.getSlots().getStart(), assignment.getSlots().getEnd()));
    }
  }

  private void sealSegment() {
    if (openBytes > 0) {
      segments.add(new Segment(ownedAssignments, openBatch.build()));
      openBatch = MutationBatch.newBuilder();
      openBytes = 0;
    }
  }

  private void endWithGap(String reason) {
    gapReason = reason;
    hasEnded = true;
  }

  private static int computeChecksum(LogEntry entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry.getMutations().asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }
}
