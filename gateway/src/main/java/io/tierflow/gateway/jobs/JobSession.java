package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.protocol.schema.EmptyBacklog;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.WorkerMix;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The gateway's job registration with one partition's leader. */
final class JobSession {
  /**
   * A refresh repairs the loss of a last message without a reset of its connection. It detects no
   * failure, since the engine pings a silent gateway before it sends a job.
   */
  private static final long MIN_REFRESH_NANOS = MILLISECONDS.toNanos(5_000);

  /** Limits the refreshes to 80 a second, whatever the number of partitions. */
  private static final long REFRESH_NANOS_PER_PARTITION = 12_500_000;

  /** The gateway registers again if a refresh is still unconfirmed this long after it was due. */
  private static final long REGISTRATION_GRACE_NANOS = MILLISECONDS.toNanos(1_200);

  /** The credit of one subscription at this partition, within the current registration. */
  static final class Credit {
    /** Several round trips and commits. */
    private static final long REVIEW_NANOS = MILLISECONDS.toNanos(250);

    /** A slow partition spends its smaller share in time, so the verdict must outlast a review. */
    private static final long SLOW_NANOS = 8 * REVIEW_NANOS;

    final JobSession session;
    long issueLimit;
    long receivedCount;
    boolean hasBacklog;
    long oldestJobMillis;
    WorkerMix otherWorkers = WorkerMix.getDefaultInstance();

    EmptyBacklog emptyBacklog = EmptyBacklog.getDefaultInstance();

    /** Orders partitions by their last lease, so that scarce credit goes to each in turn. */
    long lastLeaseNanos;

    /** The issue limit at the last review, unless it was lowered since. */
    private long reviewedLimit;

    private long nextReviewNanos = Long.MIN_VALUE;
    private long slowUntilNanos = Long.MIN_VALUE;

    Credit(JobSession session) {
      this.session = session;
    }

    /** Requires a backlog. */
    long getBacklogAgeMillis() {
      return session.link.getPartitionTimeMillis() - oldestJobMillis;
    }

    void setBacklog(boolean newHasBacklog, long newOldestMillis) {
      reviewedLimit = hasBacklog ? reviewedLimit : 0;
      hasBacklog = newHasBacklog;
      oldestJobMillis = newOldestMillis;
    }

    /**
     * Returns whether the partition has recently left credit unused for a whole review interval,
     * despite its backlog. Requires a backlog.
     */
    boolean reviewSlowness(long nowNanos) {
      if (nowNanos >= nextReviewNanos) {
        slowUntilNanos = receivedCount < reviewedLimit ? nowNanos + SLOW_NANOS : slowUntilNanos;
        reviewedLimit = issueLimit;
        nextReviewNanos = nowNanos + REVIEW_NANOS;
      }
      return nowNanos < slowUntilNanos;
    }

    /** Negative if leases in flight were issued before a revocation arrived. */
    long getUnusedCount() {
      return issueLimit - receivedCount;
    }

    void setUnusedCount(long count) {
      issueLimit = receivedCount + count;
      reviewedLimit = Math.min(reviewedLimit, issueLimit);
      // A leader with a backlog must answer promptly, or its credit moves to another.
      session.requestUpdate(hasBacklog && count > 0);
    }
  }

  final PartitionLink link;

  /** Whether demand is registered, a push may still arrive, or a worker has a job. */
  boolean isActive;

  /** The newest demand that the engine has confirmed. */
  long syncedSequence;

  private final Map<Long, Credit> creditBySubscriptionId = new HashMap<>();

  /** The number of unsettled leases by the sequence of their event. Each registration has a map. */
  private NavigableMap<Long, Integer> unsettledCounts = new TreeMap<>();

  /** The same for the leases that count as settled, although their poll is still gathering. */
  private NavigableMap<Long, Integer> gatheredCounts = new TreeMap<>();

  /** Like {@link #syncedSequence}, but of any registration. */
  private long lastConfirmedSequence;

  private boolean isPinged;
  private long registration;
  private long term;
  private long eventSequence;
  private long receivedBytes;
  private long sentNanos;
  private long syncedNanos;
  private boolean needsRegistration = true;
  private boolean needsUpdate;
  private boolean needsSync;
  private long refreshNanos = MIN_REFRESH_NANOS;

  /** The last demand that had subscriptions. Until a later one is confirmed, a push may be lost. */
  private long lastActiveSequence;

  JobSession(PartitionLink link) {
    this.link = link;
  }

  boolean isServing() {
    return link.isServing() && !link.isRetired();
  }

  /** Returns whether the partition may have leased a job whose push has not arrived. */
  boolean isUnsettled() {
    return lastActiveSequence != 0 && syncedSequence <= lastActiveSequence && !link.isRetired();
  }

  /**
   * Returns whether the partition would have pushed a job to a poll that was opened before the
   * demand {@code sequence}: it serves {@code subscription} now, or it had no backlog meanwhile.
   */
  boolean hasServedPoll(Subscription subscription, long sequence) {
    return isServing()
        ? lastConfirmedSequence >= subscription.firstSequence
        : lastConfirmedSequence >= sequence && !getCredit(subscription).hasBacklog;
  }

  boolean hasConfirmedDemand() {
    return lastConfirmedSequence != 0;
  }

  /** Returns whether the engine waits for a demand, or will have to ask for one. */
  boolean owesDemand() {
    return (isPinged || !unsettledCounts.isEmpty() || !gatheredCounts.isEmpty())
        && !link.isRetired();
  }

  void recordPing(long nowNanos) {
    isPinged = true;
    // An inactive session has no other refresh, and would register again and again.
    requestUpdate(nowNanos - sentNanos >= refreshNanos);
  }

  /** Counts a lease of the last accepted event as unsettled, until the result is run. */
  Runnable trackLease() {
    return countLease(unsettledCounts, eventSequence);
  }

  /** Counts an unsettled lease, or one of the last event, as gathered until the result is run. */
  Runnable trackGatheredLease() {
    return countLease(
        gatheredCounts, unsettledCounts.isEmpty() ? eventSequence : unsettledCounts.firstKey());
  }

  private static Runnable countLease(NavigableMap<Long, Integer> counts, long sequence) {
    counts.merge(sequence, 1, Integer::sum);
    return () -> counts.computeIfPresent(sequence, (_, count) -> count > 1 ? count - 1 : null);
  }

  Credit getCredit(Subscription subscription) {
    return creditBySubscriptionId.computeIfAbsent(subscription.id, _ -> new Credit(this));
  }

  void removeCredit(long subscriptionId) {
    creditBySubscriptionId.remove(subscriptionId);
    requestUpdate(true);
  }

  void requestUpdate(boolean withSync) {
    needsUpdate = true;
    needsSync |= withSync;
  }

  /** Returns whether an update is due, and requests the periodic refresh. */
  boolean checkRefresh(long nowNanos) {
    if (nowNanos - sentNanos >= refreshNanos || needsRegistration) {
      requestUpdate(true);
    }
    return needsUpdate;
  }

  /** Starts a registration if the current one is of another term, has a gap or may have expired. */
  boolean renewRegistration(long nowNanos) {
    if (!needsRegistration
        && term == link.getTerm()
        && nowNanos - syncedNanos < refreshNanos + REGISTRATION_GRACE_NANOS) {
      return false;
    }
    needsRegistration = false;
    registration++;
    term = link.getTerm();
    eventSequence = 0;
    receivedBytes = 0;
    syncedSequence = 0;
    syncedNanos = nowNanos;
    creditBySubscriptionId.clear();
    unsettledCounts = new TreeMap<>();
    gatheredCounts = new TreeMap<>();
    requestUpdate(true);
    return true;
  }

  /** Before this time, {@link #renewRegistration} does not find the registration expired. */
  long getEarliestExpiryNanos() {
    return syncedNanos + MIN_REFRESH_NANOS + REGISTRATION_GRACE_NANOS;
  }

  /** Passes the demand to the channel if an update was requested. */
  void sendDemand(
      Collection<Subscription> subscriptions, long sequence, int partitionCount, long nowNanos) {
    if (!needsUpdate) {
      return;
    }
    refreshNanos = Math.max(MIN_REFRESH_NANOS, partitionCount * REFRESH_NANOS_PER_PARTITION);
    JobDemand.Builder demand =
        JobDemand.newBuilder()
            .setRegistration(registration)
            .setTerm(term)
            .setSequence(sequence)
            .setRefreshIntervalMillis(NANOSECONDS.toMillis(refreshNanos))
            .setReceivedBytes(receivedBytes)
            .setSettledEventSequence(
                unsettledCounts.isEmpty() ? eventSequence : unsettledCounts.firstKey() - 1)
            .setGatheredEventSequence(gatheredCounts.isEmpty() ? 0 : gatheredCounts.firstKey())
            .setRequestSync(needsSync);
    for (Subscription subscription : subscriptions) {
      demand.addSubscriptions(subscription.createJobSubscription(getCredit(subscription)));
      lastActiveSequence = sequence;
    }
    link.setDemand(demand.build());
    if (needsSync) {
      sentNanos = nowNanos;
    }
    isPinged = false;
    needsUpdate = false;
    needsSync = false;
  }

  /** Returns whether {@code event} is the next one. A gap makes the session register again. */
  boolean acceptEvent(JobEvent event, long nowNanos) {
    if (event.getRegistration() != registration || event.getSequence() <= eventSequence) {
      return false;
    }
    if (event.getSequence() > eventSequence + 1) {
      needsRegistration = true;
      isPinged = true;
      return false;
    }
    eventSequence++;
    receivedBytes += event.hasLeased() ? event.getLeased().getSerializedSize() : 0;
    if (event.hasSynced()) {
      syncedSequence = Math.max(syncedSequence, event.getSynced());
      lastConfirmedSequence = syncedSequence;
      syncedNanos = nowNanos;
    }
    return true;
  }

  boolean needsRegistration() {
    return needsRegistration;
  }
}
