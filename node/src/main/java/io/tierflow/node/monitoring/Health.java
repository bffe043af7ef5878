package io.tierflow.node.monitoring;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.grpc.ServerServiceDefinition;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.protobuf.services.HealthStatusManager;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives liveness and readiness from the samples of the core. Thread-safe. */
final class Health {
  static final Duration MAX_LOOP_STALL = Duration.ofSeconds(30);

  /** Far above the lag of a replica that counts toward the commits of an overloaded leader. */
  private static final long MAX_LAG_MILLIS = 10_000;

  private final HealthStatusManager grpcHealth = new HealthStatusManager();
  private volatile long sampledNanos = System.nanoTime();
  private volatile @Nullable String failureReason = "The node is starting";
  private boolean hasStarted;
  private volatile boolean isStopping;

  Health() {
    updateGrpcStatus();
  }

  ServerServiceDefinition getGrpcService() {
    return grpcHealth.getHealthService().bindService();
  }

  /**
   * After its start, a node is ready while it can serve any partition, unless its disk has stalled,
   * a voter of it has fallen far behind or it is degraded, which requires faster peers. An
   * election, a new learner or the outage of some partitions is the same on all nodes, so a load
   * balancer would remove them all and stop the other partitions too.
   */
  void onSample(NodeSample sample) {
    sampledNanos = sample.sampledNanos();
    String reason = hasStarted ? null : findStartupFailure(sample);
    hasStarted = reason == null;
    if (reason == null && sample.isDiskStalled()) {
      reason = "The node's disk has stalled";
    }
    if (reason == null && !sample.reachesEngine()) {
      reason = "The node reaches no partition with a running engine";
    }
    if (reason == null) {
      reason = findLaggingVoter(sample);
    }
    if (reason == null && sample.health() == NodeHealth.DEGRADED) {
      reason = "The node is much slower than its peers";
    }
    failureReason = reason;
    updateGrpcStatus();
    // A stalled loop delivers no further sample, so another thread must publish the stall.
    long remainingNanos = MAX_LOOP_STALL.toNanos() - (System.nanoTime() - sample.sampledNanos());
    CompletableFuture.delayedExecutor(remainingNanos, NANOSECONDS).execute(this::updateGrpcStatus);
  }

  void reportStopping() {
    isStopping = true;
    grpcHealth.enterTerminalState();
  }

  /** Returns null if the node is live. */
  @Nullable String findLivenessFailure() {
    return System.nanoTime() - sampledNanos >= MAX_LOOP_STALL.toNanos()
        ? "The event loop has not run for " + MAX_LOOP_STALL.toSeconds() + " s"
        : null;
  }

  /** Returns null if the node is ready. */
  @Nullable String findReadinessFailure() {
    if (isStopping) {
      return "The node is stopping";
    }
    String reason = failureReason;
    return reason == null ? findLivenessFailure() : reason;
  }

  private synchronized void updateGrpcStatus() {
    if (!isStopping) {
      ServingStatus status =
          findReadinessFailure() == null ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
      grpcHealth.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
      grpcHealth.setStatus(GatewayGrpc.SERVICE_NAME, status);
    }
  }

  private static @Nullable String findStartupFailure(NodeSample sample) {
    if (sample.metadata().getSlotMapCount() == 0) {
      return "The node has not joined a cluster";
    }
    if (!sample.isRecordedMember()) {
      return "The control group has not recorded this node with its current disk";
    }
    if (sample.warmingUp()) {
      return "The node is warming up";
    }
    Set<Integer> caughtUpGroupIds =
        sample.replicas().stream()
            .filter(replica ->
                replica.admitted()
                    && replica.role() != Role.LEARNER
                    && replica.catchUp().caughtUp())
            .map(ReplicaStatus::groupId)
            .collect(Collectors.toSet());
    // A replica that is still opening, or that a new disk lacks, has no status. A group without a
    // leader serves through no other node either.
    return sample.ledGroupIds().stream()
        .filter(groupId -> !caughtUpGroupIds.contains(groupId))
        .findFirst()
        .map(Health::describeLag)
        .orElse(null);
  }

  private static @Nullable String findLaggingVoter(NodeSample sample) {
    return sample.replicas().stream()
        .filter(replica ->
            replica.role() == Role.FOLLOWER
                && replica.leaderNodeId() != ReplicaStatus.NO_LEADER
                && (replica.catchUp().snapshot() != null
                    || replica.catchUp().lagMillis() > MAX_LAG_MILLIS))
        .findFirst()
        .map(replica -> describeLag(replica.groupId()))
        .orElse(null);
  }

  private static String describeLag(int groupId) {
    return "The replica of group " + groupId + " has not caught up with a leader";
  }
}
