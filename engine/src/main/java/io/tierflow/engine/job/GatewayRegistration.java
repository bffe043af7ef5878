package io.tierflow.engine.job;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.LeaseOffer;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One registration of a gateway incarnation: its job subscriptions and what was sent for them. */
final class GatewayRegistration {
  /** The demand is dropped when its refresh is this late. */
  private static final long REFRESH_GRACE_MILLIS = 3_000;

  final GatewayId gateway;
  final long number;
  final Map<Long, JobConsumer> consumers = new LinkedHashMap<>();
  final GatewayLiveness liveness = new GatewayLiveness();
  final JobEventQueue events;

  long demandSequence;
  long syncRequestSequence;
  long settledEventSequence;
  long gatheredEventSequence;
  long refreshedAtMillis;
  private long refreshIntervalMillis;

  /** The demand was dropped. The counters stay, since it may be refreshed later. */
  boolean isExpired;

  boolean isSyncRequested;

  /** Covers the offers of leases whose pushes may have been lost, or null before the first one. */
  @Nullable LeaseReceipt lastOffer;

  private @Nullable LeaseReceipt lastLeaseEvent;
  private final EngineHost host;
  private boolean isReplaced;
  private long sentBytes;
  private long receivedBytes;

  GatewayRegistration(EngineHost host, GatewayId gateway, long number) {
    this.host = host;
    this.gateway = gateway;
    this.number = number;
    events = new JobEventQueue(host, gateway, number, liveness);
  }

  void recordDemand(JobDemand demand) {
    demandSequence = demand.getSequence();
    if (demand.getRequestSync()) {
      isSyncRequested = true;
      syncRequestSequence = demandSequence;
    }
    receivedBytes = demand.getReceivedBytes();
    settledEventSequence = demand.getSettledEventSequence();
    gatheredEventSequence = demand.getGatheredEventSequence();
    refreshedAtMillis = host.getMonotonicMillis();
    refreshIntervalMillis = demand.getRefreshIntervalMillis();
    recordContact();
  }

  void recordContact() {
    liveness.recordContact(host.getMonotonicMillis());
    events.sendDueEvents();
  }

  boolean isRefreshOverdue(long nowMillis) {
    return nowMillis - refreshedAtMillis > refreshIntervalMillis + REFRESH_GRACE_MILLIS;
  }

  /** A replaced registration counts as failed, since its successor is offered its leases. */
  boolean hasFailed() {
    long nowMillis = host.getMonotonicMillis();
    return isReplaced || isRefreshOverdue(nowMillis) || liveness.hasFailed(nowMillis);
  }

  boolean hasUnsettledLeases() {
    return lastLeaseEvent != null && !lastLeaseEvent.isSettled();
  }

  boolean hasByteCredit() {
    return sentBytes - receivedBytes < Limits.BATCH_BYTES;
  }

  LeaseReceipt sendJob(LeasedJob job) {
    sentBytes += job.getSerializedSize();
    return sendLeaseEvent(JobEvent.newBuilder().setLeased(job));
  }

  void sendOffer(LeaseOffer.Builder offer) {
    lastOffer = sendLeaseEvent(JobEvent.newBuilder().setOffer(offer));
  }

  private LeaseReceipt sendLeaseEvent(JobEvent.Builder event) {
    lastLeaseEvent = new LeaseReceipt(this);
    if (!isReplaced) {
      events.addEvent(event, lastLeaseEvent);
    }
    return lastLeaseEvent;
  }

  void sendEvent(JobEvent.Builder event) {
    if (!isReplaced) {
      events.addEvent(event, null);
    }
  }

  /** Takes back the pushes that have not left the node, and returns their leases. */
  List<Lease> withdrawPushes() {
    if (!events.hasPush()) {
      return List.of();
    }
    List<Lease> leases = new ArrayList<>();
    for (JobEvent.Builder push : events.removeEvents(JobEvent.Builder::hasLeased)) {
      LeasedJob job = push.getLeased();
      sentBytes -= job.getSerializedSize();
      JobConsumer consumer = consumers.get(job.getSubscriptionId());
      if (consumer != null) {
        consumer.refundCredit();
      }
      leases.add(job.getLease());
    }
    // A queued confirmation would claim that these jobs have been sent or reported as backlog.
    isSyncRequested |= !events.removeEvents(JobEvent.Builder::hasSynced).isEmpty();
    events.sendDueEvents();
    return leases;
  }

  /** Call after {@link #withdrawPushes}. The gateway ignores this registration's events. */
  void markReplaced() {
    isReplaced = true;
    events.removeEvents(_ -> true);
  }
}
