package io.tierflow.engine;

/** An entry of {@link MemoryCluster}'s queue. {@code number} orders those of equal time. */
record ScheduledEvent(long timeMillis, long number, Runnable action) {}
