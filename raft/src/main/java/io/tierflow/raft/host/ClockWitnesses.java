package io.tierflow.raft.host;

import io.tierflow.protocol.schema.RaftMessage.VoteResponse;
import java.util.HashMap;
import java.util.Map;

/**
 * The voters of one group whose clocks measure its downtime before an election: their processes
 * knew an earlier leader, and they have answered in that election. A restarted node's clock was set
 * during the downtime, and a silent node's last sample may have been delayed by all of it.
 */
final class ClockWitnesses {
  private final int ownNodeId;
  private final Map<Integer, Long> electionTermByNodeId = new HashMap<>();
  private long firstLeaderTerm;

  ClockWitnesses(int ownNodeId) {
    this.ownNodeId = ownNodeId;
  }

  boolean hasKnownLeader() {
    return firstLeaderTerm != 0;
  }

  void recordLeader(long term) {
    if (firstLeaderTerm == 0) {
      firstLeaderTerm = term;
    }
  }

  void recordResponse(int nodeId, VoteResponse response) {
    if (!response.getIsRestarted()) {
      electionTermByNodeId.put(nodeId, response.getRequestTerm());
    }
  }

  /** Requires that this node leads {@code term}. */
  boolean isWitness(int nodeId, long term) {
    return nodeId == ownNodeId
        ? firstLeaderTerm < term
        : electionTermByNodeId.getOrDefault(nodeId, 0L) == term;
  }
}
