package io.tierflow.engine.job;

import io.tierflow.engine.api.GatewayId;
import io.tierflow.protocol.PayloadLimits;
import io.tierflow.protocol.schema.EmptyBacklog;
import io.tierflow.protocol.schema.JobBacklog;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.protocol.schema.WorkerMix;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A gateway's subscription to one job type, with the credit that it has used. */
public final class JobConsumer {
  /** The oldest job's time is reported again once it has moved by this, plus 1/16 of its age. */
  private static final long MIN_AGE_CHANGE_MILLIS = 100;

  /** Bounds how long an instance that waits for an unavailable partition delays another job. */
  private static final long RESERVATION_TIMEOUT_MILLIS = 250;

  final GatewayRegistration registration;
  private final ReturnWait gatheringWait = new ReturnWait(false);
  private final ReturnWait emptyAnswerWait = new ReturnWait(true);
  final List<ReturnWait> returnWaits = List.of(gatheringWait, emptyAnswerWait);
  JobSubscription subscription;

  /** The entries that have left the window because their jobs exceed the payload limit. */
  final List<KeyValue> skippedEntries = new ArrayList<>();

  /** Whether its queue may lease jobs to it. */
  boolean isAttached;

  /** The jobs per worker that it has got, on the scale of its {@link ConsumerSelector}. */
  double servedRounds;

  /** The submitted lease tasks for this consumer. */
  int reservedCount;

  /** The held jobs that have reserved one credit each, with monotonic deadlines. */
  private final Map<Long, Long> reservationDeadlinesByJobKey = new HashMap<>();

  private long issuedCount;
  private boolean hasReportedBacklog;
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

  public boolean hasPayloadLimit() {
    return subscription.getMaxPayloadBytes() != PayloadLimits.UNLIMITED;
  }

  /** Returns whether the payload limit admits every job that the one of {@code other} admits. */
  boolean coversPayloadLimit(JobSubscription other) {
    return PayloadLimits.coversLimit(subscription.getMaxPayloadBytes(), other.getMaxPayloadBytes());
  }

  /** Returns whether a skipped job may be one that {@code asking} accepts. */
  boolean withholdsJobFrom(JobConsumer asking) {
    return !skippedEntries.isEmpty() && !coversPayloadLimit(asking.subscription);
  }

  /** Returns the credit that is neither used nor reserved. */
  int getCredit() {
    long unusedCredit = subscription.getIssueLimit() - issuedCount;
    return Math.clamp(
        unusedCredit - reservedCount - reservationDeadlinesByJobKey.size(), 0, Integer.MAX_VALUE);
  }

  /** Reserves one credit for a held job. Its queue must be dispatched afterwards. */
  public void reserveCredit(long jobKey, long monotonicMillis) {
    reservationDeadlinesByJobKey.put(jobKey, monotonicMillis + RESERVATION_TIMEOUT_MILLIS);
  }

  public void releaseCredit(long jobKey) {
    reservationDeadlinesByJobKey.remove(jobKey);
  }

  public boolean canTakeHeldJob(long jobKey) {
    return reservationDeadlinesByJobKey.containsKey(jobKey) && canTakeReservedJob();
  }

  boolean awaitsHeldJob() {
    return !reservationDeadlinesByJobKey.isEmpty();
  }

  void expireReservations(long monotonicMillis) {
    reservationDeadlinesByJobKey.values().removeIf(deadline -> deadline <= monotonicMillis);
  }

  /** Returns whether a task that has reserved credit may still use it. */
  boolean canTakeReservedJob() {
    return isAttached && subscription.getIssueLimit() > issuedCount && registration.hasByteCredit();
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

  LeaseReceipt pushJob(LeasedJob.Builder job) {
    issuedCount++;
    return registration.sendJob(job.setSubscriptionId(subscription.getSubscriptionId()).build());
  }

  /** A push was withdrawn before the gateway saw it. */
  void refundCredit() {
    issuedCount--;
  }

  void reportBacklog(boolean hasBacklog, long oldestMillis, long nowMillis) {
    long toleranceMillis = MIN_AGE_CHANGE_MILLIS + (nowMillis - oldestMillis) / 16;
    if (hasBacklog != hasReportedBacklog
        || (hasBacklog && Math.abs(oldestMillis - reportedOldestMillis) > toleranceMillis)) {
      hasReportedBacklog = hasBacklog;
      reportedOldestMillis = oldestMillis;
      JobBacklog.Builder backlog =
          JobBacklog.newBuilder()
              .setSubscriptionId(subscription.getSubscriptionId())
              .setHasBacklog(hasBacklog)
              .setOldestMillis(hasBacklog ? oldestMillis : 0);
      registration.sendEvent(JobEvent.newBuilder().setBacklog(backlog));
    }
  }

  /** Returns whether a short poll of this consumer waits for {@link #reportEmptyBacklog}. */
  boolean awaitsEmptyBacklog() {
    return subscription.getHasShortPoll()
        && emptyAnswerWait.getSettledSequence() < registration.syncRequestSequence;
  }

  void reportEmptyBacklog(List<SlotRange> slots) {
    EmptyBacklog.Builder evidence =
        EmptyBacklog.newBuilder()
            .setSubscriptionId(subscription.getSubscriptionId())
            .setDemandSequence(gatheringWait.getSettledSequence())
            .setGatheredSequenceLag(
                Math.max(
                    0, gatheringWait.getSettledSequence() - emptyAnswerWait.getSettledSequence()))
            .setMaxPayloadBytes(subscription.getMaxPayloadBytes())
            .addAllSlots(slots);
    registration.sendEvent(JobEvent.newBuilder().setEmptyBacklog(evidence));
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
