package io.tierflow.simulation.invariant;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.simulation.cluster.ClusterObserver;
import io.tierflow.simulation.cluster.RunningNode;
import java.util.HashMap;
import java.util.Map;

/** In each term of a group, at most one replica incarnation sends entries or heartbeats. */
public final class SingleLeaderInvariant implements ClusterObserver {
  private record GroupTerm(int groupId, long term) {}

  private record Leader(int nodeId, long incarnation) {}

  private final Map<GroupTerm, Leader> leaders = new HashMap<>();

  @Override
  public void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {
    if (envelope.hasRaft()) {
      checkMessage(fromNodeId, envelope.getRaft());
    } else if (envelope.hasHeartbeat()) {
      envelope
          .getHeartbeat()
          .getMessagesList()
          .forEach(message -> checkMessage(fromNodeId, message));
    } else if (envelope.hasLeader()) {
      checkLeader(
          envelope.getLeader().getGroupId(),
          envelope.getLeader().getTerm(),
          envelope.getLeader().getNodeId());
    }
  }

  @Override
  public void onEngineStarted(RunningNode node, int partitionId, long term) {
    checkLeader(partitionId, term, node.getNodeId());
  }

  @Override
  public void onMetadataChanged(RunningNode node, Metadata metadata) {
    for (Group group : metadata.getGroupsList()) {
      checkLeader(group.getGroupId(), group.getLeaderTerm(), group.getLeaderNodeId());
    }
  }

  private void checkMessage(int fromNodeId, RaftMessage message) {
    if (message.hasAppend() || message.hasHeartbeat() || message.hasSnapshotChunk()) {
      GroupTerm term = new GroupTerm(message.getGroupId(), message.getTerm());
      Leader sender = new Leader(fromNodeId, message.getIncarnation());
      Leader leader = leaders.putIfAbsent(term, sender);
      Violation.require(
          leader == null || leader.equals(sender),
          "one leader per term",
          () -> term + " has " + leader + " and " + sender);
    }
  }

  private void checkLeader(int groupId, long term, int nodeId) {
    Leader leader = leaders.get(new GroupTerm(groupId, term));
    Violation.require(
        leader == null || leader.nodeId() == nodeId,
        "one leader per term",
        () ->
            "group %d term %d has %s, but node %d is named"
                .formatted(groupId, term, leader, nodeId));
  }
}
