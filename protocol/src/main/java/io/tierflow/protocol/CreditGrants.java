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
  public static final int MIN_CREDIT = 8;

  public static final long TARGET_DELAY_NANOS = 100_000_000;

  /** While the queue is short, credit covers this much more than one commit. */
  private static final long MAX_DELAY_NANOS = 4 * TARGET_DELAY_NANOS;

  private static final long BASE_PERIOD_NANOS = 3_000_000_000L;

  /** Approximates the number of events within a recent period. */
  private static final class DecayingCount {
    private double count;
    private long updateNanos;

    double addEvents(int eventCount, long periodNanos, long nowNanos) {
      count = count * Math.exp((double) (updateNanos - nowNanos) / periodNanos) + eventCount;
      updateNanos = nowNanos;
      return count;
    }
  }

  private final Map<Integer, DecayingCount> responsesByNodeId = new HashMap<>();
  private final DecayingCount allResponses = new DecayingCount();
  private long basePeriodStartNanos;
  private long minCommitNanos = Long.MAX_VALUE;
  private long previousMinCommitNanos = Long.MAX_VALUE;

  /**
   * Counts the responses of a batch, and returns the credit to send with it.
   *
   * @param queuedCount the commands that wait for the engine or for a read
   */
  public int grantCredit(
      int gatewayNodeId, int responseCount, int queuedCount, long commitNanos, long nowNanos) {
    long baseNanos = updateBaseCommitNanos(commitNanos, nowNanos);
    long excessNanos = commitNanos - baseNanos;
    // Slow commits answer in few, large batches, whose rate a shorter period would overstate.
    long periodNanos = TARGET_DELAY_NANOS + baseNanos + Math.min(excessNanos, TARGET_DELAY_NANOS);
    double gatewayCount =
        responsesByNodeId
            .computeIfAbsent(gatewayNodeId, _ -> new DecayingCount())
            .addEvents(responseCount, periodNanos, nowNanos);
    double totalCount = allResponses.addEvents(responseCount, periodNanos, nowNanos);
    // By Little's law. Without spare CPU time, work also queues in the stages of a commit.
    double delayNanos =
        periodNanos * (queuedCount / Math.max(1, totalCount)) + (double) excessNanos;
    double maxGrowthFactor = (double) (MAX_DELAY_NANOS + baseNanos) / periodNanos;
    double growthFactor =
        Math.clamp(TARGET_DELAY_NANOS / Math.max(1, delayNanos), 1, maxGrowthFactor);
    return MIN_CREDIT + (int) (gatewayCount * growthFactor);
  }

  /** Returns the shortest commit time of this period and the last: that of the disks and links. */
  private long updateBaseCommitNanos(long commitNanos, long nowNanos) {
    if (nowNanos - basePeriodStartNanos > BASE_PERIOD_NANOS) {
      basePeriodStartNanos = nowNanos;
      previousMinCommitNanos = minCommitNanos;
      minCommitNanos = commitNanos;
    }
    minCommitNanos = Math.min(minCommitNanos, commitNanos);
    return Math.min(minCommitNanos, previousMinCommitNanos);
  }
}
