package io.tierflow.simulation.invariant;

import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.RunningNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * No log's checkpoint goes back, and the cut of each checkpoint is consistent in its slots,
 * deployments and partitions. A cut is checked once all its groups have committed a higher number.
 * {@link CausalOrderInvariant} checks the effects of clients' calls.
 */
public final class CheckpointCutInvariant implements ClusterObserver {
  private record Position(int partitionId, long checkpoint) {}

  private final Map<Long, Metadata> metadataByIndex = new HashMap<>();

  /** The last version of each checkpoint whose cut is not checked yet. */
  private final Map<Long, Metadata> uncheckedMetadataByCheckpoint = new HashMap<>();

  private final Map<Position, PartitionRecords> recordsByPosition = new HashMap<>();
  private int checkedCutCount;

  public int getCheckedCutCount() {
    return checkedCutCount;
  }

  @Override
  public void onMetadataChanged(RunningNode node, Metadata metadata) {
    if (metadataByIndex.put(metadata.getIndex(), metadata) == null) {
      compareVersions(metadataByIndex.get(metadata.getIndex() - 1), metadata);
      compareVersions(metadata, metadataByIndex.get(metadata.getIndex() + 1));
    }
  }

  @Override
  public void beforeEntriesApplied(
      int groupId, SimulatedKeyValueStore store, List<MutationBatch> entries) {
    if (groupId == Groups.CONTROL_GROUP_ID) {
      return;
    }
    PartitionRecords records = PartitionRecords.readFrom(store);
    long checkpoint = records.parseHeader().getCheckpoint();
    for (MutationBatch entry : entries) {
      PartitionRecords nextRecords = records.applyEntry(entry);
      long nextCheckpoint = nextRecords.parseHeader().getCheckpoint();
      requireNotLower(groupId, checkpoint, nextCheckpoint);
      for (; checkpoint < nextCheckpoint; checkpoint++) {
        recordsByPosition.put(new Position(groupId, checkpoint), records);
        checkCutIfComplete(checkpoint);
      }
      records = nextRecords;
    }
  }

  private void compareVersions(@Nullable Metadata version, @Nullable Metadata successor) {
    if (version == null || successor == null) {
      return;
    }
    requireNotLower(Groups.CONTROL_GROUP_ID, version.getCheckpoint(), successor.getCheckpoint());
    if (successor.getCheckpoint() > version.getCheckpoint()) {
      uncheckedMetadataByCheckpoint.put(version.getCheckpoint(), version);
      checkCutIfComplete(version.getCheckpoint());
    }
  }

  private void checkCutIfComplete(long checkpoint) {
    Metadata metadata = uncheckedMetadataByCheckpoint.get(checkpoint);
    if (metadata == null) {
      return;
    }
    Map<Integer, PartitionRecords> recordsByPartition = new HashMap<>();
    for (Group group : metadata.getGroupsList()) {
      if (Groups.isLivePartition(group)) {
        PartitionRecords records =
            recordsByPosition.get(new Position(group.getGroupId(), checkpoint));
        if (records == null) {
          return;
        }
        recordsByPartition.put(group.getGroupId(), records);
      }
    }
    uncheckedMetadataByCheckpoint.remove(checkpoint);
    new CheckpointCut(metadata, recordsByPartition).verifyConsistency();
    checkedCutCount++;
  }

  private static void requireNotLower(int groupId, long checkpoint, long nextCheckpoint) {
    Violation.require(
        nextCheckpoint >= checkpoint,
        "a log's checkpoint never goes back",
        () -> "group %d went from %d to %d".formatted(groupId, checkpoint, nextCheckpoint));
  }
}
