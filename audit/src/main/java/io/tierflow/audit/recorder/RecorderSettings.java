package io.tierflow.audit.recorder;

import java.time.Duration;
import java.util.List;

/**
 * @param addresses gRPC addresses; each node's HTTP port is the next one
 * @param drainTimeout how long instances may take to end once the load stops
 */
public record RecorderSettings(
    List<String> addresses,
    double messagesPerSecond,
    int workerCount,
    Duration jobTimeout,
    Duration drainTimeout) {}
