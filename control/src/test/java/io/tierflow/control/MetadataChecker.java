package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.control.state.Groups;
import io.tierflow.control.state.MetadataTable;
import io.tierflow.protocol.DroppedGroups;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotMove;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** The invariants of every version that any node publishes. */
final class MetadataChecker {
  private final Map<Long, Metadata> metadataByIndex = new HashMap<>();

  /** The groups that some published version has recorded as retired. */
  private final BitSet retiredIds = new BitSet();

  void checkVersion(Metadata previous, Metadata next) {
    Metadata first = metadataByIndex.putIfAbsent(next.getIndex(), next);
    assertThat(first == null || first.equals(next)).as("one version per index").isTrue();
    assertThat(next.getIndex()).as("index").isGreaterThanOrEqualTo(previous.getIndex());
    assertThat(next.getPurgeWatermarkMillis())
        .as("watermark")
        .isGreaterThanOrEqualTo(previous.getPurgeWatermarkMillis());
    if (first == null) {
      checkSlots(next);
      BitSet droppedIds = DroppedGroups.findIds(next);
      assertThat(DroppedGroups.findIds(previous).stream())
          .as("dropped groups")
          .allMatch(droppedIds::get);
      assertThat(droppedIds.stream())
          .as("only retired groups are dropped")
          .allMatch(retiredIds::get);
      next.getGroupsList().stream()
          .filter(Group::getRetired)
          .forEach(group -> retiredIds.set(group.getGroupId()));
      previous.getGroupsList().stream()
          .filter(group -> !droppedIds.get(group.getGroupId()))
          .forEach(
              group -> checkGroup(group, MetadataTable.GROUPS.findRow(next, group.getGroupId())));
      assertThat(next.getDeploymentsCount()).isEqualTo(next.getDeploymentCount());
    }
  }

  private static void checkGroup(Group before, Group after) {
    assertThat(after).as("record of group %d", before.getGroupId()).isNotNull();
    assertThat(after.getLeaderTerm())
        .as("leader term")
        .isGreaterThanOrEqualTo(before.getLeaderTerm());
    if (after.getLeaderTerm() == before.getLeaderTerm()) {
      assertThat(after.getLeaderNodeId())
          .as("leader of a term")
          .isEqualTo(before.getLeaderNodeId());
    }
    assertThat(after.getInitial()).isEqualTo(before.getInitial());
    assertThat(Groups.getNodeIds(after.getTarget())).doesNotHaveDuplicates();
    for (ReplicaId replica : after.getTarget().getReplicasList()) {
      assertThat(
              before.getTarget().getReplicasList().contains(replica)
                  || replica.getEpoch() > before.getTarget().getEpoch()
                  || before.getCommitted().getReplicasList().contains(replica))
          .as("an added replica has a new identity, or is still a committed voter")
          .isTrue();
    }
  }

  private static void checkSlots(Metadata metadata) {
    int nextSlot = 0;
    for (SlotAssignment owner : metadata.getSlotMapList()) {
      assertThat(owner.getSlots().getStart()).as("slot map start").isEqualTo(nextSlot);
      assertThat(MetadataTable.GROUPS.findRow(metadata, owner.getPartitionId()).getRetired())
          .as("retired owner")
          .isFalse();
      nextSlot = owner.getSlots().getEnd();
    }
    assertThat(nextSlot).as("slot map end").isEqualTo(Slots.COUNT);
    BitSet moving = new BitSet();
    for (SlotMove move : metadata.getMovesList()) {
      assertThat(moving.get(move.getSlots().getStart(), move.getSlots().getEnd()).isEmpty())
          .as("one move per slot")
          .isTrue();
      moving.set(move.getSlots().getStart(), move.getSlots().getEnd());
    }
  }
}
