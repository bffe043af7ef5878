package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.WorkerMix;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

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
    final JobSession session;
    long issueLimit;
    long receivedCount;
    long settledCount;
    boolean hasBacklog;
    long unsettledSequence;
    long oldestJobMillis;
    WorkerMix otherWorkers = WorkerMix.getDefaultInstance();

    /** The jobs that are on their way back to the partition's backlog. */
    int returningCount;

    private final Runnable onReturned;

    /** Orders partitions by their last lease, so that scarce credit goes to each in turn. */
    long lastLeaseNanos;

    Credit(JobSession session, Runnable onReturned) {
      this.session = session;
      this.onReturned = onReturned;
    }

    /** Returns what to run when the partition has answered the return of a pushed job. */
    Runnable startReturn() {
      returningCount++;
      return () -> {
        returningCount--;
        settledCount++;
        onReturned.run();
      };
    }

    /** Returns whether the poll of demand {@code sequence} may still get a returned job. */
    boolean hasReturnableJobs(long sequence) {
      return unsettledSequence != 0 && unsettledSequence <= sequence;
    }

    /** Requires a backlog. */
    long getBacklogAgeMillis() {
      return session.link.getPartitionTimeMillis() - oldestJobMillis;
    }

    /** Negative if leases in flight were issued before a revocation arrived. */
    long getUnusedCount() {
      return issueLimit - receivedCount;
    }

    void setUnusedCount(long count) {
      issueLimit = receivedCount + count;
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

  Credit getCredit(Subscription subscription) {
    Credit credit = creditBySubscriptionId.get(subscription.id);
    if (credit == null) {
      credit = new Credit(this, () -> subscription.broker.markChanged(subscription));
      creditBySubscriptionId.put(subscription.id, credit);
    }
    return credit;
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
    requestUpdate(true);
    return true;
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
            .setRequestSync(needsSync);
    for (Subscription subscription : subscriptions) {
      demand.addSubscriptions(subscription.createJobSubscription(getCredit(subscription)));
      lastActiveSequence = sequence;
    }
    link.setDemand(demand.build());
    if (needsSync) {
      sentNanos = nowNanos;
    }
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
      return false;
    }
    eventSequence++;
    receivedBytes += event.hasLeased() ? event.getLeased().getSerializedSize() : 0;
    if (event.hasSynced()) {
      syncedSequence = Math.max(syncedSequence, event.getSynced());
      syncedNanos = nowNanos;
    }
    return true;
  }

  boolean needsRegistration() {
    return needsRegistration;
  }
}
