package io.tierflow.node.status;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.raft.core.Configurations;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Describes which nodes a group without a quorum lacks, and what an operator can do. */
final class MissingVoters {
  private final ClusterView view;
  private final Set<Integer> runningIds;

  /** The argument of the one {@code continue-without} that serves all groups. */
  private @Nullable String awaitedIdList;

  MissingVoters(ClusterView view) {
    this.view = view;
    runningIds = view.getNodesList().stream().map(NodeStatus::getNodeId).collect(toSet());
  }

  /** A confirmation of such a replica's disk would not give its group a quorum. */
  boolean isDemotedWithoutLeader(int nodeId, int groupId) {
    List<Integer> voterIds =
        Configurations.getNodeIds(
            Configurations.getAllVoters(RunningLeaders.getNewestConfiguration(view, groupId)));
    return !voterIds.isEmpty()
        && !voterIds.contains(nodeId)
        && !RunningLeaders.hasLeader(view, groupId);
  }

  /** Returns the end of a sentence about {@code replica}, unless it has a leader to follow. */
  Optional<String> describeMissingQuorum(NodeStatus.Replica replica) {
    if (replica.getCaughtUp()) {
      return Optional.empty();
    }
    Optional<Integer> partnerId = findLostPartner(replica);
    if (partnerId.isPresent()) {
      return Optional.of(describeLostPartner(replica.getGroupId(), partnerId.get()));
    }
    List<Integer> silentIds = findSilentNodes(replica.getVoterNodeIdsList());
    if (2 * silentIds.size() > replica.getVoterNodeIdsCount()) {
      return Optional.of(
          " has no quorum, because its voters on nodes %s do not answer. Start them"
              .formatted(silentIds));
    }
    return RunningLeaders.hasLeader(view, replica.getGroupId())
        ? Optional.empty()
        : Optional.of(" waits for a leader");
  }

  private String describeLostPartner(int groupId, int nodeId) {
    String command = "tierflow node continue-without --id ";
    String problem = " has no quorum without node " + nodeId;
    if (RunningLeaders.hasRunningMajority(view, groupId)) {
      return "%s. Start it or, if it cannot return, run '%s%s'"
          .formatted(problem, command, getAwaitedIdList().isEmpty() ? nodeId : getAwaitedIdList());
    }
    if (RunningLeaders.hasUnreadableSurvivor(view, groupId)) {
      return "%s, and the surviving voter's store is unreadable. Start node %d"
          .formatted(problem, nodeId);
    }
    List<Integer> stoppedIds = RunningLeaders.findStoppedReplicaNodes(view, groupId, nodeId);
    return stoppedIds.isEmpty()
        ? "%s. Start it or, if it cannot return, run '%s --accept-data-loss'"
            .formatted(problem, command + nodeId)
        : "%s. Start it or, if it cannot return, start nodes %s and run '%s'. Without those, add --accept-data-loss"
            .formatted(problem, stoppedIds, command + nodeId);
  }

  private String getAwaitedIdList() {
    if (awaitedIdList == null) {
      List<Integer> memberIds =
          view.getMetadata().getMembersList().stream().map(Member::getNodeId).toList();
      awaitedIdList =
          findSilentNodes(memberIds).stream()
              .filter(nodeId ->
                  RunningLeaders.findGroupsAwaitingNode(view, nodeId).stream()
                      .anyMatch(groupId -> RunningLeaders.hasRunningMajority(view, groupId)))
              .map(String::valueOf)
              .collect(joining(","));
    }
    return awaitedIdList;
  }

  /** Returns a node that has not answered, and whose exclusion would give the group a quorum. */
  private Optional<Integer> findLostPartner(NodeStatus.Replica replica) {
    List<Integer> voterIds = replica.getVoterNodeIdsList();
    long presentCount =
        view.getNodesList().stream()
            .filter(status -> voterIds.contains(status.getNodeId()))
            .flatMap(status -> status.getReplicasList().stream())
            .filter(other -> other.getGroupId() == replica.getGroupId() && other.getAdmitted())
            .count();
    boolean isTie = replica.getAdmitted() && 2 * presentCount == voterIds.size();
    return findSilentNodes(isTie ? voterIds : replica.getRequiredNodeIdsList()).stream()
        .findFirst();
  }

  private List<Integer> findSilentNodes(List<Integer> nodeIds) {
    return nodeIds.stream()
        .filter(nodeId -> !runningIds.contains(nodeId))
        .distinct()
        .sorted()
        .toList();
  }
}
