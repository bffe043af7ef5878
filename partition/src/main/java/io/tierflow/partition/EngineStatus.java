package io.tierflow.partition;

import io.tierflow.engine.api.BacklogEstimate;
import java.util.Map;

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
    Map<String, BacklogEstimate> jobBacklogByType,
    long timeOffsetMillis,
    long purgeBoundMillis,
    long longestOutboxWaitMillis,
    String recentFailure) {}
