package io.tierflow.engine.job;

import io.tierflow.engine.GatewayId;
import io.tierflow.protocol.schema.JobBacklog;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.WorkerMix;

/** A gateway's subscription to one job type, with the credit that it has used. */
public final class JobConsumer {
  /** The oldest job's time is reported again once it has moved by this, plus 1/16 of its age. */
  private static final long MIN_AGE_CHANGE_MILLIS = 100;

  final GatewayRegistration registration;
  final ReturnWait returnWait = new ReturnWait();
  JobSubscription subscription;

  /** Whether its queue may lease jobs to it. */
  boolean isAttached;

  /** The jobs per worker that it has got, on the scale of its {@link ConsumerSelector}. */
  double servedRounds;

  /** The submitted lease tasks for this consumer. */
  int reservedCount;

  private long issuedCount;
  private boolean hasReportedBacklog;
  private long reportedUnsettledSequence;
  private long reportedOldestMillis;
  private WorkerMix reportedMix = WorkerMix.getDefaultInstance();

  JobConsumer(GatewayRegistration registration, JobSubscription subscription) {
    this.registration = registration;
    this.subscription = subscription;
  }

  public GatewayId getGateway() {
    return registration.gateway;
  }

  public JobSubscription getSubscription() {
    return subscription;
  }

  /** Returns the credit that is neither used nor reserved. */
  int getCredit() {
    return Math.clamp(
        subscription.getIssueLimit() - issuedCount - reservedCount, 0, Integer.MAX_VALUE);
  }

  /** Returns whether a task that has reserved credit may still use it. */
  boolean canTakeReservedJob() {
    return isAttached && subscription.getIssueLimit() > issuedCount && registration.hasByteCredit();
  }

  long getIssuedCount() {
    return issuedCount;
  }

  /** Returns whether a live gateway has not settled all of its first {@code jobCount} jobs. */
  boolean mayReturnJob(long jobCount, long nowMillis) {
    return subscription.getSettledCount() < Math.min(jobCount, issuedCount)
        && isAttached
        && !registration.liveness.isSuspect(nowMillis);
  }

  int getWorkerCount() {
    return Math.max(1, subscription.getFreeWorkerCount());
  }

  /** One worker's stream and polls have equal selections, but may use different gateways. */
  boolean hasSelectionOf(JobConsumer other) {
    return subscription.getTimeoutMillis() == other.subscription.getTimeoutMillis()
        && subscription.getFetchVariablesList().equals(other.subscription.getFetchVariablesList());
  }

  boolean hasReportedBacklog() {
    return hasReportedBacklog;
  }

  void pushJob(LeasedJob.Builder job) {
    issuedCount++;
    registration.sendJob(job.setSubscriptionId(subscription.getSubscriptionId()).build());
  }

  /** A push was withdrawn before the gateway saw it. */
  void refundCredit() {
    issuedCount--;
  }

  void reportBacklog(
      boolean hasBacklog, long unsettledSequence, long oldestMillis, long nowMillis) {
    long toleranceMillis = MIN_AGE_CHANGE_MILLIS + (nowMillis - oldestMillis) / 16;
    if (hasBacklog != hasReportedBacklog
        || unsettledSequence != reportedUnsettledSequence
        || (hasBacklog && Math.abs(oldestMillis - reportedOldestMillis) > toleranceMillis)) {
      hasReportedBacklog = hasBacklog;
      reportedUnsettledSequence = unsettledSequence;
      reportedOldestMillis = oldestMillis;
      JobBacklog.Builder backlog =
          JobBacklog.newBuilder()
              .setSubscriptionId(subscription.getSubscriptionId())
              .setHasBacklog(hasBacklog)
              .setUnsettledSequence(unsettledSequence)
              .setOldestMillis(hasBacklog ? oldestMillis : 0);
      registration.sendEvent(JobEvent.newBuilder().setBacklog(backlog));
    }
  }

  void reportOtherWorkers(WorkerMix mix) {
    if (!mix.equals(reportedMix)) {
      reportedMix = mix;
      JobEvent.Builder event = JobEvent.newBuilder();
      event
          .getOtherWorkersBuilder()
          .setSubscriptionId(subscription.getSubscriptionId())
          .setMix(mix);
      registration.sendEvent(event);
    }
  }
}
