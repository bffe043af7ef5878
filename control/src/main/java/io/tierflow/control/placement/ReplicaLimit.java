package io.tierflow.control.placement;

/**
 * Each replica costs heartbeats, ticks and a column family even while it is idle, and a node with
 * too many misses its heartbeats. The limit applies to what an operator requests; the replacement
 * of a failed node may exceed it. See journal/slot-handoff.md.
 */
public final class ReplicaLimit {
  public static final int MAX_REPLICAS_PER_NODE = 256;

  private ReplicaLimit() {}

  /** Checks an even spread of all replicas over {@code nodeCount} nodes. */
  public static void checkPartitionCount(int partitionCount, int replicationFactor, int nodeCount)
      throws RefusalException {
    checkReplicaCount(partitionCount, Math.ceilDiv(partitionCount * replicationFactor, nodeCount));
  }

  static void checkReplicaCount(int partitionCount, long nodeReplicaCount) throws RefusalException {
    if (nodeReplicaCount > MAX_REPLICAS_PER_NODE) {
      throw new RefusalException(
          "%d partitions would put %d replicas on one node, and the limit is %d per node; use more nodes or fewer partitions"
              .formatted(partitionCount, nodeReplicaCount, MAX_REPLICAS_PER_NODE));
    }
  }
}
