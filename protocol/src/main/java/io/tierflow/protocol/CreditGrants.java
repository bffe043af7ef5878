package io.tierflow.protocol;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides how many calls each gateway may have in flight at one leader, so that the leader's queue
 * stays near {@link #TARGET_DELAY_NANOS} and any further backlog waits at the gateways.
 *
 * <p>A gateway's credit is the minimum plus the calls that it had answered within the last target
 * delay and commit time. While the queue is shorter than the target, that is multiplied, so credit
 * grows exponentially. The minimum makes busy gateways converge on equal shares. See
 * journal/credit.md.
 */
public final class CreditGrants {
  /** Also a gateway's credit until its first response. */
  public static final int MIN_CREDIT = 32;

  public static final long TARGET_DELAY_NANOS = 100_000_000;

  private static final double MAX_GROWTH_FACTOR = 4;

  /** Approximates the number of events within the last target delay. */
  private static final class DecayingCount {
    private double count;
    private long updateNanos;

    double addEvents(int eventCount, long nowNanos) {
      count = count * Math.exp((double) (updateNanos - nowNanos) / TARGET_DELAY_NANOS) + eventCount;
      updateNanos = nowNanos;
      return count;
    }
  }

  private final Map<Integer, DecayingCount> responsesByNodeId = new HashMap<>();
  private final DecayingCount allResponses = new DecayingCount();

  /**
   * Counts the responses of a batch, and returns the credit to send with it.
   *
   * @param queuedCount the commands that wait for the engine or for a read
   */
  public int grantCredit(
      int gatewayNodeId, int responseCount, int queuedCount, long commitNanos, long nowNanos) {
    double gatewayCount =
        responsesByNodeId
            .computeIfAbsent(gatewayNodeId, _ -> new DecayingCount())
            .addEvents(responseCount, nowNanos);
    // By Little's law, this is the target delay divided by the queue delay.
    double delayRatio = allResponses.addEvents(responseCount, nowNanos) / Math.max(1, queuedCount);
    double commitFactor = 1 + (double) commitNanos / TARGET_DELAY_NANOS;
    return MIN_CREDIT
        + (int) (gatewayCount * commitFactor * Math.clamp(delayRatio, 1, MAX_GROWTH_FACTOR));
  }
}
