package io.tierflow.node.health;

import io.tierflow.protocol.CreditGrants;
import io.tierflow.protocol.schema.HealthProbe;
import io.tierflow.protocol.schema.NodeHealth;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Derives a node's health from its delay and those of its peers. A node is demoted (degraded or
 * recovering) only while most of its peers are not, which bounds the number of demoted nodes. See
 * journal/node-health.md.
 */
final class HealthPolicy {
  /** A slow node's delay is at least this many times that of most peers. */
  private static final int SLOW_FACTOR = 4;

  /** After a pause of all nodes, the peers' first probes are still from before it. */
  private static final int CONFIRMATION_COUNT = 3;

  private static final int BACKOFF_FACTOR = 4;
  private static final int MAX_BACKOFF_MULTIPLE = 64;

  private final HealthSettings settings;
  private final BooleanSupplier isClusterOverloaded;
  private NodeHealth health = NodeHealth.HEALTHY;
  private int slowUpdateCount;
  private long backoffNanos;

  /** The last time at which the node was degraded, or still had half the delay of a slow node. */
  private long lastSlowNanos;

  HealthPolicy(HealthSettings settings, BooleanSupplier isClusterOverloaded) {
    this.settings = settings;
    this.isClusterOverloaded = isClusterOverloaded;
  }

  /** {@code reports} are those of the peers that are not silent, of {@code peerCount} in all. */
  NodeHealth updateHealth(
      long nowNanos, long delayNanos, List<HealthProbe> reports, int peerCount) {
    // With one peer left, every commit needs this node wherever the leader is.
    int majority = Math.max(2, peerCount / 2 + 1);
    // Overloaded peers queue each call for the target delay, and have no capacity for more groups.
    boolean isWithinQueueDelay =
        isClusterOverloaded.getAsBoolean()
            && delayNanos <= SLOW_FACTOR * CreditGrants.TARGET_DELAY_NANOS;
    boolean isSlow = !isWithinQueueDelay && countFasterPeers(delayNanos, reports) >= majority;
    slowUpdateCount = isSlow ? slowUpdateCount + 1 : 0;
    boolean isStillSlow = countFasterPeers(2 * delayNanos, reports) > 0;
    if (slowUpdateCount >= CONFIRMATION_COUNT) {
      if (health == NodeHealth.HEALTHY) {
        growBackoff(nowNanos);
      }
      health = NodeHealth.DEGRADED;
    }
    if (health == NodeHealth.HEALTHY) {
      return health;
    }
    if (isStillSlow) {
      lastSlowNanos = nowNanos;
    } else {
      boolean isNeeded = reports.stream().filter(peer -> !isDemoted(peer)).count() < majority;
      boolean hasRecovered = isNeeded || nowNanos - lastSlowNanos >= backoffNanos;
      health = hasRecovered ? NodeHealth.HEALTHY : NodeHealth.RECOVERING;
    }
    return health;
  }

  /**
   * Counts the peers beside which {@code delayNanos} is slow. They are all ready for clients, so
   * some node always is.
   */
  private long countFasterPeers(long delayNanos, List<HealthProbe> reports) {
    return reports.stream()
        .filter(peer ->
            peer.getHealthValue() <= NodeHealth.RECOVERING_VALUE
                && delayNanos
                    > Math.max(settings.slowNanos(), SLOW_FACTOR * peer.getNodeDelayNanos()))
        .count();
  }

  private static boolean isDemoted(HealthProbe peer) {
    return peer.getHealth() == NodeHealth.DEGRADED || peer.getHealth() == NodeHealth.RECOVERING;
  }

  /** A node that has been healthy for the longest backoff starts with the shortest again. */
  private void growBackoff(long nowNanos) {
    long maxNanos = MAX_BACKOFF_MULTIPLE * settings.minBackoffNanos();
    long previousNanos = nowNanos - lastSlowNanos > backoffNanos + maxNanos ? 0 : backoffNanos;
    backoffNanos = Math.clamp(BACKOFF_FACTOR * previousNanos, settings.minBackoffNanos(), maxNanos);
  }
}
