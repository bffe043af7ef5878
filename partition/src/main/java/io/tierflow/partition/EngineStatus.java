package io.tierflow.partition;

/**
 * An engine that runs on this node.
 *
 * @param recentFailure empty unless background work has failed within the last half minute
 */
public record EngineStatus(
    int partitionId,
    long term,
    int slotCount,
    int queuedCommandCount,
    long jobBacklogCount,
    long timeOffsetMillis,
    long purgeBoundMillis,
    long longestOutboxWaitMillis,
    String recentFailure) {}
