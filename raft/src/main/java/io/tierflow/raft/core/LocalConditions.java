package io.tierflow.raft.core;

import io.tierflow.protocol.schema.NodeHealth;

/** The inputs that a {@link RaftCore} reads from its node. No method has a side effect. */
public interface LocalConditions {
  long getMonotonicNanos();

  /** Differs from the disk in the replica's id if the node has resumed a lost replica. */
  long getDiskId();

  /** See {@link io.tierflow.runtime.FreshnessToken#getId}. */
  long getTokenId();

  /** Whether the replica may become a leader. It votes and replicates regardless. */
  boolean canLead();

  /** Whether a local leader should move. Implies that {@link #canLead} is false. */
  boolean isStorageStalled();

  NodeHealth getHealth();

  /** See {@link io.tierflow.raft.api.ArbiterScope}. */
  boolean isCoveredByArbiter(int nodeId);

  /** Whether the replica takes the leadership now if it is the preferred leader. */
  boolean acceptsPreferredLeadership();

  /** Returns this replica's share of the node's heap for entries. */
  long getMemoryShareBytes();

  /** Whether the backlogs of the node's replicas together leave no heap for further entries. */
  boolean isMemoryExhausted();
}
