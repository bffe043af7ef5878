package io.tierflow.engine.job;

import io.tierflow.engine.EngineHost;
import io.tierflow.engine.GatewayId;
import io.tierflow.protocol.schema.JobEvent;
import java.util.LinkedHashMap;
import java.util.Map;

/** One registration of a gateway incarnation: its job subscriptions and its event sequence. */
final class GatewayRegistration {
  private static final long DEMAND_TIMEOUT_MILLIS = 3_000;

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

  GatewayRegistration(EngineHost host, GatewayId gateway, long number) {
    this.host = host;
    this.gateway = gateway;
    this.number = number;
  }

  void recordRefresh(long newExtraTimeoutMillis) {
    refreshedAtMillis = host.getMonotonicMillis();
    extraTimeoutMillis = newExtraTimeoutMillis;
    expiresAtMillis = getIdleExpiryMillis();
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
