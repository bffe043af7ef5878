package io.tierflow.partition.commit;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The owner and epoch of every slot as this partition's log states them, including uncommitted
 * changes, and the handoff attempts that it is staging.
 */
public final class SlotDirectory {
  public static final ByteString STORAGE_KEY =
      StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE).concat(ByteString.copyFromUtf8("s"));

  /** An entry that deletes this key changes slots in a way that their owners' logs do not show. */
  public static final ByteString DISCONTINUITY_KEY =
      StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE).concat(ByteString.copyFromUtf8("a"));

  private final int partitionId;
  private final int[] ownerBySlot = new int[Slots.COUNT];

  /** A slot's epoch never decreases and is never removed, so late chunks have no effect. */
  private final long[] epochBySlot = new long[Slots.COUNT];

  private final BitSet releasedCopies = new BitSet(Slots.COUNT);

  /** The owned slots, except newly acquired ones whose records the store does not hold yet. */
  private final BitSet servingSlots = new BitSet(Slots.COUNT);

  private final Map<Long, SlotDirectoryRecord.Incoming> incomingByEpoch = new TreeMap<>();

  private Consumer<SlotRange> ownerListener = _ -> {};

  public SlotDirectory(int partitionId, SlotDirectoryRecord stored) {
    this.partitionId = partitionId;
    for (SlotDirectoryRecord.Entry entry : stored.getEntriesList()) {
      SlotAssignment assignment = entry.getAssignment();
      setOwner(
          assignment.getSlots(),
          assignment.getPartitionId(),
          assignment.getEpoch(),
          entry.getHasReleasedCopy());
      if (assignment.getPartitionId() == partitionId) {
        startServing(assignment.getSlots());
      }
    }
    stored.getIncomingList().forEach(this::putIncoming);
  }

  public static SlotDirectoryRecord createInitialRecord(Group group) {
    SlotDirectoryRecord.Builder initial = SlotDirectoryRecord.newBuilder();
    for (SlotRange slots : group.getInitialSlotsList()) {
      initial
          .addEntriesBuilder()
          .getAssignmentBuilder()
          .setSlots(slots)
          .setPartitionId(group.getGroupId());
    }
    return initial.build();
  }

  /** {@code listener} receives the slots of each later {@link #setOwner}. */
  public void setOwnerListener(Consumer<SlotRange> listener) {
    ownerListener = listener;
  }

  public boolean isOwner(int slot) {
    return ownerBySlot[slot] == partitionId;
  }

  public boolean isServing(int slot) {
    return servingSlots.get(slot);
  }

  public int getServingSlotCount() {
    return servingSlots.cardinality();
  }

  /** A released copy counts, because its target still takes the slots' time from here. */
  public boolean hasSlots() {
    return !servingSlots.isEmpty() || !releasedCopies.isEmpty();
  }

  public List<SlotRange> getServingRanges() {
    return Slots.listRanges(servingSlots);
  }

  /** Returns the run of slots from {@code slot} on that have its owner and epoch. */
  public SlotAssignment getAssignment(int slot) {
    int end = slot + 1;
    while (end < Slots.COUNT
        && ownerBySlot[end] == ownerBySlot[slot]
        && epochBySlot[end] == epochBySlot[slot]
        && releasedCopies.get(end) == releasedCopies.get(slot)) {
      end++;
    }
    return SlotAssignment.newBuilder()
        .setSlots(Slots.createRange(slot, end))
        .setPartitionId(ownerBySlot[slot])
        .setEpoch(epochBySlot[slot])
        .build();
  }

  /**
   * Returns the first slot from {@code fromSlot} on that this partition owns, here or in {@code
   * recorded}, at a lower epoch than that of {@code recorded}; or else the end of its range.
   */
  public int findOutdatedSlot(int fromSlot, SlotAssignment recorded) {
    int end = recorded.getSlots().getEnd();
    int slot = fromSlot;
    while (slot < end
        && (epochBySlot[slot] >= recorded.getEpoch()
            || (ownerBySlot[slot] != partitionId && recorded.getPartitionId() != partitionId))) {
      slot++;
    }
    return slot;
  }

  public long getMaxEpoch(SlotRange slots) {
    return Arrays.stream(epochBySlot, slots.getStart(), slots.getEnd()).max().orElse(0);
  }

  public boolean ownsAll(SlotRange slots) {
    return Arrays.stream(ownerBySlot, slots.getStart(), slots.getEnd())
        .allMatch(owner -> owner == partitionId);
  }

  public boolean hasReleasedCopy(SlotRange slots) {
    return releasedCopies.nextClearBit(slots.getStart()) >= slots.getEnd();
  }

  public void setOwner(SlotRange slots, int ownerId, long epoch, boolean hasReleasedCopy) {
    Arrays.fill(ownerBySlot, slots.getStart(), slots.getEnd(), ownerId);
    Arrays.fill(epochBySlot, slots.getStart(), slots.getEnd(), epoch);
    releasedCopies.set(slots.getStart(), slots.getEnd(), hasReleasedCopy);
    if (ownerId != partitionId) {
      servingSlots.clear(slots.getStart(), slots.getEnd());
    }
    ownerListener.accept(slots);
  }

  public void startServing(SlotRange slots) {
    servingSlots.set(slots.getStart(), slots.getEnd());
  }

  public void stopServing(SlotRange slots) {
    servingSlots.clear(slots.getStart(), slots.getEnd());
  }

  public SlotDirectoryRecord.@Nullable Incoming getIncoming(long moveEpoch) {
    return incomingByEpoch.get(moveEpoch);
  }

  public void putIncoming(SlotDirectoryRecord.Incoming incoming) {
    incomingByEpoch.put(incoming.getAttempt().getMoveEpoch(), incoming);
  }

  public void removeIncoming(long moveEpoch) {
    incomingByEpoch.remove(moveEpoch);
  }

  public void writeTo(PendingEntry entry) {
    SlotDirectoryRecord.Builder stored =
        SlotDirectoryRecord.newBuilder().addAllIncoming(incomingByEpoch.values());
    for (int slot = 0; slot < Slots.COUNT; ) {
      SlotAssignment assignment = getAssignment(slot);
      stored
          .addEntriesBuilder()
          .setAssignment(assignment)
          .setHasReleasedCopy(releasedCopies.get(slot));
      slot = assignment.getSlots().getEnd();
    }
    entry.addMutation(
        Mutation.newBuilder().setKey(STORAGE_KEY).setValue(stored.build().toByteString()).build());
  }

  public static KeyRange getKeyRange(SlotRange slots) {
    return new KeyRange(
        StorageKeys.getPrefix(slots.getStart()), StorageKeys.getPrefix(slots.getEnd()));
  }

  public static Mutation createDeletion(SlotRange slots) {
    KeyRange range = getKeyRange(slots);
    return Mutation.newBuilder().setKey(range.start()).setRangeEnd(range.end()).build();
  }
}
