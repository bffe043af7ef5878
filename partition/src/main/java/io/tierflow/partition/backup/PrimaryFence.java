package io.tierflow.partition.backup;

import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.commit.PartitionCounters;
import io.tierflow.protocol.Fencing;
import io.tierflow.protocol.schema.Metadata;

/**
 * Stops a partition from serving when a standby is promoted, or may have been. The header records
 * both the seal and the need for a lease, so neither a new leader nor stale metadata ends them.
 */
public final class PrimaryFence {
  /** The calls that were accepted before the fence get their responses meanwhile. */
  private static final long DRAIN_MILLIS = 500;

  private final PartitionState state;

  /** Older metadata may name a store that the archive has left, whose lease fences nothing. */
  private final long minLeaseCheckpoint;

  private boolean isFenced;
  private long sealMillis;

  public PrimaryFence(PartitionState state) {
    this.state = state;
    isFenced = state.counters.isSealed;
    minLeaseCheckpoint = state.counters.causalContext.getCheckpoint();
  }

  /** While it is false, the partition accepts no request and starts no background work. */
  public boolean isServing() {
    return !isFenced && (!state.counters.requiresLease || hasLease());
  }

  private boolean hasLease() {
    return state.environment.hasLease.getAsBoolean()
        && state.environment.metadata.getCheckpoint() >= minLeaseCheckpoint;
  }

  public void advanceFence() {
    Metadata metadata = state.environment.metadata;
    PartitionCounters counters = state.counters;
    boolean requiresLease = Fencing.requiresLease(metadata.getBackups());
    boolean isCurrent = metadata.getCheckpoint() >= counters.causalContext.getCheckpoint();
    if (requiresLease != counters.requiresLease && (requiresLease || isCurrent)) {
      counters.requiresLease = requiresLease;
      state.pipeline.requestHeaderWrite();
    }
    if (!isFenced && metadata.getBackups().getSuccessorClusterId() != 0) {
      isFenced = true;
      sealMillis = state.environment.getMonotonicMillis() + DRAIN_MILLIS;
    }
    if (isFenced && !counters.isSealed && state.environment.getMonotonicMillis() >= sealMillis) {
      counters.isSealed = true;
      state.pipeline.requestHeaderWrite();
    }
  }
}
