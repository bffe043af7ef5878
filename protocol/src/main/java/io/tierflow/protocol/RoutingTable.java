package io.tierflow.protocol;

import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.SlotAssignment;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A cache of slot owners and group leaders, confined to one thread. It keeps the highest term per
 * group and the highest epoch per slot, so the order and the source of updates do not matter.
 */
public final class RoutingTable {
  /** No partition has this id. */
  public static final int UNKNOWN_PARTITION = 0;

  private final int[] partitionBySlot = new int[Slots.COUNT];
  private final long[] epochBySlot = new long[Slots.COUNT];
  private final Map<Integer, LeaderHint> leaderByGroup = new HashMap<>();
  private Metadata mergedMetadata = Metadata.getDefaultInstance();

  public int getPartitionId(int slot) {
    return partitionBySlot[slot];
  }

  public SlotAssignment getSlotOwner(int slot) {
    return SlotAssignment.newBuilder()
        .setSlots(Slots.createRange(slot, slot + 1))
        .setPartitionId(partitionBySlot[slot])
        .setEpoch(epochBySlot[slot])
        .build();
  }

  public @Nullable LeaderHint getLeader(int groupId) {
    return leaderByGroup.get(groupId);
  }

  /** Returns whether the table changed. A hint with term 0 names no leader. */
  public boolean mergeLeader(LeaderHint hint) {
    if (hint.getTerm() <= getLeaderTerm(hint.getGroupId())) {
      return false;
    }
    leaderByGroup.put(hint.getGroupId(), hint);
    return true;
  }

  /** Returns whether the table changed. */
  public boolean mergeSlotOwner(SlotAssignment owner) {
    boolean changed = false;
    for (int slot = owner.getSlots().getStart(); slot < owner.getSlots().getEnd(); slot++) {
      if (partitionBySlot[slot] == UNKNOWN_PARTITION || owner.getEpoch() > epochBySlot[slot]) {
        changed |= partitionBySlot[slot] != owner.getPartitionId();
        partitionBySlot[slot] = owner.getPartitionId();
        epochBySlot[slot] = owner.getEpoch();
      }
    }
    return changed;
  }

  /** Returns whether the table changed. */
  public boolean mergeMetadata(Metadata metadata) {
    boolean changed = false;
    if (!metadata.getSlotMapList().equals(mergedMetadata.getSlotMapList())) {
      for (SlotAssignment owner : metadata.getSlotMapList()) {
        changed |= mergeSlotOwner(owner);
      }
    }
    mergedMetadata = metadata;
    for (Group group : metadata.getGroupsList()) {
      if (group.getLeaderTerm() > getLeaderTerm(group.getGroupId())) {
        changed |=
            mergeLeader(
                LeaderHint.newBuilder()
                    .setGroupId(group.getGroupId())
                    .setTerm(group.getLeaderTerm())
                    .setNodeId(group.getLeaderNodeId())
                    .build());
      }
    }
    return changed;
  }

  private long getLeaderTerm(int groupId) {
    LeaderHint leader = leaderByGroup.get(groupId);
    return leader == null ? 0 : leader.getTerm();
  }
}
