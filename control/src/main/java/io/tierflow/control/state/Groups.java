package io.tierflow.control.state;

import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.protocol.schema.SlotMove;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Queries on groups and their assignments. */
public final class Groups {
  public static final int CONTROL_GROUP_ID = 0;

  private Groups() {}

  public static boolean isLivePartition(Group group) {
    return group.getGroupId() != CONTROL_GROUP_ID && !group.getRetired();
  }

  /** Returns whether the group has reported its target replicas as committed. */
  public static boolean isSettled(Group group) {
    return group.getCommitted().getEpoch() == group.getTarget().getEpoch();
  }

  /**
   * Returns whether the node has a replica of the group now, may have one, or is about to get one.
   */
  public static boolean isHostedBy(Group group, int nodeId) {
    return !group.getRetired()
        && streamPossibleVoters(group).anyMatch(replica -> replica.getNodeId() == nodeId);
  }

  /** Returns every replica that the group's log can have as a voter, with repetitions. */
  public static Stream<ReplicaId> streamPossibleVoters(Group group) {
    return Stream.of(
            group.getCommitted().getReplicasList(),
            group.getSupersededList(),
            group.getTarget().getReplicasList())
        .flatMap(List::stream);
  }

  public static List<Integer> getNodeIds(Assignment assignment) {
    return assignment.getReplicasList().stream().map(ReplicaId::getNodeId).toList();
  }

  public static LeaderHint getLeader(Group group) {
    return LeaderHint.newBuilder()
        .setGroupId(group.getGroupId())
        .setTerm(group.getLeaderTerm())
        .setNodeId(group.getLeaderNodeId())
        .build();
  }

  /** Returns whether the move's outcome is still open. */
  public static boolean isActive(SlotMove move) {
    return move.getPhase() == SlotMove.Phase.MOVING || move.getPhase() == SlotMove.Phase.CANCELLING;
  }

  /**
   * Returns the phase that follows a group's report of {@code step}; null if the move has ended.
   */
  public static SlotMove.@Nullable Phase getNextPhase(
      SlotMove move, int groupId, MoveReport.Step step) {
    boolean isSource = groupId == move.getSourcePartitionId();
    boolean isTarget = groupId == move.getTargetPartitionId();
    if (!isActive(move)) {
      boolean holdsCopy = move.getPhase() == SlotMove.Phase.COMPLETED ? isSource : isTarget;
      return holdsCopy && step == MoveReport.Step.CLEARED ? null : move.getPhase();
    }
    if (isTarget && step == MoveReport.Step.ACQUIRED) {
      return SlotMove.Phase.COMPLETED;
    }
    return isSource && step == MoveReport.Step.ABORTED ? SlotMove.Phase.ABORTED : move.getPhase();
  }
}
