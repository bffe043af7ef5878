package io.tierflow.gateway.jobs;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Splits a subscription's free capacity among the serving partitions, oldest backlog first. Credit
 * is moved without waiting for its revocation to be confirmed, so a failed partition withholds
 * none. A job that is leased in excess is returned.
 */
final class CreditAllocator {
  /** Backlogs whose oldest jobs differ by this, plus 1/8 of their age, count as equally old. */
  private static final long AGE_TOLERANCE_MILLIS = 250;

  /** Indivisible credit stays where it is, and otherwise goes to the least recently served. */
  private static final Comparator<JobSession.Credit> REMAINDER_ORDER =
      Comparator.comparing((JobSession.Credit credit) -> credit.getUnusedCount() <= 0)
          .thenComparingLong(credit -> credit.lastLeaseNanos);

  private CreditAllocator() {}

  /**
   * Updates {@code credits}. Returns whether standing credit exceeds {@code capacity}, which
   * happens only if {@code mayKeepExcess}.
   */
  static boolean allocateCredit(
      List<JobSession.Credit> credits, long capacity, boolean mayKeepExcess, long nowNanos) {
    if (isSufficient(credits, capacity)) {
      return false;
    }
    List<JobSession.Credit> backlogged = new ArrayList<>();
    List<JobSession.Credit> standing = new ArrayList<>();
    credits.forEach(credit -> (credit.hasBacklog ? backlogged : standing).add(credit));
    if (backlogged.isEmpty()) {
      return splitCapacity(standing, capacity, mayKeepExcess);
    }
    // The age of an overloaded partition's backlog would otherwise become that of all others.
    List<JobSession.Credit> slow = new ArrayList<>();
    List<JobSession.Credit> prompt = new ArrayList<>();
    backlogged.forEach(credit -> (credit.reviewSlowness(nowNanos) ? slow : prompt).add(credit));
    if (prompt.isEmpty()) {
      prompt.addAll(slow);
      slow.clear();
    }
    long maxAgeMillis =
        prompt.stream().mapToLong(JobSession.Credit::getBacklogAgeMillis).max().orElseThrow();
    long minAgeMillis = maxAgeMillis - maxAgeMillis / 8 - AGE_TOLERANCE_MILLIS;
    List<JobSession.Credit> oldest = new ArrayList<>();
    List<JobSession.Credit> newer = new ArrayList<>();
    prompt.forEach(
        credit -> (credit.getBacklogAgeMillis() >= minAgeMillis ? oldest : newer).add(credit));
    // The other partitions keep a part, so that a slow one with old jobs cannot stop the workers.
    long standingCapacity = capacity / 4 / credits.size() * standing.size();
    long newerCapacity = capacity / 4 * newer.size() / credits.size();
    splitCapacity(standing, standingCapacity, false);
    splitCapacity(newer, newerCapacity, false);
    long slowCapacity =
        Math.max(capacity * slow.size() / credits.size(), Math.min(slow.size(), capacity / 4));
    splitCapacity(slow, slowCapacity, false);
    splitCapacity(oldest, capacity - standingCapacity - newerCapacity - slowCapacity, false);
    return false;
  }

  /** The common case, which needs no sorting: no credit is low, and their total fits. */
  private static boolean isSufficient(List<JobSession.Credit> credits, long capacity) {
    long totalUnused = 0;
    for (JobSession.Credit credit : credits) {
      if (credit.hasBacklog || 2 * credit.getUnusedCount() * credits.size() < capacity) {
        return false;
      }
      totalUnused += credit.getUnusedCount();
    }
    return totalUnused <= capacity;
  }

  private static boolean splitCapacity(
      List<JobSession.Credit> credits, long capacity, boolean mayKeepExcess) {
    credits.sort(REMAINDER_ORDER);
    long totalUnused = 0;
    for (int index = 0; index < credits.size(); index++) {
      JobSession.Credit credit = credits.get(index);
      long share = getShare(capacity, credits.size(), index);
      if (2 * Math.max(0, credit.getUnusedCount()) < share) {
        credit.setUnusedCount(share);
      }
      totalUnused += Math.max(0, credit.getUnusedCount());
    }
    // Each revocation costs a demand, so credit above a share stays while the total fits.
    if (totalUnused <= capacity || mayKeepExcess) {
      return totalUnused > capacity;
    }
    for (int index = credits.size() - 1; totalUnused > capacity; index--) {
      JobSession.Credit credit = credits.get(index);
      long share = getShare(capacity, credits.size(), index);
      if (credit.getUnusedCount() > share) {
        totalUnused -= credit.getUnusedCount() - share;
        credit.setUnusedCount(share);
      }
    }
    return false;
  }

  private static long getShare(long capacity, int partitionCount, int index) {
    return capacity / partitionCount + (index < capacity % partitionCount ? 1 : 0);
  }
}
