package io.tierflow.node.health;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.HealthProbe;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.runtime.LoopContext;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the delay that this node would add to a commit: that of its links to the nodes with
 * which it shares a group, of its event loops and of its log. Queued requests and waits for other
 * partitions are no part of it, since they would move with the leadership. Confined to the main
 * loop.
 */
public final class HealthMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);

  /** The event loops that run replicas. */
  public interface Replicas {
    /**
     * Once every loop has run a task, passes the age of the oldest incomplete sync of the log to
     * {@code callback}, on the main loop.
     */
    void collectSyncDelay(LongConsumer callback);
  }

  private final LoopContext context;
  private final HealthSettings settings;
  private final Replicas replicas;
  private final Consumer<NodeHealth> healthListener;
  private final HealthPolicy policy;
  private final DelayAverage localDelay;
  private final Map<Integer, PeerLink> linksByNodeId = new TreeMap<>();
  private NodeHealth health = NodeHealth.HEALTHY;
  private boolean isCold;
  private long delayNanos;
  private long lastProbeNanos;
  private boolean isCollecting;
  private long collectionStartNanos;
  private long localSampleNanos;

  public HealthMonitor(
      LoopContext context,
      HealthSettings settings,
      Replicas replicas,
      BooleanSupplier isClusterOverloaded,
      Consumer<NodeHealth> healthListener) {
    this.context = context;
    this.settings = settings;
    this.replicas = replicas;
    this.healthListener = healthListener;
    policy = new HealthPolicy(settings, isClusterOverloaded);
    localDelay = new DelayAverage(settings);
  }

  public void start() {
    lastProbeNanos = context.loop().getMonotonicNanos();
    context.loop().schedule(settings.probeIntervalNanos(), this::runProbes);
  }

  public NodeHealth getHealth() {
    return health;
  }

  /** Returns the other nodes of this node's groups. */
  public Set<Integer> getPeerIds() {
    return linksByNodeId.keySet();
  }

  public long getDelayNanos() {
    return delayNanos;
  }

  /** A cold node is expected to be slow, so it is not compared with its peers. */
  public void setCold(boolean cold) {
    isCold = cold;
    setHealth(cold ? NodeHealth.COLD : NodeHealth.HEALTHY);
  }

  public void onMetadata(Metadata metadata) {
    Set<Integer> peerIds = new HashSet<>();
    for (Group group : metadata.getGroupsList()) {
      List<Integer> nodeIds =
          Stream.concat(
                  group.getCommitted().getReplicasList().stream(),
                  group.getTarget().getReplicasList().stream())
              .map(ReplicaId::getNodeId)
              .toList();
      if (!group.getRetired() && nodeIds.contains(context.nodeId())) {
        peerIds.addAll(nodeIds);
      }
    }
    peerIds.remove(context.nodeId());
    linksByNodeId.keySet().retainAll(peerIds);
    peerIds.forEach(nodeId -> linksByNodeId.computeIfAbsent(nodeId, _ -> new PeerLink(settings)));
  }

  public void onProbe(int fromNodeId, HealthProbe probe) {
    PeerLink link = linksByNodeId.get(fromNodeId);
    if (link != null) {
      link.onProbe(probe, context.loop().getMonotonicNanos());
    }
  }

  private void runProbes() {
    long nowNanos = context.loop().getMonotonicNanos();
    long elapsedNanos = nowNanos - lastProbeNanos;
    linksByNodeId.forEach((nodeId, link) ->
        link.sampleDelay(nowNanos, elapsedNanos, context.network().samplePacketLoss(nodeId)));
    sampleLocalDelay(nowNanos, elapsedNanos);
    List<HealthProbe> reports =
        linksByNodeId.values().stream()
            .map(link -> link.findReport(nowNanos))
            .filter(Objects::nonNull)
            .toList();
    delayNanos = localDelay.getNanos() + getMedianLinkDelayNanos(reports);
    if (!isCold) {
      setHealth(policy.updateHealth(nowNanos, delayNanos, reports, linksByNodeId.size()));
    }
    linksByNodeId.forEach((nodeId, link) -> {
      HealthProbe.Builder probe =
          link.createProbe(nowNanos).setNodeDelayNanos(delayNanos).setHealth(health);
      context.network().send(nodeId, Envelope.newBuilder().setHealthProbe(probe).build());
    });
    start();
  }

  private void sampleLocalDelay(long nowNanos, long elapsedNanos) {
    if (isCollecting) {
      localDelay.addSample(nowNanos - collectionStartNanos, elapsedNanos);
      return;
    }
    localDelay.addSample(localSampleNanos, Math.min(elapsedNanos, settings.probeIntervalNanos()));
    isCollecting = true;
    collectionStartNanos = nowNanos;
    replicas.collectSyncDelay(syncDelayNanos -> {
      isCollecting = false;
      localSampleNanos = Math.max(syncDelayNanos, context.loop().getMonotonicNanos() - nowNanos);
    });
  }

  /** With the lower median, one slow peer of two does not make this node look slow. */
  private static long getMedianLinkDelayNanos(List<HealthProbe> reports) {
    long[] delays = reports.stream().mapToLong(HealthProbe::getLinkDelayNanos).sorted().toArray();
    return delays.length == 0 ? 0 : delays[(delays.length - 1) / 2];
  }

  private void setHealth(NodeHealth newHealth) {
    if (newHealth != health) {
      LOG.info(
          "Node {} is {}: its delay is {} ms, of which its event loops and its log add {} ms",
          context.nodeId(),
          newHealth,
          TimeUnit.NANOSECONDS.toMillis(delayNanos),
          TimeUnit.NANOSECONDS.toMillis(localDelay.getNanos()));
      health = newHealth;
      healthListener.accept(newHealth);
    }
  }
}
