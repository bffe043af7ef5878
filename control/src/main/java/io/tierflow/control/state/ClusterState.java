package io.tierflow.control.state;

import static io.tierflow.control.state.Groups.CONTROL_GROUP_ID;
import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.DroppedGroups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MetadataOrBuilder;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.protocol.schema.SlotRange;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The control leader's working copy of the metadata, without deployments. It includes changes that
 * have not committed.
 */
public final class ClusterState {
  private final Metadata.Builder header;
  private final NavigableMap<Integer, Member> memberById = new TreeMap<>();
  private final NavigableMap<Integer, Group> groupById = new TreeMap<>();
  private final NavigableMap<Integer, SlotAssignment> ownerByStart = new TreeMap<>();
  private final NavigableMap<Long, SlotMove> moveByEpoch = new TreeMap<>();
  private final Map<Integer, BitSet> slotsByPartition = new HashMap<>();

  /** The groups whose recorded leader no longer reports. Not part of the metadata. */
  private final Set<Integer> leaderlessGroupIds = new HashSet<>();

  private boolean changed;

  public ClusterState(Metadata metadata) {
    header = MetadataTable.copyHeader(metadata);
    metadata.getMembersList().forEach(this::putMember);
    metadata.getGroupsList().forEach(this::putGroup);
    metadata.getSlotMapList().forEach(this::assignSlots);
    metadata.getMovesList().forEach(this::putMove);
    changed = false;
  }

  public boolean hasChanges() {
    return changed;
  }

  /** Returns the index of the first metadata that will hold all changes so far. */
  public long getPendingIndex() {
    return header.getIndex() + (changed ? 1 : 0);
  }

  /** Gives the changes so far the next index, and returns the result. */
  public Metadata sealChanges() {
    header.setIndex(getPendingIndex());
    changed = false;
    return buildMetadata();
  }

  /** Returns an independent state, for trying out a change. */
  public ClusterState createCopy() {
    return new ClusterState(buildMetadata());
  }

  private Metadata buildMetadata() {
    return header.build().toBuilder()
        .addAllMembers(memberById.values())
        .addAllGroups(groupById.values())
        .addAllSlotMap(ownerByStart.values())
        .addAllMoves(moveByEpoch.values())
        .build();
  }

  /** Returns the fields other than the lists. */
  public MetadataOrBuilder getHeader() {
    return header;
  }

  public Metadata.Builder editHeader() {
    changed = true;
    return header;
  }

  public Collection<Member> getMembers() {
    return memberById.values();
  }

  public @Nullable Member findMember(int nodeId) {
    return memberById.get(nodeId);
  }

  public void putMember(Member member) {
    changed |= !member.equals(memberById.put(member.getNodeId(), member));
  }

  public void removeMember(int nodeId) {
    changed |= memberById.remove(nodeId) != null;
  }

  public boolean isNodeUp(int nodeId) {
    Member member = findMember(nodeId);
    return member != null && member.getState() != Member.State.DOWN;
  }

  /** A replica on a disk that its node no longer has is down. */
  public boolean isReplicaUp(ReplicaId replica) {
    Member member = findMember(replica.getNodeId());
    return member != null
        && member.getState() != Member.State.DOWN
        && member.getDiskId() == replica.getDiskId();
  }

  /**
   * Only a group's log knows its demoted and resumed voters, so a leader proves a quorum whatever
   * the record counts. Without one, a majority of the recorded replicas is expected to elect one.
   */
  public boolean hasQuorum(Group group) {
    List<ReplicaId> voters = group.getCommitted().getReplicasList();
    return hasLeader(group)
        || voters.stream().filter(this::isReplicaUp).count() > voters.size() / 2;
  }

  public boolean hasLeader(Group group) {
    return group.getLeaderTerm() > 0
        && isNodeUp(group.getLeaderNodeId())
        && !leaderlessGroupIds.contains(group.getGroupId());
  }

  /** A leader that loses its quorum resigns, and its node's heartbeats then lack its report. */
  public void recordLedPartitions(int nodeId, Set<Integer> reportedGroupIds) {
    for (Group group : groupById.values()) {
      if (Groups.isLivePartition(group) && group.getLeaderNodeId() == nodeId) {
        if (reportedGroupIds.contains(group.getGroupId())) {
          leaderlessGroupIds.remove(group.getGroupId());
        } else {
          leaderlessGroupIds.add(group.getGroupId());
        }
      }
    }
  }

  /** Returns the control group and all partitions that are not retired, in id order. */
  public List<Group> getLiveGroups() {
    return groupById.values().stream().filter(group -> !group.getRetired()).toList();
  }

  public List<Group> getLivePartitions() {
    return groupById.values().stream().filter(Groups::isLivePartition).toList();
  }

  /** See {@link DroppedGroups}. */
  public void dropRetiredGroups() {
    changed |= groupById.headMap(groupById.lastKey()).values().removeIf(Group::getRetired);
  }

  public int getNextGroupId() {
    return groupById.isEmpty() ? CONTROL_GROUP_ID : groupById.lastKey() + 1;
  }

  public @Nullable Group findGroup(int groupId) {
    Group group = groupById.get(groupId);
    return group == null && groupId < getNextGroupId()
        ? DroppedGroups.createRecord(groupId)
        : group;
  }

  public Group getGroup(int groupId) {
    return requireNonNull(findGroup(groupId));
  }

  public void putGroup(Group group) {
    changed |= !group.equals(groupById.put(group.getGroupId(), group));
  }

  /** Returns a copy of the partition's slots according to the slot map. */
  public BitSet getSlots(int partitionId) {
    return (BitSet) getOwnedSlots(partitionId).clone();
  }

  public int getSlotCount(int partitionId) {
    return getOwnedSlots(partitionId).cardinality();
  }

  /** Replaces whatever the slot map holds for the assignment's slots. */
  public void assignSlots(SlotAssignment owner) {
    int start = owner.getSlots().getStart();
    int end = owner.getSlots().getEnd();
    splitAssignment(start);
    splitAssignment(end);
    Map<Integer, SlotAssignment> replaced = ownerByStart.subMap(start, end);
    replaced.values().forEach(old -> getOwnedSlots(old.getPartitionId()).clear(start, end));
    replaced.clear();
    ownerByStart.put(start, owner);
    getOwnedSlots(owner.getPartitionId()).set(start, end);
    changed = true;
  }

  public List<SlotMove> getMoves() {
    return List.copyOf(moveByEpoch.values());
  }

  public List<SlotMove> getActiveMoves() {
    return moveByEpoch.values().stream().filter(Groups::isActive).toList();
  }

  public @Nullable SlotMove findMove(long epoch) {
    return moveByEpoch.get(epoch);
  }

  public void putMove(SlotMove move) {
    changed |= !move.equals(moveByEpoch.put(move.getEpoch(), move));
  }

  public void removeMove(long epoch) {
    changed |= moveByEpoch.remove(epoch) != null;
  }

  private BitSet getOwnedSlots(int partitionId) {
    return slotsByPartition.computeIfAbsent(partitionId, _ -> new BitSet());
  }

  private void splitAssignment(int slot) {
    Map.Entry<Integer, SlotAssignment> lower = ownerByStart.lowerEntry(slot);
    if (lower != null && lower.getValue().getSlots().getEnd() > slot) {
      SlotAssignment whole = lower.getValue();
      SlotRange slots = whole.getSlots();
      ownerByStart.put(
          slots.getStart(), whole.toBuilder().setSlots(slots.toBuilder().setEnd(slot)).build());
      ownerByStart.put(slot, whole.toBuilder().setSlots(slots.toBuilder().setStart(slot)).build());
    }
  }
}
