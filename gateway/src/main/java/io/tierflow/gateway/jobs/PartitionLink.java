package io.tierflow.gateway.jobs;

import io.tierflow.protocol.schema.JobDemand;

/** The gateway's connection to one partition's leader, as job delivery sees it. */
public interface PartitionLink {
  int getPartitionId();

  /** Returns whether a leader is believed to serve. */
  boolean isServing();

  boolean isRetired();

  /** Returns 0 while no leader is known. */
  long getTerm();

  /** While set, a lost leader is looked for even if no call waits for it. */
  void setHasJobSession(boolean hasJobSession);

  /** The demand leaves with the next flush. */
  void setDemand(JobDemand demand);

  boolean hasPartitionTime();

  /** Estimates the partition's calendar time. Requires {@link #hasPartitionTime}. */
  long getPartitionTimeMillis();

  /**
   * Estimates a time that no slot of the partition is behind. Requires {@link #hasPartitionTime}.
   */
  long getEarliestSlotTimeMillis();
}
