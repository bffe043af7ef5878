package io.tierflow.raft.host;

import io.tierflow.protocol.schema.RaftMessage.VoteResponse;
import java.util.HashMap;
import java.util.Map;

/**
 * The voters of one group whose processes knew no leader before an election. Their clocks were set
 * during the group's downtime, and so are no measure of it.
 */
final class RestartedVoters {
  private final int ownNodeId;
  private final Map<Integer, Long> electionTermByNodeId = new HashMap<>();

  RestartedVoters(int ownNodeId) {
    this.ownNodeId = ownNodeId;
  }

  boolean hasKnownLeader() {
    return electionTermByNodeId.containsKey(ownNodeId);
  }

  void recordLeader(long term) {
    electionTermByNodeId.putIfAbsent(ownNodeId, term);
  }

  void recordResponse(int nodeId, VoteResponse response) {
    if (response.getIsRestarted() && nodeId != ownNodeId) {
      electionTermByNodeId.put(nodeId, response.getRequestTerm());
    }
  }

  /** Returns false for a node that has not answered in the election of {@code term}. */
  boolean isRestarted(int nodeId, long term) {
    return electionTermByNodeId.getOrDefault(nodeId, 0L) == term;
  }
}
