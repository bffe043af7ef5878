package io.tierflow.node.health;

import io.tierflow.protocol.schema.HealthProbe;
import org.jspecify.annotations.Nullable;

/**
 * The probes to and from one peer. The delay of a link includes the main loops of both nodes, so it
 * does not show which of the two is slow.
 */
final class PeerLink {
  private final HealthSettings settings;
  private final DelayAverage delay;
  private @Nullable HealthProbe lastProbe;
  private long receivedNanos;
  private long roundTripNanos;
  private double packetLoss;

  PeerLink(HealthSettings settings) {
    this.settings = settings;
    delay = new DelayAverage(settings);
  }

  void onProbe(HealthProbe probe, long nowNanos) {
    lastProbe = probe;
    receivedNanos = nowNanos;
    roundTripNanos = probe.hasEchoedNanos() ? nowNanos - probe.getEchoedNanos() : 0;
  }

  /**
   * Few probes meet a retransmission timeout, but many requests do, since each needs several
   * packets. The loss in both directions therefore counts as a delay too.
   */
  void sampleDelay(long nowNanos, long elapsedNanos, double newPacketLoss) {
    packetLoss = newPacketLoss;
    if (lastProbe != null) {
      long overdueNanos = nowNanos - receivedNanos - settings.probeIntervalNanos();
      double lossNanos =
          (packetLoss + lastProbe.getPacketLoss()) * (double) settings.maxSampleNanos();
      delay.addSample(Math.max(roundTripNanos, overdueNanos) + (long) lossNanos, elapsedNanos);
    }
  }

  /** Returns a probe without the fields that describe the node. */
  HealthProbe.Builder createProbe(long nowNanos) {
    HealthProbe.Builder probe =
        HealthProbe.newBuilder()
            .setSentNanos(nowNanos)
            .setLinkDelayNanos(delay.getNanos())
            .setPacketLoss(packetLoss);
    if (lastProbe != null) {
      // Beyond one interval the peer's next probe is late, and the peer must see that as a delay.
      long heldNanos = Math.min(nowNanos - receivedNanos, settings.probeIntervalNanos());
      probe.setEchoedNanos(lastProbe.getSentNanos() + heldNanos);
    }
    return probe;
  }

  /**
   * Returns the peer's last probe, or null if the peer is silent. Its link delay is the lower of
   * the two nodes' averages, because the downtime of a restarted node is in only one of them.
   */
  @Nullable HealthProbe findReport(long nowNanos) {
    return lastProbe == null || nowNanos - receivedNanos > settings.maxSampleNanos()
        ? null
        : lastProbe.toBuilder()
            .setLinkDelayNanos(Math.min(lastProbe.getLinkDelayNanos(), delay.getNanos()))
            .build();
  }
}
