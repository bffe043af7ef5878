package io.tierflow.raft.core;

/** The inputs that a {@link RaftCore} reads from its node. No method has a side effect. */
public interface LocalConditions {
  long getMonotonicNanos();

  /** Whether the replica may become a leader. It votes and replicates regardless. */
  boolean canLead();

  /** Whether a local leader should move. Implies that {@link #canLead} is false. */
  boolean isStorageStalled();

  /**
   * Returns how long the replica leaves a campaign to the other voters, besides its rank's delay.
   */
  long getCampaignDelayNanos();

  /** Whether the replica takes the leadership now if it is the preferred leader. */
  boolean acceptsPreferredLeadership();
}
