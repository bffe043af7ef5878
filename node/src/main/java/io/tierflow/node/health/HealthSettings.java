package io.tierflow.node.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.raft.api.RaftSettings;

/**
 * The times of the health monitor. All follow from those of Raft, so a longer election timeout also
 * tolerates slower nodes.
 *
 * @param averagingNanos the time constant of the averages
 * @param slowNanos the average delay below which no node is slow
 * @param maxSampleNanos limits how long one outage affects an average
 * @param minBackoffNanos how long a node must be fast after its first slow period
 */
public record HealthSettings(
    long probeIntervalNanos,
    long averagingNanos,
    long slowNanos,
    long maxSampleNanos,
    long minBackoffNanos) {

  /**
   * With these ratios, a single stall makes a node slow if it is as long as the election timeout.
   */
  public static HealthSettings create(RaftSettings raft) {
    long heartbeatNanos = MILLISECONDS.toNanos(raft.heartbeatIntervalMillis());
    return new HealthSettings(
        2 * heartbeatNanos,
        40 * heartbeatNanos,
        heartbeatNanos,
        2 * MILLISECONDS.toNanos(raft.electionTimeoutMillis()),
        2 * MILLISECONDS.toNanos(raft.preferredLeaderDelayMillis()));
  }
}
