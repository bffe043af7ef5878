package io.tierflow.raft.api;

import org.jspecify.annotations.Nullable;

/**
 * How far a replica is behind its leader.
 *
 * @param caughtUp whether the store holds all that the leader had committed a moment ago
 * @param lagMillis for how long the store has lacked an entry that the leader reported as committed
 * @param snapshot null unless the replica receives one
 */
public record CatchUpStatus(boolean caughtUp, long lagMillis, @Nullable SnapshotProgress snapshot) {
  /** Both sizes are mostly of compressed data. The estimate may be too high, or may grow. */
  public record SnapshotProgress(
      long receivedBytes, long estimatedBytes, boolean waitingForDiskSpace) {}
}
