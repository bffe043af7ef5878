package io.tierflow.engine.job;

import io.tierflow.engine.EngineHost;
import io.tierflow.engine.GatewayId;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.LinkedHashMap;
import java.util.Map;

/** One registration of a gateway incarnation: its job subscriptions and its event sequence. */
final class GatewayRegistration {
  private static final long DEMAND_TIMEOUT_MILLIS = 3_000;

  /**
   * A gateway gets jobs for this long after its last message. A lease whose push reaches a failed
   * gateway must wait for its deadline, so this bounds the jobs that a failure delays.
   */
  private static final long CONTACT_VALIDITY_MILLIS = 20;

  /** Jobs wait this long for a gateway's answer to a ping, and then go to other gateways. */
  private static final long PING_TIMEOUT_MILLIS = 100;

  private static final long NO_PING = Long.MAX_VALUE;

  final GatewayId gateway;
  final long number;
  final Map<Long, JobConsumer> consumers = new LinkedHashMap<>();

  long demandSequence;
  long refreshedAtMillis;
  private long extraTimeoutMillis;
  private long expiresAtMillis;

  /** The demand was not refreshed in time. The counters stay, since it may be refreshed later. */
  boolean isExpired;

  boolean isSyncRequested;
  boolean isReplaced;

  private final EngineHost host;
  private long eventSequence;
  private long contactMillis;
  private long pingDeadlineMillis = NO_PING;
  private long sentBytes;
  private long receivedBytes;

  GatewayRegistration(EngineHost host, GatewayId gateway, long number) {
    this.host = host;
    this.gateway = gateway;
    this.number = number;
  }

  void recordDemand(JobDemand demand) {
    demandSequence = demand.getSequence();
    isSyncRequested |= demand.getRequestSync();
    receivedBytes = demand.getReceivedBytes();
    pingDeadlineMillis = NO_PING;
    recordContact();
    refreshedAtMillis = host.getMonotonicMillis();
    extraTimeoutMillis = demand.getExtraTimeoutMillis();
    expiresAtMillis = getIdleExpiryMillis();
  }

  void recordContact() {
    contactMillis = host.getMonotonicMillis();
  }

  /** Excludes the extra time that an idle gateway takes between its refreshes. */
  long getSilenceMillis(long nowMillis) {
    return nowMillis - contactMillis - extraTimeoutMillis;
  }

  boolean hasByteCredit() {
    return sentBytes - receivedBytes < Limits.BATCH_BYTES;
  }

  /** Returns whether the gateway may be sent a job without a ping. */
  boolean isResponsive(long nowMillis) {
    return nowMillis - contactMillis <= CONTACT_VALIDITY_MILLIS && hasByteCredit();
  }

  /** Returns whether the gateway has left a ping unanswered, so that nothing should wait for it. */
  boolean isSuspect(long nowMillis) {
    return nowMillis > pingDeadlineMillis && !isResponsive(nowMillis);
  }

  /** Asks for the gateway's demand, unless a ping is unanswered. */
  void sendPing() {
    if (pingDeadlineMillis == NO_PING) {
      pingDeadlineMillis = host.getMonotonicMillis() + PING_TIMEOUT_MILLIS;
      sendEvent(JobEvent.newBuilder());
    }
  }

  void sendJob(LeasedJob job) {
    sentBytes += job.getSerializedSize();
    sendEvent(JobEvent.newBuilder().setLeased(job));
  }

  private long getIdleExpiryMillis() {
    return refreshedAtMillis + DEMAND_TIMEOUT_MILLIS + extraTimeoutMillis;
  }

  boolean isRefreshOverdue(long nowMillis) {
    return !isExpired && nowMillis > expiresAtMillis;
  }

  /** Call when the demand is dropped. An idle gateway would not notice until its next refresh. */
  void requestRefresh() {
    if (extraTimeoutMillis > 0 && !isExpired) {
      sendEvent(JobEvent.newBuilder());
    }
  }

  void sendEvent(JobEvent.Builder event) {
    // A gateway that has failed gets jobs for one timeout at most, whatever its extra timeout.
    expiresAtMillis =
        event.hasSynced()
            ? getIdleExpiryMillis()
            : Math.min(expiresAtMillis, host.getMonotonicMillis() + DEMAND_TIMEOUT_MILLIS);
    if (!isReplaced) {
      host.sendJobEvent(
          gateway, event.setRegistration(number).setSequence(++eventSequence).build());
    }
  }
}
