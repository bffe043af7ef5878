package io.tierflow.engine.job;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shares one type's jobs among its consumers in proportion to their free workers, by stride
 * scheduling: a round is one job for each worker, and the consumer with the fewest rounds is next.
 *
 * <p>Only a gateway that has just been heard from gets a job. Another that is next is passed over
 * until it is a whole round behind; the job then waits until that gateway has answered a ping.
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
   * Returns the consumer for the next job. Its gateway may have to answer a ping first.
   *
   * @param reserved the consumers to which the current transaction has leased jobs of this type
   */
  @Nullable JobConsumer selectConsumer(List<JobConsumer> reserved, long nowMillis) {
    JobConsumer selected = null;
    double selectedRank = Double.MAX_VALUE;
    for (JobConsumer consumer : consumers) {
      int reservedCount = Collections.frequency(reserved, consumer);
      if (consumer.getCredit() > reservedCount && !consumer.registration.isSuspect(nowMillis)) {
        double rank =
            getServedRounds(consumer)
                + (double) (reservedCount + consumer.reservedCount) / consumer.getWorkerCount()
                + (consumer.registration.isResponsive(nowMillis) ? 0 : 1);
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
