package io.tierflow.audit.history;

/** One answer to {@code GET /status}, with the recorder's monotonic times. */
public record StatusSample(
    long startMicros, long endMicros, int gatewayIndex, ClusterStatus status) {}
