package io.tierflow.engine.job;

import io.tierflow.engine.GatewayId;
import io.tierflow.protocol.schema.JobBacklog;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.LeasedJob;

/** A gateway's subscription to one job type, with the credit that it has used. */
public final class JobConsumer {
  final GatewayRegistration registration;
  JobSubscription subscription;

  /** The value of its queue's lease counter when it last got a job. */
  long lastLeaseNumber;

  private long issuedCount;
  private boolean hasReportedBacklog;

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

  int getCredit() {
    return Math.clamp(subscription.getIssueLimit() - issuedCount, 0, Integer.MAX_VALUE);
  }

  void pushJob(LeasedJob.Builder job) {
    issuedCount++;
    job.setSubscriptionId(subscription.getSubscriptionId());
    registration.sendEvent(JobEvent.newBuilder().setLeased(job));
  }

  void reportBacklog(boolean hasBacklog) {
    if (hasBacklog != hasReportedBacklog) {
      hasReportedBacklog = hasBacklog;
      JobBacklog.Builder backlog =
          JobBacklog.newBuilder()
              .setSubscriptionId(subscription.getSubscriptionId())
              .setHasBacklog(hasBacklog);
      registration.sendEvent(JobEvent.newBuilder().setBacklog(backlog));
    }
  }
}
