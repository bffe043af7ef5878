package io.tierflow.loadtest.chaos;

import io.tierflow.loadtest.load.LoadSettings;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a fault test.
 *
 * @param scenarios the names of the scenarios, in the order in which they run
 * @param faultCount how often each scenario injects its fault, or 0 for the scenario's default
 * @param partitionCount the target of a resize, or 0 for four times the current count
 * @param downtime how long a failed node stays away at least, or null for the scenario's default
 * @param interval how long the cluster is healthy between faults
 * @param recoveryTimeout how long the cluster may take to reach any awaited state
 * @param listsSeconds whether the report has a timeline
 */
public record ChaosSettings(
    List<String> scenarios,
    int faultCount,
    int partitionCount,
    Duration warmUp,
    @Nullable Duration downtime,
    Duration interval,
    Duration recoveryTimeout,
    Duration soakDuration,
    boolean listsSeconds) {

  public ChaosSettings {
    LoadSettings.requireRange("faults", faultCount, 0, 100_000);
    LoadSettings.requireRange("partitions", partitionCount, 0, 16_384);
  }
}
