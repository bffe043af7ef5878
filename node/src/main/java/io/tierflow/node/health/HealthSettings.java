package io.tierflow.node.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.raft.api.RaftSettings;
import java.time.Duration;

/**
 * The times of the health monitor.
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

  /** A single stall raises the average to this if it is as long as the default election timeout. */
  public static final Duration DEFAULT_SLOW_DELAY = Duration.ofMillis(50);

  /** Must be equal on all nodes, because a peer's probe that comes later counts as a delay. */
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  /** Derives all other times from those of Raft. */
  public static HealthSettings create(RaftSettings raft, Duration slowDelay) {
    long heartbeatNanos = MILLISECONDS.toNanos(raft.heartbeatIntervalMillis());
    return new HealthSettings(
        PROBE_INTERVAL.toNanos(),
        40 * heartbeatNanos,
        slowDelay.toNanos(),
        2 * MILLISECONDS.toNanos(raft.electionTimeoutMillis()),
        2 * MILLISECONDS.toNanos(raft.preferredLeaderDelayMillis()));
  }
}
