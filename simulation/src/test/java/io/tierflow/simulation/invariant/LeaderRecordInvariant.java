package io.tierflow.simulation.invariant;

import io.tierflow.protocol.DroppedGroups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.RunningNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** All copies of the metadata form one history, in which no group's recorded term decreases. */
public final class LeaderRecordInvariant implements ClusterObserver {
  private final TreeMap<Long, Metadata> metadataByIndex = new TreeMap<>();
  private final Map<RunningNode, Long> indexByNode = new IdentityHashMap<>();
  private final Set<Integer> holderNodeIds = new HashSet<>();

  @Override
  public void onMetadataChanged(RunningNode node, Metadata copy) {
    long index = copy.getIndex();
    Long previousIndex = indexByNode.put(node, index);
    Violation.require(
        previousIndex == null || previousIndex <= index,
        "a node's metadata never goes back",
        () -> "node %d went from index %d to %d".formatted(node.getNodeId(), previousIndex, index));
    if (isCreatedAgain(copy)) {
      metadataByIndex.clear();
      holderNodeIds.clear();
    }
    holderNodeIds.add(node.getNodeId());
    Metadata metadata = copy.toBuilder().clearDeployments().build();
    Metadata sameIndex = metadataByIndex.putIfAbsent(index, metadata);
    if (sameIndex != null) {
      Violation.require(
          sameIndex.equals(metadata),
          "one metadata per index",
          () -> sameIndex + " and " + metadata);
      return;
    }
    if (metadataByIndex.lowerEntry(index) != null) {
      checkOrder(metadataByIndex.lowerEntry(index).getValue(), metadata);
    }
    if (metadataByIndex.higherEntry(index) != null) {
      checkOrder(metadata, metadataByIndex.higherEntry(index).getValue());
    }
  }

  /** If the creator loses its disk before any other node has joined, it creates a new cluster. */
  private boolean isCreatedAgain(Metadata copy) {
    return holderNodeIds.size() == 1
        && metadataByIndex.lastKey() == 1
        && metadataByIndex.lastEntry().getValue().getClusterId() != copy.getClusterId();
  }

  private static void checkOrder(Metadata older, Metadata newer) {
    Violation.require(
        older.getClusterId() == newer.getClusterId(),
        "a cluster is initialised once",
        () -> older.getClusterId() + " and " + newer.getClusterId());
    Map<Integer, Group> olderGroups = new HashMap<>();
    older.getGroupsList().forEach(group -> olderGroups.put(group.getGroupId(), group));
    DroppedGroups.findIds(older).stream()
        .forEach(groupId -> olderGroups.put(groupId, DroppedGroups.createRecord(groupId)));
    for (Group group : newer.getGroupsList()) {
      Group before = olderGroups.getOrDefault(group.getGroupId(), Group.getDefaultInstance());
      Violation.require(
          group.getRetired()
              || (!before.getRetired()
                  && before.getLeaderTerm() <= group.getLeaderTerm()
                  && before.getCommitted().getEpoch() <= group.getCommitted().getEpoch()),
          "the record never goes back",
          () -> before + " became " + group);
      olderGroups.remove(group.getGroupId());
    }
    BitSet droppedIds = DroppedGroups.findIds(newer);
    for (Group group : olderGroups.values()) {
      Violation.require(
          droppedIds.get(group.getGroupId())
              && (group.getRetired() || mayRetireNext(older, group.getGroupId())),
          "only retired groups are dropped",
          () -> group + " is absent at index " + newer.getIndex());
    }
  }

  /** The observer can miss the version between a retirement and the resize that drops it. */
  private static boolean mayRetireNext(Metadata metadata, int groupId) {
    return metadata.getResize().getLeavingPartitionIdsList().contains(groupId)
        || (metadata.hasResize()
            && metadata.getSlotMapList().stream()
                .noneMatch(owner -> owner.getPartitionId() == groupId));
  }
}
