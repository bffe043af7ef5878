package io.tierflow.engine.job;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shares one type's jobs among its consumers in proportion to their free workers, by stride
 * scheduling: a round is one job for each worker, and the consumer with the fewest rounds is next.
 *
 * <p>A gateway that would have to answer a ping first is passed over until it is a whole round
 * behind.
 */
final class ConsumerSelector {
  /** A consumer that had no credit makes up for this many rounds at most. */
  private static final double MAX_LAG_ROUNDS = 2;

  private final List<JobConsumer> consumers;
  private double currentRound;

  ConsumerSelector(List<JobConsumer> consumers) {
    this.consumers = consumers;
  }

  /**
   * Returns the consumer for the next job. Its gateway may have to acknowledge bytes first.
   *
   * @param reserved the consumers to which the current transaction has leased jobs of this type
   */
  @Nullable JobConsumer selectConsumer(List<JobConsumer> reserved, long nowMillis) {
    JobConsumer selected = null;
    double selectedRank = Double.MAX_VALUE;
    for (JobConsumer consumer : consumers) {
      int reservedCount = Collections.frequency(reserved, consumer);
      GatewayLiveness liveness = consumer.registration.liveness;
      if (consumer.getCredit() > reservedCount && !liveness.isSuspect(nowMillis)) {
        boolean needsPing =
            !liveness.hasRecentContact(nowMillis) || !consumer.registration.hasByteCredit();
        double rank =
            getServedRounds(consumer)
                + (double) (reservedCount + consumer.reservedCount) / consumer.getWorkerCount()
                + (needsPing ? 1 : 0);
        if (rank < selectedRank) {
          selected = consumer;
          selectedRank = rank;
        }
      }
    }
    return selected;
  }

  void recordLease(JobConsumer consumer) {
    double servedRounds = getServedRounds(consumer);
    currentRound = Math.max(currentRound, servedRounds);
    consumer.servedRounds = servedRounds + 1.0 / consumer.getWorkerCount();
  }

  /** A consumer that joins starts in the current round. */
  void addConsumer(JobConsumer consumer) {
    consumer.servedRounds = currentRound;
  }

  private double getServedRounds(JobConsumer consumer) {
    return Math.max(consumer.servedRounds, currentRound - MAX_LAG_ROUNDS);
  }
}
