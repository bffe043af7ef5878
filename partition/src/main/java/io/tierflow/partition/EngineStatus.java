package io.tierflow.partition;

/** An engine that runs on this node. */
public record EngineStatus(
    int partitionId,
    long term,
    int slotCount,
    int queuedCommandCount,
    long jobBacklogCount,
    long timeOffsetMillis) {}
