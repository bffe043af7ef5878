package io.tierflow.engine.background;

import io.tierflow.engine.EngineHost;
import io.tierflow.engine.GatewayId;
import io.tierflow.protocol.schema.JobEvent;
import java.util.LinkedHashMap;
import java.util.Map;

/** One registration of a gateway incarnation: its job subscriptions and its event sequence. */
final class GatewayRegistration {
  final GatewayId gateway;
  final long number;
  final Map<Long, JobConsumer> consumers = new LinkedHashMap<>();

  long demandSequence;
  long refreshedAtMillis;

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

  void sendEvent(JobEvent.Builder event) {
    if (!isReplaced) {
      host.sendJobEvent(
          gateway, event.setRegistration(number).setSequence(++eventSequence).build());
    }
  }
}
