package io.tierflow.loadtest.workload;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A job as the client expects it, before the cluster has given it a key.
 *
 * @param ticket the positive action of the message that triggers a notification, or a negative
 *     constant for each other type
 */
public record JobId(int instance, int ticket) {
  public JobType getType() {
    return JobType.findByTicket(ticket);
  }

  /** Returns the positive number that the job's completion adds to {@code receiptSum}. */
  public int getReceipt() {
    return 1 + Math.floorMod(HashCommon.murmurHash3(ticket), 1_000_000);
  }
}
