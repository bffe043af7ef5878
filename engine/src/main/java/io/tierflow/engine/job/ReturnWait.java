package io.tierflow.engine.job;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The wait of a consumer's short polls for the jobs that other consumers may still return. It
 * covers only the jobs that were leased when the polls found no backlog, so it ends under steady
 * load too.
 */
final class ReturnWait {
  /** The consumers that the running round waits for, with their issued counts at its start. */
  private final Map<JobConsumer, Long> issuedCounts = new LinkedHashMap<>();

  private long roundSequence;

  /** The polls of the demands up to this one need not wait. */
  private long settledSequence;

  /** Returns the first demand whose polls must wait, or 0 if none up to {@code sequence} must. */
  long getUnsettledSequence(long sequence) {
    return settledSequence < sequence ? settledSequence + 1 : 0;
  }

  /** A returned job may be leased to a consumer that the running round does not wait for. */
  void abortRound() {
    issuedCounts.clear();
  }

  /**
   * Call while there is no backlog. Returns the consumers that must report their counts.
   *
   * @param sequence the newest demand that may have a new poll
   */
  Set<JobConsumer> advanceRounds(
      JobConsumer asking, long sequence, List<JobConsumer> consumers, long nowMillis) {
    while (settledSequence < sequence) {
      if (issuedCounts.isEmpty()) {
        roundSequence = sequence;
        consumers.forEach(consumer -> issuedCounts.put(consumer, consumer.getIssuedCount()));
        issuedCounts.remove(asking);
      }
      issuedCounts
          .entrySet()
          .removeIf(each -> !each.getKey().mayReturnJob(each.getValue(), nowMillis));
      if (!issuedCounts.isEmpty()) {
        break;
      }
      settledSequence = roundSequence;
    }
    return issuedCounts.keySet();
  }
}
