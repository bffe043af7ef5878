package io.tierflow.engine.job;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The wait of a consumer's short polls for the jobs that gateways may still return. It covers only
 * the jobs that were leased when the polls found no backlog, so it ends under steady load too.
 */
final class ReturnWait {
  /** The pushes that the running round waits for. */
  private final List<LeaseReceipt> receipts = new ArrayList<>();

  private final boolean includesGathered;
  private long roundSequence;

  /** The polls of the demands up to this one need not wait. */
  private long settledSequence;

  /** {@code includesGathered} makes it wait also for the jobs that polls are gathering. */
  ReturnWait(boolean includesGathered) {
    this.includesGathered = includesGathered;
  }

  long getSettledSequence() {
    return settledSequence;
  }

  /** A returned job may be leased in a push that the running round does not wait for. */
  void abortRound() {
    receipts.clear();
  }

  /** No round has covered the slots that the partition has just acquired. */
  void discardRounds() {
    abortRound();
    settledSequence = 0;
  }

  /**
   * Call while there is no backlog. Returns the pushes whose gateways must report on them.
   *
   * @param sequence the newest demand that may have a new poll
   * @param lastPushes the last push of the job type to each gateway
   */
  List<LeaseReceipt> advanceRounds(long sequence, Collection<LeaseReceipt> lastPushes) {
    while (settledSequence < sequence) {
      if (receipts.isEmpty()) {
        roundSequence = sequence;
        receipts.addAll(lastPushes);
      }
      receipts.removeIf(receipt -> !receipt.mayReturnJob(includesGathered));
      if (!receipts.isEmpty()) {
        break;
      }
      settledSequence = roundSequence;
    }
    return receipts;
  }
}
