package io.tierflow.audit.recorder;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * @param addresses gRPC addresses; each node's HTTP port is the next one
 * @param duplicateAddresses gRPC addresses at which duplicates of nodes run at times
 * @param tasksPerSecond may be 0
 * @param repairPercent the share of ledger messages that race with a modification or migration
 * @param filtersBatchesByVariable false selects the instances of a batch by their business id
 * @param drainTimeout how long instances may take to end once the load stops
 */
public record RecorderSettings(
    List<String> addresses,
    List<String> duplicateAddresses,
    double messagesPerSecond,
    double racesPerSecond,
    double tasksPerSecond,
    double repairPercent,
    boolean filtersBatchesByVariable,
    int workerCount,
    Duration jobTimeout,
    Duration drainTimeout) {
  List<String> getAllAddresses() {
    return Stream.concat(addresses.stream(), duplicateAddresses.stream()).toList();
  }
}
