package io.tierflow.partition.handoff;

import io.tierflow.engine.api.Engine;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.commit.SlotDirectory;
import io.tierflow.protocol.Mutations;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotRange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the moves that the slot map records and the partition's log lacks. A move is recorded
 * only after the partitions have committed it, so this affects only a log that was restored or
 * discarded.
 */
public final class SlotMapCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SlotMapCheck.class);

  private SlotMapCheck() {}

  public static void applyMissedMoves(PartitionState state, Engine engine) {
    for (SlotAssignment recorded : state.environment.metadata.getSlotMapList()) {
      int end = recorded.getSlots().getEnd();
      int slot = recorded.getSlots().getStart();
      while ((slot = state.directory.findOutdatedSlot(slot, recorded)) < end) {
        SlotRange slots =
            Slots.createRange(
                slot, Math.min(end, state.directory.getAssignment(slot).getSlots().getEnd()));
        applyAssignment(state, engine, slots, recorded);
      }
    }
  }

  private static void applyAssignment(
      PartitionState state, Engine engine, SlotRange slots, SlotAssignment recorded) {
    boolean wasOwner = state.directory.ownsAll(slots);
    boolean isOwner = recorded.getPartitionId() == state.getPartitionId();
    state.directory.setOwner(slots, recorded.getPartitionId(), recorded.getEpoch(), false);
    state.directory.removeIncoming(recorded.getEpoch());
    state.writeDirectory();
    if (wasOwner == isOwner) {
      return;
    }
    LOG.warn(
        "Partition {} {} slots {} to {}: its log lacks the move of epoch {}",
        state.getPartitionId(),
        isOwner ? "has lost the records of" : "deletes its outdated copy of",
        slots.getStart(),
        slots.getEnd() - 1,
        recorded.getEpoch());
    if (wasOwner) {
      engine.onSlotsReleased(slots);
    }
    state.pipeline.openEntry().addMutation(SlotDirectory.createDeletion(slots));
    state.pipeline.openEntry().addMutation(Mutations.createDelete(SlotDirectory.DISCONTINUITY_KEY));
    if (isOwner) {
      state.pipeline.runAfterApply(() -> {
        state.overlay.invalidateSlots(slots);
        state.directory.startServing(slots);
        engine.onSlotsAcquired(slots);
      });
    }
  }
}
