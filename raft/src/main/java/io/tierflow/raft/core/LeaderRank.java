package io.tierflow.raft.core;

import io.tierflow.protocol.schema.NodeHealth;

/** Orders the voters of a group as leaders, for elections, handovers and returns alike. */
final class LeaderRank {
  /** A replica that is behind cannot serve at all, so it follows even a degraded one. */
  private static final int CATCHING_UP = NodeHealth.DEGRADED_VALUE + 1;

  private LeaderRank() {}

  /** Lower is better. The order of the replicas in the assignment decides among equal values. */
  static int getRank(NodeHealth health, boolean isCaughtUp) {
    return isCaughtUp ? health.getNumber() : CATCHING_UP;
  }
}
