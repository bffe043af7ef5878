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
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * No log's checkpoint goes back, and the cut of each checkpoint is consistent in its slots,
 * deployments and partitions. A cut is checked once all its groups have committed a higher number.
 * {@link CausalOrderInvariant} checks the effects of clients' calls.
 */
public final class CheckpointCutInvariant implements ClusterObserver {

  private final Map<Long, Metadata> metadataByIndex = new HashMap<>();

  /** The last version of each checkpoint whose cut is not checked yet. */
  private final NavigableMap<Long, Metadata> uncheckedMetadataByCheckpoint = new TreeMap<>();

  /** By partition, the records before the first entry of each checkpoint. */
  private final Map<Integer, NavigableMap<Long, PartitionRecords>> historyByPartition =
      new HashMap<>();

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
      if (checkpoint < nextCheckpoint) {
        getHistory(groupId).put(nextCheckpoint, records);
        List.copyOf(uncheckedMetadataByCheckpoint.subMap(checkpoint, nextCheckpoint).keySet())
            .forEach(this::checkCutIfComplete);
      }
      checkpoint = nextCheckpoint;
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
        Map.Entry<Long, PartitionRecords> end =
            getHistory(group.getGroupId()).higherEntry(checkpoint);
        if (end == null) {
          return;
        }
        recordsByPartition.put(group.getGroupId(), end.getValue());
      }
    }
    uncheckedMetadataByCheckpoint.remove(checkpoint);
    new CheckpointCut(metadata, recordsByPartition).verifyConsistency();
    checkedCutCount++;
  }

  private NavigableMap<Long, PartitionRecords> getHistory(int partitionId) {
    return historyByPartition.computeIfAbsent(partitionId, _ -> new TreeMap<>());
  }

  private static void requireNotLower(int groupId, long checkpoint, long nextCheckpoint) {
    Violation.require(
        nextCheckpoint >= checkpoint,
        "a log's checkpoint never goes back",
        () -> "group %d went from %d to %d".formatted(groupId, checkpoint, nextCheckpoint));
  }
}
