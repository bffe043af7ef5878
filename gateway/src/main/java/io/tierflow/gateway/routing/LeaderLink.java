package io.tierflow.gateway.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.GetInstance;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestBatch;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Whether one partition's leader is believed to serve. While the link is suspended, calls are held,
 * which keeps them certainly not applied, and all replicas are probed for the leader.
 */
public final class LeaderLink {
  /** No call has this id. */
  static final long PROBE_CALL_ID = 0;

  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(250);
  private static final long MIN_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(5);
  private static final long MAX_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long UNREACHABLE_NANOS = MILLISECONDS.toNanos(5_000);
  private static final long NOT_WAITING = -1;

  /** A read-only query. A leader answers it, and any other replica refuses it with a hint. */
  private static final Request PROBE =
      Request.newBuilder()
          .setCallId(PROBE_CALL_ID)
          .setGetInstance(GetInstance.getDefaultInstance())
          .build();

  private final CoreContext context;
  private final int partitionId;
  private final DeadlineTimer probeTimer;
  private final BooleanSupplier isNeeded;
  private LeaderHint leader = LeaderHint.getDefaultInstance();
  private Group group = Group.getDefaultInstance();
  private boolean isServing;
  private long suspendedNanos;
  private long nextProbeNanos;
  private long waitingSinceNanos = NOT_WAITING;

  /** The sum of the intervals of the probes since another node last answered. It omits pauses. */
  private volatile long unansweredProbeNanos;

  /** Probes are sent only while {@code isNeeded} holds. */
  LeaderLink(CoreContext context, int partitionId, BooleanSupplier isNeeded) {
    this.context = context;
    this.partitionId = partitionId;
    this.isNeeded = isNeeded;
    probeTimer = new DeadlineTimer(context, this::probeReplicas);
    suspendedNanos = context.getNanos();
  }

  public boolean isServing() {
    return isServing;
  }

  /** Returns 0 while no leader is known. */
  public long getTerm() {
    return leader.getTerm();
  }

  boolean isLeader(int nodeId) {
    return leader.getTerm() != 0 && leader.getNodeId() == nodeId;
  }

  public boolean isRetired() {
    return group.getRetired();
  }

  void setGroup(Group newGroup) {
    group = newGroup;
  }

  void setLeader(LeaderHint newLeader) {
    leader = newLeader;
    resumeSending();
  }

  void resumeSending() {
    isServing = true;
    unansweredProbeNanos = 0;
    waitingSinceNanos = NOT_WAITING;
  }

  void suspendSending() {
    if (isServing) {
      nextProbeNanos = context.getNanos();
      // Silence is part of the outage. Frequent probes would add to the load of a slow leader.
      suspendedNanos = isSilent() ? waitingSinceNanos : nextProbeNanos;
      isServing = false;
    }
  }

  void recordAnswer(int nodeId) {
    if (!isServing && (nodeId != context.node.nodeId() || getReplicaNodeIds().size() == 1)) {
      unansweredProbeNanos = 0;
    }
  }

  /**
   * Returns whether the other replicas have long ignored all probes. This node is then probably cut
   * off, and a client is served sooner if it tries another node. Thread-safe.
   */
  boolean isUnreachable() {
    return unansweredProbeNanos > UNREACHABLE_NANOS;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the core's loop writes it.
  private void addUnansweredTime(long durationNanos) {
    unansweredProbeNanos += durationNanos;
  }

  /** Starts the response timeout unless it is running. {@link #resumeSending} stops it. */
  void expectAnswer() {
    if (waitingSinceNanos == NOT_WAITING) {
      waitingSinceNanos = context.getNanos();
    }
  }

  boolean isAwaitingAnswer() {
    return isServing && waitingSinceNanos != NOT_WAITING;
  }

  boolean isSilent() {
    return isAwaitingAnswer() && context.getNanos() - waitingSinceNanos >= SILENCE_NANOS;
  }

  RequestBatch.Builder createBatch() {
    return RequestBatch.newBuilder()
        .setPartitionId(partitionId)
        .setGatewayIncarnation(context.incarnation);
  }

  void sendToLeader(RequestBatch.Builder batch) {
    context
        .node
        .network()
        .send(
            leader.getNodeId(), context.causalContext.createEnvelope().setRequests(batch).build());
  }

  /** Probes now if a probe is due, and keeps probing while the link is suspended and needed. */
  void probeReplicas() {
    if (isServing || isRetired() || !(isUnreachable() || isNeeded.getAsBoolean())) {
      return;
    }
    long nowNanos = context.getNanos();
    if (nowNanos >= nextProbeNanos) {
      Envelope probe = Envelope.newBuilder().setRequests(createBatch().addRequests(PROBE)).build();
      getReplicaNodeIds().forEach(nodeId -> context.node.network().send(nodeId, probe));
      // Proportional to the outage so far: a lost announcement prolongs it by a quarter at most.
      long intervalNanos =
          Math.clamp(
              (nowNanos - suspendedNanos) / 4, MIN_PROBE_INTERVAL_NANOS, MAX_PROBE_INTERVAL_NANOS);
      nextProbeNanos = nowNanos + intervalNanos;
      addUnansweredTime(intervalNanos);
    }
    probeTimer.runWithin(nextProbeNanos - nowNanos);
  }

  private Set<Integer> getReplicaNodeIds() {
    Set<Integer> nodeIds = new TreeSet<>();
    if (leader.getTerm() != 0) {
      nodeIds.add(leader.getNodeId());
    }
    group.getCommitted().getReplicasList().forEach(replica -> nodeIds.add(replica.getNodeId()));
    group.getTarget().getReplicasList().forEach(replica -> nodeIds.add(replica.getNodeId()));
    return nodeIds;
  }
}
